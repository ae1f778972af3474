package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.NameRange;
import io.orgledger.api.RejectedException;
import io.orgledger.internal.execution.TimeIndex.Position;
import io.orgledger.internal.proto.StoredOutboxEntry;
import io.orgledger.internal.proto.StoredTimer;
import io.orgledger.internal.state.Direction;
import io.orgledger.internal.state.StateEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Timers or outbox entries in a key's state: one entry for each id, and two indexes. The due queue
 * has those that are not parked, and the other index has those that wait for a delay to end.
 */
final class DueTable<T extends MessageLite> {
  static final DueTable<StoredTimer> TIMERS =
      new DueTable<>(
          "timer id",
          StoredNames.TIMER_PREFIX,
          StoredTimer.parser(),
          new TimeIndex<>(StoredNames.TIMER_QUEUE_PREFIX, StoredTimer::getNextAttemptMillis),
          new TimeIndex<>(StoredNames.TIMER_DELAY_PREFIX, StoredTimer::getDelayStartMillis));

  static final DueTable<StoredOutboxEntry> OUTBOX =
      new DueTable<>(
          "outbox entry id",
          StoredNames.OUTBOX_PREFIX,
          StoredOutboxEntry.parser(),
          new TimeIndex<>(StoredNames.OUTBOX_QUEUE_PREFIX, OutboxRecords::getNextAttemptMillis),
          new TimeIndex<>(StoredNames.OUTBOX_DELAY_PREFIX, OutboxRecords::getDelayStartMillis));

  private final String idDescription;
  private final String recordPrefix;
  private final Parser<T> parser;
  private final TimeIndex<T> dueQueue;
  private final TimeIndex<T> delayIndex;

  private DueTable(
      String idDescription,
      String recordPrefix,
      Parser<T> parser,
      TimeIndex<T> dueQueue,
      TimeIndex<T> delayIndex) {
    this.idDescription = idDescription;
    this.recordPrefix = recordPrefix;
    this.parser = parser;
    this.dueQueue = dueQueue;
    this.delayIndex = delayIndex;
  }

  @Nullable T find(EntryOverlay overlay, String id) {
    ByteString value = overlay.get(recordPrefix + StoredNames.checkName(idDescription, id));
    return value == null ? null : parseRecord(value);
  }

  /** Replaces the record {@code id}, or removes it if {@code record} is null. */
  void set(EntryOverlay overlay, String id, @Nullable T record) {
    T previous = find(overlay, id);
    dueQueue.update(overlay, id, previous, record);
    delayIndex.update(overlay, id, previous, record);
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

  @Nullable Position findEarliest(EntryOverlay overlay) {
    return dueQueue.findFirst(overlay, Direction.ASCENDING);
  }

  @Nullable Position findLatestDelayStart(EntryOverlay overlay) {
    return delayIndex.findFirst(overlay, Direction.DESCENDING);
  }

  /** Returns the record at a result of {@link #findEarliest}. */
  T getQueued(EntryOverlay overlay, Position position) {
    return getIndexed(overlay, dueQueue, position);
  }

  /** Returns the record at a result of {@link #findLatestDelayStart}. */
  T getDelayed(EntryOverlay overlay, Position position) {
    return getIndexed(overlay, delayIndex, position);
  }

  private T getIndexed(EntryOverlay overlay, TimeIndex<T> index, Position position) {
    T record = find(overlay, position.id());
    if (record == null || index.getMillis(record) != position.millis()) {
      throw createCorruption("is indexed at " + position.millis() + " ms, but has no such record");
    }
    return record;
  }

  /** Any other exception would stop this replica, and then each next holder of the key. */
  private RejectedException createCorruption(String problem) {
    return new RejectedException(
        ErrorCodes.CORRUPT_STATE, "a stored " + idDescription + " " + problem);
  }

  private T parseRecord(ByteString value) {
    try {
      return parser.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw createCorruption("has a malformed record: " + e.getMessage());
    }
  }
}
