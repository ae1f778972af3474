package io.orgledger.internal.page;

import static io.orgledger.internal.page.TestFilters.createFilter;
import static io.orgledger.internal.page.TestFilters.createSortedRecords;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FilterSegmentTest {
  private static final QuotientFilter FILTER =
      createFilter(createSortedRecords(LongStream.range(0, 16_384)), 256);
  private static final int FILTER_COUNT = 100;

  private final FilterSegment segment = new FilterSegment(0);
  private final List<PageAddress> idleAddresses = new ArrayList<>();
  private long nowNanos;
  private long nextKey;

  private static PageAddress createAddress(int index) {
    return new PageAddress("acme", 1, index, PageAddress.Kind.ID_FILTER, 0, 0, 1);
  }

  private static long computeLimitBytes(int width) {
    return FILTER_COUNT * PageHandle.getWeight(FILTER.narrowTo(width));
  }

  /** Adds each absent filter in turn, and returns their number. */
  private int loadAbsentFilters(long limitBytes) {
    int loadCount = 0;
    for (int index = 0; index < FILTER_COUNT; index++) {
      if (segment.findFilter(createAddress(index), true) == null) {
        segment.addFilter(createAddress(index), FILTER, nowNanos);
        segment.shrinkToLimit(limitBytes);
        assertThat(segment.getSizeBytes()).isLessThanOrEqualTo(limitBytes);
        loadCount++;
      }
    }
    return loadCount;
  }

  private List<Integer> listWidths() {
    return IntStream.range(0, FILTER_COUNT)
        .mapToObj(index -> (IdPageFilter) segment.findFilter(createAddress(index), false))
        .map(filter -> filter.width)
        .toList();
  }

  private long requestReloads(long limitBytes) {
    return IntStream.range(0, FILTER_COUNT)
        .filter(index -> segment.requestReload(createAddress(index), limitBytes, nowNanos))
        .count();
  }

  private void runPeriod(int firstLookupCount, int otherLookupCount) {
    for (int index = 0; index < FILTER_COUNT; index++) {
      for (int count = index == 0 ? firstLookupCount : otherLookupCount; count > 0; count--) {
        segment.findHandle(createAddress(index)).usePageForLookup(++nextKey);
      }
    }
    nowNanos += SECONDS.toNanos(30);
    segment.sampleLookups(nowNanos, (address, filter) -> idleAddresses.add(address));
  }

  @Test
  void narrowsFiltersEqually() {
    long limitBytes = (computeLimitBytes(7) + computeLimitBytes(8)) / 2;

    loadAbsentFilters(limitBytes);

    assertThat(listWidths()).containsOnly(7, 8);
    assertThat(requestReloads(limitBytes)).as("only a conversion").isOne();
  }

  @Test
  void copiesAFilterOnceForAllItsSpareBits() {
    loadAbsentFilters(computeLimitBytes(13));

    assertThat(listWidths()).containsOnly(10, IdPageFilter.MAX_WIDTH);
  }

  @Test
  void keepsBlockIndexesBelowTheLeastWidth() {
    long limitBytes = (computeLimitBytes(0) + computeLimitBytes(1)) / 2;

    loadAbsentFilters(limitBytes);

    assertThat(listWidths()).containsOnly(0, 1).filteredOn(width -> width == 1).hasSize(50);
    assertThat(requestReloads(limitBytes)).as("only a conversion").isOne();
  }

  @Test
  void keepsAFixedSubsetUnderACyclicLoad() {
    long limitBytes = computeLimitBytes(0) * 4 / 5;
    loadAbsentFilters(limitBytes);

    assertThat(loadAbsentFilters(limitBytes)).isEqualTo(FILTER_COUNT / 5);
  }

  @Test
  void widensFiltersAfterTheLimitHasRisen() {
    loadAbsentFilters(computeLimitBytes(0));

    assertThat(requestReloads(computeLimitBytes(9))).isEqualTo(FILTER_COUNT);
    loadAbsentFilters(computeLimitBytes(9));

    assertThat(listWidths()).containsOnly(9);
  }

  @Test
  void givesMoreBitsToAFilterWithMoreLookups() {
    loadAbsentFilters(Long.MAX_VALUE);
    for (int period = 0; period < 10; period++) {
      runPeriod(160, 10);
    }

    segment.shrinkToLimit(computeLimitBytes(7) + 4 * 16_384 / 8);

    assertThat(listWidths().get(0)).isEqualTo(11);
    assertThat(listWidths().subList(1, FILTER_COUNT)).containsOnly(7);
  }

  @Test
  void removesAFilterAfterTenMinutesWithoutALookup() {
    loadAbsentFilters(Long.MAX_VALUE);
    for (int period = 0; period < 19; period++) {
      runPeriod(0, 1);
    }
    assertThat(idleAddresses).isEmpty();

    runPeriod(0, 1);

    assertThat(idleAddresses).containsExactly(createAddress(0));
    assertThat(segment.getIdCount()).isEqualTo(99 * 16_384);
  }
}
