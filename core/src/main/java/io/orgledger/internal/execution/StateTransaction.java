package io.orgledger.internal.execution;

import static io.orgledger.internal.execution.ScheduledItems.OUTBOX;
import static io.orgledger.internal.execution.ScheduledItems.TIMERS;

import com.google.protobuf.ByteString;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.EntryChange;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Limits;
import io.orgledger.api.Namespace;
import io.orgledger.api.Outbox;
import io.orgledger.api.OutboxEntry;
import io.orgledger.api.RejectedException;
import io.orgledger.api.Timer;
import io.orgledger.api.Transaction;
import io.orgledger.internal.execution.ScheduledItems.Item;
import io.orgledger.internal.execution.TimeIndex.Position;
import io.orgledger.internal.format1.Format1Timers;
import io.orgledger.internal.page.IdWindows;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.StoredMessage;
import io.orgledger.internal.proto.StoredOutboxEntry;
import io.orgledger.internal.proto.StoredTimer;
import io.orgledger.internal.proto.TraceParent;
import io.orgledger.internal.state.CapturedChange;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.LossEpoch;
import io.orgledger.internal.time.TimeInterval;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run of a command. Its changes stay in the overlay until the caller applies them. */
class StateTransaction extends StateReader implements Transaction {
  /** What an erasure may keep beyond the limit of a write. Both stay below the store's 64 MiB. */
  private static final long MAX_KEPT_RECEIPT_BYTES = 32 << 20;

  final TimeInterval time;
  List<Long> undoneRequestVersions = List.of();
  String requestedCommandName = "";
  private final KeyState state;
  private final ClusterStatus cluster;
  private final FeatureLevel featureLevel;
  private @Nullable Timer firedTimer;
  private @Nullable TraceParent traceParent;
  private boolean dueTimeChanged;
  private boolean mayExceedStateLimit;
  private long earliestSetTimerMillis = Long.MAX_VALUE;

  StateTransaction(
      String key, KeyState state, PagePins pins, TimeInterval time, ClusterStatus cluster) {
    super(key, state, pins, time.earliestMillis());
    this.time = time;
    this.state = state;
    this.cluster = cluster;
    featureLevel = cluster.featureLevel().get();
  }

  @Override
  public int getFeatureLevel() {
    return featureLevel.getNumber();
  }

  @Override
  public List<Long> listUndoneRequestVersions() {
    return undoneRequestVersions;
  }

  @Override
  public String getCommandName() {
    return firedTimer == null ? requestedCommandName : firedTimer.commandName();
  }

  @Override
  public <R> R callAtomically(Supplier<R> function) {
    return overlay.callAtomically(function);
  }

  @Override
  public boolean isRestored() {
    return cluster.clusterRecord().get().getFirstRound() != 0
        || overlay.get(StoredNames.RESTORED) != null;
  }

  @Override
  public void checkTimestampAge(Instant timestamp) {
    rejectOutsideWindow(
        IdWindows.findAgeRefusal(
            timestamp.toEpochMilli(), time.earliestMillis(), state.getRequestFloorMillis()));
  }

  @Override
  public void checkTimestampLead(Instant timestamp) {
    rejectOutsideWindow(IdWindows.findLeadRefusal(timestamp.toEpochMilli(), time.latestMillis()));
  }

  private void rejectOutsideWindow(@Nullable String refusal) {
    if (refusal != null) {
      // Only the rejection depends on the time, so it waits until the clocks agree.
      readTimeMillis();
      throw new RejectedException(ErrorCodes.OUTSIDE_WINDOW, refusal);
    }
  }

  @Override
  public @Nullable Instant findLossyRestoreTime() {
    if (!cluster.isLossEpochCurrent().getAsBoolean()) {
      throw new RejectedException(
          ErrorCodes.UNAVAILABLE,
          "the holder has not read the object 'cluster' recently, and could repeat a number");
    }
    ClusterRecord record = cluster.clusterRecord().get();
    long keyMillis = findRestoreMark().orElse(record.getIncompleteImportMillis());
    long millis = Math.max(keyMillis, record.getLossyRestoreMillis());
    return millis == 0 ? null : Instant.ofEpochMilli(millis);
  }

  /** Returns whether a dropped write may have started the first attempt of {@code entry}. */
  final boolean mayLackAttempts(StoredOutboxEntry entry) {
    long lossMillis = LossEpoch.getLostAttemptsMillis(cluster.clusterRecord().get());
    return lossMillis != 0
        && entry.getAttemptCount() == 0
        && entry.getEnqueueMillis() <= lossMillis;
  }

  @Override
  public long getVersion() {
    return state.getVersion() + 1;
  }

  @Override
  public void put(String name, byte[] value) {
    // Copied, because a command that reuses its buffer would otherwise alter saved state.
    entries.set(namespace, name, ByteString.copyFrom(checkValueSize("entry value", value)));
    checkWriteSize();
  }

  @Override
  public void delete(String name) {
    entries.set(namespace, name, null);
  }

  @Override
  public void clear() {
    MessageTable.checkNonePending(this);
    if (namespace == null && !NamespaceCleaner.hasNamespaces(entries)) {
      clearKey();
    } else {
      NamespaceCleaner.removeAll(this, entries, namespace);
    }
  }

  @Override
  public void clearKey() {
    MessageTable.checkNonePending(this);
    // The erasure stores its time.
    readTimeMillis();
    ByteString importHash = overlay.get(StoredNames.IMPORT_HASH);
    ByteString restoreMark = overlay.get(StoredNames.RESTORED);
    ByteString deliveryVersion = overlay.get(StoredNames.DELIVERY_VERSION);
    ByteString restorePause = RestorePause.findValue(this);
    LedgerCounters counters = LedgerCounters.findCounters(this);
    List<EntryTable.Row> messageRows = MessageTable.listRows(this);
    overlay.clear();
    messageRows.forEach(row -> overlay.set(row.storedName(), row.value()));
    overlay.exemptWrittenBytes(MAX_KEPT_RECEIPT_BYTES);
    if (restorePause != null) {
      overlay.set(StoredNames.PAUSED, restorePause);
    }
    if (counters != null) {
      counters.putAfterErasure(entries);
    }
    if (restoreMark != null) {
      overlay.set(StoredNames.RESTORED, restoreMark);
    }
    if (deliveryVersion != null) {
      overlay.set(StoredNames.DELIVERY_VERSION, deliveryVersion);
    }
    if (importHash != null) {
      overlay.set(StoredNames.IMPORT_HASH, importHash);
    }
    dueTimeChanged = true;
  }

  @Override
  public List<EntryChange> applyRestore(byte[] planContent) {
    List<EntryChange> changes = Restores.applyRestore(this, planContent, this::setStoredTimer);
    checkWriteSize();
    return changes;
  }

  @Override
  public <I> void setTimer(String id, Instant dueTime, Command<I, ?> command, I input) {
    putTimer(createTimer(prepareTimerId(id), dueTime, command, input));
  }

  @Override
  public <I> void setTimerAfter(String id, Duration delay, Command<I, ?> command, I input) {
    // From the earliest time, the correction of a clock that is behind would shorten the delay.
    Instant start = getTime().plusMillis(time.getWidthMillis());
    Timer timer = createTimer(prepareTimerId(id), start.plus(delay), command, input);
    putTimer(
        timer.id(),
        DueRecords.encodeTimer(timer).toBuilder()
            .setRelative(true)
            .setDelayStartMillis(DueRecords.toQueueMillis(start.toEpochMilli()))
            .build());
  }

  /** Returns the stored id of a new timer, after moving any job's timer of format 1 from it. */
  private String prepareTimerId(String id) {
    String storedId = TIMERS.toStoredId(namespace, id);
    moveFormat1Timer(id);
    moveFormat1Timer(storedId);
    return storedId;
  }

  private void moveFormat1Timer(String storedId) {
    boolean isJobId =
        storedId.startsWith(Namespace.QUALIFIER_PREFIX)
            ? Format1Timers.isJobId(overlay, storedId)
            : findTimerItem(null, storedId) == null;
    StoredTimer timer = isJobId ? DueTable.TIMERS.find(overlay, storedId) : null;
    if (timer != null) {
      String qualifiedId = StoredNames.LEDGER.qualifyName(storedId);
      moveFormat1Timer(qualifiedId);
      setStoredTimer(storedId, null);
      setStoredTimer(qualifiedId, timer);
    }
  }

  private static <I> Timer createTimer(String id, Instant dueTime, Command<I, ?> command, I input) {
    byte[] encodedInput = command.getInputCodec().encode(input);
    return new Timer(
        id, dueTime, command.getName(), command.getVersion(), encodedInput, 0, "", dueTime);
  }

  @Override
  public boolean cancelTimer(String id) {
    Item<StoredTimer> timer = findTimerItem(namespace, id);
    if (timer != null) {
      setStoredTimer(timer.storedId(), null);
    }
    return timer != null;
  }

  @Override
  public boolean retryTimer(String id) {
    Item<StoredTimer> timer = findTimerItem(namespace, id);
    if (timer != null) {
      long queueMillis = DueRecords.toQueueMillis(timer.value().getDueMillis());
      setStoredTimer(
          timer.storedId(), timer.value().toBuilder().setNextAttemptMillis(queueMillis).build());
    }
    return timer != null;
  }

  @Override
  public @Nullable Timer getFiredTimer() {
    return firedTimer;
  }

  @Override
  public <I> String send(String key, Command<I, ?> command, I input) {
    if (!featureLevel.isAtLeast(FeatureLevel.LEVEL_3)) {
      throw new RejectedException(
          ErrorCodes.INVALID, "messages need feature level 3, got " + getFeatureLevel());
    }
    StoredMessage.Builder message =
        StoredMessage.newBuilder()
            .setReceiverKey(MessageTable.checkReceiver(key))
            .setCommand(command.getName())
            .setCommandVersion(command.getVersion())
            .setInput(ByteString.copyFrom(command.getInputCodec().encode(input)))
            .setSequence(MessageTable.takeSequence(this));
    String id = MessageTable.formatId(key, message.getSequence());
    runInNamespace(
        StoredNames.MESSAGES,
        () ->
            enqueue(MessageTable.OUTBOX_NAME, /* version= */ 1, id, message.build().toByteArray()));
    return id;
  }

  @Override
  public <M> boolean enqueue(Outbox<M, ?> outbox, String id, M message) {
    if (!findOutboxItems(outbox, id).isEmpty()) {
      return false;
    }
    enqueue(outbox.name(), outbox.version(), id, outbox.messageCodec().encode(message));
    return true;
  }

  private void enqueue(String outboxName, int version, String id, byte[] encoded) {
    Instant now = getTime();
    var entry =
        new OutboxEntry(
            OUTBOX.toStoredId(namespace, id), outboxName, version, encoded, now, 0, null, now, "");
    putOutboxEntry(entry, DueRecords.toQueueMillis(nowMillis));
  }

  @Override
  public boolean cancelOutboxEntry(Outbox<?, ?> outbox, String id) {
    return cancelOutboxItems(findOutboxItems(outbox, id));
  }

  @Override
  public boolean cancelOutboxEntry(String id) {
    return cancelOutboxItems(findOutboxItems(null, id));
  }

  private boolean cancelOutboxItems(List<Item<StoredOutboxEntry>> items) {
    items.forEach(item -> removeStoredOutboxEntry(item.value().getOutbox(), item.storedId()));
    return !items.isEmpty();
  }

  @Override
  public boolean retryOutboxEntry(Outbox<?, ?> outbox, String id) {
    return retryOutboxItems(findOutboxItems(outbox, id));
  }

  @Override
  public boolean retryOutboxEntry(String id) {
    return retryOutboxItems(findOutboxItems(null, id));
  }

  private boolean retryOutboxItems(List<Item<StoredOutboxEntry>> items) {
    for (Item<StoredOutboxEntry> item : items) {
      putStoredOutboxEntry(item.storedId(), Delays.retryEntry(item.value(), readTimeMillis()));
    }
    return !items.isEmpty();
  }

  @Override
  public boolean setFirstAttemptTime(String id, @Nullable Instant time) {
    List<Item<StoredOutboxEntry>> items = findOutboxItems(null, id);
    for (Item<StoredOutboxEntry> item : items) {
      StoredOutboxEntry.Builder entry = item.value().toBuilder().clearClockStepMillis();
      putStoredOutboxEntry(
          item.storedId(),
          entry.setFirstAttemptMillis(DueRecords.encodeOptionalTime(time)).build());
    }
    return !items.isEmpty();
  }

  @Override
  public void setPaused(boolean paused) {
    overlay.set(StoredNames.PAUSED, paused ? RestorePause.selectPausedValue(this) : null);
    dueTimeChanged = true;
  }

  @Override
  public void resumeMessages() {
    RestorePause.resumeMessages(this);
    dueTimeChanged = true;
  }

  /** Removes {@code timer}, whose command is about to run in this transaction. */
  final void startFiring(String storedId, StoredTimer timer, ByteString input) {
    firedTimer =
        DueRecords.decodeTimer(
            ScheduledItems.toLocalId(ScheduledItems.toUnambiguousTimerId(overlay, storedId)),
            timer,
            input);
    setStoredTimer(storedId, null);
  }

  final void putTimer(Timer timer) {
    putTimer(timer.id(), DueRecords.encodeTimer(timer));
  }

  private void putTimer(String id, StoredTimer timer) {
    checkSize("timer input", timer.getInput().size(), Limits.MAX_VALUE_BYTES);
    setStoredTimer(id, timer);
    checkWriteSize();
  }

  /**
   * Stores a lone entry as format 1 did, which is the form that an import's content hash covers.
   */
  final void putOutboxEntry(OutboxEntry entry) {
    if (DueTable.OUTBOX.find(overlay, entry.id()) != null) {
      putOutboxEntry(entry, /* delayStartMillis= */ 0);
      return;
    }
    checkValueSize("outbox message", entry.message());
    DueTable.OUTBOX.set(overlay, entry.id(), DueRecords.encodeOutboxEntry(entry, getVersion()));
    dueTimeChanged = true;
    checkWriteSize();
  }

  private void putOutboxEntry(OutboxEntry entry, long delayStartMillis) {
    checkValueSize("outbox message", entry.message());
    StoredOutboxEntry.Builder stored =
        DueRecords.encodeOutboxEntry(entry, getVersion()).toBuilder()
            .setDelayStartMillis(delayStartMillis);
    if (traceParent != null && featureLevel.isAtLeast(FeatureLevel.LEVEL_3)) {
      // Copies only the ids, since a client's message can have unknown fields of any size.
      stored
          .getTraceParentBuilder()
          .setTraceIdHigh(traceParent.getTraceIdHigh())
          .setTraceIdLow(traceParent.getTraceIdLow())
          .setSpanId(traceParent.getSpanId());
    }
    putStoredOutboxEntry(entry.id(), stored.build());
    checkWriteSize();
  }

  final void setStoredTimer(String id, @Nullable StoredTimer timer) {
    StoredTimer previous = DueTable.TIMERS.find(overlay, id);
    DueTable.TIMERS.set(overlay, id, Payloads.storeInput(overlay, id, previous, timer));
    if (timer != null) {
      earliestSetTimerMillis = Math.min(earliestSetTimerMillis, timer.getNextAttemptMillis());
    }
    dueTimeChanged = true;
  }

  final void putStoredOutboxEntry(String id, StoredOutboxEntry entry) {
    setStoredOutboxEntry(entry.getOutbox(), id, entry);
  }

  final void removeStoredOutboxEntry(String outbox, String id) {
    setStoredOutboxEntry(outbox, id, null);
  }

  private void setStoredOutboxEntry(String outbox, String id, @Nullable StoredOutboxEntry entry) {
    StoredOutboxEntry record = DueTable.OUTBOX.find(overlay, id);
    StoredOutboxEntry stored =
        Payloads.storeMessage(overlay, id, OutboxRecords.findEntry(record, outbox), entry);
    DueTable.OUTBOX.set(overlay, id, OutboxRecords.replaceEntry(record, outbox, stored));
    dueTimeChanged = true;
  }

  /** Records that this write starts an attempt or saves an answer of {@code outbox} (rule 39). */
  final void recordDelivery(Outbox<?, ?> outbox) {
    if (!outbox.hasExternalReceiver()) {
      overlay.set(
          StoredNames.DELIVERY_VERSION, ByteString.copyFrom(Codec.LONG.encode(getVersion())));
    }
  }

  /** Has the outbox entries of this transaction continue the trace of {@code parent}. */
  final void setTraceParent(TraceParent parent) {
    traceParent = parent;
  }

  /** For the record of something that has already happened, which a rejection would lose. */
  final void exemptFromStateLimit() {
    mayExceedStateLimit = true;
  }

  /** Returns a transaction on the same state and time, without the changes of this one. */
  final StateTransaction restartTransaction(PagePins pins) {
    return new StateTransaction(getKey(), state, pins, time, cluster);
  }

  /** Returns an empty transaction whose time is the latest that this one's may be. */
  final StateTransaction restartAtLatestTime() {
    return new StateTransaction(
        getKey(), state, overlay.pins, TimeInterval.ofInstant(time.latestMillis()), cluster);
  }

  /**
   * Applies a command's changes, and saves {@code requests}. Everything that can miss a page or
   * reject comes before the calls that change the state.
   */
  final void applyWithinLimits(
      ByteString result,
      List<StoredRequest> requests,
      CapturedChange.Origin origin,
      PagePins pins) {
    long nextDueMillis = computeNextDueMillis();
    long delayStartMillis = computeDelayStartMillis();
    List<Mutation> mutations = overlay.getMutations();
    checkWriteSize();
    String violation = state.findLimitViolation(mutations, result, pins, mayExceedStateLimit);
    if (violation != null) {
      throw new RejectedException(ErrorCodes.LIMIT_EXCEEDED, violation);
    }
    pins.checkWriteAdmitted(mutations, result);
    state.captureChange(origin, mutations, nowMillis, pins);
    state.applyWrite(mutations, requests, time.latestMillis(), nextDueMillis);
    state.setDelayStartMillis(delayStartMillis);
  }

  /**
   * Applies a change of a timer or outbox entry, which must succeed even on a full key. Only a
   * large change record can be refused, and the firing then runs again.
   */
  final void applyBookkeeping() {
    long nextDueMillis = computeNextDueMillis();
    long delayStartMillis = computeDelayStartMillis();
    List<Mutation> mutations = overlay.getMutations();
    state.captureChange(CapturedChange.Origin.BOOKKEEPING, mutations, nowMillis, overlay.getPins());
    state.applyWrite(mutations, List.of(), nowMillis, nextDueMillis);
    state.setDelayStartMillis(delayStartMillis);
  }

  /** Starts at the key's due time, so that it passes no tombstone of the timers that have fired. */
  final @Nullable Position findEarliestTimer() {
    long dueMillis = state.getNextDueMillis();
    long floorMillis = dueMillis == OperationRunner.PAUSED_DUE_MILLIS ? 0 : dueMillis;
    return TimerQueues.findFirstFrom(overlay, Math.min(floorMillis, earliestSetTimerMillis));
  }

  /** Returns the key's earliest due time after this transaction, or 0. May miss a page. */
  final long computeNextDueMillis() {
    if (!dueTimeChanged) {
      return state.getNextDueMillis();
    }
    if (isPaused()) {
      return RestorePause.computeDueMillis(this);
    }
    Position timer = findEarliestTimer();
    List<OutboxQueues.Front> fronts = OutboxQueues.listFronts(overlay);
    Position entry = fronts.isEmpty() ? null : fronts.get(0).position();
    if (timer == null) {
      return entry == null ? 0 : entry.millis();
    }
    return entry == null ? timer.millis() : Math.min(timer.millis(), entry.millis());
  }

  /** Returns the key's latest start of a delay after this transaction, or 0. May miss a page. */
  final long computeDelayStartMillis() {
    if (!dueTimeChanged) {
      return state.getDelayStartMillis();
    }
    if (isPaused()) {
      return 0;
    }
    return Delays.findLatestStartMillis(overlay);
  }

  /**
   * Also runs after each change that adds bytes, so that a command stops before the heap is full.
   */
  void checkWriteSize() {
    checkSize("the write", overlay.getWrittenBytes(), Limits.MAX_WRITE_BYTES);
  }

  /** Rejects the request if {@code byteCount} exceeds {@code limit}. */
  static void checkSize(String subject, long byteCount, long limit) {
    if (byteCount > limit) {
      throw new RejectedException(
          ErrorCodes.LIMIT_EXCEEDED, subject + " has " + byteCount + " bytes, limit is " + limit);
    }
  }

  static byte[] checkValueSize(String subject, byte[] value) {
    checkSize(subject, value.length, Limits.MAX_VALUE_BYTES);
    return value;
  }
}
