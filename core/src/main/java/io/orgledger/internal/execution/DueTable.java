package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.NameRange;
import io.orgledger.api.RejectedException;
import io.orgledger.internal.execution.TimeIndex.Position;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.proto.StoredOutboxEntry;
import io.orgledger.internal.proto.StoredTimer;
import io.orgledger.internal.state.StateEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Timers or outbox entries in a key's state: one entry for each id, and their indexes. The due
 * queues have those that are not parked, and the other index has those that wait for a delay to
 * end.
 */
final class DueTable<T extends MessageLite> {

  static final DueTable<StoredTimer> TIMERS =
      new DueTable<>(
          "timer id",
          StoredNames.TIMER_PREFIX,
          StoredTimer.parser(),
          timer -> List.of(TimerQueues.getQueue(timer)),
          new TimeIndex<>(StoredNames.TIMER_DELAY_PREFIX, StoredTimer::getDelayStartMillis));

  static final DueTable<StoredOutboxEntry> OUTBOX =
      new DueTable<>(
          "outbox entry id",
          StoredNames.OUTBOX_PREFIX,
          StoredOutboxEntry.parser(),
          OutboxQueues::listQueues,
          new TimeIndex<>(StoredNames.OUTBOX_DELAY_PREFIX, OutboxRecords::getDelayStartMillis));

  private final String idDescription;
  private final String recordPrefix;
  private final Parser<T> parser;
  private final Function<T, List<TimeIndex<T>>> queueLister;
  private final TimeIndex<T> delayIndex;

  private DueTable(
      String idDescription,
      String recordPrefix,
      Parser<T> parser,
      Function<T, List<TimeIndex<T>>> queueLister,
      TimeIndex<T> delayIndex) {
    this.idDescription = idDescription;
    this.recordPrefix = recordPrefix;
    this.parser = parser;
    this.queueLister = queueLister;
    this.delayIndex = delayIndex;
  }

  static StoredTimer getQueuedTimer(EntryOverlay overlay, Position position) {
    return TIMERS.getIndexed(overlay, StoredTimer::getNextAttemptMillis, position);
  }

  @Nullable T find(EntryOverlay overlay, String id) {
    ByteString value =
        overlay.get(recordPrefix + StoredNames.checkQualifiedName(idDescription, id));
    return value == null ? null : parseRecord(value, /* isAliased= */ false);
  }

  /** Replaces the record {@code id}, or removes it if {@code record} is null. */
  void set(EntryOverlay overlay, String id, @Nullable T record) {
    T previous = find(overlay, id);
    for (T version : Arrays.asList(previous, record)) {
      if (version != null) {
        queueLister.apply(version).forEach(queue -> queue.update(overlay, id, previous, record));
      }
    }
    delayIndex.update(overlay, id, previous, record);
    overlay.set(recordPrefix + id, record == null ? null : record.toByteString());
  }

  /** The records share their payloads with the state, so they must not outlast the run. */
  <V> List<V> list(
      EntryOverlay overlay, NameRange range, int limit, BiFunction<String, T, V> converter) {
    List<V> values = new ArrayList<>();
    for (StateEntry entry : scanRecords(overlay, range, limit)) {
      values.add(converter.apply(getId(entry), parseRecord(entry.value(), /* isAliased= */ true)));
    }
    return values;
  }

  List<String> listIds(EntryOverlay overlay, NameRange range, int limit) {
    return scanRecords(overlay, range, limit).stream().map(this::getId).toList();
  }

  private List<StateEntry> scanRecords(EntryOverlay overlay, NameRange range, int limit) {
    String from = recordPrefix + StoredNames.checkBound(range.from());
    String to =
        range.to() == null
            ? StoredNames.getPrefixEnd(recordPrefix)
            : recordPrefix + StoredNames.checkBound(range.to());
    return overlay.scan(from, to, Direction.ASCENDING, limit);
  }

  private String getId(StateEntry entry) {
    return entry.name().substring(recordPrefix.length());
  }

  @Nullable Position findLatestDelayStart(EntryOverlay overlay) {
    return delayIndex.findFirst(overlay, Direction.DESCENDING);
  }

  /** Returns the record at a result of {@link #findLatestDelayStart}. */
  T getDelayed(EntryOverlay overlay, Position position) {
    return getIndexed(overlay, delayIndex, position);
  }

  /** Returns the record at {@code position} of {@code index}. */
  T getIndexed(EntryOverlay overlay, TimeIndex<T> index, Position position) {
    return getIndexed(overlay, index.millisGetter(), position);
  }

  /** Returns the record at {@code position}, whose time must be that of {@code millisGetter}. */
  private T getIndexed(EntryOverlay overlay, ToLongFunction<T> millisGetter, Position position) {
    T record = find(overlay, position.id());
    if (record == null || millisGetter.applyAsLong(record) != position.millis()) {
      throw createCorruption("is indexed at " + position.millis() + " ms, but has no such record");
    }
    return record;
  }

  /** Any other exception would stop this replica, and then each next holder of the key. */
  private RejectedException createCorruption(String problem) {
    return new RejectedException(
        ErrorCodes.CORRUPT_STATE, "a stored " + idDescription + " " + problem);
  }

  private T parseRecord(ByteString value, boolean isAliased) {
    try {
      CodedInputStream input = value.newCodedInput();
      input.enableAliasing(isAliased);
      T record = parser.parseFrom(input);
      input.checkLastTagWas(0);
      return record;
    } catch (InvalidProtocolBufferException e) {
      throw createCorruption("has a malformed record: " + e.getMessage());
    }
  }
}
