package io.orgledger.internal.history;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.proto.BlockIndex;
import io.orgledger.internal.proto.ChangeBounds;
import io.orgledger.internal.proto.ChangeFile;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectFormat;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes sorted records as files. */
final class FileBuilder implements ChangeMerge.Sink {
  private final HistorySettings settings;
  private final long maxBytes;
  private final WireBuffer block = new WireBuffer(0);
  private final List<Output> outputs = new ArrayList<>();
  private final List<ChangeRecord> erasures = new ArrayList<>();
  private final List<ByteString> blocks = new ArrayList<>();
  private final BlockIndex.Builder index = BlockIndex.newBuilder();
  private Bounds blockBounds = new Bounds();
  private Bounds fileBounds = new Bounds();
  private int blocksLength;
  private long totalBytes;

  /** The key of all records of the current file; empty if they have several, and null for none. */
  private @Nullable ByteString onlyKey;

  /** A file, still without its name. */
  record Output(ChangeFile file, ByteString body) {}

  private static final class Bounds {
    long minKeyHash = Long.MAX_VALUE;
    long maxKeyHash = Long.MIN_VALUE;
    long minTime = Long.MAX_VALUE;
    long maxTime;
    long minVersion = Long.MAX_VALUE;
    long maxVersion;

    void addRecord(long keyHash, long time, long version) {
      minKeyHash = Math.min(minKeyHash, keyHash);
      maxKeyHash = Math.max(maxKeyHash, keyHash);
      minTime = Math.min(minTime, time);
      maxTime = Math.max(maxTime, time);
      minVersion = Math.min(minVersion, version);
      maxVersion = Math.max(maxVersion, version);
    }

    ChangeBounds encode() {
      return ChangeBounds.newBuilder()
          .setMinKeyHash(minKeyHash)
          .setMaxKeyHash(maxKeyHash)
          .setMinTime(minTime)
          .setMaxTime(maxTime)
          .setMinVersion(minVersion)
          .setMaxVersion(maxVersion)
          .build();
    }
  }

  /** The builder is full at a stored size of {@code maxBytes}. */
  FileBuilder(HistorySettings settings, long maxBytes) {
    this.settings = settings;
    this.maxBytes = maxBytes;
  }

  @Override
  public void addRecord(byte[] records, int offset) throws CorruptObjectException {
    block.writeBytes(records, offset, PackedChanges.getLength(records, offset));
    blockBounds.addRecord(
        PackedChanges.getKeyHash(records, offset),
        PackedChanges.getTime(records, offset),
        PackedChanges.getVersion(records, offset));
    if (onlyKey == null) {
      onlyKey = PackedChanges.getKeyBytes(records, offset);
    } else if (!onlyKey.isEmpty() && !onlyKey.equals(PackedChanges.getKeyBytes(records, offset))) {
      onlyKey = ByteString.EMPTY;
    }
    if (PackedChanges.isErasure(records, offset)) {
      ChangeRecord erasure = PackedChanges.decodeRecord(records, offset);
      erasures.add(
          ChangeRecord.newBuilder()
              .setKey(erasure.getKey())
              .setRound(erasure.getRound())
              .setVersion(erasure.getVersion())
              .setTime(erasure.getTime())
              .build());
    }
    if (block.getLength() >= settings.blockBytes()) {
      finishBlock();
      if (blocksLength >= settings.fileBytes()) {
        finishFile();
      }
    }
  }

  @Override
  public boolean isFull() {
    return totalBytes >= maxBytes;
  }

  /** Returns the key, round, version and time of the erasures among the records. */
  List<ChangeRecord> getErasures() {
    return erasures;
  }

  List<Output> finishFiles() {
    if (block.getLength() > 0) {
      finishBlock();
    }
    if (!blocks.isEmpty()) {
      finishFile();
    }
    return outputs;
  }

  private void finishBlock() {
    ByteString encoded = ChangeBlocks.encodeBlock(block);
    blocks.add(encoded);
    blocksLength += encoded.size();
    index.addBounds(blockBounds.encode()).addLengths(encoded.size());
    fileBounds.addRecord(blockBounds.minKeyHash, blockBounds.minTime, blockBounds.minVersion);
    fileBounds.addRecord(blockBounds.maxKeyHash, blockBounds.maxTime, blockBounds.maxVersion);
    blockBounds = new Bounds();
    block.truncate(0);
  }

  private void finishFile() {
    // A small file is read whole, with one request.
    ByteString indexFrame =
        blocksLength <= settings.blockBytes()
            ? ByteString.EMPTY
            : ObjectFormat.CHANGE_INDEX.encode(index.build(), FeatureLevel.LEVEL_3);
    ChangeFile file =
        ChangeFile.newBuilder()
            .setBounds(fileBounds.encode())
            .setBlocksLength(blocksLength)
            .setIndexLength(indexFrame.size())
            .setOnlyKey(requireNonNull(onlyKey).toStringUtf8())
            .build();
    outputs.add(new Output(file, ByteString.copyFrom(blocks).concat(indexFrame)));
    totalBytes += blocksLength;
    blocks.clear();
    index.clear();
    blocksLength = 0;
    fileBounds = new Bounds();
    onlyKey = null;
  }
}
