package io.orgledger.internal.execution;

import io.orgledger.internal.proto.StoredOutboxEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored records of outbox entries. The entries of different outboxes that have the same id
 * share one record, so that a lookup or a listing by id needs no outbox name.
 */
final class OutboxRecords {
  private OutboxRecords() {}

  /** Returns the entries of {@code record}, oldest first. */
  static List<StoredOutboxEntry> getEntries(@Nullable StoredOutboxEntry record) {
    if (record == null) {
      return List.of();
    }
    if (record.getSiblingsCount() == 0) {
      return List.of(record);
    }
    List<StoredOutboxEntry> entries = new ArrayList<>(record.getSiblingsList());
    entries.add(0, record.toBuilder().clearSiblings().build());
    return entries;
  }

  static @Nullable StoredOutboxEntry findEntry(@Nullable StoredOutboxEntry record, String outbox) {
    List<StoredOutboxEntry> entries = getEntries(record);
    int index = findIndex(entries, outbox);
    return index < 0 ? null : entries.get(index);
  }

  /**
   * Returns {@code record} with {@code entry} for {@code outbox}, or with none for a null entry.
   */
  static @Nullable StoredOutboxEntry replaceEntry(
      @Nullable StoredOutboxEntry record, String outbox, @Nullable StoredOutboxEntry entry) {
    List<StoredOutboxEntry> entries = new ArrayList<>(getEntries(record));
    int index = findIndex(entries, outbox);
    if (index >= 0) {
      entries.remove(index);
    }
    if (entry != null) {
      entries.add(index >= 0 ? index : entries.size(), entry);
    }
    return entries.isEmpty()
        ? null
        : entries.get(0).toBuilder()
            .addAllSiblings(entries.subList(1, entries.size()))
            .setInOutboxQueues(true)
            .build();
  }

  /** Returns the entry that is attempted first, or a parked one if all are parked. */
  static StoredOutboxEntry getEarliestEntry(StoredOutboxEntry record) {
    List<StoredOutboxEntry> entries = getEntries(record);
    StoredOutboxEntry earliest = entries.get(0);
    for (StoredOutboxEntry entry : entries) {
      long millis = entry.getNextAttemptMillis();
      if (earliest.getNextAttemptMillis() == 0
          || (millis != 0 && millis < earliest.getNextAttemptMillis())) {
        earliest = entry;
      }
    }
    return earliest;
  }

  static long getNextAttemptMillis(StoredOutboxEntry record) {
    return getEarliestEntry(record).getNextAttemptMillis();
  }

  static long getDelayStartMillis(StoredOutboxEntry record) {
    long latestMillis = record.getDelayStartMillis();
    for (StoredOutboxEntry sibling : record.getSiblingsList()) {
      latestMillis = Math.max(latestMillis, sibling.getDelayStartMillis());
    }
    return latestMillis;
  }

  private static int findIndex(List<StoredOutboxEntry> entries, String outbox) {
    for (int index = 0; index < entries.size(); index++) {
      if (entries.get(index).getOutbox().equals(outbox)) {
        return index;
      }
    }
    return -1;
  }
}
