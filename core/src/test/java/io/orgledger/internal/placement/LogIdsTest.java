package io.orgledger.internal.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LogIdsTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void namesAllLogsOfReplicaInEachId() {
    for (int count = 1; count <= LogIds.MAX_ENGINE_COUNT; count++) {
      long primaryId = LogIds.createPrimaryId(random, count);

      assertThat(primaryId > 0).isEqualTo(count == 1);
      assertThat(LogIds.listSecondaryIds(primaryId))
          .hasSize(count - 1)
          .noneMatch(LogIds::isPrimary)
          .allMatch(logId -> LogIds.getPrimaryId(logId) == primaryId);
    }
  }

  @Test
  void findsCommonKeysExactlyWhereHashesShowThem() {
    long left = LogIds.createPrimaryId(random, 4);
    long right = LogIds.createPrimaryId(random, 6);
    boolean[][] expected = new boolean[4][6];
    random
        .longs(10_000)
        .forEach(
            hash -> expected[LogIds.selectEngine(hash, 4)][LogIds.selectEngine(hash, 6)] = true);

    for (int index = 0; index < 24; index++) {
      assertThat(LogIds.haveCommonKeys(left + index / 6, right + index % 6))
          .isEqualTo(expected[index / 6][index % 6]);
    }
  }

  @Test
  void keepsPreferredReplicaOfEachKeyWhateverItsEngineCount() {
    View single = createView(1, 1, 1);
    View mixed = createView(4, 1, 3);

    assertThat(mixed.getCandidates()).hasSize(8);
    for (long hash : random.longs(1000).toArray()) {
      Member target = mixed.findTarget(hash);
      assertThat(target.name()).isEqualTo(single.findTarget(hash).name());
      assertThat(LogIds.getEngineIndex(target.logId()))
          .isEqualTo(LogIds.selectEngine(hash, LogIds.getEngineCount(target.logId())));
      assertThat(
              Stream.iterate(
                  target,
                  member -> member != null,
                  member -> mixed.getPlacement().findNextLower(hash, member)))
          .hasSize(3);
    }
  }

  private View createView(int... engineCounts) {
    return new View(
        IntStream.range(0, engineCounts.length)
            .mapToObj(
                index ->
                    new Member(
                        LogIds.createPrimaryId(random, engineCounts[index]),
                        "r" + index,
                        1,
                        "address",
                        Member.State.JOINED))
            .toList());
  }
}
