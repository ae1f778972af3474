package io.orgledger.internal.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.Standbys;
import io.orgledger.internal.store.StoreClient;
import java.util.List;
import java.util.function.Supplier;

/**
 * Delays the opening of a log until its process knows of every registered standby (safety rule 53).
 * A registrar changes the {@code cluster} object before it lists the members, and a log has its
 * member object before this check. So the registrar waits for the log, or the log for the poll.
 *
 * @param polledRecord returns the {@code cluster} object as the process last read it
 */
record RegistrationCheck(
    Scheduler scheduler,
    StoreClient store,
    Supplier<ClusterRecord> polledRecord,
    long retentionMillis) {
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(500);

  void runAfterCheck(Runnable onPassed) {
    // A cluster without the object, such as one in memory, cannot have a standby.
    if (polledRecord.get().getShardCount() == 0) {
      onPassed.run();
      return;
    }
    store.get(
        GetRequest.of(ObjectNames.CLUSTER),
        result -> {
          if (result instanceof Found found && !mayOpenLog(decodeStandbyIds(found))) {
            scheduler.schedule(RETRY_NANOS, () -> runAfterCheck(onPassed));
          } else {
            onPassed.run();
          }
        });
  }

  /** A process without a retention stops once it has polled a registration. */
  private boolean mayOpenLog(List<Long> standbyIds) {
    return standbyIds.isEmpty()
        || (retentionMillis > 0 && Standbys.listIds(polledRecord.get()).containsAll(standbyIds));
  }

  /** A damaged object stops every registrar, and must not stop the replicas too. */
  private static List<Long> decodeStandbyIds(Found found) {
    try {
      return Standbys.listIds(
          ObjectFormat.CLUSTER.decode(ObjectNames.CLUSTER, found.body(), ClusterRecord.parser()));
    } catch (CorruptObjectException reportedByThePoll) {
      return List.of();
    }
  }
}
