package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Pauses;
import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.emulator.admin.RequestType;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.store.FeatureLevel;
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
  void restoresTheSumOfBalances() throws Exception {
    String file = directory.resolve("export.jsonl").toString();
    try (var source = new TestDeployment(directory.resolve("source"));
        var wallets = new Wallets(source.getLocation())) {
      wallets.startTransfers();
      expectJson(0, source.runCommand("export", "--json", "--concurrency", "1", file));
      assertThat(Bucket.readRecord(source.getLocation()).getDeliveryBarriersMap()).isEmpty();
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

  @Test
  void failsIfTheBarrierCannotBeStored() throws Exception {
    String file = directory.resolve("export.jsonl").toString();
    try (var source = new TestDeployment(directory);
        var wallets = new Wallets(source.getLocation())) {
      wallets.startTransfers();
      source
          .emulator
          .createAdminClient()
          .addFault(
              FaultRule.of(FaultRule.Action.ERROR)
                  .withMethod(RequestType.PUT)
                  .withNamePattern("/cluster$"));

      CommandResult result = source.runCommand("export", file);
      assertThat(result.err())
          .contains("cannot update the delivery barrier", "not a consistent cut");
      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(Path.of(file)).doesNotExist();

      assertThat(
              expectJson(
                      0,
                      source.runCommand("export", "--json", "--resume", "--independent-keys", file))
                  .get("exported_orgs")
                  .asInt())
          .isEqualTo(Wallets.KEY_COUNT);
    }
  }

  @Test
  void acceptsNoWriteDuringAnExportBelowFeatureLevel3() throws Exception {
    String file = directory.resolve("export.jsonl").toString();
    try (var source = new TestDeployment(directory)) {
      try (var loop = new EventLoop(Throwable::printStackTrace)) {
        Bucket.initialize(loop, source.getLocation(), FeatureLevel.LEVEL_2);
      }
      try (var wallets = new Wallets(source.getLocation())) {
        wallets.startTransfers();
        CommandResult result = source.runCommand("export", "--concurrency", "1", file);
        assertThat(result.err()).contains("below feature level 3", "not a consistent cut");
        assertThat(result.exitCode()).isEqualTo(1);
      }

      expectJson(0, source.runCommand("export", "--json", file));
    }
  }
}
