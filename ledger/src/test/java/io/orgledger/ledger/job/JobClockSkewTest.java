package io.orgledger.ledger.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.ledger.proto.Invoice;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** Edits a job on a holder whose time is behind that of the previous edit. */
class JobClockSkewTest {
  private static final String HOURLY = "0 * * * *";

  private final JobState state = new JobState(Instant.parse("2027-01-01T09:30:00Z"));

  @Test
  void keepsRunSkippedThatFellInCancelledPeriod() {
    state.putJob(HOURLY, "UTC", 1);
    state.cancelJob();
    state.time = Instant.parse("2027-01-01T10:05:00Z");
    state.putJob(HOURLY, "-08:00", 2);

    state.time = Instant.parse("2027-01-01T09:55:00Z");
    state.putJob(HOURLY, "UTC", 3);

    state.time = Instant.parse("2027-01-01T11:30:00Z");
    state.fireDueRuns();
    assertThat(state.listInvoices())
        .extracting(Invoice::getId)
        .containsExactly("j-2027-01-01T11:00:00Z");
  }

  @Test
  void ignoresEditTimeThatIsAheadBeyondTheSkewBound() {
    state.time = Instant.parse("2027-01-01T12:05:00Z");
    state.putJob(HOURLY, "UTC", 1);

    state.time = Instant.parse("2027-01-01T09:55:00Z");
    state.putJob(HOURLY, "UTC", 2);

    assertThat(state.getJob().getUpdatedAtMillis()).isEqualTo(state.time.toEpochMilli());
  }
}
