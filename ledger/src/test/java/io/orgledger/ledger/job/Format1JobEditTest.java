package io.orgledger.ledger.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.ExpectedFailure;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.WorkStatus;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** Format 1 stores no date of the last run, and each cancellation or edit sets the update time. */
class Format1JobEditTest {
  private static final Instant LAST_RUN = Instant.parse("2027-01-09T06:00:00Z");

  private final Job.Builder job =
      Job.newBuilder()
          .setDefinition(createDefinition("0 6 9 * *"))
          .setLastRunAtMillis(LAST_RUN.toEpochMilli())
          .setUpdatedAtMillis(LAST_RUN.plusSeconds(60).toEpochMilli());

  @Test
  void skipsDateOfLastRunAfterCancellation() {
    job.setStatus(WorkStatus.WORK_STATUS_CANCELLED);

    assertThat(getNextRunAfterEdit("0 12 9 * *")).isEqualTo("2027-02-09T12:00:00Z");
  }

  @Test
  void skipsDateOfLastRunAfterEditOfAction() {
    job.setNextRunAtMillis(Instant.parse("2027-02-09T06:00:00Z").toEpochMilli());

    assertThat(getNextRunAfterEdit("0 12 9,20 * *")).isEqualTo("2027-01-20T12:00:00Z");
  }

  /** The last run was that of "0 22 8 * *" in Los Angeles, on January 8. */
  @Test
  @ExpectedFailure(message = "2027-01-20T12:00:00Z")
  void runsOnDateAfterLastRunOfFormerZone() {
    job.setNextRunAtMillis(Instant.parse("2027-02-09T06:00:00Z").toEpochMilli());

    assertThat(getNextRunAfterEdit("0 12 9,20 * *")).isEqualTo("2027-01-09T12:00:00Z");
  }

  private Instant getNextRunAfterEdit(String cron) {
    var edit = new JobEdit(job.build(), createDefinition(cron), LAST_RUN.plusSeconds(3600));
    return Instant.ofEpochMilli(edit.apply(/* failed= */ false).getNextRunAtMillis());
  }

  private static JobDefinition createDefinition(String cron) {
    return JobDefinition.newBuilder().setId("monthly").setCron(cron).setTimezone("UTC").build();
  }
}
