package io.orgledger.internal.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Backoff;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.StreamMessage;
import io.orgledger.internal.proto.WriterStatus;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.stream.WriterSelector.Candidate;
import java.util.List;
import java.util.function.Supplier;

/** Measures the load of one log, and decides when it searches for a stream writer. */
final class AttachmentPlanner {
  static final long TICK_NANOS = MILLISECONDS.toNanos(100);

  private static final double RATE_WEIGHT = 0.3;

  /** The time between two searches, which grows while they gain nothing. */
  private static final Backoff SEARCH_NANOS =
      new Backoff(MILLISECONDS.toNanos(500), SECONDS.toNanos(8));

  private final long logId;
  private final Scheduler scheduler;
  private final StreamPeers peers;
  private final StreamSettings settings;
  private final Supplier<FeatureLevel> featureLevel;
  private final WriterSelector selector;
  private final WriterSearch search;
  private long nextSearchNanos;
  private long nextMoveNanos;

  /** The consecutive searches for a better writer that have left one to be found. */
  private int moveAttemptCount;

  private int failureCount;
  private int tickWriteCount;
  private long lastSampleNanos;
  private double writesPerSecond;

  AttachmentPlanner(
      long logId,
      Scheduler scheduler,
      StreamPeers peers,
      StreamSettings settings,
      Supplier<FeatureLevel> featureLevel) {
    this.logId = logId;
    this.scheduler = scheduler;
    this.peers = peers;
    this.settings = settings;
    this.featureLevel = featureLevel;
    selector = new WriterSelector(logId, scheduler, peers, settings);
    search = new WriterSearch(logId, scheduler, peers, settings.zone());
    lastSampleNanos = scheduler.getNanos();
    nextSearchNanos = lastSampleNanos;
    nextMoveNanos = lastSampleNanos;
  }

  void countWrites(int writeCount) {
    tickWriteCount += writeCount;
  }

  /** Updates the load once per tick, and returns whether the tick had writes. */
  boolean sampleLoad() {
    if (tickWriteCount == 0) {
      return false;
    }
    long nowNanos = scheduler.getNanos();
    // The batch after a stall has the writes of many ticks, which are no rise of the load.
    double rate =
        (double) tickWriteCount
            * SECONDS.toNanos(1)
            / Math.max(TICK_NANOS, nowNanos - lastSampleNanos);
    writesPerSecond += RATE_WEIGHT * (rate - writesPerSecond);
    tickWriteCount = 0;
    lastSampleNanos = nowNanos;
    return true;
  }

  int getWritesPerSecond() {
    return (int) writesPerSecond;
  }

  /** Returns whether the log is about to acquire or release keys, whose writes wait for it. */
  boolean expectsKeyMoves() {
    Member self = peers.getView().findMember(logId);
    return self != null
        && (self.state() == Member.State.STANDBY
            || self.state() == Member.State.JOINING
            || self.state() == Member.State.DRAINING);
  }

  /** Starts a search for a detached log, if one is due. Key moves alone open no stream. */
  void searchFirstWriter(boolean hasNewWrites) {
    if (!isSearchDue()) {
      return;
    }
    if (hasNewWrites && writesPerSecond >= settings.minWritesPerSecond()) {
      startSearch(selector.listAllWriters(getLoad()));
    } else if (expectsKeyMoves()) {
      startSearch(selector.listRetainedWriters(getLoad()));
    }
  }

  /** Starts a search if the log should leave {@code writerLogId}, which it uses until a grant. */
  void searchBetterWriter(long writerLogId) {
    if (!isSearchDue()) {
      return;
    }
    if (!selector.isAvailable(writerLogId)) {
      startSearch(selector.listAllWriters(getLoad()));
    } else if (scheduler.getNanos() - nextMoveNanos >= 0) {
      boolean hasStatuses = featureLevel.get().isAtLeast(FeatureLevel.LEVEL_3);
      List<Candidate> candidates =
          hasStatuses
              ? selector.listBetterWriters(writerLogId, getLoad())
              : selector.listPrecedingMembers(writerLogId);
      if (candidates.isEmpty()) {
        moveAttemptCount = 0;
      } else {
        nextMoveNanos =
            scheduler.getNanos()
                + SEARCH_NANOS.sampleDelay(moveAttemptCount++, scheduler.getRandom());
        startSearch(candidates);
      }
    }
  }

  /** Replaces a writer that has ended the attachment: at once, unless that has just failed. */
  void replaceWriter() {
    if (failureCount > 0) {
      postponeSearch();
      return;
    }
    failureCount++;
    if (writesPerSecond >= settings.minWritesPerSecond()) {
      startSearch(selector.listAllWriters(getLoad()));
    }
  }

  /** Delays the next search after an attachment has timed out. */
  void postponeSearch() {
    nextSearchNanos =
        scheduler.getNanos() + SEARCH_NANOS.sampleDelay(failureCount++, scheduler.getRandom());
  }

  void recordSavedBatch() {
    failureCount = 0;
  }

  void recordStatus(WriterStatus status) {
    selector.recordStatus(status);
  }

  void recordUnreachable(long writerLogId) {
    selector.recordUnreachable(writerLogId);
  }

  /** See {@link WriterSearch#acceptReply}. */
  boolean acceptReply(StreamMessage reply) {
    return search.acceptReply(reply);
  }

  private boolean isSearchDue() {
    return !search.isRunning() && scheduler.getNanos() - nextSearchNanos >= 0;
  }

  private void startSearch(List<Candidate> candidates) {
    if (!candidates.isEmpty()) {
      nextSearchNanos = scheduler.getNanos() + SEARCH_NANOS.initial();
      search.startSearch(candidates, getWritesPerSecond());
    }
  }

  private GroupLoad getLoad() {
    return GroupLoad.ofHolder(getWritesPerSecond());
  }
}
