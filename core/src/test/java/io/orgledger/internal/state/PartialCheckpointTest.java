package io.orgledger.internal.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.page.Checkpoint;
import io.orgledger.internal.page.CheckpointResult;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.page.WriteSizeProbe;
import io.orgledger.internal.proto.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checkpoints that end between two batches of leaves. */
@Tag("slow")
class PartialCheckpointTest {
  private static final int NAME_COUNT = 2_000;
  private static final int HEAD_BUFFER_BYTES = 4 << 10;

  private final StateFixture fixture =
      new StateFixture(
          1, new StateSettings(1 << 20, HEAD_BUFFER_BYTES, 1 << 10, 256, 1 << 10, 256L << 20, 16));
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, ByteString> expectedEntries = new TreeMap<>();
  private KeyState state = fixture.store.openEmptyState(StateFixture.KEY);
  private long round = 1;

  @Test
  void keepsAllEntriesAndNoUnreachablePages() {
    int partialCount = 0;
    for (int step = 0; step < 60; step++) {
      writeRandomEntries(random.nextInt(1_000));
      Map<String, ByteString> capturedEntries = new TreeMap<>(expectedEntries);
      Checkpoint checkpoint = preparePartialCheckpoint(random.nextInt(4_000));
      writeRandomEntries(20);
      checkpoint.onSaved().run();
      fixture.runUntilIdle();

      Snapshot snapshot = checkpoint.snapshot();
      partialCount += isPartial(snapshot) ? 1 : 0;
      assertThat(readEntries(fixture.openCold(snapshot))).isEqualTo(capturedEntries);
      assertThat(readEntries(state)).isEqualTo(expectedEntries);
      assertThat(fixture.objects.keySet()).isEqualTo(fixture.audit(snapshot).reachableNames());
    }
    assertThat(partialCount).isGreaterThan(20);
  }

  @Test
  void reachesLastNamesWhileFirstNamesKeepChanging() {
    writeRandomEntries(4 * NAME_COUNT);
    fixture.saveCheckpoint(state, round);
    writeRandomEntries(4 * NAME_COUNT);
    long initialBytes = state.getLogBytes();

    for (int step = 0; step < 30; step++) {
      for (int index = 0; index < NAME_COUNT / 4; index++) {
        writeEntry(index);
      }
      state = fixture.open(state.encodeSnapshot());
      round++;
      preparePartialCheckpoint(300).onSaved().run();
      fixture.runUntilIdle();
    }

    assertThat(state.getUnflushedHeadBytes()).isLessThan(initialBytes / 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void flushesAllEntriesUnlessStoreHasAcceptedTheHeadSize(boolean isRefused) {
    List<Runnable> startedProbes = new ArrayList<>();
    fixture.store.setSizeProbe(
        new WriteSizeProbe() {
          @Override
          public PagePins.Prerequisite findProbe(long writeBytes) {
            return isRefused ? null : startedProbes::add;
          }

          @Override
          public long getMaxWriteBytes() {
            return isRefused ? 1 << 10 : Long.MAX_VALUE;
          }
        });
    writeRandomEntries(NAME_COUNT);

    assertThat(isPartial(preparePartialCheckpoint(1).snapshot())).isFalse();
    assertThat(startedProbes).hasSize(isRefused ? 0 : 1);
  }

  @Test
  void flushesAllEntriesDuringAnErasure() {
    state.applyWrite(List.of(Mutation.CLEAR), List.of(), fixture.wallMillis, 0);
    writeRandomEntries(NAME_COUNT);

    assertThat(isPartial(preparePartialCheckpoint(1).snapshot())).isFalse();
  }

  @Test
  void flushesAllTombstonesThatCoverMostOfTheTree() {
    writeRandomEntries(4 * NAME_COUNT);
    fixture.saveCheckpoint(state, round);
    List<Mutation> deletes =
        expectedEntries.keySet().stream().map(name -> new Mutation(name, null)).toList();
    state.applyWrite(deletes, List.of(), fixture.wallMillis, 0);

    assertThat(isPartial(preparePartialCheckpoint(1).snapshot())).isFalse();
  }

  private static boolean isPartial(Snapshot snapshot) {
    return snapshot.getBuffer().getItems().size() > HEAD_BUFFER_BYTES;
  }

  /** Requests the end of a checkpoint after {@code stepCount} tasks and store requests. */
  private Checkpoint preparePartialCheckpoint(int stepCount) {
    return (Checkpoint)
        fixture.<CheckpointResult>await(
            callback -> {
              state.prepareCheckpoint(round, callback);
              for (int step = 0; step < stepCount; step++) {
                fixture.runStep();
              }
              state.requestPartialCheckpoint();
            });
  }

  private void writeRandomEntries(int count) {
    random.ints(count, 0, NAME_COUNT).forEach(this::writeEntry);
  }

  /** One write in five is a delete, and one value in 50 needs its own page. */
  private void writeEntry(int index) {
    String name = "entry-" + (10_000 + index);
    byte[] bytes = new byte[random.nextInt(50) == 0 ? 700 : 300];
    random.nextBytes(bytes);
    ByteString value = random.nextInt(5) == 0 ? null : ByteString.copyFrom(bytes);
    state.applyWrite(List.of(new Mutation(name, value)), List.of(), fixture.wallMillis, 0);
    expectedEntries.compute(name, (unusedName, unusedValue) -> value);
  }

  private Map<String, ByteString> readEntries(KeyState source) {
    Map<String, ByteString> entries = new TreeMap<>();
    fixture
        .read(source, pins -> source.scan("", null, Direction.ASCENDING, NAME_COUNT, pins))
        .forEach(entry -> entries.put(entry.name(), entry.value()));
    return entries;
  }
}
