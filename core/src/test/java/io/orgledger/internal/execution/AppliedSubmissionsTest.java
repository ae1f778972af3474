package io.orgledger.internal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AppliedSubmissionsTest {
  private static final int MAX_BYTES = 1 << 16;

  private final AppliedSubmissions submissions = new AppliedSubmissions(MAX_BYTES);

  @Test
  void matchesOnlyTheSameSubmissionAndVersion() {
    submissions.add(17, 5);
    submissions.add(0, 6);

    assertThat(submissions.contains(17, 5)).isTrue();
    assertThat(submissions.contains(18, 5)).isFalse();
    assertThat(submissions.contains(17, 6)).isFalse();
    assertThat(submissions.contains(0, 6)).isFalse();
  }

  @Test
  void keepsTheNewestEntriesAndForgetsThoseBeyondItsSize() {
    int keptCount = MAX_BYTES / 13;
    int slotCount = MAX_BYTES / Long.BYTES;
    for (long id = 1; id <= 100_000; id++) {
      submissions.add(id, id);
      long oldestKept = Math.max(1, id - keptCount + 1);
      assertThat(submissions.contains(oldestKept, oldestKept)).isTrue();
    }

    assertThat(LongStream.rangeClosed(1, 100_000 - slotCount))
        .noneMatch(id -> submissions.contains(id, id));
  }
}
