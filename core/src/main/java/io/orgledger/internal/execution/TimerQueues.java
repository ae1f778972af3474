package io.orgledger.internal.execution;

import io.orgledger.internal.execution.TimeIndex.Position;
import io.orgledger.internal.proto.StoredTimer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The due queue of a key's timers, ordered by time, rank and id. It merges two indexes: one of the
 * timers without a rank, and one whose entry names have the time and the rank.
 */
final class TimerQueues {
  private static final int RANK_BITS = Byte.SIZE;

  /** Only a timer that has been due gets a rank, so no ranked timer is queued this late. */
  private static final long MAX_RANKED_MILLIS = (Long.MAX_VALUE >> RANK_BITS) - 1;

  private static final TimeIndex<StoredTimer> UNRANKED =
      new TimeIndex<>(
          StoredNames.TIMER_QUEUE_PREFIX,
          timer -> timer.getQueueRank() == 0 ? timer.getNextAttemptMillis() : 0);

  private static final TimeIndex<StoredTimer> RANKED =
      new TimeIndex<>(
          StoredNames.RANKED_TIMER_QUEUE_PREFIX,
          timer ->
              timer.getQueueRank() == 0
                  ? 0
                  : timer.getNextAttemptMillis() << RANK_BITS | timer.getQueueRank());

  private TimerQueues() {}

  static TimeIndex<StoredTimer> getQueue(StoredTimer timer) {
    return timer.getQueueRank() == 0 ? UNRANKED : RANKED;
  }

  /** Returns the first position at or after {@code floorMillis}. */
  static @Nullable Position findFirstFrom(EntryOverlay overlay, long floorMillis) {
    return selectEarlier(
        UNRANKED.findFirstFrom(overlay, floorMillis), findFirstRanked(overlay, floorMillis));
  }

  /** Returns the first position of a timer with a rank at or after {@code floorMillis}. */
  static @Nullable Position findFirstRanked(EntryOverlay overlay, long floorMillis) {
    return removeRank(
        RANKED.findFirstFrom(overlay, Math.min(floorMillis, MAX_RANKED_MILLIS) << RANK_BITS));
  }

  /** Returns the position after that of {@code timer}. */
  static @Nullable Position findNext(EntryOverlay overlay, String id, StoredTimer timer) {
    TimeIndex<StoredTimer> queue = getQueue(timer);
    List<Position> positions =
        queue.listAfter(overlay, new Position(queue.getMillis(timer), id), Long.MAX_VALUE, 1);
    Position next = positions.isEmpty() ? null : positions.get(0);
    long millis = timer.getNextAttemptMillis();
    return timer.getQueueRank() == 0
        ? selectEarlier(next, findFirstRanked(overlay, millis))
        : selectEarlier(UNRANKED.findFirstFrom(overlay, millis + 1), removeRank(next));
  }

  /**
   * Returns up to {@code limit} positions without a rank that follow and tie with {@code first}.
   */
  static List<Position> listUnrankedTies(EntryOverlay overlay, Position first, int limit) {
    return UNRANKED.listAfter(overlay, first, first.millis(), limit);
  }

  private static @Nullable Position removeRank(@Nullable Position ranked) {
    return ranked == null ? null : new Position(ranked.millis() >> RANK_BITS, ranked.id());
  }

  private static @Nullable Position selectEarlier(
      @Nullable Position unranked, @Nullable Position ranked) {
    return unranked == null || (ranked != null && ranked.millis() < unranked.millis())
        ? ranked
        : unranked;
  }
}
