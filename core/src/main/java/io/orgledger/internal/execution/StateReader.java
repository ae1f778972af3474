package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import io.orgledger.api.Codec;
import io.orgledger.api.Entry;
import io.orgledger.api.NameRange;
import io.orgledger.api.Outbox;
import io.orgledger.api.OutboxEntry;
import io.orgledger.api.StateView;
import io.orgledger.api.Timer;
import io.orgledger.internal.proto.StoredOutboxEntry;
import io.orgledger.internal.proto.StoredTimer;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.KeyState.Direction;
import io.orgledger.internal.state.PagePins;
import io.orgledger.internal.state.StateEntry;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The view of a key's state during one run of a query, and the read half of a transaction. */
public class StateReader implements StateView {
  final EntryOverlay overlay;
  final KeyState state;
  final long nowMillis;
  private final String key;

  public StateReader(String key, KeyState state, PagePins pins, long nowMillis) {
    this.key = key;
    this.state = state;
    this.nowMillis = nowMillis;
    overlay = new EntryOverlay(state, pins);
  }

  @Override
  public String getKey() {
    return key;
  }

  @Override
  public long getVersion() {
    return state.getVersion();
  }

  @Override
  public Instant getTime() {
    return Instant.ofEpochMilli(nowMillis);
  }

  @Override
  public byte @Nullable [] get(String name) {
    ByteString value = overlay.get(toStoredName(name));
    return value == null ? null : value.toByteArray();
  }

  @Override
  public void prefetch(List<String> names) {
    List<String> storedNames = new ArrayList<>(names.size());
    for (String name : names) {
      storedNames.add(toStoredName(name));
    }
    overlay.prefetch(storedNames);
  }

  @Override
  public List<Entry> scan(NameRange range, int limit) {
    return scanEntries(range, Direction.ASCENDING, limit);
  }

  @Override
  public List<Entry> scanReverse(NameRange range, int limit) {
    return scanEntries(range, Direction.DESCENDING, limit);
  }

  @Override
  public @Nullable Timer findTimer(String id) {
    StoredTimer timer = DueTable.TIMERS.find(overlay, id);
    return timer == null ? null : DueRecords.decodeTimer(id, timer);
  }

  @Override
  public List<Timer> listTimers(NameRange range, int limit) {
    return DueTable.TIMERS.list(overlay, range, checkLimit(limit), DueRecords::decodeTimer);
  }

  @Override
  public @Nullable OutboxEntry findOutboxEntry(Outbox<?, ?> outbox, String id) {
    StoredOutboxEntry entry = OutboxRecords.findEntry(overlay, outbox.name(), id);
    return entry == null ? null : DueRecords.decodeOutboxEntry(id, entry);
  }

  @Override
  public @Nullable Instant findAttemptDeadline(Outbox<?, ?> outbox, String id) {
    StoredOutboxEntry entry = OutboxRecords.findEntry(overlay, outbox.name(), id);
    long deadlineMillis =
        entry == null ? 0 : Delays.adjustToClock(entry, nowMillis).getAttemptDeadlineMillis();
    return deadlineMillis > Math.max(0, nowMillis) ? Instant.ofEpochMilli(deadlineMillis) : null;
  }

  @Override
  public @Nullable OutboxEntry findOutboxEntry(String id) {
    List<StoredOutboxEntry> entries = OutboxRecords.findEntries(overlay, id);
    return entries.isEmpty() ? null : DueRecords.decodeOutboxEntry(id, entries.get(0));
  }

  @Override
  public List<OutboxEntry> listOutboxEntries(NameRange range, int limit) {
    List<OutboxEntry> entries = new ArrayList<>();
    for (var record : DueTable.OUTBOX.list(overlay, range, checkLimit(limit), Map::entry)) {
      if (entries.size() < limit) {
        OutboxRecords.getEntries(record.getValue())
            .forEach(entry -> entries.add(DueRecords.decodeOutboxEntry(record.getKey(), entry)));
      }
    }
    return entries;
  }

  @Override
  public boolean isPaused() {
    return overlay.get(StoredNames.PAUSED) != null;
  }

  /** Returns the content hash of the import that created the key, if one did. */
  public OptionalLong findImportHash() {
    ByteString value = overlay.get(StoredNames.IMPORT_HASH);
    return value == null
        ? OptionalLong.empty()
        : OptionalLong.of(Codec.LONG.decode(value.toByteArray()));
  }

  /** Ends the run; application code that kept a reference can no longer use it. */
  public void close() {
    overlay.close();
  }

  static String toStoredName(String name) {
    return StoredNames.encodeEntryName(StoredNames.checkName("entry name", name));
  }

  private List<Entry> scanEntries(NameRange range, Direction direction, int limit) {
    String from = StoredNames.encodeEntryName(StoredNames.checkBound(range.from()));
    String to =
        range.to() == null ? null : StoredNames.encodeEntryName(StoredNames.checkBound(range.to()));
    List<StateEntry> stored = overlay.scan(from, to, direction, checkLimit(limit));
    List<Entry> entries = new ArrayList<>(stored.size());
    for (StateEntry entry : stored) {
      entries.add(
          new Entry(StoredNames.decodeEntryName(entry.name()), entry.value().toByteArray()));
    }
    return entries;
  }

  private static int checkLimit(int limit) {
    if (limit < 0) {
      throw new IllegalArgumentException("limit must not be negative, got " + limit);
    }
    return limit;
  }
}
