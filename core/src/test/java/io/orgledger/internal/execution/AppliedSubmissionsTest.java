package io.orgledger.internal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.ExpectedFailure;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AppliedSubmissionsTest {
  private static final int MAX_BYTES = 1 << 16;

  private final AppliedSubmissions submissions = new AppliedSubmissions(MAX_BYTES);

  @Test
  void matchesOnlyTheSameSubmissionRoundAndVersion() {
    submissions.add(17, 2, 5);
    submissions.add(0, 2, 6);

    assertThat(submissions.contains(17, 2, 5)).isTrue();
    assertThat(submissions.contains(18, 2, 5)).isFalse();
    assertThat(submissions.contains(17, 3, 5)).isFalse();
    assertThat(submissions.contains(17, 2, 6)).isFalse();
    assertThat(submissions.contains(0, 2, 6)).isFalse();
  }

  @Test
  @ExpectedFailure(message = "first submission is known")
  void recognizesAResendAfterAMillionLaterWrites() {
    var largest = new AppliedSubmissions(Long.MAX_VALUE);
    LongStream.rangeClosed(1, 1_000_001).forEach(id -> largest.add(id, 1, id));

    assertThat(largest.contains(1, 1, 1)).as("first submission is known").isTrue();
  }

  @Test
  void keepsTheNewestEntriesAndForgetsThoseBeyondItsSize() {
    int keptCount = MAX_BYTES / 13;
    int slotCount = MAX_BYTES / Long.BYTES;
    for (long id = 1; id <= 100_000; id++) {
      submissions.add(id, 1, id);
      long oldestKept = Math.max(1, id - keptCount + 1);
      assertThat(submissions.contains(oldestKept, 1, oldestKept)).isTrue();
    }

    assertThat(LongStream.rangeClosed(1, 100_000 - slotCount))
        .noneMatch(id -> submissions.contains(id, 1, id));
  }
}
