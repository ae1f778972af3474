package io.orgledger.internal.standby;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reports a primary whose store has stopped responding, since a promotion retries its requests
 * forever. It counts its probes and reads no clock, so a pause of this process is no timeout. It
 * also reports a request through it that keeps failing, as on one shard, while the probes succeed.
 */
public final class PrimaryProbe extends ForwardingObjectStore {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private final Scheduler scheduler;
  private final long timeoutNanos;
  private final Consumer<String> onTimeout;

  /** For each request that has failed since its last response, the probe count at that attempt. */
  private final Map<String, Long> probeCountsByRequest = new HashMap<>();

  private long probeCount;
  private boolean hasTimedOut;
  private long unansweredCount;
  private String lastProblem = "no response";

  public PrimaryProbe(
      Scheduler scheduler, ObjectStore primary, long timeoutNanos, Consumer<String> onTimeout) {
    super(primary);
    this.scheduler = scheduler;
    this.timeoutNanos = timeoutNanos;
    this.onTimeout = onTimeout;
  }

  public void start() {
    sendProbe();
  }

  @Override
  public void get(GetRequest request, Consumer<GetResult> callback) {
    super.get(request, trackRequest("get " + request.name(), callback));
  }

  @Override
  public void put(
      String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
    super.put(name, body, condition, trackRequest("put " + name, callback));
  }

  @Override
  public void list(
      String prefix, @Nullable String continuationToken, Consumer<ListResult> callback) {
    super.list(prefix, continuationToken, trackRequest("list " + prefix, callback));
  }

  @Override
  public void delete(List<String> names, Consumer<DeleteResult> callback) {
    super.delete(names, trackRequest("delete " + names.stream().limit(1).toList(), callback));
  }

  /** Only a repeated failure is a timeout, since a caller may abandon a request that has failed. */
  private <T> Consumer<T> trackRequest(String request, Consumer<T> callback) {
    long startCount = probeCount;
    return result -> {
      if (result instanceof Failed failure && !ObjectStore.isResponse(failure)) {
        Long firstCount = probeCountsByRequest.putIfAbsent(request, startCount);
        if (firstCount != null && (probeCount - firstCount) * INTERVAL_NANOS > timeoutNanos) {
          reportTimeout(request + ": " + failure.reason());
        }
      } else {
        probeCountsByRequest.remove(request);
      }
      callback.accept(result);
    };
  }

  private void reportTimeout(String problem) {
    if (!hasTimedOut) {
      hasTimedOut = true;
      onTimeout.accept(problem + " for " + NANOSECONDS.toSeconds(timeoutNanos) + " s");
    }
  }

  private void sendProbe() {
    if (unansweredCount * INTERVAL_NANOS > timeoutNanos) {
      reportTimeout(lastProblem);
      return;
    }
    probeCount++;
    unansweredCount++;
    delegate.get(
        GetRequest.of(ObjectNames.CLUSTER),
        response -> {
          if (response instanceof Found) {
            unansweredCount = 0;
            lastProblem = "no response";
          } else {
            lastProblem = response instanceof Failed failure ? failure.reason() : "no cluster";
          }
        });
    scheduler.schedule(INTERVAL_NANOS, this::sendProbe);
  }
}
