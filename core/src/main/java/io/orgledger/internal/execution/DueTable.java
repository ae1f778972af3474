package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.NameRange;
import io.orgledger.api.RejectedException;
import io.orgledger.internal.proto.StoredOutboxEntry;
import io.orgledger.internal.proto.StoredTimer;
import io.orgledger.internal.state.KeyState.Direction;
import io.orgledger.internal.state.StateEntry;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Timers or outbox entries in a key's state. Each has one entry named by its id and, unless it is
 * parked, one empty entry named by its due time and id. The second kind is the due queue.
 */
final class DueTable<T extends MessageLite> {
  static final DueTable<StoredTimer> TIMERS =
      new DueTable<>(
          "timer id",
          StoredNames.TIMER_PREFIX,
          StoredNames.TIMER_QUEUE_PREFIX,
          StoredTimer.parser(),
          StoredTimer::getNextAttemptMillis);

  static final DueTable<StoredOutboxEntry> OUTBOX =
      new DueTable<>(
          "outbox entry id",
          StoredNames.OUTBOX_PREFIX,
          StoredNames.OUTBOX_QUEUE_PREFIX,
          StoredOutboxEntry.parser(),
          StoredOutboxEntry::getNextAttemptMillis);

  private static final HexFormat HEX = HexFormat.of();
  private static final int TIME_DIGITS = 16;

  private final String idDescription;
  private final String recordPrefix;
  private final String queuePrefix;
  private final Parser<T> parser;
  private final ToLongFunction<T> dueMillisGetter;

  /** The head of a due queue. */
  record Due(long dueMillis, String id) {}

  private DueTable(
      String idDescription,
      String recordPrefix,
      String queuePrefix,
      Parser<T> parser,
      ToLongFunction<T> dueMillisGetter) {
    this.idDescription = idDescription;
    this.recordPrefix = recordPrefix;
    this.queuePrefix = queuePrefix;
    this.parser = parser;
    this.dueMillisGetter = dueMillisGetter;
  }

  @Nullable T find(EntryOverlay overlay, String id) {
    ByteString value = overlay.get(recordPrefix + StoredNames.checkName(idDescription, id));
    return value == null ? null : parseRecord(value);
  }

  /** Replaces the record {@code id}, or removes it if {@code record} is null. */
  void set(EntryOverlay overlay, String id, @Nullable T record) {
    T previous = find(overlay, id);
    if (previous != null) {
      setQueueEntry(overlay, id, previous, null);
    }
    if (record != null) {
      setQueueEntry(overlay, id, record, ByteString.EMPTY);
    }
    overlay.set(recordPrefix + id, record == null ? null : record.toByteString());
  }

  <V> List<V> list(
      EntryOverlay overlay, NameRange range, int limit, BiFunction<String, T, V> converter) {
    String from = recordPrefix + StoredNames.checkBound(range.from());
    String to =
        range.to() == null
            ? StoredNames.getPrefixEnd(recordPrefix)
            : recordPrefix + StoredNames.checkBound(range.to());
    List<V> values = new ArrayList<>();
    for (StateEntry entry : overlay.scan(from, to, Direction.ASCENDING, limit)) {
      String id = entry.name().substring(recordPrefix.length());
      values.add(converter.apply(id, parseRecord(entry.value())));
    }
    return values;
  }

  @Nullable Due findEarliest(EntryOverlay overlay) {
    List<StateEntry> entries =
        overlay.scan(queuePrefix, StoredNames.getPrefixEnd(queuePrefix), Direction.ASCENDING, 1);
    if (entries.isEmpty()) {
      return null;
    }
    String name = entries.get(0).name();
    int idIndex = queuePrefix.length() + TIME_DIGITS;
    try {
      return new Due(
          HexFormat.fromHexDigitsToLong(name, queuePrefix.length(), idIndex),
          name.substring(idIndex));
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw createCorruption("has a malformed due time");
    }
  }

  /** Returns the record that {@code due} has queued. */
  T getQueued(EntryOverlay overlay, Due due) {
    T record = find(overlay, due.id());
    if (record == null || dueMillisGetter.applyAsLong(record) != due.dueMillis()) {
      throw createCorruption("is queued for " + due.dueMillis() + " ms, but has no such record");
    }
    return record;
  }

  /** Any other exception would stop this replica, and then each next holder of the key. */
  private RejectedException createCorruption(String problem) {
    return new RejectedException(
        ErrorCodes.CORRUPT_STATE, "a stored " + idDescription + " " + problem);
  }

  private void setQueueEntry(
      EntryOverlay overlay, String id, T record, @Nullable ByteString value) {
    long dueMillis = dueMillisGetter.applyAsLong(record);
    if (dueMillis != 0) {
      overlay.set(queuePrefix + HEX.toHexDigits(dueMillis) + id, value);
    }
  }

  private T parseRecord(ByteString value) {
    try {
      return parser.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw createCorruption("has a malformed record: " + e.getMessage());
    }
  }
}
