package io.orgledger.internal.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.proto.Interval;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IngestWindowTest {
  private static final int STEP_BYTES = 8 << 20;

  @Test
  void endsAfterOneStepOfConsecutiveSections() {
    List<Interval> intervals =
        IntStream.range(0, 100)
            .mapToObj(index -> createInterval(1, index + 1, index + 2, 1 << 20))
            .toList();

    assertThat(computeEndTime(intervals, 0)).isEqualTo(9);
  }

  /** After their puts have failed for a while, all logs store large objects for the same time. */
  @Test
  void readsLargeSectionsOfTheSameTimeAtMostTwice() {
    List<Interval> intervals =
        IntStream.range(0, 200)
            .mapToObj(index -> createInterval(index, index + 1, index + 1000, 1 << 20))
            .toList();

    long readCount = 0;
    for (long afterTime = 0; afterTime < Long.MAX_VALUE; ) {
      long startTime = afterTime;
      long endTime = computeEndTime(intervals, startTime);
      readCount +=
          intervals.stream()
              .filter(object -> object.getEndTime() > startTime && object.getAfterTime() < endTime)
              .count();
      afterTime = endTime;
    }

    assertThat(readCount).as("the reads of sections").isBetween(200L, 400L);
  }

  @Test
  void boundsTheNumberOfSectionsWithinLargeOne() {
    List<Interval> intervals =
        Stream.concat(
                Stream.of(createInterval(1, 0, 100_000, 100 << 20)),
                IntStream.range(1, 10_000)
                    .mapToObj(index -> createInterval(2, index, index + 1, 1)))
            .toList();

    assertThat(computeEndTime(intervals, 0)).isEqualTo(1 + STEP_BYTES / (4 << 10));
  }

  private static long computeEndTime(List<Interval> intervals, long afterTime) {
    return IngestWindow.computeEndTime(
        new IntervalListing(intervals, Set.of(), Long.MAX_VALUE), 0, afterTime, STEP_BYTES);
  }

  private static Interval createInterval(long logId, long afterTime, long endTime, int length) {
    return Interval.newBuilder()
        .setLogId(logId)
        .setAfterTime(afterTime)
        .setEndTime(endTime)
        .addAllSectionLengths(Collections.nCopies(HistoryNames.PARTITION_COUNT, length))
        .build();
  }
}
