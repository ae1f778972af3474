package io.orgledger.server.endpoint;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.api.Empty;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Pauses;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Submits an erasure. If it is repeated after a restore, the organization's transfers had completed
 * before the original one, so it first delivers those that are pending in the export.
 */
final class ErasureCall {
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final Replica replica;
  private final Write<Boolean> erasure;
  private final long deadlineNanos;

  ErasureCall(Replica replica, Write<Boolean> erasure, Duration timeout) {
    this.replica = replica;
    this.erasure = erasure;
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  CompletableFuture<WriteResult<Boolean>> submitErasure() {
    return replica
        .submit(erasure, getTimeout())
        .thenCompose(
            result ->
                awaitsMessages(result)
                    ? resumeMessages().thenCompose(unused -> retryErasure(result))
                    : CompletableFuture.completedFuture(result));
  }

  private CompletableFuture<WriteResult<Boolean>> retryErasure(WriteResult<Boolean> lastResult) {
    if (!awaitsMessages(lastResult) || getTimeout().compareTo(RETRY_DELAY.multipliedBy(2)) < 0) {
      return CompletableFuture.completedFuture(lastResult);
    }
    return CompletableFuture.runAsync(
            () -> {}, CompletableFuture.delayedExecutor(RETRY_DELAY.toMillis(), MILLISECONDS))
        .thenCompose(unused -> replica.submit(erasure, getTimeout()))
        .thenCompose(this::retryErasure);
  }

  private static boolean awaitsMessages(WriteResult<Boolean> result) {
    return result.status() == WriteResult.Status.REJECTED
        && result.errorCode().equals(ErrorCodes.UNAVAILABLE);
  }

  private CompletableFuture<WriteResult<Boolean>> resumeMessages() {
    return replica.submit(
        Write.of(erasure.key(), RequestId.random(), Pauses.RESUME_MESSAGES, Empty.INSTANCE),
        getTimeout());
  }

  private Duration getTimeout() {
    return Duration.ofNanos(Math.max(1, deadlineNanos - System.nanoTime()));
  }
}
