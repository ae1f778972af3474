package io.orgledger.internal.page;

import static io.orgledger.internal.page.TestFilters.createFilter;
import static io.orgledger.internal.page.TestFilters.createSortedRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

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
      IdPageFilter full = createFilter(records, 7);
      assertThat(full.matches(records)).isTrue();
      IdPageFilter stepwise = full;
      for (int width = IdPageFilter.MAX_WIDTH; width >= IdPageFilter.MIN_WIDTH; width--) {
        assertFindsEveryId(stepwise, records);
        assertFindsEveryId(full.narrowTo(width), records);
        stepwise = stepwise.narrowTo(width == IdPageFilter.MIN_WIDTH ? 0 : width - 1);
      }
      assertFindsEveryId(stepwise, records);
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
  @ValueSource(ints = {3, 4, 6, 7, 10})
  void halvesFalseMatchesWithEachBit(int width) {
    IdPageFilter filter =
        createFilter(createSortedRecords(LongStream.range(0, 16_384)), 256).narrowTo(width);

    double matchCount =
        new SplittableRandom(1)
            .longs(200_000, 0, Long.MAX_VALUE)
            .filter(sortKey -> filter.findCandidate(sortKey, 0) >= 0)
            .count();

    assertThat(matchCount / 200_000)
        .isCloseTo(1 - Math.exp(-Math.pow(2, 2 - width)), withinPercentage(10));
    assertThat(filter.getHeapBytes() * 8.0 / 16_384).isBetween(width + 0.0, width + 0.4);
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
