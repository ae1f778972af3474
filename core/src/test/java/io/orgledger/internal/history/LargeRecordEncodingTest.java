package io.orgledger.internal.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.state.CapturedChange;
import io.orgledger.internal.state.LoggedWrites;
import io.orgledger.internal.store.CorruptObjectException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The heap that the encoding of one large change record needs. */
class LargeRecordEncodingTest {
  private static final int VALUE_BYTES = 4_000_000;

  private static final PackedChanges.Round ROUND =
      new PackedChanges.Round() {
        @Override
        public byte[] getKeyBytes() {
          return new byte[] {'k'};
        }

        @Override
        public long getKeyHash() {
          return 1;
        }

        @Override
        public long getRound() {
          return 1;
        }
      };

  private final CapturedChange overwrite =
      createChange(
          createValue(1, VALUE_BYTES),
          List.of(new Mutation("entry", createValue(2, VALUE_BYTES))),
          List.of(createValue(3, VALUE_BYTES)));

  @Test
  void allocatesOnlyCompressedBytes() {
    // The first run also loads classes.
    encodeChange(overwrite);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    ByteString body = encodeChange(overwrite);

    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    assertThat(allocatedBytes).isLessThan(body.size() + (1L << 20));
  }

  /** G1 never moves an array of half a region, so a fragmented heap may have no room for one. */
  @Test
  void allocatesNoLargeArray() {
    assertThat(encodeChange(overwrite).asReadOnlyByteBufferList())
        .allMatch(buffer -> buffer.remaining() < 256 << 10);
  }

  @Test
  void decodesLikeSmallRecord() throws CorruptObjectException {
    var random = new Random(1);
    for (int trial = 0; trial < 200; trial++) {
      List<Mutation> mutations = new ArrayList<>();
      List<@Nullable ByteString> oldValues = new ArrayList<>();
      if (trial % 10 == 0) {
        mutations.add(Mutation.CLEAR);
        oldValues.add(null);
      }
      for (int index = random.nextInt(40); index > 0; index--) {
        mutations.add(new Mutation("é" + index, drawValue(random)));
        oldValues.add(random.nextInt(5) == 0 ? CapturedChange.UNKNOWN : drawValue(random));
      }
      CapturedChange change = createChange(createValue(trial, trial * 100), mutations, oldValues);
      var expected = new WireBuffer(0);
      PackedChanges.writeRecord(ROUND, /* version= */ 1, /* nextDueMillis= */ 7, change, expected);
      PackedChanges.setTimes(expected.getArray(), 0, 0, 1);

      ByteString body = encodeChange(change);

      assertThat(ChangeBlocks.decodeRecords("large", body))
          .isEqualTo(PackedChanges.decodeRecords("small", expected.toByteString().toByteArray()));
      byte[] record = ChangeBlocks.decodeFirstBlock("large", body);
      assertThat(PackedChanges.isErasure(record, 0)).isEqualTo(change.isErasure());
      assertThat(ChangeBlocks.parseRecordsLength("large", body)).isEqualTo(record.length);
    }
  }

  private static CapturedChange createChange(
      ByteString input, List<Mutation> mutations, List<@Nullable ByteString> oldValues) {
    return new CapturedChange(
        new CapturedChange.Origin("put", 1, input, null, createValue(4, 10), false),
        mutations,
        oldValues,
        /* nowMillis= */ 1,
        new LoggedWrites(0, 0, 0, ByteString.EMPTY, 0));
  }

  private static ByteString encodeChange(CapturedChange change) {
    var start = new WireBuffer(0);
    ByteString rest =
        PackedChanges.writeLargeRecord(
            ROUND, /* version= */ 1, /* nextDueMillis= */ 7, change, start);
    PackedChanges.setTimes(start.getArray(), 0, 0, 1);
    return ChangeBlocks.encodeLargeRecord(start.toByteString().concat(rest));
  }

  /** Returns null, or a value of 0 bytes to 256 KB. */
  private static @Nullable ByteString drawValue(Random random) {
    return random.nextInt(5) == 0
        ? null
        : createValue(random.nextInt(), random.nextInt(1 << random.nextInt(19)));
  }

  private static ByteString createValue(int seed, int byteCount) {
    byte[] value = new byte[byteCount];
    new Random(seed).nextBytes(value);
    return ByteString.copyFrom(value);
  }
}
