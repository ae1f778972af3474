package io.orgledger.internal.history;

import io.orgledger.internal.proto.Interval;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The sections of one partition that span the end of its latest ingest. Every log has one, so in a
 * large fleet a step would read as many of them again as it reads new ones. The content of an open
 * log's interval object never changes.
 */
final class SpanningSections {
  /** The logs that put larger sections are few, so their GETs cost little. */
  private static final int MAX_SECTION_BYTES = 32 << 10;

  private final long maxBytes;
  private final Map<Interval, StoredBlocks> sectionsByInterval = new HashMap<>();

  SpanningSections(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  @Nullable StoredBlocks findSection(Interval interval) {
    return sectionsByInterval.isEmpty() ? null : sectionsByInterval.get(interval);
  }

  /**
   * Adds {@code sections}, and keeps those that end after {@code endTime}. The lists are parallel.
   */
  void updateSections(List<Interval> intervals, List<StoredBlocks> sections, long endTime) {
    sectionsByInterval.keySet().removeIf(interval -> interval.getEndTime() <= endTime);
    long totalBytes =
        sectionsByInterval.values().stream().mapToLong(section -> section.blocks().size()).sum();
    for (int index = 0; index < intervals.size(); index++) {
      Interval interval = intervals.get(index);
      int byteCount = sections.get(index).blocks().size();
      // A placeholder has no bytes.
      if (interval.getKind() == Interval.Kind.KIND_OPEN
          && interval.getEndTime() > endTime
          && byteCount > 0
          && byteCount <= Math.min(MAX_SECTION_BYTES, maxBytes - totalBytes)
          && sectionsByInterval.putIfAbsent(interval, sections.get(index)) == null) {
        totalBytes += byteCount;
      }
    }
  }
}
