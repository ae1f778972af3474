package io.orgledger.internal.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.page.LoadResult;
import io.orgledger.internal.page.Loaded;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.StateSettings;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Requests that look up one name in each of 2,000 leaves of a full key, without a page cache. */
class ScatteredLookupTest {
  private static final int ENTRY_COUNT = 20_000;
  private static final int ENTRY_BYTES = 113;
  private static final int VALUE_BYTES = 100;
  private static final int PAGE_BYTES = 1024;
  private static final int MAX_RUN_COUNT = 400;
  private static final List<String> NAMES =
      IntStream.range(0, ENTRY_COUNT / 10).mapToObj(index -> formatName(10 * index)).toList();

  private final StateFixture fixture =
      new StateFixture(
          1, new StateSettings(0, 1024, PAGE_BYTES, 2, 32, (long) ENTRY_COUNT * ENTRY_BYTES, 16));
  private final KeyState state =
      fixture.openCold(
          fixture.build(
              1,
              new StateImage(
                  1,
                  0,
                  IntStream.range(0, ENTRY_COUNT)
                      .mapToObj(ScatteredLookupTest::formatName)
                      .map(name -> new StateEntry(name, createValue(name, VALUE_BYTES)))
                      .iterator(),
                  Collections.emptyIterator(),
                  0)));

  @Test
  void measuresReplacedValuesExactlyWithFewPinnedLeaves() {
    runWithFewPins(
        pins ->
            assertThat(state.findLimitViolation(createPuts(VALUE_BYTES), ByteString.EMPTY, pins))
                .isNull());
    runWithFewPins(
        pins ->
            assertThat(
                    state.findLimitViolation(createPuts(VALUE_BYTES + 1), ByteString.EMPTY, pins))
                .contains("has " + (ENTRY_COUNT * ENTRY_BYTES + NAMES.size()) + " bytes"));
  }

  @Test
  void readsScansAndReplacesEntriesWithFewPinnedLeaves() {
    List<String> absentNames = NAMES.stream().map(name -> name + ".lock").toList();
    runWithFewPins(
        pins -> {
          state.prefetchPages(NAMES, pins);
          state.prefetchPages(absentNames, pins);
          for (String name : NAMES) {
            assertThat(state.get(name, pins)).isEqualTo(createValue(name, VALUE_BYTES));
          }
          absentNames.forEach(name -> assertThat(state.get(name, pins)).isNull());
          assertThat(state.scan(formatName(5000), null, Direction.ASCENDING, 50, pins)).hasSize(50);
          assertThat(state.findLimitViolation(createPuts(VALUE_BYTES), ByteString.EMPTY, pins))
              .isNull();
        });
  }

  @Test
  void readsValueOfWhichOnlyTheSizeIsRetained() {
    String name = NAMES.get(NAMES.size() / 2);
    runWithFewPins(
        pins -> {
          assertThat(state.findLimitViolation(createPuts(VALUE_BYTES), ByteString.EMPTY, pins))
              .isNull();
          assertThat(state.get(name, pins)).isEqualTo(createValue(name, VALUE_BYTES));
        });
  }

  private void runWithFewPins(Consumer<PagePins> request) {
    var pins = new PagePins(new MemoryBudget(320 << 20), (writeBytes, overheadBytes) -> true);
    for (int runCount = 0; runCount < MAX_RUN_COUNT; runCount++) {
      try {
        request.accept(pins);
        return;
      } catch (PageMissException e) {
        assertThat(pins.getRequiredBytes()).isLessThan(400L * PAGE_BYTES);
        assertThat(fixture.<LoadResult>await(callback -> state.loadPages(pins, callback)))
            .isEqualTo(new Loaded());
      }
    }
    throw new AssertionError("the request misses pages after " + MAX_RUN_COUNT + " runs");
  }

  private static List<Mutation> createPuts(int valueBytes) {
    return NAMES.stream().map(name -> new Mutation(name, createValue(name, valueBytes))).toList();
  }

  private static ByteString createValue(String name, int valueBytes) {
    return ByteString.copyFromUtf8(name + "x".repeat(valueBytes - name.length()));
  }

  private static String formatName(int index) {
    return "entry/" + (1_000_000 + index);
  }
}
