package io.orgledger.internal.execution;

import com.google.protobuf.MessageLite;
import io.orgledger.api.NameRange;
import io.orgledger.internal.proto.StoredOutboxEntry;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/** Rewrites the timers and outbox entries of an import, before and after its content is hashed. */
final class ImportedRecords {
  /** A batch copies its payloads. */
  private static final int BATCH_SIZE = 4;

  private ImportedRecords() {}

  /**
   * Calls {@code function} while the records of {@code enqueue} and {@code setTimerAfter} have the
   * times that a transaction at 1 ms would give them.
   */
  static long callWithRelativeTimes(StateTransaction transaction, LongSupplier function) {
    long offsetMillis = transaction.nowMillis - 1;
    shiftDelays(transaction.overlay, -offsetMillis);
    long result = function.getAsLong();
    shiftDelays(transaction.overlay, offsetMillis);
    return result;
  }

  /** Moves each entry of the shared queue to the queue of its outbox. */
  static void moveToOutboxQueues(StateTransaction transaction) {
    forEachRecord(
        transaction.overlay,
        DueTable.OUTBOX,
        (id, entry) -> {
          if (!entry.getInOutboxQueues()) {
            transaction.putStoredOutboxEntry(id, entry);
          }
        });
  }

  private static void shiftDelays(EntryOverlay overlay, long offsetMillis) {
    forEachRecord(
        overlay,
        DueTable.TIMERS,
        (id, timer) -> {
          if (timer.getDelayStartMillis() != 0) {
            long dueMillis = timer.getDueMillis() + offsetMillis;
            DueTable.TIMERS.set(
                overlay,
                id,
                timer.toBuilder()
                    .setDueMillis(dueMillis)
                    .setNextAttemptMillis(DueRecords.toQueueMillis(dueMillis))
                    .setDelayStartMillis(timer.getDelayStartMillis() + offsetMillis)
                    .build());
          }
        });
    forEachRecord(
        overlay,
        DueTable.OUTBOX,
        (id, record) -> {
          for (StoredOutboxEntry entry : OutboxRecords.getEntries(record)) {
            if (entry.getDelayStartMillis() != 0) {
              long millis = entry.getDelayStartMillis() + offsetMillis;
              StoredOutboxEntry shifted =
                  entry.toBuilder()
                      .setEnqueueMillis(millis)
                      .setNextAttemptMillis(millis)
                      .setDelayStartMillis(millis)
                      .build();
              DueTable.OUTBOX.set(
                  overlay,
                  id,
                  OutboxRecords.replaceEntry(
                      DueTable.OUTBOX.find(overlay, id), entry.getOutbox(), shifted));
            }
          }
        });
  }

  private static <T extends MessageLite> void forEachRecord(
      EntryOverlay overlay, DueTable<T> table, BiConsumer<String, T> action) {
    NameRange range = NameRange.ALL;
    while (true) {
      List<Map.Entry<String, T>> batch = table.list(overlay, range, BATCH_SIZE, Map::entry);
      if (batch.isEmpty()) {
        return;
      }
      batch.forEach(record -> action.accept(record.getKey(), record.getValue()));
      range = range.after(batch.get(batch.size() - 1).getKey());
    }
  }
}
