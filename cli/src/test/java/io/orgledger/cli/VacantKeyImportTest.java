package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.Empty;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.Replica;
import io.orgledger.api.StoreWriter.ImportStatus;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.placement.LogIds;
import io.orgledger.ledger.Ledger;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
@Tag("slow")
class VacantKeyImportTest {
  private static final Instant OUTSIDE_WINDOW = Instant.parse("2020-01-01T00:00:00Z");

  @Test
  void importsBesideARunningHolderWithoutSealingIt(@TempDir Path directory) throws Exception {
    try (TestDeployment deployment = new TestDeployment(directory)) {
      deployment.startReplica();
      assertThat(deployment.postEvent("live", "e", 1, Instant.now())).isEqualTo("saved");
      assertThat(deployment.postEvent("late", "e", 1, OUTSIDE_WINDOW)).isEqualTo("rejected");
      String payPath = "/v1/orgs/unpaid/invoices/i/pay";
      assertThat(deployment.requestJson("POST", payPath, "").get("status").asInt()).isEqualTo(404);

      JsonNode totals =
          expectJson(
              0,
              deployment.importText(
                  """
                  {'org':'late','meters':{'m':{'total':7}}}
                  {'org':'unpaid','invoices':[{'id':'i','number':1,'status':'open','currency':'USD',\
                  'created_at':'2026-01-01T00:00:00Z'}]}"""));

      assertThat(totals.get("created_orgs").asInt()).isEqualTo(2);
      assertThat(deployment.postEvent("late", "e", 1, Instant.now())).isEqualTo("saved");
      assertThat(readUsage(deployment, "late").at("/meters/m/total").asInt()).isEqualTo(8);
      assertThat(deployment.requestJson("POST", payPath, "").get("status").asInt())
          .as("the saved rejection stays final")
          .isEqualTo(404);
      JsonNode invoice = deployment.requestJson("GET", "/v1/orgs/unpaid/invoices/i", "");
      assertThat(invoice.get("status").asText()).isEqualTo("open");
      assertThat(invoice.get("version").asInt()).isEqualTo(2);
      assertThat(readUsage(deployment, "live").get("round").asLong()).isEqualTo(1);
      expectJson(0, deployment.runCommand("fsck", "--json"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void importsAfterTheHolderHasStopped(boolean killed) {
    try (InMemoryCluster cluster = InMemoryCluster.start(Ledger.newApplication(), 1)) {
      Replica holder = cluster.getReplica(0);
      var write = Usage.newWrite("late", "e", UsageEvent.of("m", 1, OUTSIDE_WINDOW));
      assertThat(holder.submit(write, Duration.ofSeconds(10)).join().errorCode())
          .isEqualTo("outside_window");
      if (killed) {
        cluster.kill(holder);
      } else {
        cluster.stop(holder);
      }

      var status =
          cluster
              .getStoreWriter()
              .importKey(
                  "late", content -> Usage.importMeter(content, "m", BigDecimal.TEN, List.of()));

      assertThat(status.join()).isEqualTo(ImportStatus.CREATED);
      Replica next = cluster.addReplica(builder -> builder.addApplication(Ledger.newApplication()));
      var report = next.query("late", Usage.READ, Empty.INSTANCE).join().requireValue();
      assertThat(report.meters().get("m").total()).isEqualByComparingTo("10");
    }
  }

  private static JsonNode readUsage(TestDeployment deployment, String org)
      throws IOException, InterruptedException {
    return deployment.requestJson("GET", "/v1/orgs/" + org + "/usage", "");
  }

  @Test
  void sealsNoIdleHolderOfAKeyThatIsBeingRead() throws Exception {
    try (InMemoryCluster cluster = InMemoryCluster.start(Ledger.newApplication(), 1)) {
      Replica holder = cluster.getReplica(0);
      Duration timeout = Duration.ofSeconds(10);
      holder
          .submit(Usage.newWrite("live", "e", UsageEvent.of("m", 1, Instant.now())), timeout)
          .join();
      holder
          .submit(Usage.newWrite("late", "e", UsageEvent.of("m", 1, OUTSIDE_WINDOW)), timeout)
          .join();
      // The delay lets the commits of the replica's start end.
      var status =
          CompletableFuture.supplyAsync(
              () ->
                  cluster.getStoreWriter().importKey("late", content -> content.add("n", 1)).join(),
              CompletableFuture.delayedExecutor(2, SECONDS));
      while (!status.isDone()) {
        holder.query("late", Usage.READ, Empty.INSTANCE).join();
        Thread.sleep(100);
      }

      assertThat(holder.query("live", Usage.READ, Empty.INSTANCE).join().round()).isEqualTo(1);
    }
  }

  @Test
  void sealsNoSecondaryLogOfARunningReplica() throws Exception {
    try (InMemoryCluster cluster = InMemoryCluster.start(Ledger.newApplication(), 0)) {
      Replica holder =
          cluster.addReplica(
              builder -> builder.addApplication(Ledger.newApplication()).setEngineCount(2));
      String key =
          IntStream.iterate(0, index -> index + 1)
              .mapToObj(index -> "late-" + index)
              .filter(name -> LogIds.selectEngine(Text.computeHash(name), 2) == 1)
              .findFirst()
              .orElseThrow();
      holder
          .submit(
              Usage.newWrite(key, "e", UsageEvent.of("m", 1, OUTSIDE_WINDOW)),
              Duration.ofSeconds(10))
          .join();
      // The delay lets the commits of the replica's start end.
      var status =
          CompletableFuture.supplyAsync(
              () -> cluster.getStoreWriter().importKey(key, content -> content.add("n", 1)).join(),
              CompletableFuture.delayedExecutor(2, SECONDS));
      while (!status.isDone()) {
        holder.query(key, Usage.READ, Empty.INSTANCE).join();
        Thread.sleep(100);
      }

      assertThatThrownBy(status::join).hasMessageContaining("keeps receiving requests");
      assertThat(holder.query(key, Usage.READ, Empty.INSTANCE).join().round()).isEqualTo(1);
    }
  }
}
