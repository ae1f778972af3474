package io.orgledger.internal.head;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.proto.Head;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class PastRoundsTest {
  private final PastRounds none = PastRounds.fromHead(Head.getDefaultInstance());

  @Test
  void findsRoundOfEachVersionAndSkipsRoundsWithoutWrites() {
    PastRounds rounds = none.withRound(1, 0).withRound(2, 2).withRound(3, 2).withRound(4, 3);
    Head head = rounds.addToHead(Head.newBuilder()).build();

    assertThat(head.getPastRoundsList()).containsExactly(4L, 3L, 2L, 2L);
    assertThat(LongStream.rangeClosed(1, 4).map(v -> PastRounds.fromHead(head).findRound(v, 5)))
        .containsExactly(2L, 2L, 4L, 5L);
  }

  @Test
  void returnsOldestKeptRoundForVersionOfDroppedRound() {
    PastRounds rounds = none;
    for (long round = 1; round <= PastRounds.MAX_COUNT + 2; round++) {
      rounds = rounds.withRound(round, round);
    }

    assertThat(rounds.pairs()).hasSize(2 * PastRounds.MAX_COUNT);
    assertThat(rounds.findRound(1, 1000)).isEqualTo(3);
    assertThat(rounds.findRound(4, 1000)).isEqualTo(4);
  }
}
