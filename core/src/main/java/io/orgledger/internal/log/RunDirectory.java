package io.orgledger.internal.log;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.Listing;
import io.orgledger.internal.proto.RunIndex;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The validated index of one run, which locates a key's records by binary search. */
final class RunDirectory {
  /** The columns of one entry, with their spare capacity. */
  private static final int ENTRY_HEAP_BYTES = 72;

  private final long runId;
  private final RunIndex index;
  private final int[] keyOffsets;
  private final long[] recordOffsets;

  RunDirectory(String runName, long runId, ByteString frame) throws CorruptObjectException {
    this.runId = runId;
    index = ObjectFormat.RUN_INDEX.decode(runName, frame, RunIndex.parser());
    int count = index.getKeyHashesCount();
    if (IntStream.of(
            index.getKeyLengthsCount(),
            index.getRoundsCount(),
            index.getListingsCount(),
            index.getLastVersionsCount(),
            index.getNextDueMillisCount(),
            index.getRecordLengthsCount())
        .anyMatch(columnLength -> columnLength != count)) {
      throw new CorruptObjectException(runName, "the index columns differ in length");
    }
    keyOffsets = new int[count + 1];
    recordOffsets = new long[count + 1];
    recordOffsets[0] = frame.size();
    for (int i = 0; i < count; i++) {
      int keyLength = index.getKeyLengths(i);
      if (keyLength < 0
          || keyLength > index.getKeys().size() - keyOffsets[i]
          || index.getRecordLengths(i) < 0
          || Listing.forNumber(index.getListings(i)) == null
          || (i > 0 && index.getKeyHashes(i) < index.getKeyHashes(i - 1))) {
        throw new CorruptObjectException(runName, "index entry " + i + " is invalid");
      }
      keyOffsets[i + 1] = keyOffsets[i] + keyLength;
      recordOffsets[i + 1] = recordOffsets[i] + index.getRecordLengths(i);
    }
  }

  long getMemoryBytes() {
    return index.getKeys().size() + (long) ENTRY_HEAP_BYTES * index.getKeyHashesCount();
  }

  long getRunId() {
    return runId;
  }

  /** Returns the offset of the first record, which follows the index. */
  long getRecordOffset() {
    return recordOffsets[0];
  }

  long getRecordBytes() {
    return recordOffsets[recordOffsets.length - 1] - recordOffsets[0];
  }

  Stream<ByteString> streamEncodedKeys() {
    return IntStream.range(0, index.getKeyHashesCount()).mapToObj(this::getEncodedKey);
  }

  Stream<ByteString> streamEncodedKeysWithTimers() {
    return IntStream.range(0, index.getKeyHashesCount())
        .filter(entry -> index.getNextDueMillis(entry) != 0)
        .mapToObj(this::getEncodedKey);
  }

  private ByteString getEncodedKey(int entry) {
    return index.getKeys().substring(keyOffsets[entry], keyOffsets[entry + 1]);
  }

  /** Returns the first entry whose hash is at least {@code keyHash}, without boxing any hash. */
  private int findFirstEntry(long keyHash) {
    int low = 0;
    for (int high = index.getKeyHashesCount(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (index.getKeyHashes(middle) < keyHash) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  void collectFragments(String key, long keyHash, List<RecordFragment> fragments) {
    for (int entry = findFirstEntry(keyHash);
        entry < index.getKeyHashesCount() && index.getKeyHashes(entry) == keyHash;
        entry++) {
      if (getEncodedKey(entry).toStringUtf8().equals(key)) {
        fragments.add(
            new RecordFragment(
                key,
                index.getRounds(entry),
                requireNonNull(Listing.forNumber(index.getListings(entry))),
                index.getLastVersions(entry),
                index.getNextDueMillis(entry),
                null,
                runId,
                recordOffsets[entry],
                index.getRecordLengths(entry)));
      }
    }
  }
}
