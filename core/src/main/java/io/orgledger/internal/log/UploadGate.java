package io.orgledger.internal.log;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the puts of runs, pages and segments only while the replica's log was recently seen open. A
 * seal need not make the store reject them, so a holder that resumes after its seal would otherwise
 * store content that has been erased meanwhile. See journal/erasure.md.
 */
public final class UploadGate implements ObjectStore {
  private static final Failed LOG_CLOSED = new Failed(FailureKind.CONFLICT, "the log is closed");

  private final ObjectStore store;
  private final Scheduler scheduler;
  private final Map<Object, Consumer<PutResult>> waitingCallbacks = new LinkedHashMap<>();
  private @Nullable LogWriter log;

  public UploadGate(ObjectStore store, Scheduler scheduler) {
    this.store = store;
    this.scheduler = scheduler;
  }

  /** Sets the open log, if any, and fails the puts that wait for the previous one. */
  public void setLog(@Nullable LogWriter newLog) {
    log = newLog;
    waitingCallbacks.values().forEach(this::failPut);
    waitingCallbacks.clear();
  }

  @Override
  public void put(
      String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
    if (!condition.equals(PutCondition.NONE) && !ObjectNames.isSlotName(name)) {
      store.put(name, body, condition, callback);
    } else if (log == null) {
      failPut(callback);
    } else {
      Object attempt = new Object();
      waitingCallbacks.put(attempt, callback);
      log.runWhenRecentlyOpen(
          () -> {
            if (waitingCallbacks.remove(attempt) != null) {
              store.put(name, body, condition, callback);
            }
          });
    }
  }

  private void failPut(Consumer<PutResult> callback) {
    scheduler.execute(() -> callback.accept(LOG_CLOSED));
  }

  @Override
  public void get(GetRequest request, Consumer<GetResult> callback) {
    store.get(request, callback);
  }

  @Override
  public void list(
      String prefix, @Nullable String continuationToken, Consumer<ListResult> callback) {
    store.list(prefix, continuationToken, callback);
  }

  @Override
  public void delete(List<String> names, Consumer<DeleteResult> callback) {
    store.delete(names, callback);
  }

  @Override
  public long getClockMillis() {
    return store.getClockMillis();
  }

  @Override
  public int getShardCount() {
    return store.getShardCount();
  }

  @Override
  public int getShardIndex(String name) {
    return store.getShardIndex(name);
  }
}
