package io.orgledger.internal.history;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.ChangeBounds;
import io.orgledger.internal.proto.ChangeFile;
import io.orgledger.internal.store.CorruptObjectException;
import java.util.ArrayList;
import java.util.List;

/** Reads the intact blocks of a damaged file, and names the ranges of the records that are lost. */
final class FileSalvage {
  private final ChangeFile file;
  private final ChangeMerge.Sink sink;
  private final List<ChangeBounds> lostRanges = new ArrayList<>();
  private long lastKeyHash;
  private boolean isAfterLoss;

  private FileSalvage(ChangeFile file, ChangeMerge.Sink sink) {
    this.file = file;
    this.sink = sink;
    lastKeyHash = file.getBounds().getMinKeyHash();
  }

  /**
   * Passes the intact records in {@code body}, which may be truncated or empty, to {@code sink}.
   */
  static List<ChangeBounds> readIntactRecords(
      ChangeFile file, ByteString body, ChangeMerge.Sink sink) throws CorruptObjectException {
    var salvage = new FileSalvage(file, sink);
    ByteString blocks = body.substring(0, Math.min(body.size(), file.getBlocksLength()));
    while (!blocks.isEmpty()) {
      blocks = salvage.readFirstBlock(blocks);
    }
    salvage.isAfterLoss |= body.size() < file.getBlocksLength();
    salvage.endLoss(file.getBounds().getMaxKeyHash());
    return salvage.lostRanges;
  }

  /** Returns the later blocks. A damaged length loses them too. */
  private ByteString readFirstBlock(ByteString blocks) throws CorruptObjectException {
    int length = blocks.size();
    byte[] records;
    try {
      length = ChangeBlocks.getFirstLength(file.getName(), blocks);
      records = ChangeBlocks.decodeFirstBlock(file.getName(), blocks);
    } catch (CorruptObjectException e) {
      isAfterLoss = true;
      return blocks.substring(length);
    }
    for (int offset = 0;
        offset < records.length;
        offset += PackedChanges.getLength(records, offset)) {
      long keyHash = PackedChanges.getKeyHash(records, offset);
      endLoss(keyHash);
      lastKeyHash = keyHash;
      sink.addRecord(records, offset);
    }
    return blocks.substring(length);
  }

  private void endLoss(long nextKeyHash) {
    if (isAfterLoss) {
      isAfterLoss = false;
      lostRanges.add(
          file.getBounds().toBuilder()
              .setMinKeyHash(lastKeyHash)
              .setMaxKeyHash(nextKeyHash)
              .build());
    }
  }
}
