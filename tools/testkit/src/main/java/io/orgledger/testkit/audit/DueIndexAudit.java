package io.orgledger.testkit.audit;

import static io.orgledger.testkit.audit.Violation.check;

import com.google.protobuf.ByteString;
import io.orgledger.internal.due.DueIndex;
import io.orgledger.internal.page.Item;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.DueEntry;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.store.CorruptObjectException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;

/** Follows the saved entries of the due index, and checks safety rules 40 to 42. */
final class DueIndexAudit {
  private final ToLongFunction<String> highestAcquiredRound;
  private final ZonalDependencyAudit dependencies;
  private final Set<DueEntry> entries = new LinkedHashSet<>();

  DueIndexAudit(ToLongFunction<String> highestAcquiredRound, ZonalDependencyAudit dependencies) {
    this.dependencies = dependencies;
    this.highestAcquiredRound = highestAcquiredRound;
  }

  List<DueEntry> getEntries() {
    return List.copyOf(entries);
  }

  /** Audits the {@code items} of writes to a partition that have just landed. */
  void auditWrites(String indexKey, ByteString items) throws CorruptObjectException {
    for (Item item : Item.unpackChanges(indexKey, items)) {
      DueEntry entry = DueIndex.parseEntryName(item.name());
      if (item.kind() != Item.Kind.TOMBSTONE) {
        entries.add(entry);
      } else if (entries.remove(entry)) {
        check(
            highestAcquiredRound.applyAsLong(entry.getKey()) > entry.getRound(),
            "rule 41: key=%s: the entry of round %d is removed, but no log has listed a higher one",
            entry.getKey(),
            entry.getRound());
        dependencies.auditEndOfCustody(entry.getKey(), entry.getRound(), /* custodianLogId= */ 0);
      }
    }
  }

  /** Audits the head with which a holder leaves its key idle. */
  void auditIdleHead(Head head) {
    Delta buffer = head.getSnapshot().getBuffer();
    DueEntry entry = DueIndex.createEntry(head.getKey(), head.getIdle());
    boolean hasWork =
        buffer.getNextDueMillis() != 0
            || buffer.hasIds()
            || head.getSnapshot().getIdRunsCount() > 0;
    check(
        !hasWork
            || (entries.contains(entry)
                && entry.getRound() == head.getRound() - 1
                && entry.getDelayStartMillis() == buffer.getDelayStartMillis()
                && (buffer.getNextDueMillis() == 0
                    || entry.getWakeMillis() <= buffer.getNextDueMillis())),
        "rule 40: key=%s is idle at round %d with due time %d, but the index has no entry for that",
        head.getKey(),
        head.getRound(),
        buffer.getNextDueMillis());
    check(
        head.getSnapshot().getCompletedErasure().getSweptVersion()
                >= buffer.getErasure().getVersion()
            && !DueIndex.isIndexKey(head.getKey())
            && head.getHasMarker(),
        "rule 40: key=%s is idle, but has an erasure or sweep, belongs to the index, or has no creation marker",
        head.getKey());
  }

  /** Audits {@code head}, which saves writes and replaces the idle head {@code previous}. */
  static void auditHeadWrites(Head previous, Head head) {
    check(
        head.getSnapshot().getBuffer().getNextDueMillis()
                == previous.getSnapshot().getBuffer().getNextDueMillis()
            && previous.getIdle().getIdExpiryMillis() != 0
            && !hasPendingErasure(head),
        "rule 42: key=%s: round %d starts with an erasure, an id expiry or a due time that the index does not know",
        head.getKey(),
        head.getRound());
  }

  private static boolean hasPendingErasure(Head head) {
    return head.getSnapshot().getBuffer().getErasure().getVersion()
        > head.getSnapshot().getCompletedErasure().getVersion();
  }
}
