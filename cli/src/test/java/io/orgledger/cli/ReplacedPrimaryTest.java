package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.bucket.StandbyReplication;
import io.orgledger.internal.standby.Progress;
import io.orgledger.internal.standby.ReplicationSettings;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A primary whose store had no record of the promotion when a replica started there. */
@Tag("slow")
@Timeout(180)
class ReplacedPrimaryTest {
  private static final String START_FAILURE = "failure of the start in the replaced primary";

  @Test
  @ExpectedFailure(message = START_FAILURE)
  void refusesToStartWhileStandbyIsUnreachable(@TempDir Path directory) throws Exception {
    try (var primary = new TestDeployment(directory.resolve("primary"));
        var standby = new TestDeployment(directory.resolve("standby"))) {
      expectJson(0, primary.importText("{'org':'acme'}"));
      try (var replication =
          new StandbyReplication(
              primary.getLocation(),
              standby.getLocation(),
              ReplicationSettings.ofShare(1, 1, Duration.ofHours(1).toNanos(), 256 << 20))) {
        waitUntil(() -> Progress.isSeeded(replication.readStatus().join().progress()));
      }
      // This promotion sends the primary no request, as if its store were down.
      expectJson(0, standby.runCommand("promote", "--json", "--primary-lost"));
      standby.emulator.createAdminClient().addFault(FaultRule.of(FaultRule.Action.ERROR));

      assertThat(catchThrowable(primary::startReplica)).as(START_FAILURE).isNotNull();
    }
  }
}
