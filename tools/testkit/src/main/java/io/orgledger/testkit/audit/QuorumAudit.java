package io.orgledger.testkit.audit;

import static io.orgledger.testkit.audit.Violation.check;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.Slot;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectStore.Found;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Follows the copies of zonal slots, so it knows when a segment lands: in its second bucket (rule
 * 29). The bits of the masks stand for buckets.
 */
final class QuorumAudit {
  private final Map<String, AuditedSlot> slots = new HashMap<>();

  /** The landed segments of which no copy has been removed. */
  final NavigableMap<String, Found> landedSegments = new TreeMap<>();

  private static final class AuditedSlot {
    int segmentHash;
    int segmentMask;
    int tombstoneMask;

    /** The buckets that have lost a tombstone with their markers, so no acceptance there counts. */
    int voidMask;
  }

  /** Audits an accepted copy, and returns whether it is a segment that has landed. */
  boolean auditPut(int bucketIndex, String name, ByteString body) throws CorruptObjectException {
    AuditedSlot slot = slots.computeIfAbsent(name, unused -> new AuditedSlot());
    if (isTombstone(name, body)) {
      slot.tombstoneMask |= 1 << bucketIndex;
      return false;
    }
    check(
        slot.segmentMask == 0 || slot.segmentHash == body.hashCode(),
        "rule 29: the copies of %s differ",
        name);
    slot.segmentHash = body.hashCode();
    slot.segmentMask |= 1 << bucketIndex;
    boolean hasLanded = Integer.bitCount(slot.segmentMask & ~slot.voidMask) >= 2;
    if (hasLanded) {
      landedSegments.put(name, new Found(body, name));
    }
    return hasLanded;
  }

  static boolean isTombstone(String name, ByteString body) throws CorruptObjectException {
    return ObjectFormat.SLOT.decode(name, body, Slot.parser()).getTombstone();
  }

  /** A late delete may remove a tombstone, but only from a copy that has held the segment. */
  void auditDeletion(int bucketIndex, String clientAddress, String name) {
    landedSegments.remove(name);
    AuditedSlot slot = slots.get(name);
    check(
        slot != null && (slot.segmentMask & (1 << bucketIndex)) != 0,
        "rule 32: %s deleted the tombstone %s in bucket %d",
        clientAddress,
        name,
        bucketIndex);
  }

  void auditLoss(int bucketIndex) {
    for (AuditedSlot slot : slots.values()) {
      slot.voidMask |= slot.tombstoneMask & ~slot.segmentMask & (1 << bucketIndex);
    }
  }
}
