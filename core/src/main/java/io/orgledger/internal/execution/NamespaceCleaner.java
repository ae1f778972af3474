package io.orgledger.internal.execution;

import io.orgledger.api.ErrorCodes;
import io.orgledger.api.NameRange;
import io.orgledger.api.Namespace;
import io.orgledger.api.RejectedException;
import io.orgledger.api.Transaction;
import io.orgledger.internal.format1.ContestedNames;
import io.orgledger.internal.format1.Format1Entries;
import io.orgledger.internal.format1.Format1Entries.Owner;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.state.StateEntry;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Clears one namespace of a key that has several, which takes a deletion for each entry. */
final class NamespaceCleaner {
  /** Each entry pins its page, and leaves a tombstone of about 200 bytes in the heap. */
  private static final int MAX_ENTRY_COUNT = 100_000;

  private static final String MESSAGE_PREFIX = StoredNames.getEntryPrefix(StoredNames.MESSAGES);

  /** The stored names of all namespaces but that of messages, which an erasure keeps. */
  private static final List<NameRange> NAMESPACE_RANGES =
      List.of(
          NameRange.ofPrefix(StoredNames.LEDGER_PREFIX),
          new NameRange(StoredNames.NAMESPACE_PREFIX, MESSAGE_PREFIX),
          new NameRange(
              StoredNames.getPrefixEnd(MESSAGE_PREFIX),
              StoredNames.getPrefixEnd(StoredNames.NAMESPACE_PREFIX)));

  private NamespaceCleaner() {}

  /** Returns whether the key has anything that is not the application's. */
  static boolean hasNamespaces(EntryTable entries) {
    for (NameRange range : NAMESPACE_RANGES) {
      if (!entries.overlay.scan(range.from(), range.to(), Direction.ASCENDING, 1).isEmpty()) {
        return true;
      }
    }
    int[] scannedCount = {0};
    Predicate<StateEntry> isLedgerEntry =
        entry -> {
          checkCount(++scannedCount[0]);
          return Format1Entries.findOwner(entries.overlay, entry.name(), entry.value())
              != Owner.APPLICATION;
        };
    return ScheduledItems.TIMERS.hasQualifiedIds(entries)
        || ScheduledItems.OUTBOX.hasQualifiedIds(entries)
        || ContestedNames.RANGES.stream()
            .anyMatch(range -> Format1Entries.hasMatch(entries.overlay, range, isLedgerEntry));
  }

  /** Removes what {@code namespace} has, which is the transaction's current one. */
  static void removeAll(
      Transaction transaction, EntryTable entries, @Nullable Namespace namespace) {
    int limit = MAX_ENTRY_COUNT + 1;
    var timers = transaction.listTimers(NameRange.ALL, limit);
    var outboxEntries = transaction.listOutboxEntries(NameRange.ALL, limit);
    var rows = entries.scan(namespace, NameRange.ALL, Direction.ASCENDING, limit);
    checkCount(timers.size() + outboxEntries.size() + rows.size());
    timers.forEach(timer -> transaction.cancelTimer(timer.id()));
    outboxEntries.forEach(entry -> transaction.cancelOutboxEntry(entry.id()));
    entries.deleteRows(namespace, rows);
  }

  private static void checkCount(int entryCount) {
    if (entryCount > MAX_ENTRY_COUNT) {
      throw new RejectedException(
          ErrorCodes.LIMIT_EXCEEDED,
          "clear() reads at most "
              + MAX_ENTRY_COUNT
              + " entries of a key that a namespace may share; delete them in batches, or call"
              + " clearKey()");
    }
  }
}
