package io.orgledger.internal.stream;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.ScopedScheduler;
import io.orgledger.internal.placement.LogIds;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.AttachRequest;
import io.orgledger.internal.proto.StreamMessage;
import io.orgledger.internal.proto.WriterStatus;
import io.orgledger.internal.proto.ZonalSet;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The streams that one log writes. The latest one gets new attachments, and earlier ones remain
 * until their segments are deleted.
 */
final class StreamHost {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(500);

  /**
   * While deletions are denied, the log writes no stream, and retries them once a minute or for a
   * purge.
   */
  private static final int DENIED_DELETION_RETRY_TICKS = 120;

  private final long logId;
  private final Lifetime lifetime = new Lifetime();
  private final Scheduler scheduler;
  private final StoreClient store;
  private final StreamPeers peers;
  private final StreamSettings settings;
  private final MemoryBudget.Account account;
  private final Metrics metrics;
  private final Consumer<Runnable> confirmLogOpen;
  private final SlotSweeper sweeper;
  private final @Nullable ZonalTier zonal;
  private final WriterAnnouncer announcer;
  private final BacklogMonitor backlog;
  private final TreeMap<Long, StreamWriter> streams = new TreeMap<>();
  private final List<Purge> purges = new ArrayList<>();
  private long lastStreamNumber;
  private long groupStartMillis;
  private long tickCount;

  /** A purge, with one condition for each stream that may still have an earlier batch. */
  private record Purge(List<BooleanSupplier> conditions, Runnable onPurged) {}

  StreamHost(
      long logId,
      Consumer<Runnable> confirmLogOpen,
      Scheduler processScheduler,
      StoreScheduler stores,
      StreamPeers peers,
      StreamSettings settings,
      MemoryBudget memory,
      Metrics metrics) {
    this.logId = logId;
    this.confirmLogOpen = confirmLogOpen;
    this.peers = peers;
    this.settings = settings;
    this.metrics = metrics;
    scheduler = new ScopedScheduler(processScheduler, lifetime);
    store = stores.createClient(StoreScheduler.Priority.COMMIT, lifetime);
    sweeper =
        new SlotSweeper(logId, stores.createClient(StoreScheduler.Priority.BACKGROUND, lifetime));
    ZonalSet set = store.getZonalSet();
    zonal =
        set == null ? null : new ZonalTier(logId, scheduler, store, set, metrics, this::checkTier);
    account = memory.getAccount("stream_batches", MemoryBudget.Priority.BACKGROUND);
    backlog = new BacklogMonitor(scheduler, () -> !getOpenAttachments().isEmpty());
    announcer = new WriterAnnouncer(scheduler, peers, this::describeStatus);
    metrics.setGauge("stream_attachments", () -> getOpenAttachments().size());
    scheduler.schedule(TICK_NANOS, this::runTick);
  }

  /** Returns the reply that grants {@code request}, or null if this log refuses it. */
  StreamMessage.@Nullable Builder tryGrantAttachment(AttachRequest request) {
    List<Attachment> group = getOpenAttachments();
    boolean hasCapacity =
        sumLoad(group)
            .add(GroupLoad.ofHolder(request.getWritesPerSecond()))
            .isWithinGrantLimit(settings, request.getLeavesOwnStream());
    if (!isAvailable()
        || !request.getZone().equals(settings.zone())
        || (request.getRequiresGroup() && group.isEmpty())
        || (request.getRequiresSpareCpu() && isBusy())
        || (!hasCapacity
            && (!LogIds.haveSameReplica(request.getLogId(), logId)
                || request.getRequiresGroup()))) {
      return null;
    }
    if (group.isEmpty()) {
      groupStartMillis = scheduler.getWallMillis();
    }
    StreamWriter stream = streams.get(lastStreamNumber);
    if (stream == null || stream.hasEnded()) {
      stream =
          new StreamWriter(
              logId,
              ++lastStreamNumber,
              scheduler,
              store,
              createSink(lastStreamNumber),
              confirmLogOpen,
              peers,
              settings,
              metrics);
      streams.put(lastStreamNumber, stream);
    }
    return stream.grantAttachment(request, account.createReservation());
  }

  private SegmentSink createSink(long streamNumber) {
    return zonal != null && zonal.isUsable()
        ? zonal.createSink(streamNumber)
        : new RegionalSink(logId, streamNumber, new SlotStore(store), sweeper);
  }

  /** Ends the latest stream if the next one would have a faster tier, or more buckets. */
  private void checkTier() {
    StreamWriter stream = streams.get(lastStreamNumber);
    if (stream == null || zonal == null) {
      return;
    }
    stream.checkSink();
    if (stream.getTier() == StreamTier.REGIONAL && zonal.isUsable()) {
      stream.endStream();
    }
  }

  @Nullable StreamWriter findStream(long streamNumber) {
    return streams.get(streamNumber);
  }

  /**
   * Runs {@code onPurged} once no segment has a batch that was built before this call. A later
   * attachment gets only later batches, since they follow its attach root.
   */
  void purgeSegments(Runnable onPurged) {
    if (lastStreamNumber == 0) {
      onPurged.run();
      return;
    }
    List<BooleanSupplier> conditions = new ArrayList<>();
    streams.values().forEach(stream -> conditions.add(stream.startPurge()));
    purges.add(new Purge(conditions, onPurged));
  }

  /** Stops all store requests. The log's recoverer deletes the remaining segments. */
  void close() {
    endStreams();
    streams.values().forEach(StreamWriter::releaseMemory);
    lifetime.close();
  }

  private void endStreams() {
    streams.values().forEach(StreamWriter::endStream);
  }

  /** Late in a quick deploy, no member is joined. */
  static boolean mayGrant(Member.State state) {
    return state == Member.State.JOINED || state == Member.State.JOINING;
  }

  private boolean isAvailable() {
    return lifetime.isActive()
        && mayGrant(getMemberState())
        && streams.values().stream().noneMatch(StreamWriter::isDeletionDenied);
  }

  private boolean isBusy() {
    Member self = peers.getView().findMember(logId);
    return backlog.isBusy() || (self != null && self.advertisement().isShedding());
  }

  private Member.State getMemberState() {
    Member self = peers.getView().findMember(logId);
    return self == null ? Member.State.STANDBY : self.state();
  }

  private WriterStatus.Builder describeStatus() {
    GroupLoad load = sumLoad(getOpenAttachments());
    return WriterStatus.newBuilder()
        .setLogId(logId)
        .setZone(settings.zone())
        .setStartMillis(groupStartMillis)
        .setWritesPerSecond(load.writesPerSecond())
        .setMessageWeight(load.messageWeight())
        .setBusy(isBusy())
        .setUnavailable(!isAvailable());
  }

  private List<Attachment> getOpenAttachments() {
    StreamWriter stream = streams.get(lastStreamNumber);
    return stream == null ? List.of() : stream.getOpenAttachments();
  }

  private static GroupLoad sumLoad(List<Attachment> group) {
    return group.stream()
        .map(attachment -> GroupLoad.ofHolder(attachment.writesPerSecond))
        .reduce(GroupLoad.EMPTY, GroupLoad::add);
  }

  private void runTick() {
    scheduler.schedule(TICK_NANOS, this::runTick);
    // A draining writer serves its holders until they have moved.
    if (!mayGrant(getMemberState()) && getMemberState() != Member.State.DRAINING) {
      endStreams();
    }
    checkTier();
    shedLoad();
    if (!getOpenAttachments().isEmpty()
        && store.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_3)) {
      announcer.startAnnouncing();
      requireNonNull(streams.get(lastStreamNumber)).adaptInterval(sumLoad(getOpenAttachments()));
    }
    boolean retriesDeletions = !purges.isEmpty() || ++tickCount % DENIED_DELETION_RETRY_TICKS == 0;
    for (StreamWriter stream : streams.values()) {
      stream.expirePins();
      stream.deleteUnpinnedSegments(retriesDeletions);
    }
    streams.values().removeIf(StreamWriter::tryFinishCollection);
    if (zonal != null) {
      zonal.runTick(hasZonalWork(), this::getPinnedMarker);
    }
    finishPurges();
  }

  /** A purge must notice a bucket that fails, so that an operator's statement can end its wait. */
  private boolean hasZonalWork() {
    return !getOpenAttachments().isEmpty() || !purges.isEmpty();
  }

  private long getPinnedMarker(int bucketIndex) {
    return streams.values().stream()
        .mapToLong(stream -> stream.getPinnedMarker(bucketIndex))
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** Purges that end in one tick share a listing. */
  private void finishPurges() {
    purges.forEach(purge -> purge.conditions().removeIf(BooleanSupplier::getAsBoolean));
    List<Purge> finished = purges.stream().filter(purge -> purge.conditions().isEmpty()).toList();
    if (!finished.isEmpty()) {
      purges.removeIf(purge -> purge.conditions().isEmpty());
      Runnable onSwept = () -> finished.forEach(purge -> purge.onPurged().run());
      sweeper.sweepSlots(zonal == null ? onSwept : () -> zonal.sweepSlots(onSwept));
    }
  }

  /** Closes the newest attachments of other replicas in an overloaded group, down to its target. */
  private void shedLoad() {
    List<Attachment> group = getOpenAttachments();
    if (!sumLoad(group).requiresShedding(settings)) {
      return;
    }
    for (int index = group.size() - 1;
        index >= 0 && sumLoad(getOpenAttachments()).computeUtilization(settings) > 1;
        index--) {
      Attachment attachment = group.get(index);
      if (!LogIds.haveSameReplica(attachment.logId, logId)) {
        requireNonNull(streams.get(lastStreamNumber)).closeAttachment(attachment.id);
      }
    }
  }
}
