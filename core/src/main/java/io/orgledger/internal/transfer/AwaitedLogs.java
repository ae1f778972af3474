package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.OwnershipMessage;
import java.util.HashMap;
import java.util.Map;

/** The sealed logs whose trim or retirement an erasure waits for. */
final class AwaitedLogs {

  /** A waiting erasure repeats its message every 6 s. */
  private static final long AWAITED_TIMEOUT_NANOS = SECONDS.toNanos(15);

  private final Scheduler scheduler;
  private final Map<Long, Long> awaitedNanosByLogId = new HashMap<>();

  AwaitedLogs(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns whether an erasure waits for the trim or retirement of {@code logId}. */
  boolean isAwaited(long logId) {
    Long nanos = awaitedNanosByLogId.get(logId);
    return nanos != null && !isExpired(nanos);
  }

  private boolean isExpired(long awaitedNanos) {
    return scheduler.getNanos() - awaitedNanos > AWAITED_TIMEOUT_NANOS;
  }

  void onMessage(OwnershipMessage message) {
    if (message.getAwaitedLogIdsCount() > 0) {
      awaitedNanosByLogId.values().removeIf(this::isExpired);
      message
          .getAwaitedLogIdsList()
          .forEach(logId -> awaitedNanosByLogId.put(logId, scheduler.getNanos()));
    }
  }
}
