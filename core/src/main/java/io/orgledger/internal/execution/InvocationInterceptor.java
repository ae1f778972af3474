package io.orgledger.internal.execution;

import io.orgledger.api.ErrorCodes;
import io.orgledger.api.QueryResult;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.QuarantineEntry;
import io.orgledger.internal.quarantine.InvocationGuard;
import io.orgledger.internal.quarantine.QuarantineTable;
import io.orgledger.internal.store.ObjectStore;
import java.util.List;
import java.util.function.Supplier;

/**
 * What every run of application code passes through.
 *
 * @param quarantine decides whether it may start
 * @param guard shows it to the watchdog
 */
public record InvocationInterceptor(QuarantineTable quarantine, InvocationGuard guard) {
  public static InvocationInterceptor create(
      Scheduler scheduler, ObjectStore store, Metrics metrics) {
    return new InvocationInterceptor(
        new QuarantineTable(scheduler, store, metrics), new InvocationGuard());
  }

  /** Returns the operation that stands for the completions of the outbox {@code outboxName}. */
  static String getOutboxOperation(String outboxName) {
    return "outbox:" + outboxName;
  }

  /** Runs a query of a replica's store reader, which shares the protocol thread. */
  public <R> QueryResult<R> runStoreQuery(
      String key, String operation, Supplier<QueryResult<R>> query) {
    try {
      return runFunction(key, operation, query);
    } catch (QuarantinedException e) {
      return new QueryResult<>(
          QueryResult.Status.UNAVAILABLE,
          0,
          0,
          null,
          ErrorCodes.QUARANTINED,
          String.valueOf(e.getMessage()));
    }
  }

  /** Throws {@link QuarantinedException} if {@code function} may not run, or was aborted. */
  <R> R runFunction(String key, String operation, Supplier<R> function) {
    checkNotQuarantined(key, operation);
    guard.startRun(key, operation);
    try {
      return function.get();
    } finally {
      guard.endRun();
      if (guard.consumeAbort(/* elapsedNanos= */ Long.MAX_VALUE) != null) {
        checkNotQuarantined(key, operation);
      }
    }
  }

  void checkNotQuarantined(String key, List<String> operations) {
    for (int index = 0; index < operations.size(); index++) {
      checkNotQuarantined(key, operations.get(index));
    }
  }

  void checkNotQuarantined(String key, String operation) {
    QuarantineEntry entry = quarantine.checkRun(key, operation, guard.getRequestInput());
    if (entry != null) {
      throw new QuarantinedException(entry);
    }
  }
}
