package io.orgledger.internal.execution;

import static io.orgledger.internal.execution.ScheduledItems.OUTBOX;
import static io.orgledger.internal.execution.ScheduledItems.TIMERS;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.orgledger.api.Codec;
import io.orgledger.api.Entry;
import io.orgledger.api.Erasure;
import io.orgledger.api.IdCollisions;
import io.orgledger.api.NameRange;
import io.orgledger.api.Namespace;
import io.orgledger.api.Outbox;
import io.orgledger.api.OutboxEntry;
import io.orgledger.api.StateView;
import io.orgledger.api.Timer;
import io.orgledger.api.UndoneVersions;
import io.orgledger.internal.execution.ScheduledItems.Item;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.proto.StoredOutboxEntry;
import io.orgledger.internal.proto.StoredTimer;
import io.orgledger.internal.state.KeyState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The view of a key's state during one run of a query, and the read half of a transaction. */
public class StateReader implements StateView {
  final EntryOverlay overlay;
  private final KeyState state;
  final long nowMillis;
  private boolean hasReadTime;
  final EntryTable entries;
  private final String key;

  /** Null while the application's own code runs. */
  @Nullable Namespace namespace;

  public StateReader(String key, KeyState state, PagePins pins, long nowMillis) {
    this(key, state, new EntryOverlay(state, pins), nowMillis);
  }

  StateReader(String key, KeyState state, EntryOverlay overlay, long nowMillis) {
    this.key = key;
    this.state = state;
    this.nowMillis = nowMillis;
    this.overlay = overlay;
    entries = new EntryTable(overlay);
  }

  /** Returns the epoch time of the next outbox attempt of any namespace, or 0 if there is none. */
  public final long findNextAttemptMillis() {
    return isPaused()
        ? 0
        : OutboxQueues.listFronts(overlay).stream()
            .mapToLong(front -> front.position().millis())
            .min()
            .orElse(0);
  }

  final long getNextDueMillis() {
    return state.getNextDueMillis();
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
    return Instant.ofEpochMilli(readTimeMillis());
  }

  /** Returns {@link #nowMillis}, and records that this run depends on the time. */
  final long readTimeMillis() {
    hasReadTime = true;
    return nowMillis;
  }

  final boolean hasReadTime() {
    return hasReadTime;
  }

  @Override
  public <R extends @Nullable Object> R callInNamespace(
      Namespace innerNamespace, Supplier<R> function) {
    Namespace outerNamespace = namespace;
    namespace = requireNonNull(innerNamespace, "namespace");
    try {
      return function.get();
    } finally {
      namespace = outerNamespace;
    }
  }

  @Override
  public byte @Nullable [] get(String name) {
    ByteString value = entries.get(namespace, name);
    return value == null ? null : value.toByteArray();
  }

  @Override
  public void prefetch(List<String> names) {
    entries.prefetch(namespace, names);
  }

  @Override
  public void prefetchValues(List<String> names) {
    PageMissException miss = null;
    for (String name : names) {
      try {
        entries.get(namespace, name);
      } catch (PageMissException e) {
        miss = e;
      }
    }
    if (miss != null) {
      throw miss;
    }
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
    Item<StoredTimer> timer = findTimerItem(namespace, id);
    return timer == null ? null : decodeTimer(id, timer);
  }

  @Override
  public List<Timer> listTimers(NameRange range, int limit) {
    List<Item<StoredTimer>> items = listTimerItems(range, limit);
    overlay.checkCopies(
        items.stream()
            .mapToInt(item -> Payloads.readInput(overlay, item.storedId(), item.value()).size()));
    return items.stream().map(item -> decodeTimer(item.id(), item)).toList();
  }

  /** Like {@link #listTimers}, but copies no input, and loads none that has its own entry. */
  final List<Item<StoredTimer>> listTimerItems(NameRange range, int limit) {
    return TIMERS.listItems(entries, namespace, checkRange(range), checkLimit(limit));
  }

  /**
   * Lists the timers of all namespaces, with qualified ids. {@code range} and each key are stored
   * ids.
   */
  public List<Map.Entry<String, Timer>> listAllTimers(NameRange range, int limit) {
    return TIMERS.listStored(entries, range, limit, item -> true).stream()
        .map(
            item ->
                Map.entry(
                    item.storedId(),
                    decodeTimer(
                        ScheduledItems.toUnambiguousTimerId(overlay, item.storedId()), item)))
        .toList();
  }

  @Override
  public @Nullable OutboxEntry findOutboxEntry(Outbox<?, ?> outbox, String id) {
    return decodeFirst(findOutboxItems(outbox, id));
  }

  @Override
  public @Nullable Instant findAttemptDeadline(Outbox<?, ?> outbox, String id) {
    List<Item<StoredOutboxEntry>> items = findOutboxItems(outbox, id);
    long deadlineMillis =
        items.isEmpty()
            ? 0
            : Delays.adjustToClock(items.get(0).value(), nowMillis).getAttemptDeadlineMillis();
    return deadlineMillis > Math.max(0, nowMillis) ? Instant.ofEpochMilli(deadlineMillis) : null;
  }

  @Override
  public @Nullable OutboxEntry findOutboxEntry(String id) {
    return decodeFirst(findOutboxItems(null, id));
  }

  @Override
  public List<OutboxEntry> listOutboxEntries(NameRange range, int limit) {
    List<Item<StoredOutboxEntry>> items = listOutboxItems(range, limit);
    overlay.checkCopies(items.stream().mapToInt(item -> Payloads.getMessageBytes(item.value())));
    return items.stream().map(item -> decodeOutboxEntry(item.id(), item)).toList();
  }

  /**
   * Like {@link #listOutboxEntries}, but copies no message, and loads none that has its own entry.
   */
  final List<Item<StoredOutboxEntry>> listOutboxItems(NameRange range, int limit) {
    return OUTBOX.listItems(entries, namespace, checkRange(range), checkLimit(limit));
  }

  /** Lists the outbox entries of all namespaces, with their stored ids. */
  public List<OutboxEntry> listAllOutboxEntries(NameRange range, int limit) {
    return OUTBOX.listStored(entries, range, limit, item -> true).stream()
        .map(item -> decodeOutboxEntry(item.storedId(), item))
        .toList();
  }

  final @Nullable Item<StoredTimer> findTimerItem(@Nullable Namespace owner, String id) {
    List<Item<StoredTimer>> items = TIMERS.findItems(entries, owner, id);
    return items.isEmpty() ? null : items.get(0);
  }

  /** Returns this namespace's entries with {@code id}, in any outbox if that is null. */
  final List<Item<StoredOutboxEntry>> findOutboxItems(@Nullable Outbox<?, ?> outbox, String id) {
    List<Item<StoredOutboxEntry>> items = OUTBOX.findItems(entries, namespace, id);
    items.removeIf(item -> outbox != null && !item.value().getOutbox().equals(outbox.name()));
    return items;
  }

  private Timer decodeTimer(String id, Item<StoredTimer> item) {
    return DueRecords.decodeTimer(
        id, item.value(), Payloads.readInput(overlay, item.storedId(), item.value()));
  }

  private OutboxEntry decodeOutboxEntry(String id, Item<StoredOutboxEntry> item) {
    return DueRecords.decodeOutboxEntry(
        id, item.value(), Payloads.readMessage(overlay, item.storedId(), item.value()));
  }

  private @Nullable OutboxEntry decodeFirst(List<Item<StoredOutboxEntry>> items) {
    return items.isEmpty() ? null : decodeOutboxEntry(items.get(0).id(), items.get(0));
  }

  @Override
  public @Nullable OutboxEntry findPendingMessage(String id) {
    return callInNamespace(StoredNames.MESSAGES, () -> findOutboxEntry(id));
  }

  @Override
  public boolean isPaused() {
    return overlay.get(StoredNames.PAUSED) != null;
  }

  @Override
  public @Nullable Erasure findErasure() {
    return KeyMetadata.findErasure(state);
  }

  @Override
  public IdCollisions getIdCollisions() {
    return KeyMetadata.getIdCollisions(state, getUndoneVersions());
  }

  @Override
  public UndoneVersions getUndoneVersions() {
    return KeyMetadata.decodeUndoneVersions(overlay.get(StoredNames.UNDONE_VERSIONS));
  }

  /** Returns the content hash of the import that created the key, if one did. */
  public OptionalLong findImportHash() {
    ByteString value = overlay.get(StoredNames.IMPORT_HASH);
    return value == null
        ? OptionalLong.empty()
        : OptionalLong.of(Codec.LONG.decode(value.toByteArray()));
  }

  public Optional<ImportPosition> findImportPosition() {
    return Optional.ofNullable(overlay.get(StoredNames.IMPORT_POSITION))
        .map(ImportPosition::decodePosition);
  }

  /** Returns the value of {@link StoredNames#DELIVERY_VERSION}, or 0. */
  public long getDeliveryVersion() {
    ByteString value = overlay.get(StoredNames.DELIVERY_VERSION);
    return value == null ? 0 : Codec.LONG.decode(value.toByteArray());
  }

  /** Ends the run; application code that kept a reference can no longer use it. */
  public void close() {
    overlay.close();
  }

  private List<Entry> scanEntries(NameRange range, Direction direction, int limit) {
    List<EntryTable.Row> rows =
        entries.scan(namespace, checkRange(range), direction, checkLimit(limit));
    overlay.checkCopies(rows.stream().mapToInt(row -> row.value().size()));
    List<Entry> found = new ArrayList<>();
    for (EntryTable.Row row : rows) {
      found.add(row.toEntry());
    }
    return found;
  }

  private static NameRange checkRange(NameRange range) {
    StoredNames.checkBound(range.from());
    if (range.to() != null) {
      StoredNames.checkBound(range.to());
    }
    return range;
  }

  private static int checkLimit(int limit) {
    if (limit < 0) {
      throw new IllegalArgumentException("limit must not be negative, got " + limit);
    }
    return limit;
  }

  /** Returns the loss epoch with which a restore has created the key, which is 0 after a move. */
  public OptionalLong findRestoreMark() {
    ByteString mark = overlay.get(StoredNames.RESTORED);
    return mark == null
        ? OptionalLong.empty()
        : OptionalLong.of(mark.isEmpty() ? 0 : Codec.LONG.decode(mark.toByteArray()));
  }
}
