package io.orgledger.internal.state;

import com.google.protobuf.ByteString;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.proto.Request;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a change record needs of a write, as it was just before the write was applied.
 *
 * @param oldValues one for each of {@code mutations}: null for an absent entry, or {@link #UNKNOWN}
 * @param nowMillis the holder's time of the write
 * @param precedingWrites null unless the record is large, and so needs an object of its own
 */
public record CapturedChange(
    Origin origin,
    List<Mutation> mutations,
    List<@Nullable ByteString> oldValues,
    long nowMillis,
    @Nullable LoggedWrites precedingWrites) {
  /** Compared by identity. */
  public static final ByteString UNKNOWN = ByteString.copyFromUtf8("?");

  /** A write may delete any amount, so it keeps only this much of the old values. */
  private static final int MAX_OLD_VALUE_BYTES = 4 << 20;

  /**
   * The cause of a write.
   *
   * @param request null unless the write saves a request id
   * @param result what is stored with that id
   */
  public record Origin(
      String operation,
      int operationVersion,
      ByteString input,
      @Nullable Request request,
      ByteString result,
      boolean isRejected) {
    /** The library's update of a timer or outbox entry. */
    public static final Origin BOOKKEEPING =
        new Origin("", 0, ByteString.EMPTY, null, ByteString.EMPTY, false);

    Origin withoutInput() {
      return new Origin(operation, operationVersion, ByteString.EMPTY, request, result, isRejected);
    }
  }

  /** Which writes are captured. */
  public enum Mode {
    NONE,
    /** Only erasures, which must reach an archive that earlier settings have filled. */
    ERASURES,
    ALL
  }

  /** Which writes are captured, and the content size above which a record is large. */
  record Policy(Supplier<Mode> mode, int maxInlineBytes) {
    static final Policy NONE = new Policy(() -> Mode.NONE, Integer.MAX_VALUE);
  }

  static CapturedChange capture(
      Origin origin,
      List<Mutation> mutations,
      long nowMillis,
      Function<String, @Nullable ByteString> oldValueReader) {
    @Nullable ByteString[] oldValues = new ByteString[mutations.size()];
    long oldBytes = 0;
    // An erasure must not repeat what it removes.
    for (int index = isErasure(mutations) ? oldValues.length : 0;
        index < oldValues.length;
        index++) {
      ByteString oldValue = oldValueReader.apply(mutations.get(index).name());
      oldBytes += oldValue == null ? 0 : oldValue.size();
      oldValues[index] = oldValue;
    }
    if (oldBytes > MAX_OLD_VALUE_BYTES) {
      dropLargestValues(oldValues, oldBytes);
    }
    return new CapturedChange(
        // A timer's input was stored state, and the record of an erasure outlasts it.
        origin.request() == null && isErasure(mutations) ? origin.withoutInput() : origin,
        mutations,
        Arrays.asList(oldValues),
        nowMillis,
        /* precedingWrites= */ null);
  }

  CapturedChange withPrecedingWrites(LoggedWrites writes) {
    return new CapturedChange(origin, mutations, oldValues, nowMillis, writes);
  }

  private static void dropLargestValues(@Nullable ByteString[] oldValues, long oldBytes) {
    int[] sizes =
        Arrays.stream(oldValues).mapToInt(value -> value == null ? 0 : value.size()).toArray();
    Iterator<Integer> indexes =
        IntStream.range(0, sizes.length)
            .boxed()
            .sorted(Comparator.comparingInt(index -> -sizes[index]))
            .iterator();
    for (long keptBytes = oldBytes; keptBytes > MAX_OLD_VALUE_BYTES; ) {
      int index = indexes.next();
      keptBytes -= sizes[index];
      oldValues[index] = UNKNOWN;
    }
  }

  public boolean isErasure() {
    return isErasure(mutations);
  }

  @SuppressWarnings("ReferenceEquality")
  static boolean isErasure(List<Mutation> mutations) {
    return !mutations.isEmpty() && mutations.get(0) == Mutation.CLEAR;
  }

  /** Returns the size of the input, the result, and the entries' names and values. */
  public long computeContentBytes() {
    long contentBytes = (long) origin.input().size() + origin.result().size();
    for (int index = 0; index < mutations.size(); index++) {
      ByteString newValue = mutations.get(index).value();
      ByteString oldValue = oldValues.get(index);
      contentBytes += mutations.get(index).name().length();
      contentBytes += newValue == null ? 0 : newValue.size();
      contentBytes += oldValue == null ? 0 : oldValue.size();
    }
    return contentBytes;
  }
}
