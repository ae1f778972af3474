package io.orgledger.internal.fsck;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectStore;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reports a store on which every request has failed for a while, since clients retry forever. */
public final class DeadlineStore implements ObjectStore {
  private final ObjectStore store;
  private final Scheduler scheduler;
  private final long timeoutNanos;
  private final Consumer<String> onTimeout;
  private long lastSuccessNanos;

  /** Passes the latest failure to {@code onTimeout} after {@code timeoutNanos} without success. */
  public DeadlineStore(
      ObjectStore store, Scheduler scheduler, long timeoutNanos, Consumer<String> onTimeout) {
    this.store = store;
    this.scheduler = scheduler;
    this.timeoutNanos = timeoutNanos;
    this.onTimeout = onTimeout;
    lastSuccessNanos = scheduler.getNanos();
  }

  @Override
  public FeatureLevel getFeatureLevel() {
    return store.getFeatureLevel();
  }

  @Override
  public void get(GetRequest request, Consumer<GetResult> callback) {
    store.get(request, observeResult(callback));
  }

  @Override
  public void put(
      String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
    store.put(name, body, condition, observeResult(callback));
  }

  @Override
  public void list(
      String prefix, @Nullable String continuationToken, Consumer<ListResult> callback) {
    store.list(prefix, continuationToken, observeResult(callback));
  }

  @Override
  public void delete(List<String> names, Consumer<DeleteResult> callback) {
    store.delete(names, observeResult(callback));
  }

  private <T> Consumer<T> observeResult(Consumer<T> callback) {
    return result -> {
      if (!(result instanceof Failed failure)) {
        lastSuccessNanos = scheduler.getNanos();
      } else if (scheduler.getNanos() - lastSuccessNanos > timeoutNanos) {
        onTimeout.accept(failure.reason());
      }
      callback.accept(result);
    };
  }
}
