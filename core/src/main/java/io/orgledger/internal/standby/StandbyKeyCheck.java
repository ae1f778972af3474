package io.orgledger.internal.standby;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.execution.OperationRunner;
import io.orgledger.internal.head.HeadPrefix;
import io.orgledger.internal.head.ReadReservation;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.page.PageAuditor;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.state.PagedStateStore;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the heads and pages of a standby's keys, for the partitions of one process. The application
 * of a record reads no page, and so finds no damage. It also restores their due markers.
 */
final class StandbyKeyCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(StandbyKeyCheck.class);
  private static final int KEY_CONCURRENCY = 256;

  private final Replication replication;
  private final StoreClient store;
  private final PagedStateStore states;
  private final Set<String> damagedKeys = new TreeSet<>();

  // Separate budgets, since a head is held while its pages wait for their reservation.
  private final MemoryBudget.Account headMemory;
  private final MemoryBudget.Account pageMemory;

  StandbyKeyCheck(Replication replication) {
    this.replication = replication;
    store = replication.createPacedStandby();
    states =
        new PagedStateStore(
            replication.scheduler, store, store, new Metrics(), replication.settings.state());
    long budgetBytes = replication.settings.heapBytes() / 2;
    headMemory = new MemoryBudget(budgetBytes).getAccount("heads", MemoryBudget.Priority.LOAD);
    pageMemory = new MemoryBudget(budgetBytes).getAccount("pages", MemoryBudget.Priority.LOAD);
  }

  void findDamagedKeys(Consumer<Set<String>> callback) {
    new KeyPages(replication.settings, store)
        .readPages(
            (keys, readNext) ->
                ConcurrentTasks.runAll(
                    replication.scheduler,
                    keys,
                    KEY_CONCURRENCY,
                    (key, onDone) -> checkKey(key, Set.of(), onDone),
                    readNext),
            () -> callback.accept(damagedKeys));
  }

  /** A replicator may delete a page after the head is read, but no later head references it. */
  private void checkKey(String key, Set<String> failedNames, Runnable onChecked) {
    auditKey(
        key,
        names -> {
          if (names.isEmpty()) {
            onChecked.run();
          } else if (Collections.disjoint(names, failedNames)) {
            checkKey(key, names, onChecked);
          } else {
            LOGGER.warn(
                "key \"{}\" is damaged in the standby, and needs a new copy: {}",
                Text.escapeForLog(key),
                names.iterator().next());
            damagedKeys.add(key);
            onChecked.run();
          }
        });
  }

  /** Passes on the names of the objects that are damaged or absent. */
  private void auditKey(String key, Consumer<Set<String>> callback) {
    var reservation = new ReadReservation(headMemory, replication.scheduler);
    Consumer<Set<String>> finish =
        names -> {
          reservation.release();
          callback.accept(names);
        };
    HeadPrefix.readHead(
        store,
        key,
        /* knownEtag= */ null,
        reservation,
        result -> {
          if (!(result instanceof Found found)) {
            finish.accept(Set.of(ObjectNames.getHeadName(key)));
            return;
          }
          try {
            Snapshot snapshot = StoredHead.decode(key, found).head().getSnapshot();
            pageMemory.reserveAsync(
                PageAuditor.estimateVerificationBytes(key, snapshot),
                replication.scheduler::execute,
                granted ->
                    verifyPages(
                        key,
                        snapshot,
                        granted,
                        names -> restoreDueMarker(key, snapshot, () -> finish.accept(names))));
          } catch (CorruptObjectException e) {
            finish.accept(Set.of(ObjectNames.getHeadName(key)));
          }
        });
  }

  /** A replicator puts the marker only for a key's first timer. A surplus marker is harmless. */
  private void restoreDueMarker(String key, Snapshot snapshot, Runnable onStored) {
    long dueMillis = snapshot.getBuffer().getNextDueMillis();
    if (dueMillis == 0 || dueMillis == OperationRunner.PAUSED_DUE_MILLIS) {
      onStored.run();
    } else {
      store.put(ObjectNames.getDueMarkerName(key), ByteString.EMPTY, onStored);
    }
  }

  private void verifyPages(
      String key,
      Snapshot snapshot,
      MemoryBudget.Reservation reservation,
      Consumer<Set<String>> callback) {
    try {
      states.verifyPages(
          key,
          snapshot,
          audit -> {
            reservation.release();
            callback.accept(audit.failures().keySet());
          });
    } catch (CorruptObjectException e) {
      throw new IllegalStateException("key " + key + ": a validated snapshot is invalid", e);
    }
  }
}
