package io.orgledger.internal.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.proto.Interval;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Each of 1,000 logs puts an interval object every 5 s, with sections of 9 KB. */
class PartitionTailTest {
  private static final int LOG_COUNT = 1000;
  private static final long INTERVAL_MICROS = 5_000_000;
  private static final ByteString SECTION = ByteString.copyFrom(new byte[9 << 10]);
  private static final Duration GET_LATENCY = Duration.ofMillis(20);

  private final ManualScheduler scheduler = new ManualScheduler();
  private final NavigableMap<String, Found> objects = new TreeMap<>();

  @Test
  void advancesFasterThanLogsWrite() {
    IntervalListing listing = putIntervals();
    long afterTime = 2 * INTERVAL_MICROS;

    PartitionTail tail = loadStep(listing, afterTime, new SpanningSections(/* maxBytes= */ 0));

    assertThat(tail.endTime() - afterTime).isBetween(4_000_000L, INTERVAL_MICROS);
  }

  @Test
  void takesTheSectionsThatSpanTwoStepsFromMemory() {
    IntervalListing listing = putIntervals();
    var spanning = new SpanningSections((long) LOG_COUNT * SECTION.size());
    PartitionTail first = loadStep(listing, 2 * INTERVAL_MICROS, spanning);
    PartitionTail expected = loadStep(listing, first.endTime(), new SpanningSections(0));

    // Each pass ends with a step that finds nothing.
    loadStep(
        new IntervalListing(listing.intervals(), listing.memberLogIds(), first.endTime()),
        first.endTime(),
        spanning);
    first.sections().forEach(section -> objects.remove(section.objectName()));

    assertThat(expected.sections()).containsAnyElementsOf(first.sections());
    assertThat(loadStep(listing, first.endTime(), spanning)).isEqualTo(expected);
  }

  private PartitionTail loadStep(
      IntervalListing listing, long afterTime, SpanningSections spanning) {
    var store =
        new InMemoryObjectStore(
            objects, task -> scheduler.schedule(GET_LATENCY.toNanos(), task), 1000);
    var task =
        ArchiveTask.createForMaintenance(
            scheduler,
            new StoreClient(store, scheduler, () -> true),
            ArchiveMemory.createStandalone(scheduler),
            HistorySettings.DEFAULT,
            failure -> {
              throw new AssertionError(failure.reason());
            });
    var range =
        new PartitionTail.Range(afterTime, Long.MAX_VALUE, HistorySettings.DEFAULT.stepBytes());
    List<PartitionTail> tails = new ArrayList<>();
    PartitionTail.load(task, listing, StoredManifest.ofAbsent(0), range, spanning, tails::add);
    scheduler.runFor(Duration.ofSeconds(4));
    assertThat(tails).hasSize(1);
    return tails.get(0);
  }

  private IntervalListing putIntervals() {
    List<Interval> intervals = new ArrayList<>();
    Set<Long> logIds = new HashSet<>();
    for (long logId = 1; logId <= LOG_COUNT; logId++) {
      logIds.add(logId);
      long startTime = 0;
      for (int index = 0; index < 6; index++) {
        long endTime = index * INTERVAL_MICROS + logId * INTERVAL_MICROS / LOG_COUNT;
        Interval interval =
            Interval.newBuilder()
                .setLogId(logId)
                .setStartTime(startTime)
                .setAfterTime(startTime)
                .setEndTime(endTime)
                .setClosedTime(endTime)
                .addAllSectionLengths(
                    Collections.nCopies(HistoryNames.PARTITION_COUNT, SECTION.size()))
                .build();
        intervals.add(interval);
        objects.put(HistoryNames.getIntervalName(interval), new Found(SECTION, "etag"));
        startTime = endTime;
      }
    }
    return new IntervalListing(intervals, logIds, IntervalListing.findLatestTime(intervals));
  }
}
