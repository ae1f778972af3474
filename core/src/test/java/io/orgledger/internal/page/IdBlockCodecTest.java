package io.orgledger.internal.page;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.proto.IdBlock;
import io.orgledger.internal.store.CorruptObjectException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class IdBlockCodecTest {
  private static final long START_MILLIS = 1_800_000_000_000L;

  private final SplittableRandom random = new SplittableRandom(1);
  private final IdRecords records = new IdRecords(0);

  @Test
  void restoresEveryFieldOverItsWholeRange() throws Exception {
    for (int index = 0; index < 2000; index++) {
      StoredRequest request =
          new StoredRequest(
              random.nextLong(),
              random.nextInt(),
              random.nextLong(),
              random.nextBoolean() ? StoredRequest.NO_TIMESTAMP : sampleValue(1L << 46) - 1000,
              sampleValue(StateSettings.MAX_VERSION),
              random.nextBoolean() ? ByteString.EMPTY : ByteString.copyFromUtf8("r" + index),
              random.nextBoolean(),
              sampleValue(StoredRequest.MAX_ROUND),
              sampleValue(StoredRequest.MAX_TAG));
      boolean late = random.nextBoolean();
      records.append(request, request.version(), late);
      assertThat(records.get(index)).isEqualTo(new IdRecords.Match(request, late));
    }

    IdRecords decoded =
        IdBlockCodec.decodeBlock("block", IdBlockCodec.encodeBlock(records, 100, 2000));

    assertThat(decoded.getCount()).isEqualTo(1900);
    for (int index = 0; index < decoded.getCount(); index++) {
      assertThat(decoded.get(index)).isEqualTo(records.get(100 + index));
    }
  }

  @Test
  void storesRecordsWithoutRoundIn32Bytes() throws Exception {
    appendEvent(1, /* round= */ 0, START_MILLIS);
    appendEvent(2, /* round= */ 0, START_MILLIS);

    IdBlock block = writeBlock();

    assertThat(block).isEqualTo(IdBlockCodec.encodeBlock(records, 0, 2));
    assertThat(block.getCompleteRecords()).isEmpty();
    assertThat(block.getRecords().size()).isEqualTo(64);
    assertThat(IdBlockCodec.decodeBlock("block", block).get(1).request())
        .isEqualTo(records.get(1).request().withoutOrigin());
  }

  @Test
  void storesOneDayOfSortedIdsInUnder34BytesEach() {
    int count = 6480;
    for (int version = 1; version <= count; version++) {
      appendEvent(version, START_MILLIS + version / 1000, START_MILLIS + version * 13_333L);
    }

    assertThat(IdBlockCodec.encodeBlock(records.sort(), 0, count).getSerializedSize())
        .isLessThan(34 * count);
  }

  @Test
  void rejectsTruncatedAndExtendedBlocks() throws Exception {
    appendEvent(1, 1, START_MILLIS);
    appendEvent(2, 2, START_MILLIS);
    ByteString encoded = writeBlock().getCompleteRecords();
    assertThat(encoded).isEqualTo(IdBlockCodec.encodeBlock(records, 0, 2).getCompleteRecords());

    for (int length = 1; length < encoded.size(); length++) {
      assertIsCorrupt(encoded.substring(0, length));
    }
    assertIsCorrupt(encoded.concat(encoded));
  }

  private static void assertIsCorrupt(ByteString encoded) {
    IdBlock block = IdBlock.newBuilder().setCompleteRecords(encoded).build();
    assertThatThrownBy(() -> IdBlockCodec.decodeBlock("block", block))
        .isInstanceOf(CorruptObjectException.class);
  }

  private IdBlock writeBlock() throws Exception {
    WireBuffer output = new WireBuffer(0);
    IdBlockCodec.writeBlock(records, 0, output);
    return IdBlock.parseFrom(output.toByteString());
  }

  private long sampleValue(long maxValue) {
    return switch (random.nextInt(3)) {
      case 0 -> 0;
      case 1 -> maxValue;
      default -> random.nextLong(maxValue);
    };
  }

  private void appendEvent(long version, long round, long timestampMillis) {
    long tag = random.nextLong(1, StoredRequest.MAX_TAG);
    records.append(
        new StoredRequest(
            random.nextLong(),
            random.nextInt(),
            random.nextLong(),
            timestampMillis,
            version,
            ByteString.EMPTY,
            false,
            round,
            tag),
        version,
        /* late= */ false);
  }
}
