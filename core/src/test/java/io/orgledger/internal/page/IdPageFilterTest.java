package io.orgledger.internal.page;

import static io.orgledger.internal.page.TestFilters.createFilter;
import static io.orgledger.internal.page.TestFilters.createSortedRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdPageFilterTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 63, 64, 65, 255, 256, 257, 1_001})
  void findsEveryIdAtEveryWidth(int idCount) {
    // With few distinct ids, one bucket spans several blocks.
    for (int distinctCount : new int[] {1, 4, Integer.MAX_VALUE}) {
      IdRecords records =
          createSortedRecords(new SplittableRandom(idCount).longs(idCount, 0, distinctCount));
      QuotientFilter full = createFilter(records, 7);
      assertThat(full.matches(records)).isTrue();
      for (IdPageFilter widest : List.of(full, full.toRibbon(IdPageFilter.MAX_WIDTH))) {
        IdPageFilter stepwise = widest;
        assertFindsEveryId(widest, records);
        for (int width = IdPageFilter.MAX_WIDTH - 1; width >= 0; width--) {
          stepwise = stepwise.narrowTo(width);
          assertFindsEveryId(stepwise, records);
          assertFindsEveryId(widest.narrowTo(width), records);
        }
      }
    }
  }

  private static void assertFindsEveryId(IdPageFilter filter, IdRecords records) {
    for (int index = 0; index < records.getCount(); index++) {
      assertThat(filter.findCandidate(records.getSortKey(index), index)).isEqualTo(index);
      assertThat(filter.findCandidate(records.getSortKey(index), 0)).isBetween(0, index);
      filter.touchCandidate(records.getSortKey(index));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 5, 8})
  void halvesFalseMatchesWithEachBit(int width) {
    QuotientFilter full = createFilter(createSortedRecords(LongStream.range(0, 16_384)), 256);
    IdPageFilter quotient = full.narrowTo(width);
    IdPageFilter ribbon = full.toRibbon(10).narrowTo(width);

    assertThat(measureFalseMatchRate(quotient))
        .isCloseTo(1 - Math.exp(-Math.pow(2, -width)), withinPercentage(10));
    assertThat(measureFalseMatchRate(ribbon)).isCloseTo(Math.pow(2, -width), withinPercentage(10));
    assertThat(quotient.getHeapBytes() * 8.0 / 16_384).isLessThan(width + 2.4);
    assertThat(ribbon.getHeapBytes() * 8.0 / 16_384).isLessThan(1.1 * width + 0.4);
  }

  private static double measureFalseMatchRate(IdPageFilter filter) {
    return new SplittableRandom(1)
            .longs(200_000, 0, Long.MAX_VALUE)
            .filter(sortKey -> filter.findCandidate(sortKey, 0) >= 0)
            .count()
        / 200_000.0;
  }

  @Test
  void locatesOneBlockAtWidthZero() {
    IdPageFilter filter =
        createFilter(createSortedRecords(LongStream.range(0, 16_384)), 256).narrowTo(0);

    long secondBlockCount =
        new SplittableRandom(1)
            .longs(10_000, 0, Long.MAX_VALUE)
            .filter(
                sortKey -> {
                  int first = filter.findCandidate(sortKey, 0);
                  return first >= 0 && filter.findCandidate(sortKey, first + 256) >= 0;
                })
            .count();

    assertThat(secondBlockCount).isLessThan(100);
    assertThat(filter.getHeapBytes() * 8.0 / 16_384).isLessThan(0.4);
  }
}
