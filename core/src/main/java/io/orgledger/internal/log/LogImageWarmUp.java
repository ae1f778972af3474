package io.orgledger.internal.log;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Listing;
import io.orgledger.internal.proto.LogRecord;
import io.orgledger.internal.proto.RecordBatch;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.RunIndex;
import io.orgledger.internal.store.BatchCompression;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Has the JVM compile the code that indexes a log. A failover calls it a few times, with loops over
 * thousands of entries, which would otherwise be interpreted on the protocol thread
 * (journal/decisions/membership/failover-stalls.md).
 */
public final class LogImageWarmUp {
  /** The JVM compiles a method at its first check after 200 calls, and checks every 128. */
  private static final int IMAGE_COUNT = 300;

  private static final int KEY_COUNT = 8;

  private LogImageWarmUp() {}

  /** Indexes a small log repeatedly, and returns the number of listings in its last image. */
  public static int indexLogs() {
    List<String> keys =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(index -> "key-" + index)
            .sorted(Comparator.comparingLong(Text::computeHash))
            .toList();
    Root root =
        Root.newBuilder().addBatches(BatchCompression.compressBatch(encodeBatch(keys))).build();
    ByteString indexFrame = encodeIndex(keys);
    int listingCount = 0;
    try {
      for (int iteration = 0; iteration < IMAGE_COUNT; iteration++) {
        var image = new LogImage(root, "", List.of(new RunDirectory("warm-up", 1, indexFrame)));
        listingCount = image.getListings(image.getKeys()).size();
      }
    } catch (CorruptObjectException e) {
      throw new IllegalStateException("the log of the warm-up is malformed", e);
    }
    return listingCount;
  }

  private static ByteString encodeBatch(List<String> keys) {
    RecordBatch.Builder batch = RecordBatch.newBuilder();
    for (String key : keys) {
      batch.addRecords(
          LogRecord.newBuilder()
              .setKey(key)
              .setRound(1)
              .setDelta(Delta.newBuilder().setAfterVersion(1).setLastVersion(2)));
    }
    return batch.build().toByteString();
  }

  private static ByteString encodeIndex(List<String> keys) {
    RunIndex.Builder index = RunIndex.newBuilder();
    for (String key : keys) {
      index
          .addKeyHashes(Text.computeHash(key))
          .addKeyLengths(key.length())
          .addRounds(1)
          .addListings(Listing.LISTING_ACQUIRED_VALUE)
          .addLastVersions(1)
          .addNextDueMillis(0)
          .addRecordLengths(1);
    }
    index.setKeys(ByteString.copyFromUtf8(String.join("", keys)));
    return ObjectFormat.RUN_INDEX.encode(index.build());
  }
}
