package io.orgledger.internal.requestid;

import io.orgledger.internal.page.IdRecords;
import io.orgledger.internal.proto.IdRun;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Plans the rewrite of old runs whose timestamp ranges overlap into runs with disjoint ranges. A
 * lookup reads each old run that covers its timestamp. See journal/decisions/ledger/late-events.md.
 */
public final class TimestampPartitions {
  /** The most old runs that may cover one timestamp, and the number that one rewrite replaces. */
  public static final int MAX_OVERLAP_COUNT = 4;

  private static final int SAMPLE_ID_COUNT = 256;

  /** The bytes of the inputs that each sampled timestamp represents. */
  private final TreeMap<Long, Long> bytesByTimestamp = new TreeMap<>();

  /** Returns the widest of the runs that cover the most covered timestamp, if too many do. */
  static List<IdRun> selectInputs(List<IdRun> oldRuns) {
    List<IdRun> deepest = List.of();
    List<IdRun> covering = new ArrayList<>();
    for (IdRun run :
        oldRuns.stream()
            .filter(IdRun::hasMinTimestampMillis)
            .sorted(Comparator.comparingLong(IdRun::getMinTimestampMillis))
            .toList()) {
      covering.removeIf(other -> other.getMaxTimestampMillis() < run.getMinTimestampMillis());
      covering.add(run);
      if (covering.size() > Math.max(MAX_OVERLAP_COUNT, deepest.size())) {
        deepest = List.copyOf(covering);
      }
    }
    List<IdRun> widest =
        deepest.stream()
            .sorted(
                Comparator.comparingLong(
                    run -> run.getMinTimestampMillis() - run.getMaxTimestampMillis()))
            .limit(MAX_OVERLAP_COUNT)
            .toList();
    return oldRuns.stream().filter(widest::contains).toList();
  }

  /** Samples {@code run}. Its ids are ordered by hash, so the first ones are a random sample. */
  void addSample(IdRun run, IdRecords firstPage) {
    int count = Math.min(SAMPLE_ID_COUNT, firstPage.getCount());
    for (int index = 0; index < count; index++) {
      bytesByTimestamp.merge(
          firstPage.getTimestampMillis(index), run.getSizeBytes() / count, Long::sum);
    }
  }

  /**
   * Divides the timestamps from {@code fromMillis} on into ranges of similar size, at least {@code
   * minBytes}. Returns the start of each, followed by {@link Long#MAX_VALUE}.
   */
  List<Long> computeBoundaries(long fromMillis, long minBytes) {
    Map<Long, Long> sample = bytesByTimestamp.tailMap(fromMillis);
    long totalBytes = sample.values().stream().mapToLong(Long::longValue).sum();
    long rangeCount = Math.min(MAX_OVERLAP_COUNT, totalBytes / minBytes);
    List<Long> boundaries = new ArrayList<>(List.of(fromMillis));
    long precedingBytes = 0;
    for (Map.Entry<Long, Long> entry : sample.entrySet()) {
      if (precedingBytes * rangeCount >= totalBytes * boundaries.size()) {
        boundaries.add(entry.getKey());
      }
      precedingBytes += entry.getValue();
    }
    boundaries.add(Long.MAX_VALUE);
    return boundaries;
  }
}
