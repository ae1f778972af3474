package io.orgledger.internal.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.requestid.RequestLookup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One run of ten pages, whose filters take 92 KB. */
class FilterTruncationTest {
  private static final int ID_COUNT = 40_000;
  private static final int LOOKUP_COUNT = 5_000;

  private final List<Request> saved = new ArrayList<>();
  private final MemoryBudget memory = new MemoryBudget(64 << 20);
  private StateFixture fixture;
  private KeyState state;
  private int runCount;

  private void openColdState(long cacheBytes) {
    fixture =
        new StateFixture(
            1, new StateSettings(cacheBytes, 16 << 10, 64 << 10, 256, 4_000, 1 << 20, 16));
    KeyState writer = fixture.open(Snapshot.getDefaultInstance());
    for (int index = 0; index < ID_COUNT; index++) {
      saved.add(fixture.createRequest().build());
      fixture.write(writer, saved.get(index));
    }
    fixture.saveCheckpoint(writer, 1);
    Snapshot snapshot = fixture.saveCheckpoint(writer, 1);
    runCount = snapshot.getIdRunsCount();
    state = fixture.open(fixture.createStore(memory), snapshot);
  }

  /** Returns the reads of {@link #LOOKUP_COUNT} new ids. */
  private long countReadsOfNewIds() {
    long startReadCount = fixture.getCounter("page_reads_total");
    for (int index = 0; index < LOOKUP_COUNT; index++) {
      assertThat(fixture.findRequest(state, fixture.createRequest().build()))
          .isInstanceOf(RequestLookup.New.class);
    }
    return fixture.getCounter("page_reads_total") - startReadCount;
  }

  @ParameterizedTest
  @CsvSource({
    "130000, 15",
    "90000, 30",
    "64000, 60",
    "54000, 150",
    "44000, 450",
    "32000, 1300",
    "24000, 2400",
    "16000, 4000",
    "8000, 5100"
  })
  void findsEveryIdAndReadsFewBlocksIfFiltersExceedCache(long cacheBytes, long maxReadCount) {
    openColdState(cacheBytes);

    assertThat(countReadsOfNewIds()).isLessThan(maxReadCount * runCount);
    for (int index = 0; index < ID_COUNT; index += 13) {
      assertThat(fixture.findRequest(state, saved.get(index)))
          .isInstanceOf(RequestLookup.Duplicate.class);
    }
  }

  @Test
  void convertsNarrowFiltersToRibbonsOneAtATime() {
    openColdState(36_000);
    long quotientReadCount = countReadsOfNewIds();
    for (int index = 0; index < 2 * LOOKUP_COUNT; index++) {
      fixture.advanceClocks(Duration.ofMillis(1));
      fixture.findRequest(state, fixture.createRequest().build());
    }

    assertThat(countReadsOfNewIds()).isLessThan(quotientReadCount / 2);
    for (Request request : saved) {
      assertThat(fixture.findRequest(state, request)).isInstanceOf(RequestLookup.Duplicate.class);
    }
  }

  @Test
  void reloadsEachFilterOnceAfterAShortageOfMemory() {
    openColdState(130_000);
    countReadsOfNewIds();
    memory.setStateBytes(memory.getLimitBytes() - 12_000);
    fixture.runUntilIdle();
    assertThat(fixture.getCounter("id_filter_bits_per_id")).isLessThan(3);

    memory.setStateBytes(0);

    assertThat(countReadsOfNewIds()).isLessThan(15L * runCount);
    assertThat(fixture.getCounter("id_filter_bits_per_id")).isGreaterThan(18);
  }
}
