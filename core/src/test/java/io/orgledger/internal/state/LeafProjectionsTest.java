package io.orgledger.internal.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.page.LoadResult;
import io.orgledger.internal.page.Loaded;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.StateSettings;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Point reads of values of 8,000 bytes, from leaves of 56 MB, with a limit of 40 MiB and no cache.
 */
@Tag("slow")
class LeafProjectionsTest {
  private static final int ENTRY_COUNT = 7000;
  private static final int VALUE_BYTES = 8000;
  private static final int MAX_RUN_COUNT = 100;

  private final StateFixture fixture =
      new StateFixture(1, new StateSettings(0, 1024, 64 << 10, 2, 32, 256 << 20, 16));
  private final MemoryBudget memory = new MemoryBudget(320 << 20);
  private final KeyState state =
      fixture.open(
          fixture.createStore(memory),
          fixture.build(
              1,
              new StateImage(
                  1,
                  0,
                  listNames(0, 1).stream()
                      .map(name -> new StateEntry(name, createValue(name)))
                      .iterator(),
                  Collections.emptyIterator(),
                  0)));
  private boolean waitsForMemory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsScatteredValuesWhoseLeavesExceedLimit(boolean isMemoryFull) {
    waitsForMemory = isMemoryFull;
    fixture.ignoresTimers = isMemoryFull;

    assertThat(tryReadValues(createPins(), List.of(listNames(0, 7), listNames(3, 7)))).isTrue();
  }

  @Test
  void exceedsLimitIfValuesDo() {
    assertThat(tryReadValues(createPins(), List.of(listNames(0, 1)))).isFalse();
  }

  @Test
  void reservesExcerptsOfEachRequest() {
    List<String> names = listNames(0, 2);
    List<PagePins> requests = Stream.generate(LeafProjectionsTest::createPins).limit(2).toList();
    long initialBytes = memory.getReservedBytes();

    for (PagePins pins : requests) {
      long previousBytes = memory.getReservedBytes();
      assertThat(tryReadValues(pins, List.of(names))).isTrue();
      assertThat(memory.getReservedBytes() - previousBytes)
          .isBetween((long) names.size() * VALUE_BYTES / 2, pins.getLimitBytes());
    }

    requests.forEach(PagePins::releaseReservation);
    assertThat(memory.getReservedBytes()).isEqualTo(initialBytes);
  }

  /** Returns false if the pages exceed the limit. */
  private boolean tryReadValues(PagePins pins, List<List<String>> batches) {
    for (int runCount = 0; runCount < MAX_RUN_COUNT; runCount++) {
      try {
        for (List<String> names : batches) {
          state.prefetchPages(names, pins);
        }
        batches.stream()
            .flatMap(List::stream)
            .forEach(
                name -> assertThat((Object) state.get(name, pins)).isEqualTo(createValue(name)));
        return true;
      } catch (PageMissException e) {
        if (!pins.tryFitLimit()) {
          return false;
        }
        loadPages(pins);
      }
    }
    throw new AssertionError("the request misses pages after " + MAX_RUN_COUNT + " runs");
  }

  private void loadPages(PagePins pins) {
    pins.releaseReservation();
    var otherWork =
        memory.getAccount("pinned_pages", MemoryBudget.Priority.LOAD).createReservation();
    otherWork.resize(waitsForMemory ? memory.getWorkLimitBytes() : 0);
    LoadResult result =
        fixture.await(
            callback -> {
              state.loadPages(
                  pins,
                  loaded -> {
                    pins.extendReservation();
                    callback.accept(loaded);
                  });
              if (waitsForMemory) {
                assertThat(pins.getRequiredBytes()).isZero();
              }
              otherWork.release();
            });
    assertThat(result).isEqualTo(new Loaded());
  }

  private static PagePins createPins() {
    return new PagePins(new MemoryBudget(64 << 20), (writeBytes, overheadBytes) -> true);
  }

  private static List<String> listNames(int firstIndex, int step) {
    return IntStream.iterate(firstIndex, index -> index < ENTRY_COUNT, index -> index + step)
        .mapToObj(index -> "entry/" + (1_000_000 + index))
        .toList();
  }

  private static ByteString createValue(String name) {
    return ByteString.copyFromUtf8(name + "x".repeat(VALUE_BYTES - name.length()));
  }
}
