package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Quarantine;
import io.orgledger.ledger.invoice.Invoices;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class QuarantineCommandTest {
  @Test
  void addsAndReleasesRenamedCommandUnderItsFormerNameToo(@TempDir Path directory)
      throws IOException {
    String name = Invoices.COLLECT.getName();
    try (var deployment = new TestDeployment(directory)) {
      expectJson(0, deployment.importText("{'org':'acme'}"));
      try (Quarantine quarantine = Quarantine.open(deployment.getLocation())) {
        deployment.runCommand("quarantine", "add", name, "acme");
        assertThat(quarantine.listItems())
            .extracting(Quarantine.Item::operation)
            .containsExactly(name, "invoice.collect");

        assertThat(deployment.runCommand("quarantine", "release", name, "acme").err()).isEmpty();
        assertThat(quarantine.listItems()).isEmpty();
      }
    }
  }

  @Test
  void warnsOnlyOfOperationThatLedgerLacks(@TempDir Path directory) throws IOException {
    try (var deployment = new TestDeployment(directory)) {
      expectJson(0, deployment.importText("{'org':'acme'}"));

      for (String name : List.of("job.fire", "invoice.collect", "job.list", "outbox:collect")) {
        assertThat(deployment.runCommand("quarantine", "add", name, "acme").err()).isEmpty();
      }
      CommandResult result = deployment.runCommand("quarantine", "add", "job.fier", "acme");

      assertThat(result.err()).contains("has no operation job.fier", "job.fire");
      assertThat(result.out()).contains("quarantined job.fier");
    }
  }
}
