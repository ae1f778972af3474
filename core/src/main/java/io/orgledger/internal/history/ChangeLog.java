package io.orgledger.internal.history;

import static io.orgledger.internal.base.Invariants.checkInvariant;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Barrier;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.PooledReservation;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.StandbyOrigin;
import io.orgledger.internal.state.CapturedChange;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.store.Compression;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.Standbys;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.Uploader;
import io.orgledger.internal.time.RetentionPeriods;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives each write of one open log its causal time and its change record, which the write's commit
 * saves (safety rules 45 and 46). Does nothing below feature level 3.
 */
public final class ChangeLog {
  /** The most content of the change records that one head put saves. */
  private static final int MAX_HEAD_CONTENT_BYTES = 64 << 10;

  private static final long MAX_PENDING_BYTES = 64 << 20;

  /** The part of the memory budget's work limit for records that are not archived. */
  private static final int WORK_LIMIT_DIVISOR = 6;

  /** Larger writes are refused at half of the limit, so they cannot cause the refusal of these. */
  private static final int SMALL_WRITE_BYTES = 4 << 10;

  private static final long HEAD_POLL_NANOS = SECONDS.toNanos(1);

  private final Scheduler scheduler;
  private final HistorySettings settings;
  private final StoreClient store;
  private final CausalClock clock;
  private final PooledReservation memory;
  private final long maxPendingBytes;
  private final PendingHeads pendingHeads;
  private final IntervalWriter intervals;
  private final LargeRecordWriter largeRecords;
  private final Metrics.Counter recordCount;
  private ChangeChunk openChunk = new ChangeChunk(0);
  private boolean isPollingHeads;
  private Supplier<ClusterRecord> cluster = ClusterRecord::getDefaultInstance;

  /** A time that no write without a causal time follows; 0 before this log gives such times. */
  private long activationTime;

  private record HeadRound(byte[] getKeyBytes, long getKeyHash, long getRound)
      implements PackedChanges.Round {}

  /**
   * A write that a head put saves.
   *
   * @param change null if the write has no record
   */
  public record HeadWrite(long version, long nextDueMillis, @Nullable CapturedChange change) {}

  /**
   * {@code scheduler} and {@code store} must end with the log. {@code intervalConfirmation} also
   * waits until the regional bucket has the saved writes (safety rule 64).
   *
   * @param onRecordFailure gets the reason for which the log must end
   */
  public ChangeLog(
      long logId,
      Scheduler scheduler,
      LongSupplier wallMillis,
      HistorySettings settings,
      StoreClient store,
      Uploader.LogConfirmation confirmation,
      Uploader.LogConfirmation intervalConfirmation,
      MemoryBudget budget,
      Lifetime lifetime,
      Metrics metrics,
      Consumer<String> onRecordFailure) {
    this.scheduler = scheduler;
    this.settings = settings;
    this.store = store;
    clock = new CausalClock(wallMillis);
    MemoryBudget.Account account =
        budget.getAccount("change_records", MemoryBudget.Priority.REQUEST, lifetime);
    memory = new PooledReservation(account);
    maxPendingBytes = Math.min(MAX_PENDING_BYTES, budget.getWorkLimitBytes() / WORK_LIMIT_DIVISOR);
    pendingHeads = new PendingHeads(store);
    intervals =
        new IntervalWriter(
            logId,
            scheduler,
            settings,
            store,
            new Uploader(store, intervalConfirmation),
            clock,
            this::getMinUnloggedTime,
            this::listAcknowledgedStandbys,
            memory,
            maxPendingBytes,
            metrics);
    largeRecords =
        new LargeRecordWriter(
            scheduler,
            new Uploader(store, confirmation),
            new PooledReservation(account),
            maxPendingBytes,
            this::logRecord,
            this::getPendingBytes,
            intervals::hasRecentObject,
            onRecordFailure);
    recordCount = metrics.getCounter("history_records_total");
    metrics.setGauge(
        "history_unarchived_bytes", () -> getPendingBytes() + largeRecords.getHeapBytes());
  }

  private long getMinUnloggedTime() {
    return Math.min(
        openChunk.minTime, Math.min(pendingHeads.getMinTime(), largeRecords.getMinTime()));
  }

  /**
   * Runs {@code onStarted} once the clock is above every time that a reader has closed without this
   * log, and the process knows of every standby. The log's member object must be stored (safety
   * rules 48 and 53).
   */
  public void start(Runnable onStarted) {
    if (!settings.isEnabled()) {
      onStarted.run();
      return;
    }
    Compression.loadLibrary();
    var barrier = new Barrier(onStarted);
    Runnable onClockSet = barrier.addTask();
    IntervalListing.readLatestTime(
        scheduler,
        store,
        latestTime -> {
          clock.advanceTo(latestTime);
          endInterval();
          onClockSet.run();
        });
    new RegistrationCheck(scheduler, store, cluster, settings.retentionMillis())
        .runAfterCheck(barrier.addTask());
    barrier.finishAdding();
  }

  private boolean hasLevel4() {
    return store.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4);
  }

  private void endInterval() {
    if (isActive()) {
      intervals.endInterval();
    }
    scheduler.schedule(settings.intervalNanos(), this::endInterval);
  }

  private boolean isActive() {
    if (activationTime == 0 && settings.isActiveAt(store.getFeatureLevel())) {
      activationTime = clock.takeTime(0);
    }
    return activationTime != 0;
  }

  /** Sets the source of the {@code cluster} object, which names the standbys. */
  public void setClusterRecord(Supplier<ClusterRecord> cluster) {
    this.cluster = cluster;
  }

  ClusterRecord getClusterRecord() {
    return cluster.get();
  }

  /** Returns whether no head may save a write, which a standby would not get (safety rule 53). */
  public boolean hasStandby() {
    return cluster.get().getStandbysCount() > 0;
  }

  /** Returns whether the cluster was a standby, whose inbox its promotion has closed. */
  public boolean isPromoted() {
    return cluster.get().getOrigin().getRole() == StandbyOrigin.Role.ROLE_PROMOTED;
  }

  private List<Long> listAcknowledgedStandbys() {
    return recordsWrites() && pendingHeads.isEmpty() ? Standbys.listIds(cluster.get()) : List.of();
  }

  public HistorySettings getSettings() {
    return settings;
  }

  /** Lets this log close {@code time}, which another log has reached. */
  public void advanceClock(long time) {
    clock.advanceTo(time);
  }

  /** Returns the heap of the records that commits have or get next, and that are not archived. */
  public long getPendingBytes() {
    return memory.getUsedBytes() + openChunk.records.getLength();
  }

  /** Returns false while the archive is too far behind for a write of {@code writeBytes}. */
  public boolean admitsWrite(long writeBytes) {
    return getPendingBytes()
        < (writeBytes <= SMALL_WRITE_BYTES ? maxPendingBytes : maxPendingBytes / 2);
  }

  /** Like the above, and false while too many records wait behind a large one of {@code round}. */
  public boolean admitsWrite(LoggedRound round, long writeBytes) {
    return admitsWrite(writeBytes) && largeRecords.admitsWrite(round);
  }

  public boolean admitsLargeRecord(LoggedRound round) {
    return largeRecords.admitsLargeRecord(round);
  }

  /**
   * Records the write that was just applied to {@code state}. Returns the task that must run in
   * place of {@code onSaved}.
   *
   * @param onLoggable runs when writes that have waited for a large record may be logged
   */
  public <R extends LoggedRound> Runnable appendWrite(
      R round, KeyState state, Runnable onSaved, Consumer<R> onLoggable) {
    if (!isActive()) {
      return onSaved;
    }
    CapturedChange change = state.takeChange();
    long previousTime = getPreviousTime(state);
    long time = takeWriteTime(previousTime, change);
    state.setChangeTime(time);
    if (change == null) {
      return onSaved;
    }
    if (change.isErasure()) {
      state.setErasureChangeTime();
    }
    recordCount.increment();
    boolean isLarge = change.precedingWrites() != null;
    boolean mustWait = isLarge || largeRecords.hasWaitingWrites(round);
    WireBuffer records = mustWait ? new WireBuffer(0) : openChunk.records;
    int start = records.getLength();
    long version = state.getVersion();
    ByteString rest = ByteString.EMPTY;
    if (isLarge) {
      rest =
          PackedChanges.writeLargeRecord(round, version, state.getNextDueMillis(), change, records);
    } else {
      PackedChanges.writeRecord(round, version, state.getNextDueMillis(), change, records);
    }
    PackedChanges.setTimes(records.getArray(), start, previousTime, time);
    if (mustWait) {
      return largeRecords.addWrite(
          round, records, rest, change.precedingWrites(), onSaved, () -> onLoggable.accept(round));
    }
    openChunk.addTime(time);
    return countUnsaved(onSaved);
  }

  /** Adds one packed {@code record} to the next commit, like {@link #appendWrite}. */
  private Runnable logRecord(WireBuffer record, Runnable onSaved) {
    openChunk.records.writeBytes(record.getArray(), 0, record.getLength());
    openChunk.addTime(PackedChanges.getTime(record.getArray(), 0));
    return countUnsaved(onSaved);
  }

  /** Returns the causal time of a write, whether a commit or a head saves it (safety rule 46). */
  private long takeWriteTime(long previousTime, @Nullable CapturedChange change) {
    if (change == null) {
      return clock.takeTime(previousTime);
    }
    Request request = change.origin().request();
    return clock.takeTime(
        Math.max(previousTime, request == null ? 0 : getCauseTime(request)), change.nowMillis());
  }

  /**
   * If the holder's clocks disagree, the later one can admit a timestamp while the earlier one
   * dates the write. Readers of a range of timestamps rely on this bound to skip earlier records.
   */
  private static long getCauseTime(Request request) {
    long admissionMillis = request.getIdTimestampMillis() - RetentionPeriods.FUTURE_MILLIS;
    return Math.max(request.getCausalTime(), MILLISECONDS.toMicros(admissionMillis) - 1);
  }

  private long getPreviousTime(KeyState state) {
    return state.getChangeTime() != 0 ? state.getChangeTime() : activationTime;
  }

  private Runnable countUnsaved(Runnable onSaved) {
    ChangeChunk chunk = openChunk;
    chunk.unsavedCount++;
    return () -> {
      if (--chunk.unsavedCount == 0) {
        intervals.onChunkSaved(chunk);
      }
      onSaved.run();
    };
  }

  /** Returns whether writes have records, so that a head may save them only under rule 49. */
  public boolean recordsWrites() {
    return settings.getCaptureMode(store.getFeatureLevel()) == CapturedChange.Mode.ALL;
  }

  /** Returns whether a head may save {@code writes}. An erasure's time must never change. */
  public boolean fitsHead(List<HeadWrite> writes) {
    long contentBytes = 0;
    for (HeadWrite write : writes) {
      CapturedChange change = write.change();
      if (change != null) {
        if (change.isErasure() || hasStandby()) {
          return false;
        }
        contentBytes += change.computeContentBytes();
      }
    }
    return contentBytes <= MAX_HEAD_CONTENT_BYTES;
  }

  /**
   * Returns the records for {@code head}, which is about to be put with {@code state}: those that
   * it carries from an unlisted round, with new times, and those of {@code writes} (rule 49).
   */
  public ByteString packHeadChanges(
      Head head, @Nullable String previousEtag, KeyState state, List<HeadWrite> writes) {
    if (!isActive()) {
      return head.getChanges();
    }
    var records = new WireBuffer(0);
    byte[] carried = head.getChanges().toByteArray();
    // An import or an earlier release may have written the key until now.
    long time = state.getChangeTime() != 0 ? state.getChangeTime() : clock.takeTime(0);
    for (int offset = 0;
        offset < carried.length;
        offset += PackedChanges.getLength(carried, offset)) {
      long previousTime = offset == 0 ? PackedChanges.getPreviousTime(carried, 0) : time;
      time = clock.takeTime(time);
      int start = records.getLength();
      if (hasLevel4()) {
        PackedChanges.copyWithWriteTime(carried, offset, records);
      } else {
        records.writeBytes(
            ByteString.copyFrom(carried, offset, PackedChanges.getLength(carried, offset)));
      }
      PackedChanges.setTimes(records.getArray(), start, previousTime, time);
    }
    var round =
        new HeadRound(
            head.getKey().getBytes(UTF_8), Text.computeHash(head.getKey()), head.getRound());
    for (HeadWrite write : writes) {
      long previousTime = time;
      time = takeWriteTime(previousTime, write.change());
      if (write.change() != null) {
        int start = records.getLength();
        PackedChanges.writeRecord(
            round, write.version(), write.nextDueMillis(), write.change(), records);
        PackedChanges.setTimes(records.getArray(), start, previousTime, time);
      }
    }
    state.setChangeTime(time);
    if (records.getLength() > 0) {
      pendingHeads.addHead(head, previousEtag, PackedChanges.getTime(records.getArray(), 0));
      scheduleHeadPoll();
    }
    return records.toByteString();
  }

  private void scheduleHeadPoll() {
    if (!isPollingHeads && !pendingHeads.isEmpty()) {
      isPollingHeads = true;
      scheduler.schedule(
          HEAD_POLL_NANOS,
          () -> {
            isPollingHeads = false;
            pendingHeads.pollHeads();
            scheduleHeadPoll();
          });
    }
  }

  /**
   * Returns whether this log has put {@code head}, and may have closed its records' times since.
   */
  public boolean hasClosedTimes(Head head) {
    return !head.getChanges().isEmpty() && pendingHeads.hasExpired(head);
  }

  /** Adds the records of {@code head} to the commit that lists its round (safety rule 49). */
  public void appendHeadChanges(Head head, LoggedRound round) {
    if (head.getChanges().isEmpty() || !settings.isEnabled()) {
      return;
    }
    checkInvariant(
        pendingHeads.removeHead(head),
        "rule 49: key=%s round=%d has change records whose times this log may have closed",
        head.getKey(),
        head.getRound());
    WireBuffer records = openChunk.records;
    int offset = records.getLength();
    records.writeBytes(head.getChanges());
    for (;
        offset < records.getLength();
        offset += PackedChanges.getLength(records.getArray(), offset)) {
      openChunk.addTime(PackedChanges.getTime(records.getArray(), offset));
      recordCount.increment();
    }
    round.runAfterAcquire(countUnsaved(() -> {}));
  }

  /** Returns the encoded {@link RecordBatch} of the records since the previous batch. */
  public ByteString takeBatch(boolean isLogAttached) {
    ChangeChunk chunk = openChunk;
    if (chunk.records.getLength() == 0) {
      return ByteString.EMPTY;
    }
    openChunk = new ChangeChunk(Math.min(chunk.records.getLength() / 4 * 5, settings.flushBytes()));
    intervals.addChunk(chunk, isLogAttached);
    return chunk.encodedBatch;
  }

  /** Adds the records of all batches so far that are not archived, and the known loss epoch. */
  public void fillRoot(Root.Builder root) {
    root.setLossEpochMillis(cluster.get().getLossyRestoreMillis());
    intervals.fillRoot(root);
  }

  /** Runs {@code callback} once no later root has a record of a batch so far. */
  public void runAfterArchive(Runnable callback) {
    intervals.runAfterArchive(callback);
  }
}
