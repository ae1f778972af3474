package io.orgledger.internal.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.LogRecord;
import io.orgledger.internal.proto.RecordBatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchCompressionTest {
  private static ByteString encodeBatch(int recordCount) {
    RecordBatch.Builder batch = RecordBatch.newBuilder();
    for (int index = 0; index < recordCount; index++) {
      batch.addRecords(LogRecord.newBuilder().setKey("organization-" + index).setRound(1));
    }
    return batch.build().toByteString();
  }

  @Test
  void restoresCompressedBatch() throws Exception {
    ByteString batch = encodeBatch(100);

    ByteString compressed = BatchCompression.compressBatch(batch);

    assertThat(compressed.size()).isLessThan(batch.size() / 2);
    assertThat(BatchCompression.decompressBatch("root", compressed)).isEqualTo(batch);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5000})
  void keepsEmptyAndLargeBatches(int recordCount) throws Exception {
    ByteString batch = encodeBatch(recordCount);

    assertThat(BatchCompression.compressBatch(batch)).isEqualTo(batch);
    assertThat(BatchCompression.decompressBatch("root", batch)).isEqualTo(batch);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30_000, Integer.MAX_VALUE, -1})
  void rejectsWrongLength(int length) throws Exception {
    ByteString damaged =
        RecordBatch.parseFrom(BatchCompression.compressBatch(encodeBatch(100))).toBuilder()
            .setDecompressedLength(length)
            .build()
            .toByteString();

    assertThatThrownBy(() -> BatchCompression.decompressBatch("logs/1/root", damaged))
        .isInstanceOf(CorruptObjectException.class)
        .hasMessageContaining("logs/1/root");
  }
}
