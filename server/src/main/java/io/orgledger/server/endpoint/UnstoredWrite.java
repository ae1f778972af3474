package io.orgledger.server.endpoint;

import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.Replica;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * A write whose result is not stored. If its first answer is lost between replicas, the resource
 * {@code id} is read with {@code query} in place of that result.
 */
record UnstoredWrite<R>(
    Replica replica, Write<R> write, Query<String, R> query, String id, Duration timeout) {
  private static final long MIN_READ_TIMEOUT_NANOS = 1_000_000;

  CompletableFuture<WriteResult<R>> submit() {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    return replica
        .submit(write.withoutStoredResult(), timeout)
        .thenCompose(
            result ->
                result.errorCode().equals(ErrorCodes.RESULT_NOT_STORED)
                    ? readResource(deadlineNanos).thenApply(read -> addValue(result, read))
                    : CompletableFuture.completedFuture(result));
  }

  private CompletableFuture<QueryResult<R>> readResource(long deadlineNanos) {
    long remainingNanos = Math.max(MIN_READ_TIMEOUT_NANOS, deadlineNanos - System.nanoTime());
    return replica.query(write.key(), query, id, Duration.ofNanos(remainingNanos));
  }

  /** A failed read must not pass on its own status, which would say that nothing was applied. */
  private WriteResult<R> addValue(WriteResult<R> saved, QueryResult<R> read) {
    return read.status() == QueryResult.Status.OK
        ? new WriteResult<>(saved.status(), saved.round(), saved.version(), read.value(), "", "")
        : new WriteResult<>(
            WriteResult.Status.UNKNOWN,
            saved.round(),
            saved.version(),
            null,
            ErrorCodes.UNKNOWN,
            "the write is saved, but its result could not be read: " + read.errorMessage());
  }
}
