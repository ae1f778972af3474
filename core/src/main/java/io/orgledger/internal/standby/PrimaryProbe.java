package io.orgledger.internal.standby;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import java.util.function.Consumer;

/**
 * Reports a primary whose store has stopped responding, since a promotion retries its requests
 * forever. It counts its probes and reads no clock, so a pause of this process is no timeout.
 */
public final class PrimaryProbe {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private final Scheduler scheduler;
  private final ObjectStore primary;
  private final long timeoutNanos;
  private final Consumer<String> onTimeout;
  private long unansweredCount;
  private String lastProblem = "no response";

  public PrimaryProbe(
      Scheduler scheduler, ObjectStore primary, long timeoutNanos, Consumer<String> onTimeout) {
    this.scheduler = scheduler;
    this.primary = primary;
    this.timeoutNanos = timeoutNanos;
    this.onTimeout = onTimeout;
  }

  public void start() {
    sendProbe();
  }

  private void sendProbe() {
    if (unansweredCount * INTERVAL_NANOS > timeoutNanos) {
      onTimeout.accept(lastProblem + " for " + NANOSECONDS.toSeconds(timeoutNanos) + " s");
      return;
    }
    unansweredCount++;
    primary.get(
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
