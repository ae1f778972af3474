package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import io.orgledger.api.UndoneVersions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The value of {@link StoredNames#UNDONE_VERSIONS}: two 64-bit bounds for each range. */
final class UndoneRanges {
  private static final int RANGE_BYTES = 2 * Long.BYTES;

  private UndoneRanges() {}

  static UndoneVersions decodeRanges(@Nullable ByteString value) {
    if (value == null) {
      return UndoneVersions.NONE;
    }
    List<UndoneVersions.Range> ranges = new ArrayList<>();
    for (ByteBuffer input = value.asReadOnlyByteBuffer(); input.remaining() >= RANGE_BYTES; ) {
      ranges.add(new UndoneVersions.Range(input.getLong(), input.getLong()));
    }
    return new UndoneVersions(ranges);
  }

  static ByteString appendRange(@Nullable ByteString value, long afterVersion, long lastVersion) {
    ByteString range =
        ByteString.copyFrom(
            ByteBuffer.allocate(RANGE_BYTES).putLong(afterVersion).putLong(lastVersion).flip());
    return value == null ? range : value.concat(range);
  }
}
