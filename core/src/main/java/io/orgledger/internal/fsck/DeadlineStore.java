package io.orgledger.internal.fsck;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.ObjectStore;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reports a store on which every request has failed for a while, since clients retry forever. */
public final class DeadlineStore extends ForwardingObjectStore {
  private final Scheduler scheduler;
  private final long timeoutNanos;
  private final Consumer<String> onTimeout;
  private long lastSuccessNanos;

  /** Passes the latest failure to {@code onTimeout} after {@code timeoutNanos} without success. */
  public DeadlineStore(
      ObjectStore store, Scheduler scheduler, long timeoutNanos, Consumer<String> onTimeout) {
    super(store);
    this.scheduler = scheduler;
    this.timeoutNanos = timeoutNanos;
    this.onTimeout = onTimeout;
    lastSuccessNanos = scheduler.getNanos();
  }

  @Override
  public void get(GetRequest request, Consumer<GetResult> callback) {
    delegate.get(request, observeResult(callback));
  }

  @Override
  public void put(
      String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
    delegate.put(name, body, condition, observeResult(callback));
  }

  @Override
  public void list(
      String prefix, @Nullable String continuationToken, Consumer<ListResult> callback) {
    delegate.list(prefix, continuationToken, observeResult(callback));
  }

  @Override
  public void delete(List<String> names, Consumer<DeleteResult> callback) {
    delegate.delete(names, observeResult(callback));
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
