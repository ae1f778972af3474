package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Pauses;
import io.orgledger.harness.ExpectedFailure;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Exports of a replica whose outbox moves amounts between keys. */
@Timeout(120)
@Tag("slow")
class LiveExportTest {
  @TempDir Path directory;

  @Test
  @ExpectedFailure(message = "sum of the restored balances")
  void restoresTheSumOfBalances() throws Exception {
    String file = directory.resolve("export.jsonl").toString();
    try (var source = new TestDeployment(directory.resolve("source"));
        var wallets = new Wallets(source.getLocation())) {
      wallets.startTransfers();
      expectJson(0, source.runCommand("export", "--json", "--concurrency", "1", file));
      wallets.stopTransfers();
      waitUntil(wallets::isSettled);
      assertThat(wallets.sumBalances()).as("sum of the source's balances").isZero();
    }

    try (var target = new TestDeployment(directory.resolve("target"))) {
      expectJson(0, target.runCommand("import", "--json", file));
      try (var wallets = new Wallets(target.getLocation())) {
        assertThat(Pauses.resumeAll(wallets.replica)).isEqualTo(Wallets.KEY_COUNT);
        waitUntil(wallets::isSettled);
        assertThat(wallets.sumBalances()).as("sum of the restored balances").isZero();
      }
    }
  }
}
