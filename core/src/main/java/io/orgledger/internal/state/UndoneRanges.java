package io.orgledger.internal.state;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The entry with the versions that restores have undone: two 64-bit bounds for each range. */
public final class UndoneRanges {
  public static final String ENTRY_NAME = "\0aw";

  private static final int RANGE_BYTES = 2 * Long.BYTES;

  private UndoneRanges() {}

  /** {@code factory} gets the version before a range, and its last one. */
  public static <R> List<R> decodeRanges(
      @Nullable ByteString value, BiFunction<Long, Long, R> factory) {
    List<R> ranges = new ArrayList<>();
    ByteBuffer input = (value == null ? ByteString.EMPTY : value).asReadOnlyByteBuffer();
    while (input.remaining() >= RANGE_BYTES) {
      ranges.add(factory.apply(input.getLong(), input.getLong()));
    }
    return ranges;
  }

  /** Returns the test of whether a version is undone. */
  public static LongPredicate decodePredicate(@Nullable ByteString value) {
    List<LongPredicate> ranges =
        decodeRanges(value, (after, last) -> version -> version > after && version <= last);
    return version -> ranges.stream().anyMatch(range -> range.test(version));
  }

  public static ByteString appendRange(
      @Nullable ByteString value, long afterVersion, long lastVersion) {
    ByteString range =
        ByteString.copyFrom(
            ByteBuffer.allocate(RANGE_BYTES).putLong(afterVersion).putLong(lastVersion).flip());
    return value == null ? range : value.concat(range);
  }
}
