package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.RejectedException;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.state.StateEntry;
import java.util.HexFormat;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Orders the records of a {@link DueTable} by one of their times, with one empty entry for each
 * that is named by that time and the id. A record whose time is 0 has no entry.
 */
record TimeIndex<T>(String prefix, ToLongFunction<T> millisGetter) {
  private static final HexFormat HEX = HexFormat.of();
  private static final int TIME_DIGITS = 16;

  /** One entry of an index. */
  record Position(long millis, String id) {}

  /** Moves {@code id} from the time of {@code previous} to that of {@code record}. */
  void update(EntryOverlay overlay, String id, @Nullable T previous, @Nullable T record) {
    long previousMillis = getMillis(previous);
    long millis = getMillis(record);
    if (previousMillis != 0 && previousMillis != millis) {
      overlay.set(prefix + HEX.toHexDigits(previousMillis) + id, null);
    }
    if (millis != 0 && previousMillis != millis) {
      overlay.set(prefix + HEX.toHexDigits(millis) + id, ByteString.EMPTY);
    }
  }

  long getMillis(@Nullable T record) {
    return record == null ? 0 : millisGetter.applyAsLong(record);
  }

  @Nullable Position findFirst(EntryOverlay overlay, Direction direction) {
    return findFirst(overlay, prefix, direction);
  }

  private @Nullable Position findFirst(EntryOverlay overlay, String from, Direction direction) {
    List<StateEntry> entries = overlay.scan(from, StoredNames.getPrefixEnd(prefix), direction, 1);
    return entries.isEmpty() ? null : parsePosition(entries.get(0).name());
  }

  /** Returns the first position at or after {@code floorMillis}. */
  @Nullable Position findFirstFrom(EntryOverlay overlay, long floorMillis) {
    String from = floorMillis == 0 ? prefix : prefix + HEX.toHexDigits(floorMillis);
    return findFirst(overlay, from, Direction.ASCENDING);
  }

  /** Returns the positions after {@code position} and up to {@code lastMillis}. */
  List<Position> listAfter(EntryOverlay overlay, Position position, long lastMillis, int limit) {
    String from = prefix + HEX.toHexDigits(position.millis()) + position.id() + '\0';
    String to = prefix + HEX.toHexDigits(lastMillis + 1);
    return overlay.scan(from, to, Direction.ASCENDING, limit).stream()
        .map(entry -> parsePosition(entry.name()))
        .toList();
  }

  Position parsePosition(String name) {
    int idIndex = prefix.length() + TIME_DIGITS;
    try {
      return new Position(
          HexFormat.fromHexDigitsToLong(name, prefix.length(), idIndex), name.substring(idIndex));
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new RejectedException(
          ErrorCodes.CORRUPT_STATE, "a stored timer or outbox entry has a malformed time");
    }
  }
}
