package io.orgledger.cli;

import static io.orgledger.cli.FleetRecording.getJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.cli.FleetRecording.Exchange;
import io.orgledger.testkit.cluster.LocalCluster;
import io.orgledger.testkit.cluster.LocalStore;
import io.orgledger.testkit.cluster.ProcessSettings;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** An upgrade from the release that kept no record of a settled collection. */
@Timeout(180)
@EnabledIfSystemProperty(
    named = "format2.distribution",
    matches = ".+",
    disabledReason = "needs -Dformat2.distribution=DIRECTORY, the distribution of commit 0ae465f")
class CollectionUpgradeTest {
  private static final List<String> ORGS =
      IntStream.range(0, 24).mapToObj(index -> "/v1/orgs/org" + index).toList();

  private static final String INVOICE = "/invoices/pending";

  @Test
  void resendsTheIdsThatTheEarlierReleaseLeftUnanswered(@TempDir Path directory) throws Exception {
    List<String> launcher = ProcessSettings.getCurrentLauncher();
    List<String> oldLauncher = List.of(System.getProperty("format2.distribution") + "/orgledger");
    var storeSettings =
        new ProcessSettings(launcher, List.of("-XX:TieredStopAtLevel=1"), List.of(), List.of());
    try (var receiver = new RecordingReceiver();
        var store = new LocalStore(directory, 1, storeSettings)) {
      store.start();
      try (LocalCluster oldFleet =
              GoldenFleet.createCluster(oldLauncher, directory.resolve("old"), store, receiver);
          LocalCluster newFleet =
              GoldenFleet.createCluster(launcher, directory.resolve("new"), store, receiver)) {
        oldFleet.addReplicas(1);
        settleUnansweredCollections(oldFleet.getUrls().get(0), receiver);
        oldFleet.getReplicas().get(0).terminate();
        var upgraded = newFleet.startReplica("upgraded");
        newFleet.waitUntilReady(upgraded);
        URI url = upgraded.getUrl();

        for (String org : ORGS) {
          Exchange refusal = sendPost(url, org + INVOICE + "/void?timeout_ms=300", "");
          assertThat(refusal.status()).as("%s", refusal.answer()).isIn(409, 503, 504);
          Exchange collect = sendPost(url, org + INVOICE + "/collect?timeout_ms=300", "");
          assertThat(collect.status()).as("%s", collect.answer()).isIn(200, 503, 504);
        }
        receiver.acceptAll();
        for (String org : ORGS) {
          waitUntil(() -> sendPost(url, org + INVOICE + "/collect", "").status() < 429);
          waitUntil(() -> sendPost(url, org + "/resume", "").status() == 200);
        }
        for (String org : ORGS) {
          waitUntil(() -> getJson(url, org + INVOICE).path("status").asText().equals("paid"));
        }

        assertThat(receiver.answeredWebhooks).isEqualTo(receiver.failedWebhooks);
      }
    }
  }

  private static void settleUnansweredCollections(URI url, RecordingReceiver receiver)
      throws Exception {
    for (String org : ORGS) {
      String invoice = "{'id':'pending','currency':'USD','lines':[{'amount':5}],'collect':true}";
      waitUntil(() -> sendPost(url, org + "/invoices", invoice).status() < 429);
    }
    waitUntil(() -> receiver.failedWebhooks.size() == ORGS.size());
    for (String org : ORGS) {
      waitUntil(() -> sendPost(url, org + "/pause", "").status() == 200);
      waitUntil(
          () -> {
            sendPost(url, org + INVOICE + "/settle", "{'status':'declined'}");
            return getJson(url, org + INVOICE).path("status").asText().equals("open");
          });
    }
  }

  private static Exchange sendPost(URI url, String path, String singleQuoted) throws Exception {
    return Exchange.send(
        url, "POST", path, UUID.randomUUID().toString(), singleQuoted.replace('\'', '"'));
  }
}
