package io.orgledger.internal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.proto.MessageReceipts;
import io.orgledger.internal.proto.PendingSequences;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CompletedSequencesTest {
  private static final int SEQUENCE_COUNT = 24;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void storesUnionOfAttemptsInAnyOrder() {
    for (int run = 0; run < 500; run++) {
      MessageReceipts stored = MessageReceipts.getDefaultInstance();
      Set<Long> expected = new TreeSet<>();
      for (int count = 0; count < 4; count++) {
        CompletedSequences reported = sampleSequences(expected);

        stored = CompletedSequences.of(stored).merge(reported).dropReceipts(stored).build();

        assertThat(
                LongStream.range(0, SEQUENCE_COUNT).filter(CompletedSequences.of(stored)::contains))
            .containsExactlyElementsOf(expected);
      }
    }
  }

  /** Returns a random set, and adds its sequences to {@code union}. */
  private CompletedSequences sampleSequences(Set<Long> union) {
    long firstPending = random.nextInt(SEQUENCE_COUNT / 2);
    long endSequence = random.nextBoolean() ? 0 : random.nextLong(firstPending + 1, SEQUENCE_COUNT);
    PendingSequences.Builder pending = PendingSequences.newBuilder().setEndSequence(endSequence);
    LongStream.range(0, firstPending).forEach(union::add);
    for (long sequence = firstPending; sequence < endSequence; sequence++) {
      if (sequence == firstPending || random.nextBoolean()) {
        pending.addSequences(sequence);
      } else {
        union.add(sequence);
      }
    }
    return new CompletedSequences(firstPending, pending.build());
  }
}
