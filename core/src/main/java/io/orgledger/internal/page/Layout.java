package io.orgledger.internal.page;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.proto.CollisionSearch;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.IdRun;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.time.RetentionPeriods;
import io.orgledger.internal.time.TimeBounds;
import java.util.List;

/**
 * The part of a snapshot that references pages. A checkpoint replaces it as a whole.
 *
 * @param idBufferStartSeconds the time since which the buffer is known to have had ids, or 0
 * @param confirmedSeconds the latest time of the cluster's clock at a checkpoint, or 0
 */
public record Layout(
    Node root,
    List<IdRun> idRuns,
    long idFloorMillis,
    CollisionSearch collisions,
    long idBufferStartSeconds,
    long confirmedSeconds) {

  private static final long DAY_MILLIS = DAYS.toMillis(1);
  private static final int RUN_HEAP_BYTES = 150;
  private static final int ID_PAGE_HEAP_BYTES = 72;
  private static final int COLLISION_HEAP_BYTES = 88;

  public static Layout decode(String objectName, Snapshot snapshot) throws CorruptObjectException {
    Node root = snapshot.hasRoot() ? Node.decode(objectName, snapshot.getRoot()) : Node.EMPTY_ROOT;
    if (root.isLeaf() || (snapshot.hasRoot() && root.items().getCount() == 0)) {
      throw new CorruptObjectException(objectName, "the tree's root is a leaf or is empty");
    }
    for (IdRun run : snapshot.getIdRunsList()) {
      if (!isValid(run)) {
        throw new CorruptObjectException(objectName, "id run has no pages or invalid ones");
      }
    }
    return new Layout(
        root,
        List.copyOf(snapshot.getIdRunsList()),
        snapshot.getIdFloorMillis(),
        snapshot.getCollisions(),
        snapshot.getIdBufferStartSeconds(),
        snapshot.getConfirmedSeconds());
  }

  static Layout ofTree(Node root) {
    return new Layout(root, List.of(), 0, CollisionSearch.getDefaultInstance(), 0, 0);
  }

  public Layout withRoot(Node newRoot) {
    return new Layout(
        newRoot, idRuns, idFloorMillis, collisions, idBufferStartSeconds, confirmedSeconds);
  }

  /**
   * Lowers a floor that is above every timestamp that can have been saved. Only a release without
   * the cluster's clock set such a floor, during a forward jump of the clocks. The ids that it
   * dropped may have been dated up to an hour ahead, so the floor stays above those.
   */
  public Layout withValidFloor(TimeBounds now) {
    long latestMillis = Math.max(now.latestMillis(), SECONDS.toMillis(confirmedSeconds));
    if (!now.isKnown() || !IdWindows.isTooNew(idFloorMillis - 1, latestMillis)) {
      return this;
    }
    long floorMillis = latestMillis + RetentionPeriods.FUTURE_MILLIS + 1;
    return new Layout(
        root, idRuns, floorMillis, collisions, idBufferStartSeconds, confirmedSeconds);
  }

  /**
   * Returns the times by which these ids may expire. A provisional time counts only as far as a
   * checkpoint has confirmed it: flush times and timestamps may come from a clock that was ahead.
   * See journal/bugs/fixed/time/clock-jump-at-first-upgraded-start.md.
   */
  public TimeBounds getConfirmedTime(TimeBounds now) {
    return new TimeBounds(
        now.retentionProvisionalMillis() == 0 ? now.retentionMillis() : 0,
        now.earliestProvisionalMillis() == 0
            ? now.earliestMillis()
            : Math.min(now.earliestMillis(), Math.max(1, SECONDS.toMillis(confirmedSeconds))),
        now.latestMillis());
  }

  /** Returns a time that has passed. Without the cluster's clock, only this layout shows one. */
  public long getEarliestSeconds(TimeBounds now) {
    if (now.isKnown()) {
      return getConfirmedTime(now).getEarliestSeconds();
    }
    return confirmedSeconds != 0
        ? Math.min(confirmedSeconds, now.getLatestSeconds())
        : idRuns.stream().mapToLong(IdRun::getLastFlushSeconds).max().orElse(0);
  }

  /**
   * Adds the times that a snapshot lacks, and lowers those that a wrong clock set in the future.
   */
  public Layout withTimes(Delta buffer, TimeBounds now) {
    long nowSeconds = now.getLatestSeconds();
    // The ages of format 1 are monotonic, so they hold relative to now even if that is wrong.
    boolean hasAges = idRuns.stream().anyMatch(run -> !run.hasLastFlushSeconds());
    long startSeconds = idBufferStartSeconds == 0 ? nowSeconds : idBufferStartSeconds;
    return new Layout(
        root,
        idRuns.stream().map(run -> withFlushTimes(run, buffer, nowSeconds)).toList(),
        idFloorMillis,
        collisions,
        buffer.hasIds() ? Math.min(startSeconds, nowSeconds) : 0,
        hasAges ? now.getEarliestSeconds() : confirmedSeconds);
  }

  private static IdRun withFlushTimes(IdRun run, Delta buffer, long nowSeconds) {
    if (run.hasLastFlushSeconds()) {
      return run.getLastFlushSeconds() <= nowSeconds
          ? run
          : run.toBuilder()
              .setFirstFlushSeconds(Math.min(run.getFirstFlushSeconds(), nowSeconds))
              .setLastFlushSeconds(nowSeconds)
              .build();
    }
    // An age of format 1 never grew faster than the time, so these times are not too early.
    long originSeconds = nowSeconds - buffer.getAgeSeconds();
    return run.toBuilder()
        .clearFirstAgeSeconds()
        .clearLastAgeSeconds()
        .setFirstFlushSeconds(originSeconds + run.getFirstAgeSeconds())
        .setLastFlushSeconds(originSeconds + run.getLastAgeSeconds())
        .build();
  }

  /**
   * Returns whether a run has expired since the search for collisions last marked the expired
   * timestamps, or a day of a run's timestamps has. A mark that the search has not reached stays.
   */
  public boolean needsExpiryMark(TimeBounds now) {
    long oldestMillis = IdWindows.getOldestTimestampMillis(now);
    long markedMillis = collisions.getExpiredTimestampMillis();
    return collisions.getSearchedVersion() >= collisions.getExpiredVersion()
        && idRuns.stream()
            .filter(
                run -> run.hasMinTimestampMillis() && run.getMinTimestampMillis() < oldestMillis)
            .anyMatch(
                run ->
                    oldestMillis - markedMillis > DAY_MILLIS
                        || (run.getMaxTimestampMillis() >= markedMillis
                            && run.getMaxTimestampMillis() < oldestMillis));
  }

  /**
   * Returns the time until a checkpoint first drops a run, searches one or flushes stale ids, or
   * else the largest value. Work that a checkpoint may leave unfinished is at most a day overdue.
   */
  public long findExpiryDelayMillis(TimeBounds now) {
    long delayMillis = computeExpiryDelayMillis(now);
    long confirmationMillis = now.getConfirmationDelayMillis();
    return confirmationMillis == 0 || delayMillis >= confirmationMillis
        ? delayMillis
        : Math.min(confirmationMillis, computeExpiryDelayMillis(getConfirmedTime(now)));
  }

  private long computeExpiryDelayMillis(TimeBounds now) {
    long delayMillis =
        idBufferStartSeconds == 0
            ? Long.MAX_VALUE
            : IdWindows.getRecentUntilMillis(idBufferStartSeconds) - now.earliestMillis();
    long minDelayMillis = Long.MIN_VALUE;
    for (IdRun run : idRuns) {
      delayMillis = Math.min(delayMillis, IdWindows.getExpiryDelayMillis(run, now));
      if (run.getLastVersion() > collisions.getSearchedVersion()) {
        long searchMillis = IdWindows.getRecentUntilMillis(run.getFirstFlushSeconds() + 1);
        delayMillis = Math.min(delayMillis, searchMillis - now.earliestMillis());
        minDelayMillis = -DAY_MILLIS;
      }
    }
    return Math.max(minDelayMillis, delayMillis);
  }

  private static boolean isValid(IdRun run) {
    long previousKey = -1;
    for (IdRun.Page page : run.getPagesList()) {
      if (page.getFirstKey() <= previousKey || page.getFilterLength() <= 0) {
        return false;
      }
      previousKey = page.getFirstKey();
    }
    return run.getPagesCount() > 0;
  }

  public Snapshot.Builder encode(Delta buffer) {
    Snapshot.Builder snapshot =
        Snapshot.newBuilder()
            .setBuffer(buffer)
            .addAllIdRuns(idRuns)
            .setIdFloorMillis(idFloorMillis)
            .setIdBufferStartSeconds(idBufferStartSeconds)
            .setConfirmedSeconds(confirmedSeconds);
    if (root.items().getCount() > 0) {
      snapshot.setRoot(root.encode());
    }
    if (collisions.getSerializedSize() > 0) {
      snapshot.setCollisions(collisions);
    }
    return snapshot;
  }

  public long estimateLargestPageBytes() {
    long largestBytes = 0;
    for (Item child : root.items().toList()) {
      if (child.getReference().getValuePageCount() > 0) {
        largestBytes = Math.max(largestBytes, child.getReference().getStateBytes());
      }
    }
    for (IdRun run : idRuns) {
      largestBytes = Math.max(largestBytes, run.getSizeBytes() / run.getPagesCount());
    }
    return Math.min(largestBytes, StateSettings.MAX_VALUE_BYTES);
  }

  public long computeHeapBytes() {
    long sum = root.getHeapBytes() + (long) COLLISION_HEAP_BYTES * collisions.getLatestCount();
    for (IdRun run : idRuns) {
      sum += RUN_HEAP_BYTES + (long) ID_PAGE_HEAP_BYTES * run.getPagesCount();
    }
    return sum;
  }
}
