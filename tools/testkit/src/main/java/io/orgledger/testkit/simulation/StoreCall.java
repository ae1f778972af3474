package io.orgledger.testkit.simulation;

import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.Found;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One store request in flight. It may be applied any number of times, and is answered once. */
final class StoreCall<T> {
  private final SimulatedWorld world;
  private final @Nullable String bucketName;
  private final SimulatedProcess client;
  private final StoreRequest request;
  private final Supplier<T> operation;
  private final Function<Failed, T> failureMapper;
  private final Consumer<T> callback;
  private boolean answered;

  StoreCall(
      SimulatedWorld world,
      @Nullable String bucketName,
      SimulatedProcess client,
      StoreRequest request,
      Supplier<T> operation,
      Function<Failed, T> failureMapper,
      Consumer<T> callback) {
    this.world = world;
    this.bucketName = bucketName;
    this.client = client;
    this.request = request;
    this.operation = operation;
    this.failureMapper = failureMapper;
    this.callback = callback;
  }

  StoreRequest getRequest() {
    return request;
  }

  T applyRequest() {
    T result = operation.get();
    world.traceEvent(() -> describeRequest() + " applied: " + describeResult(result));
    return result;
  }

  T applyAndRespond(long delayNanos) {
    T result = applyRequest();
    long downloadNanos =
        result instanceof Found found ? world.getStore().getTransferNanos(found.body().size()) : 0;
    scheduleResponse(delayNanos + downloadNanos, result);
    return result;
  }

  void scheduleFailure(long delayNanos, Failed failure) {
    scheduleResponse(delayNanos, failureMapper.apply(failure));
  }

  private void scheduleResponse(long delayNanos, T result) {
    world.schedule(
        delayNanos,
        () -> {
          if (!answered) {
            answered = true;
            world.traceEvent(() -> describeRequest() + " answered: " + describeResult(result));
            client.receiveInput(
                client.getCosts().storeRequestNanos() / 2,
                request.overtakesQueuedTasks(),
                () -> callback.accept(result));
          }
        });
  }

  private String describeRequest() {
    return bucketName == null ? request.toString() : request + " in " + bucketName;
  }

  private static String describeResult(Object result) {
    return result instanceof Found found ? "Found[etag=" + found.etag() + "]" : result.toString();
  }
}
