package io.orgledger.internal.transfer;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.log.LogReaderCache;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * The sealed logs of the view, and who reads them. A successor with a waiting request reads a log
 * itself, which depends on no peer. Its heap has room for the indexes of only a few, so beyond that
 * number the recoverers send all records at once, and successors wait for them.
 */
final class SealedLogs {

  /** A slow replica sees all offers come late, and must not load the indexes of all logs. */
  private static final int MAX_LOADING_LOG_COUNT = 2;

  private final Scheduler scheduler;
  private final LogReaderCache readers;
  private final int maxDirectlyReadLogs;
  private Map<Long, Long> sealNanosByLogId = new LinkedHashMap<>();

  SealedLogs(Scheduler scheduler, LogReaderCache readers, int maxDirectlyReadLogs) {
    this.scheduler = scheduler;
    this.readers = readers;
    this.maxDirectlyReadLogs = maxDirectlyReadLogs;
  }

  void onViewChanged(View view) {
    Map<Long, Long> sealed = new LinkedHashMap<>();
    for (Member member : view.getMembers()) {
      if (member.state() == Member.State.SEALED) {
        long logId = member.logId();
        sealed.put(logId, sealNanosByLogId.getOrDefault(logId, scheduler.getNanos()));
      }
    }
    sealNanosByLogId = sealed;
    if (sealed.isEmpty()) {
      readers.clear();
    }
  }

  Set<Long> getLogIds() {
    return sealNanosByLogId.keySet();
  }

  /** Returns for how long the view has had the log as sealed; 0 if it does not. */
  long getSealAgeNanos(long logId) {
    long nowNanos = scheduler.getNanos();
    return nowNanos - sealNanosByLogId.getOrDefault(logId, nowNanos);
  }

  /** Returns whether more logs are sealed than a successor reads itself. */
  boolean exceedsDirectReadLimit() {
    return sealNanosByLogId.size() > maxDirectlyReadLogs;
  }

  /** Returns whether the records of the log should come from its recoverer. */
  boolean expectsOffers(long logId) {
    return exceedsDirectReadLimit()
        && sealNanosByLogId.containsKey(logId)
        && !readers.hasImage(logId);
  }

  /**
   * Returns whether a takeover may read the log now; {@code isOfferLate} if it has stopped waiting.
   */
  boolean mayReadLog(long logId, boolean isOfferLate) {
    return !expectsOffers(logId)
        || (isOfferLate && readers.countLoadingLogs() < MAX_LOADING_LOG_COUNT);
  }
}
