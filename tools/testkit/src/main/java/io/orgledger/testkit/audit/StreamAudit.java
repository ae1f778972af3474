package io.orgledger.testkit.audit;

import static io.orgledger.testkit.audit.Violation.check;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.AttachmentId;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.SegmentPart;
import io.orgledger.internal.proto.Slot;
import io.orgledger.internal.proto.StreamBatch;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Follows the slots of all streams, so it knows which batches continue each root (rule 13). */
final class StreamAudit {
  /** Repeats the format's value, so that a change in the production code fails the audit. */
  private static final int WINDOW = 16;

  /** The keys have attachment number 0. */
  private final Map<AttachmentId, AuditedStream> streams = new HashMap<>();

  /** For each attachment, by number, the batches that no root has made obsolete. */
  private final Map<AttachmentId, TreeMap<Long, StoredBatch>> batches = new HashMap<>();

  private record StoredBatch(StreamBatch batch, long highestSlot) {}

  private static final class AuditedStream {
    final BitSet segmentSlots = new BitSet();
    long highestDeletedSlot = -1;
  }

  /** Audits an accepted slot, and returns its parts; none for a tombstone. */
  List<SegmentPart> auditPut(String name, ByteString body) throws CorruptObjectException {
    Slot slot = ObjectFormat.SLOT.decode(name, body, Slot.parser());
    if (slot.getTombstone()) {
      return List.of();
    }
    ObjectNames.SlotName slotName = requireNonNull(ObjectNames.parseSlotName(name));
    BitSet segmentSlots = getStream(getAttachmentId(slotName, 0)).segmentSlots;
    segmentSlots.set(Math.toIntExact(slotName.slotNumber()));
    check(
        segmentSlots.nextClearBit(0) > slotName.slotNumber() - WINDOW,
        "rule 14: %s is accepted while slot %d has had no segment",
        name,
        segmentSlots.nextClearBit(0));
    for (SegmentPart part : slot.getPartsList()) {
      Map<Long, StoredBatch> stored =
          batches.computeIfAbsent(
              getAttachmentId(slotName, part.getAttachmentNumber()), unused -> new TreeMap<>());
      for (StreamBatch batch : part.getBatchesList()) {
        stored.merge(
            batch.getNumber(),
            new StoredBatch(batch, slotName.slotNumber()),
            (first, second) -> first.highestSlot() > second.highestSlot() ? first : second);
      }
    }
    return slot.getPartsList();
  }

  /** A late delete may remove a tombstone, but only from a slot that has held a segment. */
  void auditDeletion(String clientAddress, String name) {
    ObjectNames.SlotName slotName = requireNonNull(ObjectNames.parseSlotName(name));
    AuditedStream stream = getStream(getAttachmentId(slotName, 0));
    check(
        stream.segmentSlots.get(Math.toIntExact(slotName.slotNumber())),
        "rule 18: %s deleted the tombstone %s",
        clientAddress,
        name);
    recordDeletion(name);
  }

  /** Records that a copy of the segment {@code name} is gone. */
  void recordDeletion(String name) {
    ObjectNames.SlotName slotName = requireNonNull(ObjectNames.parseSlotName(name));
    AuditedStream stream = getStream(getAttachmentId(slotName, 0));
    stream.highestDeletedSlot = Math.max(stream.highestDeletedSlot, slotName.slotNumber());
  }

  /** Returns the stored {@code root} with the later batches in the slots from its start slot on. */
  Root extendRoot(Root root) {
    return extendRoot(root, Long.MAX_VALUE);
  }

  /** Like the above, up to the batch {@code maxBatch}. */
  Root extendRoot(Root root, long maxBatch) {
    AttachmentId attachment = root.getAttachment().toBuilder().clearZonalSetId().build();
    TreeMap<Long, StoredBatch> stored = batches.get(attachment);
    if (stored == null) {
      return root;
    }
    stored.headMap(root.getLastBatch(), true).clear();
    Root.Builder extended = root.toBuilder();
    for (StoredBatch next : stored.headMap(maxBatch, true).values()) {
      StreamBatch batch = next.batch();
      if (batch.getNumber() == extended.getLastBatch() + 1
          && next.highestSlot() >= root.getStartSlot()) {
        extended
            .setLastBatch(batch.getNumber())
            .addBatches(batch.getRecords())
            .addAllRuns(batch.getRunsList());
      }
    }
    long deletedSlot = getStream(attachment.toBuilder().clearNumber().build()).highestDeletedSlot;
    check(
        extended.getLastBatch() == root.getLastBatch() || deletedSlot < root.getStartSlot(),
        "rule 18: log %016x continues from slot %d, but slot %d is deleted",
        root.getLogId(),
        root.getStartSlot(),
        deletedSlot);
    return extended.build();
  }

  private AuditedStream getStream(AttachmentId id) {
    return streams.computeIfAbsent(id, unused -> new AuditedStream());
  }

  private static AttachmentId getAttachmentId(ObjectNames.SlotName slot, long number) {
    return AttachmentId.newBuilder()
        .setWriterLogId(slot.logId())
        .setStreamNumber(slot.streamNumber())
        .setNumber(number)
        .build();
  }
}
