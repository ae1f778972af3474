package io.orgledger.internal.state;

import static io.orgledger.internal.base.Invariants.checkInvariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.proto.WarmHint;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A key's state as a layout of immutable pages, plus buffers of entries and request ids. */
final class PagedKeyState implements KeyState {
  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final int DELTA_OVERHEAD_BYTES = 16;
  private static final int OBJECT_OVERHEAD_BYTES = 600;

  private final String key;
  private final StateContext context;
  private final EntryBuffer entries;
  private final IdBuffer ids;
  private final EntryReader entryReader;
  private final IdReader idReader;
  private final SizeLimits limits;
  private final IdCompactor compactor;
  private Layout layout;
  private long layoutHeapBytes;
  private long baseVersion;
  private long version;
  private long nextDueMillis;
  private long delayStartMillis;

  /** The key's age at its latest write. Time between holders does not count. */
  private long ageSeconds;

  /** The reading of this process's monotonic clock that corresponds to age 0. */
  private long ageOriginNanos;

  private boolean checkpointing;
  private boolean mayCollect = true;

  PagedKeyState(String key, Snapshot snapshot, StateContext context) throws CorruptObjectException {
    String headName = ObjectNames.getHeadName(key);
    Delta buffer = snapshot.getBuffer();
    this.key = key;
    this.context = context;
    this.layout = Layout.decode(headName, snapshot);
    this.layoutHeapBytes = layout.computeHeapBytes();
    this.entries =
        new EntryBuffer(
            SortedItems.decode(headName, buffer.getItems(), kind -> kind != Item.Kind.REFERENCE),
            buffer.getCleared());
    this.ids = new IdBuffer(IdRecords.decode(headName, buffer.getIds()));
    this.entryReader = new EntryReader(key, context.pages, entries);
    this.idReader = new IdReader(key, context.pages, ids);
    this.limits = new SizeLimits(entries, entryReader, context.settings.maxStateBytes());
    this.compactor = new IdCompactor(key, context);
    this.baseVersion = buffer.getLastVersion();
    DeltaReplay.checkVersion(headName, baseVersion);
    if (ids.findFirstAfter(baseVersion) != ids.getRecords().getCount()) {
      throw new CorruptObjectException(headName, "an id is newer than version " + baseVersion);
    }
    advanceTo(buffer);
    idReader.setRuns(layout.idRuns(), ageSeconds);
  }

  private void advanceTo(Delta delta) {
    version = delta.getLastVersion();
    nextDueMillis = delta.getNextDueMillis();
    delayStartMillis = delta.getDelayStartMillis();
    ageSeconds = delta.getAgeSeconds();
    ageOriginNanos = context.scheduler.getEventNanos() - ageSeconds * NANOS_PER_SECOND;
  }

  @Override
  public long getVersion() {
    return version;
  }

  @Override
  public long getNextDueMillis() {
    return nextDueMillis;
  }

  @Override
  public long getDelayStartMillis() {
    return delayStartMillis;
  }

  @Override
  public void setDelayStartMillis(long delayStartMillis) {
    this.delayStartMillis = delayStartMillis;
  }

  @Override
  public Delta encodeDelta(long afterVersion) {
    WireBuffer output = new WireBuffer(0);
    writeDelta(afterVersion, output);
    try {
      return Delta.parseFrom(output.toByteString());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("key " + key + ": writeDelta wrote a malformed delta", e);
    }
  }

  @Override
  public void writeDelta(long afterVersion, WireBuffer output) {
    if (afterVersion < baseVersion || afterVersion > version) {
      checkInvariant(
          false,
          "key %s: afterVersion %d is outside [%d, %d]",
          key,
          afterVersion,
          baseVersion,
          version);
    }
    output.writeVarintField(Delta.AFTER_VERSION_FIELD_NUMBER, afterVersion);
    output.writeVarintField(Delta.LAST_VERSION_FIELD_NUMBER, version);
    output.writeVarintField(Delta.NEXT_DUE_MILLIS_FIELD_NUMBER, nextDueMillis);
    int itemsStart = output.beginField(Delta.ITEMS_FIELD_NUMBER);
    entries.writeItemsAfter(afterVersion, output);
    output.endField(itemsStart);
    int firstId = ids.findFirstAfter(afterVersion);
    if (firstId < ids.getRecords().getCount()) {
      int idsStart = output.beginField(Delta.IDS_FIELD_NUMBER);
      ids.getRecords().writeBlock(firstId, output);
      output.endField(idsStart);
    }
    output.writeVarintField(Delta.AGE_SECONDS_FIELD_NUMBER, ageSeconds);
    output.writeVarintField(
        Delta.CLEARED_FIELD_NUMBER, entries.isClearedAfter(afterVersion) ? 1 : 0);
    output.writeVarintField(Delta.DELAY_START_MILLIS_FIELD_NUMBER, delayStartMillis);
  }

  @Override
  public int prefetchDelta(int depth) {
    return depth == 0
        ? (int) version + (checkpointing ? 0 : 1)
        : entries.prefetchNewest(depth) + ids.prefetchLast(depth);
  }

  @Override
  public int prefetchRequest(Request request, int depth) {
    return prefetchDelta(depth)
        + switch (depth) {
          case 0 -> 0;
          case 1 -> idReader.prefetchRuns() + layout.root().height();
          case 2 -> ids.prefetchSlot(request.getIdHigh(), request.getIdLow());
          default -> (int) limits.estimateStateBytes(layout.root());
        };
  }

  private Delta.Builder encodeHeader() {
    return Delta.newBuilder()
        .setLastVersion(version)
        .setNextDueMillis(nextDueMillis)
        .setDelayStartMillis(delayStartMillis)
        .setAgeSeconds(ageSeconds);
  }

  @Override
  public void applyDelta(Delta delta) throws CorruptObjectException {
    DeltaReplay.replayDelta(key, delta, version, entries, ids);
    advanceTo(delta);
  }

  @Override
  public Snapshot encodeSnapshot() {
    List<Item> items = entries.openCursor(ScanRange.ALL).readAll();
    Delta.Builder buffer =
        encodeHeader()
            .setItems(UnsafeByteOperations.unsafeWrap(Item.pack(items)))
            .setCleared(entries.hidesTree());
    IdRecords records = ids.getRecords();
    if (records.getCount() > 0) {
      buffer.setIds(records.encode(0, records.getCount()));
    }
    return layout.encode(buffer.build());
  }

  @Override
  public long getLogBytes() {
    return version == baseVersion
        ? 0
        : DELTA_OVERHEAD_BYTES + entries.getLogBytes() + ids.getLogBytes();
  }

  @Override
  public long getMemoryBytes() {
    return OBJECT_OVERHEAD_BYTES + layoutHeapBytes + entries.getHeapBytes() + ids.getHeapBytes();
  }

  @Override
  public long getStateBytes() {
    return limits.estimateStateBytes(getVisibleRoot(layout));
  }

  @Override
  public boolean hasClearedPages() {
    return entries.hidesTree() && layout.root().items().getCount() > 0;
  }

  private Node getVisibleRoot(Layout source) {
    return entries.hidesTree() ? Node.EMPTY_ROOT : source.root();
  }

  @Override
  public WarmHint getWarmHint() {
    return WarmHints.createHint(
        key, layout.idRuns(), ageSeconds, entryReader.getLastLeaf(), context.pages.getCache());
  }

  /** Returns the layout for a read, and records it for {@link #loadPages}. */
  private Layout beginRead(PagePins pins) {
    if (!pins.hasMisses()) {
      pins.layout = layout;
    }
    return layout;
  }

  @Override
  public @Nullable ByteString get(String name, PagePins pins) {
    Item item = entryReader.find(getVisibleRoot(beginRead(pins)), name, pins);
    if (item == null) {
      return null;
    }
    ByteString value = entryReader.findValue(item, pins);
    if (value == null) {
      throw new PageMissException();
    }
    return value;
  }

  @Override
  public void prefetch(List<String> names, PagePins pins) {
    entryReader.prefetchLeaves(getVisibleRoot(beginRead(pins)), names, pins);
  }

  @Override
  public List<StateEntry> scan(
      String from, @Nullable String to, Direction direction, int limit, PagePins pins) {
    List<Item> items =
        entryReader.scan(
            getVisibleRoot(beginRead(pins)), new ScanRange(from, to, direction), limit, pins);
    List<StateEntry> found = new ArrayList<>(items.size());
    for (Item item : items) {
      ByteString value = entryReader.findValue(item, pins);
      if (value != null) {
        found.add(new StateEntry(item.name(), value));
      }
    }
    if (found.size() < items.size()) {
      throw new PageMissException();
    }
    return found;
  }

  @Override
  public RequestLookup findRequest(Request request, long nowMillis, PagePins pins) {
    return idReader.findRequest(beginRead(pins).idFloorMillis(), request, nowMillis, pins);
  }

  @Override
  public @Nullable String findLimitViolation(
      List<Mutation> mutations, ByteString result, PagePins pins) {
    return limits.findViolation(getVisibleRoot(beginRead(pins)), mutations, result, pins);
  }

  @Override
  public void applyWrite(
      List<Mutation> mutations, List<StoredRequest> requests, long nowMillis, long nextDueMillis) {
    version++;
    this.nextDueMillis = nextDueMillis;
    ageSeconds = (context.scheduler.getEventNanos() - ageOriginNanos) / NANOS_PER_SECOND;
    for (Mutation mutation : mutations) {
      if (mutation == Mutation.CLEAR) {
        entries.clear(version);
      } else {
        entries.put(Item.ofValue(mutation.name(), mutation.value()), version);
      }
    }
    for (StoredRequest request : requests) {
      ids.add(request, version, IdWindows.isLate(request.timestampMillis(), nowMillis));
    }
  }

  /** Adds an entry at the current version, for a state that no head references yet. */
  void importEntry(StateEntry entry) {
    entries.put(Item.ofValue(entry.name(), entry.value()), version);
  }

  /** Adds an id with its own version, for a state that no head references yet. */
  void importRequest(StoredRequest request) {
    ids.add(request, Math.min(request.version(), version), false);
  }

  /** Required for a state whose checkpoints are not saved in the key's head. */
  void disableCollection() {
    mayCollect = false;
  }

  IdCompactor getCompactor() {
    return compactor;
  }

  @Override
  public RequestBatch scanRequests(long cursor, PagePins pins) {
    beginRead(pins);
    return idReader.scan(cursor, pins);
  }

  @Override
  public void pinPages(long maxEntryBytes, long maxIdBytes, PagePins pins) {
    new PagePreload(key, context.pages, pins)
        .pinPages(getVisibleRoot(beginRead(pins)), maxEntryBytes, layout.idRuns(), maxIdBytes);
  }

  @Override
  public long getRequestFloorMillis() {
    return layout.idFloorMillis();
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Each checkpoint creates a layout.
  public void loadPages(PagePins pins, Consumer<LoadResult> callback) {
    Layout missedLayout = pins.layout;
    context.pages.loadMisses(
        pins,
        PageStore.Priority.FOREGROUND,
        // A checkpoint since the miss may have deleted the page; the rerun reads its replacement.
        failure ->
            callback.accept(failure == null || missedLayout != layout ? new Loaded() : failure));
  }

  @Override
  public void prepareCheckpoint(long round, Consumer<CheckpointResult> callback) {
    checkInvariant(!checkpointing, "key %s: the previous checkpoint is not saved", key);
    checkpointing = true;
    Delta.Builder buffer = encodeHeader();
    IdRecords records = ids.getRecords();
    Node clearedRoot = entries.hidesTree() ? layout.root() : Node.EMPTY_ROOT;
    CheckpointWriter.Capture capture =
        new CheckpointWriter.Capture(
            new Layout(getVisibleRoot(layout), layout.idRuns(), layout.idFloorMillis()),
            ageSeconds,
            entries.openCursor(ScanRange.ALL).readAll(),
            entries.getItemsAfter(baseVersion),
            records,
            records.getCount(),
            records.getSizeBytes());
    Consumer<CheckpointWriter.Result> onWritten =
        result -> {
          buffer.setItems(result.items().encode());
          if (result.flushedIdCount() < capture.idCount()) {
            buffer.setIds(records.encode(0, capture.idCount()));
          }
          long idBytes = buffer.hasIds() ? capture.idBytes() : 0;
          callback.accept(
              new Checkpoint(
                  result.layout().encode(buffer.build()),
                  () -> {
                    completeCheckpoint(round, buffer.getLastVersion(), idBytes, result);
                    PageAuditor.deleteTree(context.pages, key, clearedRoot);
                  }));
        };
    Consumer<PageFailure> onFailure =
        failure -> {
          checkpointing = false;
          callback.accept(failure);
        };
    new CheckpointWriter(key, round, context, compactor, capture, onWritten, onFailure).start();
  }

  private void completeCheckpoint(
      long round, long savedVersion, long bufferedIdBytes, CheckpointWriter.Result result) {
    checkInvariant(checkpointing, "key %s: checkpoint %d was saved twice", key, savedVersion);
    checkpointing = false;
    baseVersion = savedVersion;
    layout = result.layout();
    layoutHeapBytes = layout.computeHeapBytes();
    idReader.setRuns(layout.idRuns(), ageSeconds);
    entries.rebase(savedVersion, result.items());
    ids.rebase(result.flushedIdCount(), bufferedIdBytes);
    context.pages.delete(result.droppedPages());
    compactor.startMerges(round, layout.idRuns());
    if (mayCollect
        && round > 1
        && context.scheduler.getRandom().nextInt(context.settings.collectionPeriod()) == 0) {
      PageAuditor.collectPages(context.pages, key, round, layout);
    }
    mayCollect = false;
  }

  @Override
  public void discard() {
    compactor.stop();
  }
}
