package io.orgledger.internal.state;

import static io.orgledger.internal.state.UndoneRanges.ENTRY_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.page.Checkpoint;
import io.orgledger.internal.page.CheckpointResult;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.proto.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Every duplicate looks up the undone versions, which almost no key has. */
class UndoneRangesLookupTest {
  private final StateFixture fixture =
      new StateFixture(1, StateSettings.TINY.withCacheBytes(/* bytes= */ 0));
  private KeyState state = fixture.open(Snapshot.getDefaultInstance());

  @Test
  void readsNoPageOnAnotherReplica() {
    for (int round = 1; round <= 3; round++) {
      writeEntries(20);
      Snapshot snapshot = fixture.saveCheckpoint(state, round);
      assertThat(snapshot.hasRoot()).isTrue();
      state = fixture.openCold(snapshot);

      assertThat(countPageReadsOfLookup()).isZero();
    }
  }

  @Test
  void readsTreeOfEarlierReleaseOnce() {
    writeEntries(20);
    Snapshot snapshot = fixture.saveCheckpoint(state, 1);
    state = fixture.openCold(snapshot.toBuilder().clearTreeLacksUndoneRanges().build());

    assertThat(countPageReadsOfLookup()).isPositive();
    assertThat(countPageReadsOfLookup()).isZero();
    state = fixture.openCold(fixture.saveCheckpoint(state, 2));
    assertThat(countPageReadsOfLookup()).isZero();
  }

  @Test
  void findsLatestValueThroughCheckpointsAndClears() {
    var random = new SplittableRandom(1);
    List<Checkpoint> unsavedCheckpoints = new ArrayList<>();
    ByteString expected = null;
    for (int step = 0; step < 5000; step++) {
      switch (random.nextInt(10)) {
        case 0 -> {
          expected = random.nextInt(3) == 0 ? null : UndoneRanges.appendRange(null, step, step + 1);
          fixture.write(state, fixture.createRequest().build(), new Mutation(ENTRY_NAME, expected));
        }
        case 1 -> {
          expected = null;
          fixture.write(state, fixture.createRequest().build(), Mutation.CLEAR);
        }
        case 2, 3 -> writeEntries(random.nextInt(8));
        case 4, 5 -> {
          if (unsavedCheckpoints.isEmpty()) {
            unsavedCheckpoints.add(
                (Checkpoint)
                    fixture.<CheckpointResult>await(done -> state.prepareCheckpoint(1, done)));
          } else {
            unsavedCheckpoints.remove(0).onSaved().run();
          }
        }
        case 6 -> {
          if (unsavedCheckpoints.isEmpty()) {
            KeyState previous = state;
            state = fixture.openCold(state.encodeSnapshot());
            previous.discard();
          }
        }
        default -> assertThat(findRanges()).as("step %d", step).isEqualTo(expected);
      }
    }
  }

  private void writeEntries(int count) {
    for (int index = 0; index < count; index++) {
      fixture.write(
          state,
          fixture.createRequest().build(),
          new Mutation("entry-" + index, ByteString.copyFrom(new byte[40])));
    }
  }

  private @Nullable ByteString findRanges() {
    return fixture.read(state, pins -> state.get(ENTRY_NAME, pins));
  }

  private long countPageReadsOfLookup() {
    long previousCount = fixture.getCounter("page_reads_total");
    assertThat(findRanges()).isNull();
    return fixture.getCounter("page_reads_total") - previousCount;
  }
}
