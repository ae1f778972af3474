package io.orgledger.internal.state;

import static io.orgledger.internal.base.Invariants.checkInvariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.page.Checkpoint;
import io.orgledger.internal.page.CheckpointResult;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.page.IdBlockCodec;
import io.orgledger.internal.page.IdRecords;
import io.orgledger.internal.page.IdWindows;
import io.orgledger.internal.page.Item;
import io.orgledger.internal.page.Layout;
import io.orgledger.internal.page.LoadResult;
import io.orgledger.internal.page.Loaded;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.page.Node;
import io.orgledger.internal.page.PageAuditor;
import io.orgledger.internal.page.PageFailure;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.PageStore;
import io.orgledger.internal.page.ScanRange;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.page.WarmHints;
import io.orgledger.internal.proto.CollisionSearch;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.ErasureMark;
import io.orgledger.internal.proto.IdRun;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.proto.WarmHint;
import io.orgledger.internal.requestid.ExpiredResultRuns;
import io.orgledger.internal.requestid.Format1ErasureSearch;
import io.orgledger.internal.requestid.IdBuffer;
import io.orgledger.internal.requestid.IdReader;
import io.orgledger.internal.requestid.IdRunWriter;
import io.orgledger.internal.requestid.RequestBatch;
import io.orgledger.internal.requestid.RequestLookup;
import io.orgledger.internal.requestid.RewriteStatus;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.time.TimeBounds;
import io.orgledger.internal.tree.ChunkedItems;
import io.orgledger.internal.tree.EntryBuffer;
import io.orgledger.internal.tree.EntryReader;
import io.orgledger.internal.tree.PagePreload;
import io.orgledger.internal.tree.SizeLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A key's state as a layout of immutable pages, plus buffers of entries and request ids. */
final class PagedKeyState implements KeyState {

  private static final int DELTA_OVERHEAD_BYTES = 16;
  private static final int OBJECT_OVERHEAD_BYTES = 600;

  /** Bounds the event that packs a buffer for a head. */
  private static final int MAX_REPACKED_ITEM_COUNT = 512 << 10;

  private final String key;
  private final PageStore pages;
  private final EntryBuffer entries;
  private final IdBuffer ids;
  private final EntryReader entryReader;
  private final IdReader idReader;
  private final SizeLimits limits;
  private final PageLifecycle lifecycle;
  private final CapturedChange.Policy capturePolicy;
  private Layout layout;
  private long layoutHeapBytes;

  /** Whether the layout's tree is known to lack that entry, so that a duplicate needs no leaf. */
  private boolean treeLacksUndoneRanges;

  private long baseVersion;
  private long version;
  private long vacantVersion;
  private boolean idFlushRequested;
  private long nextDueMillis;
  private long delayStartMillis;
  private long changeTime;
  private @Nullable CapturedChange change;

  private @Nullable ErasureProgress erasure;

  /** Null once no stored result can precede an unknown erasure of format 1. */
  private @Nullable Format1ErasureSearch format1Search;

  /** Null unless the finished search has found such runs. */
  private @Nullable ExpiredResultRuns expiredResultRuns;

  PagedKeyState(
      String key,
      SnapshotReplay.Result replayed,
      PageStore pages,
      PageLifecycle lifecycle,
      long maxStateBytes,
      CapturedChange.Policy capturePolicy)
      throws CorruptObjectException {
    String headName = ObjectNames.getHeadName(key);
    Snapshot snapshot = replayed.snapshot();
    Delta buffer = snapshot.getBuffer();
    this.key = key;
    this.pages = pages;
    this.lifecycle = lifecycle;
    this.capturePolicy = capturePolicy;
    TimeBounds now = pages.readTime();
    this.layout = Layout.decode(headName, snapshot).withTimes(buffer, now).withValidFloor(now);
    this.layoutHeapBytes = layout.computeHeapBytes();
    this.treeLacksUndoneRanges = showsTreeWithoutUndoneRanges(snapshot);
    this.entries = new EntryBuffer(replayed.items(), buffer.getCleared());
    this.ids = new IdBuffer(replayed.ids());
    this.entryReader = new EntryReader(key, pages, entries);
    this.idReader = new IdReader(key, pages, ids);
    this.limits = new SizeLimits(entries, entryReader, maxStateBytes);
    this.erasure = ErasureProgress.fromSnapshot(snapshot);
    this.vacantVersion = snapshot.getVacantVersion();
    this.baseVersion = buffer.getLastVersion();
    advanceTo(buffer);
    idReader.setErasedVersion(buffer.getErasure().getVersion());
    updateIdRuns(now);
    if (!buffer.getFormat1ErasureSearched()) {
      var search = new Format1ErasureSearch(key, pages, this::addFormat1Erasure);
      search.searchRecords(ids.getRecords());
      if (Format1ErasureSearch.findFirstResultVersion(layout.idRuns()) < version) {
        format1Search = search;
      }
    }
  }

  private static boolean showsTreeWithoutUndoneRanges(Snapshot snapshot) {
    return snapshot.getTreeLacksUndoneRanges() || !snapshot.hasRoot();
  }

  private void updateIdRuns(TimeBounds now) {
    idReader.setRuns(layout.idRuns(), layout.getEarliestSeconds(now));
  }

  private void advanceTo(Delta delta) {
    version = delta.getLastVersion();
    nextDueMillis = delta.getNextDueMillis();
    delayStartMillis = delta.getDelayStartMillis();
    changeTime = delta.getChangeTime();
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
    writeFieldsBeforeItems(afterVersion, output);
    int itemsStart = output.beginField(Delta.ITEMS_FIELD_NUMBER);
    entries.writeItemsAfter(afterVersion, output);
    output.endField(itemsStart);
    writeFieldsAfterItems(afterVersion, output);
  }

  private LoggedWrites copyLoggedWrites() {
    var smallItems = new WireBuffer(0);
    ByteString largeItems = entries.shareLargeItemsAfter(baseVersion, smallItems);
    var fields = new WireBuffer(0);
    writeFieldsBeforeItems(baseVersion, fields);
    writeFieldsAfterItems(baseVersion, fields);
    fields.writeDelimitedTag(Delta.ITEMS_FIELD_NUMBER);
    fields.writeVarint((long) smallItems.getLength() + largeItems.size());
    fields.writeBytes(smallItems.toByteString());
    fields.trimCapacity();
    return new LoggedWrites(
        baseVersion,
        version,
        nextDueMillis,
        fields.toByteString().concat(largeItems),
        fields.getLength());
  }

  private void writeFieldsBeforeItems(long afterVersion, WireBuffer output) {
    output.writeVarintField(Delta.AFTER_VERSION_FIELD_NUMBER, afterVersion);
    output.writeVarintField(Delta.LAST_VERSION_FIELD_NUMBER, version);
    output.writeVarintField(Delta.NEXT_DUE_MILLIS_FIELD_NUMBER, nextDueMillis);
  }

  private void writeFieldsAfterItems(long afterVersion, WireBuffer output) {
    int firstId = ids.findFirstAfter(afterVersion);
    if (firstId < ids.getRecords().getCount()) {
      int idsStart = output.beginField(Delta.IDS_FIELD_NUMBER);
      IdBlockCodec.writeBlock(ids.getRecords(), firstId, output);
      output.endField(idsStart);
    }
    output.writeVarintField(
        Delta.CLEARED_FIELD_NUMBER, entries.isClearedAfter(afterVersion) ? 1 : 0);
    output.writeVarintField(Delta.DELAY_START_MILLIS_FIELD_NUMBER, delayStartMillis);
    output.writeVarintField(Delta.CHANGE_TIME_FIELD_NUMBER, changeTime);
    if (erasure != null && erasure.getLatest().getVersion() > afterVersion) {
      int erasureStart = output.beginField(Delta.ERASURE_FIELD_NUMBER);
      output.writeBytes(erasure.getLatest().toByteString());
      output.endField(erasureStart);
    }
  }

  @Override
  public int touchDelta(int depth) {
    return depth == 0
        ? (int) version + (erasure == null ? 0 : 1)
        : entries.touchNewest(depth) + ids.touchLast(depth);
  }

  @Override
  public int touchRequest(Request request, int depth) {
    return touchDelta(depth)
        + switch (depth) {
          case 0 -> 0;
          case 1 -> idReader.touchRuns() + layout.root().height();
          case 2 -> ids.touchSlot(request.getIdHigh(), request.getIdLow());
          default -> (int) limits.estimateStateBytes(layout.root());
        };
  }

  private Delta.Builder encodeHeader() {
    Delta.Builder header =
        Delta.newBuilder()
            .setLastVersion(version)
            .setNextDueMillis(nextDueMillis)
            .setDelayStartMillis(delayStartMillis)
            .setChangeTime(changeTime);
    return erasure == null ? header : header.setErasure(erasure.getLatest());
  }

  private Snapshot encodeSnapshot(
      Layout source,
      Delta.Builder buffer,
      ErasureMark completedErasure,
      boolean sourceLacksUndoneRanges) {
    buffer.setFormat1ErasureSearched(format1Search == null && !hasExpiredResults(source));
    Snapshot.Builder snapshot = source.encode(buffer.build()).setVacantVersion(vacantVersion);
    if (completedErasure.getVersion() > 0) {
      snapshot.setCompletedErasure(completedErasure);
    }
    if (snapshot.hasRoot() && pages.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4)) {
      snapshot.setTreeLacksUndoneRanges(sourceLacksUndoneRanges);
    }
    return snapshot.build();
  }

  @Override
  public void applyDelta(Delta delta) throws CorruptObjectException {
    DeltaReplay.replayDelta(key, delta, version, entries, ids);
    advanceTo(delta);
    if (delta.hasErasure()) {
      startErasure(delta.getErasure());
    } else if (delta.getCleared()) {
      new Format1ErasureSearch(key, pages, this::addFormat1Erasure).searchRecords(ids.getRecords());
    }
  }

  private void startErasure(ErasureMark mark) {
    if (erasure == null) {
      erasure = new ErasureProgress();
    }
    erasure.start(mark);
    idReader.setErasedVersion(mark.getVersion());
  }

  private void addFormat1Erasure(long erasedVersion) {
    TimeBounds now = pages.readTime();
    addFormat1Erasure(erasedVersion, now.isKnown() ? now.earliestMillis() : now.latestMillis());
  }

  private void addFormat1Erasure(long erasedVersion, long startMillis) {
    if (erasedVersion > getErasure().getVersion()) {
      startErasure(
          ErasureMark.newBuilder().setVersion(erasedVersion).setTimeMillis(startMillis).build());
    }
  }

  @Override
  public boolean needsFormat1ErasureSearch() {
    return format1Search != null;
  }

  @Override
  public void searchFormat1Erasure(PagePins pins) {
    if (format1Search != null) {
      List<IdRun> runs = beginRead(pins).idRuns();
      format1Search.searchRuns(runs, Format1ErasureSearch.findFirstResultVersion(runs) - 1, pins);
      // The latest clock selects the runs, so none is missed. Their rewrite waits for the earliest.
      ExpiredResultRuns selected =
          format1Search.selectExpiredResultRuns(pages.readTime().getLatestSeconds());
      expiredResultRuns = runs.stream().anyMatch(selected::containsRun) ? selected : null;
      format1Search = null;
    }
  }

  @Override
  public boolean hasExpiredResults() {
    return hasExpiredResults(layout);
  }

  private boolean hasExpiredResults(Layout source) {
    return expiredResultRuns != null
        && source.idRuns().stream().anyMatch(expiredResultRuns::containsRun);
  }

  @Override
  public RewriteStatus removeExpiredResults(long round) {
    if (expiredResultRuns == null) {
      return RewriteStatus.FINISHED;
    }
    return lifecycle.isCheckpointing()
        ? RewriteStatus.RUNNING
        : lifecycle
            .getCompactor()
            .removeExpiredResults(round, getErasure().getVersion(), layout, expiredResultRuns);
  }

  @Override
  public long getExpiredTimestampMillis() {
    // A release without the cluster's clock may have set the mark during a jump of the clocks.
    return Math.min(
        layout.collisions().getExpiredTimestampMillis(),
        IdWindows.getGraceStartMillis(layout.getEarliestSeconds(pages.readTime())));
  }

  @Override
  public Snapshot encodeSnapshot() {
    return encodeBuffers(entries.encodeItems());
  }

  private Snapshot encodeBuffers(ByteString items) {
    Delta.Builder buffer = encodeHeader().setItems(items).setCleared(entries.hidesTree());
    IdRecords records = ids.getRecords();
    if (records.getCount() > 0) {
      buffer.setIds(IdBlockCodec.encodeBlock(records, 0, records.getCount()));
    }
    return encodeSnapshot(layout, buffer, getCompletedErasure(), treeLacksUndoneRanges);
  }

  @Override
  public long getLogBytes() {
    return version == baseVersion
        ? 0
        : DELTA_OVERHEAD_BYTES + entries.getLogBytes() + ids.getLogBytes();
  }

  @Override
  public long getChangeOverheadBytes() {
    return entries.getChangeOverheadBytes();
  }

  @Override
  public long getUnflushedHeadBytes() {
    return entries.getBaseBytes() + ids.getBaseBytes();
  }

  @Override
  public boolean isBufferFull() {
    return Math.max(getUnflushedHeadBytes() + getLogBytes(), getChangeOverheadBytes())
        > lifecycle.getHeadBufferBytes();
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
  public long estimateLargestPageBytes() {
    return Math.max(
        layout.estimateLargestPageBytes(),
        Math.min(entries.getStateBytes(), StateSettings.MAX_VALUE_BYTES));
  }

  /** A clear of format 1 has no erasure mark, and needs only a checkpoint. */
  private boolean hasClearedPages() {
    return entries.hidesTree() && layout.root().items().getCount() > 0;
  }

  @Override
  public ErasureMark getErasure() {
    return erasure == null ? ErasureMark.getDefaultInstance() : erasure.getLatest();
  }

  @Override
  public ErasureMark getCompletedErasure() {
    return erasure == null ? ErasureMark.getDefaultInstance() : erasure.getCompleted();
  }

  @Override
  public void recordLastSweep(long erasedVersion) {
    if (erasure != null) {
      erasure.recordLastSweep(erasedVersion);
    }
  }

  @Override
  public boolean isErasurePending() {
    return (erasure != null && erasure.isPending()) || hasClearedPages();
  }

  @Override
  public boolean hasErasedResults() {
    long erasedVersion = getErasure().getVersion();
    return ids.getRecords().findFirstResultVersion() < erasedVersion
        || layout.idRuns().stream()
            .anyMatch(run -> IdRunWriter.hasErasedResults(run, erasedVersion));
  }

  @Override
  public ErasureStep advanceErasure(long round) {
    ErasureProgress progress = erasure;
    if (progress == null || !progress.isPending()) {
      return hasClearedPages() ? new SaveCheckpoint() : new Wait();
    }
    if (progress.needsFirstCheckpoint() || progress.getCompletableVersion() > 0) {
      return new SaveCheckpoint();
    }
    long purgeVersion = progress.findVersionToPurge(layout.idRuns(), pages);
    if (purgeVersion > 0) {
      return new PurgeLogs(purgeVersion, () -> progress.setPurgedVersion(purgeVersion));
    }
    return lifecycle.rewriteErasedRuns(round, getErasure().getVersion(), layout)
        ? new SaveCheckpoint()
        : new Wait();
  }

  @Override
  public CollisionSearch getCollisions() {
    return layout.collisions();
  }

  private Node getVisibleRoot(Layout source) {
    return entries.hidesTree() ? Node.EMPTY_ROOT : source.root();
  }

  @Override
  public OptionalLong findIdExpiryDelayMillis() {
    TimeBounds now = pages.readTime();
    long delayMillis = layout.findExpiryDelayMillis(now);
    if (ids.getRecords().getCount() > 0) {
      delayMillis =
          Math.min(
              delayMillis,
              IdWindows.getRecentUntilMillis(now.getLatestSeconds()) - now.earliestMillis());
    }
    return delayMillis == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(delayMillis);
  }

  @Override
  public void requestIdFlush() {
    idFlushRequested = true;
  }

  @Override
  public boolean hasMerges() {
    return lifecycle.getCompactor().hasMerges();
  }

  @Override
  public void runAfterMerges(Runnable task) {
    lifecycle.getCompactor().runWhenIdle(task);
  }

  @Override
  public WarmHint getWarmHint() {
    return WarmHints.createHint(
        key, layout.idRuns(), pages.readTime(), entryReader.getLastLeaf(), pages.getCache());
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
    Node root = getVisibleRoot(beginRead(pins));
    Item item =
        name.equals(UndoneRanges.ENTRY_NAME)
            ? findUndoneRanges(root, pins)
            : entryReader.find(root, name, pins);
    if (item == null) {
      return null;
    }
    ByteString value = entryReader.findValue(item, pins);
    if (value == null) {
      throw new PageMissException();
    }
    return value;
  }

  private @Nullable Item findUndoneRanges(Node root, PagePins pins) {
    Item item =
        entryReader.find(
            treeLacksUndoneRanges ? Node.EMPTY_ROOT : root, UndoneRanges.ENTRY_NAME, pins);
    if (item == null && !entries.hidesTree() && !entries.containsName(UndoneRanges.ENTRY_NAME)) {
      treeLacksUndoneRanges = true;
    }
    return item;
  }

  @Override
  public void prefetchPages(List<String> names, PagePins pins) {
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
    return findRequest(idReader, request, nowMillis, pins);
  }

  @Override
  public RequestLookup findRequest(
      Request request, long nowMillis, PagePins pins, LongPredicate isUndone) {
    return findRequest(idReader.withUndoneFilter(isUndone), request, nowMillis, pins);
  }

  private RequestLookup findRequest(
      IdReader source, Request request, long nowMillis, PagePins pins) {
    RequestLookup lookup = findUnexpiredRequest(source, request, nowMillis, pins);
    if (format1Search != null
        && lookup instanceof RequestLookup.Duplicate duplicate
        && !duplicate.result().isEmpty()) {
      format1Search.searchRuns(layout.idRuns(), duplicate.version(), pins);
      if (duplicate.version() < getErasure().getVersion()) {
        return duplicate.withoutResult();
      }
    }
    return lookup;
  }

  /** Repeats a matching lookup if the clock shows more runs as old than {@code source} does. */
  private RequestLookup findUnexpiredRequest(
      IdReader source, Request request, long nowMillis, PagePins pins) {
    long floorMillis = beginRead(pins).idFloorMillis();
    RequestLookup lookup = source.findRequest(floorMillis, request, nowMillis, pins);
    if (lookup instanceof RequestLookup.New) {
      return lookup;
    }
    TimeBounds now = pages.readTime();
    if (!idReader.hasRunExpiredBy(now.getEarliestSeconds())) {
      return lookup;
    }
    IdReader reader = source.copyReader();
    reader.setRuns(layout.idRuns(), now.getEarliestSeconds());
    RequestLookup unexpired = reader.findRequest(floorMillis, request, nowMillis, pins);
    return now.earliestProvisionalMillis() == 0 || unexpired.equals(lookup)
        ? unexpired
        : new RequestLookup.Undecided();
  }

  @Override
  public @Nullable String findLimitViolation(
      List<Mutation> mutations, ByteString result, PagePins pins, boolean mayExceedStateLimit) {
    return limits.findViolation(
        getVisibleRoot(beginRead(pins)),
        mutations,
        result,
        pins,
        pages.getSizeProbe(),
        mayExceedStateLimit);
  }

  @Override
  public void applyWrite(
      List<Mutation> mutations, List<StoredRequest> requests, long nowMillis, long nextDueMillis) {
    version++;
    this.nextDueMillis = nextDueMillis;
    for (Mutation mutation : mutations) {
      if (mutation == Mutation.CLEAR) {
        entries.clear(version);
        startErasure(ErasureMark.newBuilder().setVersion(version).setTimeMillis(nowMillis).build());
      } else {
        entries.put(Item.ofValue(mutation.name(), mutation.value()), version);
      }
    }
    for (StoredRequest request : requests) {
      ids.add(request, version, IdWindows.isLate(request.timestampMillis(), nowMillis));
    }
  }

  @Override
  public void captureChange(
      CapturedChange.Origin origin, List<Mutation> mutations, long nowMillis, PagePins pins) {
    CapturedChange.Mode mode = capturePolicy.mode().get();
    if (mode == CapturedChange.Mode.ALL
        || (mode == CapturedChange.Mode.ERASURES && CapturedChange.isErasure(mutations))) {
      CapturedChange captured =
          CapturedChange.capture(origin, mutations, nowMillis, name -> findCachedValue(name, pins));
      if (captured.computeContentBytes() > capturePolicy.maxInlineBytes()) {
        pins.checkLargeRecordAdmitted();
        captured = captured.withPrecedingWrites(copyLoggedWrites());
      }
      change = captured;
    }
  }

  private @Nullable ByteString findCachedValue(String name, PagePins pins) {
    try {
      return get(name, pins);
    } catch (PageMissException e) {
      pins.discardMisses();
      return CapturedChange.UNKNOWN;
    }
  }

  @Override
  public @Nullable CapturedChange takeChange() {
    CapturedChange taken = change;
    change = null;
    return taken;
  }

  @Override
  public long getChangeTime() {
    return changeTime;
  }

  @Override
  public void setChangeTime(long changeTime) {
    this.changeTime = changeTime;
  }

  @Override
  public void setErasureChangeTime() {
    startErasure(getErasure().toBuilder().setChangeTime(changeTime).build());
  }

  /** Adds an entry at the current version, for a state that no head references yet. */
  void importEntry(StateEntry entry) {
    entries.put(Item.ofValue(entry.name(), entry.value()), version);
  }

  /** Adds an id with its own version, for a state that no head references yet. */
  void importRequest(StoredRequest request, long nowMillis) {
    long requestVersion = Math.min(request.version(), version);
    ids.add(request, requestVersion, IdWindows.isLate(request.timestampMillis(), nowMillis));
    if (request.requestHash() == Format1ErasureSearch.ERASE_REQUEST_HASH && !request.rejected()) {
      // The export has no times, and a restore skips the erasures up to startMillis.
      addFormat1Erasure(requestVersion, /* startMillis= */ 0);
    }
  }

  @Override
  public RequestBatch scanRequests(long cursor, PagePins pins) {
    beginRead(pins);
    searchFormat1Erasure(pins);
    return idReader.scan(cursor, pins);
  }

  @Override
  public void findPages(BiConsumer<Set<String>, Map<String, PageFailure>> callback) {
    PageAuditor.findPages(
        pages, key, layout, audit -> callback.accept(audit.reachableNames(), audit.failures()));
  }

  @Override
  public void pinPages(long maxEntryBytes, long maxIdBytes, PagePins pins) {
    new PagePreload(key, pages, pins)
        .pinPages(getVisibleRoot(beginRead(pins)), maxEntryBytes, layout.idRuns(), maxIdBytes);
  }

  @Override
  public long findVacantVersion() {
    return ids.skipRejections(vacantVersion);
  }

  @Override
  public long getRequestFloorMillis() {
    return layout.idFloorMillis();
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Each checkpoint creates a layout.
  public void loadPages(PagePins pins, Consumer<LoadResult> callback) {
    if (pins.tryStartPrerequisite(() -> callback.accept(new Loaded()))) {
      return;
    }
    Layout missedLayout = pins.layout;
    pages.loadMisses(
        pins,
        PageStore.Priority.FOREGROUND,
        failure -> {
          // A checkpoint since the miss may have dropped the page; the rerun reads its replacement.
          Runnable reportResult =
              () ->
                  callback.accept(
                      failure == null || missedLayout != layout ? new Loaded() : failure);
          if (failure != null && failure.absent()) {
            lifecycle.runAfterHeadPut(reportResult, pins.onWaitForHeadPut);
          } else {
            reportResult.run();
          }
        });
  }

  @Override
  public void prepareCheckpoint(long round, Consumer<CheckpointResult> callback) {
    lifecycle.beginCheckpoint(
        round, erasure, completed -> writeCheckpoint(round, completed, callback));
  }

  @Override
  public void abandonCheckpointPages() {
    lifecycle.abandonPages();
  }

  @Override
  public void requestPartialCheckpoint() {
    if (mayRepackBuffer()) {
      lifecycle.requestPartialCheckpoint();
    }
  }

  private boolean mayRepackBuffer() {
    return !isErasurePending() && entries.countBaseItems() <= MAX_REPACKED_ITEM_COUNT;
  }

  @Override
  public boolean tryStopClearedRewrite() {
    return entries.hidesTree() && lifecycle.tryStopRewrite();
  }

  @Override
  public @Nullable Checkpoint prepareCheckpointWithoutPages(long round) {
    if (!mayRepackBuffer()
        || getUnflushedHeadBytes() + getLogBytes() > pages.getSizeProbe().getMaxWriteBytes()) {
      return null;
    }
    lifecycle.beginCheckpoint(round, /* erasure= */ null, unused -> {});
    ChunkedItems items = ChunkedItems.packItems(entries.openCursor(ScanRange.ALL));
    Snapshot snapshot = encodeBuffers(items.encode());
    long idBytes = ids.getRecords().getSizeBytes();
    var result = new CheckpointWriter.Result(layout, items, /* flushedIdCount= */ 0, List.of());
    return new Checkpoint(
        snapshot, () -> completeCheckpoint(round, snapshot, idBytes, result, Node.EMPTY_ROOT));
  }

  private void writeCheckpoint(
      long round, ErasureMark completedErasure, Consumer<CheckpointResult> callback) {
    vacantVersion = findVacantVersion();
    Delta.Builder buffer = encodeHeader();
    IdRecords records = ids.getRecords();
    Node clearedRoot = entries.hidesTree() ? layout.root() : Node.EMPTY_ROOT;
    TimeBounds now = pages.readTime();
    CheckpointWriter.Capture capture =
        new CheckpointWriter.Capture(
            layout.withRoot(getVisibleRoot(layout)).withValidFloor(now),
            layout.getConfirmedTime(now),
            getErasure().getVersion(),
            entries.captureItems(),
            entries.selectNewestValues(lifecycle.getRetainedLimitBytes()),
            records,
            records.getCount(),
            records.getSizeBytes(),
            idFlushRequested,
            pins -> UndoneRanges.decodePredicate(get(UndoneRanges.ENTRY_NAME, pins)));
    idFlushRequested = false;
    boolean lacksUndoneRanges =
        (treeLacksUndoneRanges || entries.hidesTree())
            && !entries.containsName(UndoneRanges.ENTRY_NAME);
    Consumer<CheckpointWriter.Result> onWritten =
        result -> {
          buffer.setItems(result.items().encode());
          if (result.flushedIdCount() < capture.idCount()) {
            buffer.setIds(IdBlockCodec.encodeBlock(records, 0, capture.idCount()));
          }
          long idBytes = buffer.hasIds() ? capture.idBytes() : 0;
          Snapshot snapshot =
              encodeSnapshot(result.layout(), buffer, completedErasure, lacksUndoneRanges);
          callback.accept(
              new Checkpoint(
                  snapshot,
                  () -> completeCheckpoint(round, snapshot, idBytes, result, clearedRoot)));
        };
    lifecycle.writePages(round, capture, onWritten, callback::accept);
  }

  private void completeCheckpoint(
      long round,
      Snapshot snapshot,
      long bufferedIdBytes,
      CheckpointWriter.Result result,
      Node clearedRoot) {
    Layout previous = layout;
    rebaseOnCheckpoint(snapshot, bufferedIdBytes, result);
    lifecycle.completeCheckpoint(round, getErasure().getVersion(), previous, result, clearedRoot);
  }

  @SuppressWarnings("ReferenceEquality") // Each flush creates a root.
  private void rebaseOnCheckpoint(
      Snapshot snapshot, long bufferedIdBytes, CheckpointWriter.Result result) {
    long savedVersion = snapshot.getBuffer().getLastVersion();
    checkInvariant(
        lifecycle.isCheckpointing(), "key %s: checkpoint %d was saved twice", key, savedVersion);
    baseVersion = savedVersion;
    if (erasure != null) {
      erasure.onCheckpointSaved(snapshot);
    }
    boolean hasFlushed = result.layout().root() != layout.root();
    if (hasFlushed) {
      treeLacksUndoneRanges = showsTreeWithoutUndoneRanges(snapshot);
    }
    layout = result.layout();
    layoutHeapBytes = layout.computeHeapBytes();
    updateIdRuns(pages.readTime());
    entries.rebase(savedVersion, result.items(), hasFlushed);
    ids.rebase(result.flushedIdCount(), bufferedIdBytes);
  }

  @Override
  public void discard() {
    lifecycle.discard();
  }
}
