package io.orgledger.testkit.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.proto.Response.Status;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.testkit.simulation.cluster.ClusterSettings;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Job writes at a replica that starts while the store's clock is 10 minutes ahead. */
class StartupClockTest {
  private static final Duration OFFSET = Duration.ofMinutes(10);

  private final GoldenBucket bucket = new GoldenBucket(1);
  private SimulatedReplica replica = bucket.startReplica("a", ClusterSettings.DEFAULT);

  @ParameterizedTest
  @CsvSource({
    "existing, 60, STATUS_UNAVAILABLE",
    "new, 5, STATUS_UNAVAILABLE",
    "new, 60, STATUS_SAVED",
    "new, -5, STATUS_SAVED"
  })
  void refusesOnlyJobWithRunBetweenTheClocks(String jobId, int runMinute, Status expectedStatus) {
    assertThat(putJob("first", "existing", 5)).isEqualTo(Status.STATUS_SAVED);
    replica.getProcess().crash();
    bucket.world.advanceWallClocks(OFFSET);
    replica =
        new SimulatedReplica(
            bucket.world,
            "b",
            bucket.world.startProcess("b:7000"),
            ClusterSettings.DEFAULT,
            GoldenBucket.APPLICATION);
    replica.getProcess().jumpClock(OFFSET.negated());
    bucket.world.runFor(Duration.ofSeconds(20));

    assertThat(putJob("second", jobId, runMinute)).isEqualTo(expectedStatus);

    replica.getProcess().jumpClock(OFFSET);
    assertThat(putJob("second", jobId, runMinute))
        .isEqualTo(
            expectedStatus == Status.STATUS_SAVED ? Status.STATUS_DUPLICATE : Status.STATUS_SAVED);
  }

  private Status putJob(String requestId, String jobId, int runMinute) {
    JobDefinition job =
        JobDefinition.newBuilder()
            .setId(jobId)
            .setRunAtMillis(
                GoldenLedger.START_TIME.plus(Duration.ofMinutes(runMinute)).toEpochMilli())
            .setWebhookPayloadJson("{}")
            .build();
    return bucket
        .submitRequest(replica, GoldenLedger.createWrite("acme", requestId, Jobs.PUT, job))
        .getStatus();
  }
}
