package io.orgledger.internal.base;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.LogRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WireBufferTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 114, 115, 127, 128, 16_369, 16_384, 2_097_152})
  void matchesGeneratedCodeWhereNestedLengthsGainAByte(int itemBytes) {
    byte[] items = new byte[itemBytes];
    items[0] = 1;
    items[itemBytes - 1] = 2;
    var buffer = new WireBuffer(0);

    buffer.writeVarintField(LogRecord.ROUND_FIELD_NUMBER, 300);
    int deltaStart = buffer.beginField(LogRecord.DELTA_FIELD_NUMBER);
    buffer.writeVarintField(Delta.AFTER_VERSION_FIELD_NUMBER, 0);
    buffer.writeVarintField(Delta.NEXT_DUE_MILLIS_FIELD_NUMBER, -1);
    int itemsStart = buffer.beginField(Delta.ITEMS_FIELD_NUMBER);
    buffer.writeBytes(items, 0, itemBytes);
    buffer.endField(itemsStart);
    buffer.endField(deltaStart);

    Delta.Builder delta =
        Delta.newBuilder().setNextDueMillis(-1).setItems(ByteString.copyFrom(items));
    LogRecord expected = LogRecord.newBuilder().setRound(300).setDelta(delta).build();
    assertThat(buffer.toByteString().toByteArray()).isEqualTo(expected.toByteArray());
  }
}
