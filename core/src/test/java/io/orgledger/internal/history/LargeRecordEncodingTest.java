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
import java.util.List;
import java.util.Random;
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

  /** The record, its compression and the frame. */
  @Test
  void allocatesThreeCopiesOfRecord() throws CorruptObjectException {
    ByteString newValue = createValue(1);
    var change =
        new CapturedChange(
            new CapturedChange.Origin("put", 1, createValue(2), null, ByteString.EMPTY, false),
            List.of(new Mutation("entry", newValue)),
            List.of(createValue(3)),
            /* nowMillis= */ 1,
            new LoggedWrites(0, 0, 0, ByteString.EMPTY, 0));
    // The first run also loads classes.
    encodeChange(change);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long startBytes = threads.getCurrentThreadAllocatedBytes();
    ByteString body = encodeChange(change);
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

    assertThat(allocatedBytes).isLessThan(3 * change.computeContentBytes() + (1 << 20));
    assertThat(ChangeBlocks.decodeRecords("large", body).get(0).getEntries(0).getNewValue())
        .isEqualTo(newValue);
  }

  private static ByteString encodeChange(CapturedChange change) {
    WireBuffer record = PackedChanges.createBuffer(change);
    PackedChanges.writeRecord(ROUND, /* version= */ 1, /* nextDueMillis= */ 0, change, record);
    PackedChanges.setTimes(record.getArray(), 0, 0, 1);
    return ChangeBlocks.encodeLargeRecord(record);
  }

  private static ByteString createValue(int seed) {
    byte[] value = new byte[VALUE_BYTES];
    new Random(seed).nextBytes(value);
    return ByteString.copyFrom(value);
  }
}
