package io.orgledger.internal.history;

import io.orgledger.internal.proto.Interval;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * Chooses the end of one step of an ingest. A section is sorted by key, so each step that it
 * overlaps reads all of it. A step therefore goes on until it has finished as many bytes as the
 * next one must read again, which keeps the total linear in the size of the sections.
 */
final class IngestWindow {
  private IngestWindow() {}

  /** Returns the end of the step from {@code afterTime}; the maximum if all sections fit. */
  static long computeEndTime(
      IntervalListing listing, int partition, long afterTime, long stepBytes) {
    var unfinished = new PriorityQueue<>(Comparator.comparingLong(Interval::getEndTime));
    long unfinishedBytes = 0;
    long finishedBytes = 0;
    long newBytes = 0;
    // The ranges that the new sections keep in memory, however long the sections are.
    long rangeBytes = 0;
    for (Interval interval :
        PartitionTail.sortSections(listing.listUsableObjects(afterTime), partition)) {
      long time = interval.getAfterTime();
      if (time > afterTime) {
        while (!unfinished.isEmpty() && unfinished.element().getEndTime() <= time) {
          int length = unfinished.remove().getSectionLengths(partition);
          unfinishedBytes -= length;
          finishedBytes += length;
        }
        if (rangeBytes >= stepBytes
            || (newBytes >= stepBytes && finishedBytes >= unfinishedBytes)) {
          return time;
        }
        long countedBytes = PartitionTail.computeCountedBytes(interval, partition, stepBytes);
        newBytes += countedBytes;
        rangeBytes +=
            Math.min(countedBytes, Math.min(PartitionTail.MIN_RANGE_BYTES, stepBytes / 16));
      }
      unfinished.add(interval);
      unfinishedBytes += interval.getSectionLengths(partition);
    }
    return Long.MAX_VALUE;
  }
}
