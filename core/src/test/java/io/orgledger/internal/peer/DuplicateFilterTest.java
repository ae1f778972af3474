package io.orgledger.internal.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DuplicateFilterTest {
  @Test
  void acceptsExactlyFirstArrivals() {
    DuplicateFilter filter = new DuplicateFilter();
    SplittableRandom random = new SplittableRandom(1);
    Set<Long> seen = new HashSet<>();
    long highest = 2000;
    filter.acceptMessage(1, 2, highest);
    seen.add(highest);

    for (int step = 0; step < 100_000; step++) {
      long sequence = highest + (step % 5000 == 0 ? 3000 : random.nextInt(-1200, 60));
      boolean expected = seen.add(sequence);

      assertThat(filter.acceptMessage(1, 2, sequence)).isEqualTo(expected);
      highest = Math.max(highest, sequence);
    }
  }

  @Test
  void acceptsLateMessageUntilTooManyOthersAreMissing() {
    DuplicateFilter filter = new DuplicateFilter();
    for (long sequence = 3; sequence < 100_000; sequence++) {
      filter.acceptMessage(1, 2, sequence);
    }
    assertThat(filter.acceptMessage(1, 2, 1)).isTrue();

    for (long sequence = 100_000; sequence < 102_000; sequence += 2) {
      filter.acceptMessage(1, 2, sequence);
    }
    assertThat(filter.acceptMessage(1, 2, 2)).isFalse();
  }

  @Test
  void acceptsHighestSequenceOnce() {
    DuplicateFilter filter = new DuplicateFilter();

    assertThat(filter.acceptMessage(1, 2, Long.MAX_VALUE)).isTrue();
    assertThat(filter.acceptMessage(1, 2, Long.MAX_VALUE)).isFalse();
  }

  @Test
  void numbersEachPairOfLogsSeparately() {
    DuplicateFilter filter = new DuplicateFilter();

    assertThat(filter.acceptMessage(1, 2, 5)).isTrue();
    assertThat(filter.acceptMessage(1, 3, 5)).isTrue();
    assertThat(filter.acceptMessage(3, 2, 5)).isTrue();
    assertThat(filter.acceptMessage(1, 2, 5)).isFalse();
  }
}
