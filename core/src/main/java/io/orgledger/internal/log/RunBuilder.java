package io.orgledger.internal.log;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.CpuCache;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.log.LogKeyEntry.EncodedRecord;
import io.orgledger.internal.proto.Listing;
import io.orgledger.internal.proto.RunIndex;
import io.orgledger.internal.store.ObjectFormat;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes one run, in slices that keep the protocol thread responsive. A key whose only input is
 * one batch keeps that record. Any other record is encoded from memory and ends at its key's last
 * loggable version, which may be unsaved: only a later root makes the run visible, and that root
 * thereby saves those writes.
 */
final class RunBuilder {
  private static final int SLICE_BYTES = 256 << 10;
  private static final int SLICE_KEYS = 1024;
  private static final int TYPICAL_KEY_BYTES = 16;

  /** A key's part of the inputs, of the segment, and of the columns and their encoding. */
  private static final int KEY_HEAP_BYTES = 128;

  private final RunInputs inputs;
  private final boolean oldest;
  private final Segment segment;

  // The index before, in and after its keys, which a full heap may not fit as one array.
  private final RunIndex.Builder hashes = RunIndex.newBuilder();
  private final List<ByteString> keySlices = new ArrayList<>();
  private final RunIndex.Builder columns = RunIndex.newBuilder();

  private final List<ByteString> slices = new ArrayList<>();
  private final List<DeferredWrites> deferredWrites = new ArrayList<>();
  private final WireBuffer keys;
  private int position;
  private int previousSliceBytes;

  /** The run has every write of a deferred key up to {@code lastVersion}. */
  record DeferredWrites(LogKeyEntry key, long lastVersion) {}

  /** An encoded run. */
  record Output(
      ByteString body, int indexLength, Segment segment, List<DeferredWrites> deferredWrites) {}

  /**
   * Starts a run that replaces {@code inputs}.
   *
   * @param oldest whether no older segment exists, so that dropped keys need no marker
   */
  RunBuilder(RunInputs inputs, boolean oldest) {
    this.inputs = inputs;
    this.oldest = oldest;
    int keyCount = inputs.getKeys().getKeyCount();
    segment = new Segment(keyCount);
    keys = new WireBuffer(Math.min(keyCount, SLICE_KEYS) * TYPICAL_KEY_BYTES);
  }

  /**
   * Returns the heap of the run, without that of large writes, which have their own reservation.
   */
  long getUnreservedBytes() {
    long totalBytes =
        (long) KEY_HEAP_BYTES * position + keySlices.stream().mapToLong(ByteString::size).sum();
    for (ByteString slice : slices) {
      totalBytes += Math.min(slice.size(), 2 * SLICE_BYTES);
    }
    return totalBytes;
  }

  boolean hasRemainingKeys() {
    return position < inputs.getKeys().getKeyCount();
  }

  /**
   * Encodes all slices if every key keeps its record, as in most spills of a busy replica. That
   * reads only final fields of the keys, so any thread may call it.
   */
  void copyBatchRecords() {
    while (inputs.areAllRecordsReusable() && hasRemainingKeys()) {
      encodeSlice();
    }
  }

  void encodeSlice() {
    Segment inputKeys = inputs.getKeys();
    int end = Math.min(inputKeys.getKeyCount(), position + SLICE_KEYS);
    int expectedBytes =
        Math.max((end - position) * Batch.TYPICAL_RECORD_BYTES, previousSliceBytes / 8 * 9);
    WireBuffer slice = new WireBuffer(Math.min(expectedBytes, SLICE_BYTES / 8 * 9));
    for (; position < end && slice.getLength() < SLICE_BYTES; position++) {
      if (position % CpuCache.GROUP_SIZE == 0) {
        touchGroup();
      }
      EncodedRecord record = inputs.findReusableRecord(position);
      if (record != null) {
        copyRecord(record, slice);
      } else {
        encodeKey(inputKeys.getKey(position), inputKeys.getAfterVersion(position), slice);
      }
    }
    previousSliceBytes = slice.getLength();
    slices.add(slice.toByteString());
    keySlices.add(ByteString.copyFrom(keys.getArray(), 0, keys.getLength()));
    keys.truncate(0);
  }

  private void touchGroup() {
    Segment inputKeys = inputs.getKeys();
    var encodedKeys =
        new LogKeyEntry[Math.min(inputKeys.getKeyCount() - position, CpuCache.GROUP_SIZE)];
    int sum = 0;
    for (int offset = 0; offset < encodedKeys.length; offset++) {
      LogKeyEntry key = inputKeys.getKey(position + offset);
      EncodedRecord record = inputs.findReusableRecord(position + offset);
      if (record == null) {
        encodedKeys[offset] = key;
      } else {
        sum += record.buffer().getArray()[record.offset()] + key.getKeyBytes().length;
      }
    }
    CpuCache.consumeValue(sum);
    LogKeyEntry.touchRecords(encodedKeys);
  }

  private void copyRecord(EncodedRecord record, WireBuffer slice) {
    int start = slice.getLength();
    if (record.lastVersion() > record.afterVersion()) {
      ObjectFormat.RUN_RECORD.beginFrame(slice);
      slice.writeBytes(record.buffer().getArray(), record.offset(), record.length());
      ObjectFormat.endFrame(slice, start);
    }
    addEntry(
        record.key(),
        record.listing(),
        record.afterVersion(),
        record.lastVersion(),
        record.nextDueMillis(),
        slice.getLength() - start);
  }

  private void encodeKey(LogKeyEntry key, long inputVersion, WireBuffer slice) {
    int start = slice.getLength();
    long afterVersion = key.clampAfterVersion(inputVersion);
    long lastVersion = key.getLoggableVersion();
    if (lastVersion > afterVersion) {
      ObjectFormat.RUN_RECORD.beginFrame(slice);
      key.writeRunRecord(afterVersion, slice);
      ObjectFormat.endFrame(slice, start);
    }
    addEntry(
        key,
        key.getLoggableListing(),
        afterVersion,
        lastVersion,
        key.getLoggableDueMillis(),
        slice.getLength() - start);
    if (key.deferred) {
      deferredWrites.add(new DeferredWrites(key, lastVersion));
    }
  }

  private void addEntry(
      LogKeyEntry key,
      Listing listing,
      long afterVersion,
      long lastVersion,
      long nextDueMillis,
      int recordLength) {
    // A dropped key has no state, and so no record.
    if (oldest && listing == Listing.LISTING_DROPPED) {
      return;
    }
    byte[] keyBytes = key.getKeyBytes();
    keys.writeBytes(keyBytes, 0, keyBytes.length);
    hashes.addKeyHashes(key.getKeyHash());
    columns
        .addKeyLengths(keyBytes.length)
        .addRounds(key.getRound())
        .addListings(listing.getNumber())
        .addLastVersions(lastVersion)
        .addNextDueMillis(nextDueMillis)
        .addRecordLengths(recordLength);
    segment.addKey(key, afterVersion);
  }

  Output build() {
    ByteString allKeys = ByteString.copyFrom(keySlices);
    WireBuffer keysPrefix = new WireBuffer(Long.BYTES);
    if (!allKeys.isEmpty()) {
      keysPrefix.writeDelimitedTag(RunIndex.KEYS_FIELD_NUMBER);
      keysPrefix.writeVarint(allKeys.size());
    }
    ByteString indexFrame =
        ObjectFormat.RUN_INDEX.wrapPayload(
            ByteString.copyFrom(
                List.of(
                    hashes.build().toByteString(),
                    keysPrefix.toByteString(),
                    allKeys,
                    columns.build().toByteString())));
    return new Output(
        indexFrame.concat(ByteString.copyFrom(slices)), indexFrame.size(), segment, deferredWrites);
  }
}
