package io.orgledger.cli;

import static io.orgledger.cli.FleetRecording.getJson;
import static io.orgledger.cli.ReleaseFixture.CURRENT;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.cli.FleetRecording.Exchange;
import io.orgledger.emulator.admin.AdminClient;
import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.harness.ChildProcess;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.cluster.ServerProcess;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Continues the history, feed cursor, pending transfer and standby that processes of 0.3.0 have
 * left, across the rise to feature level 4 and a promotion.
 */
@Tag("slow")
@Timeout(300)
@EnabledIfSystemProperty(named = "format3.distribution", matches = ".+")
class Format3StandbyUpgradeTest {
  private static final String FORMAT_3 = "format3";
  private static final Pattern FOLLOWING_CUT =
      Pattern.compile("\"state\":\"following\",\"cut\":\"([^\"]+)\"");

  private final Instant eventTime = Instant.now();
  private final Path directory;
  @AutoClose private final ReleaseFixture primary;
  @AutoClose private final ReleaseFixture standby;
  private URI url;

  private record FeedResult(List<String> eventIds, String cursor) {}

  Format3StandbyUpgradeTest(@TempDir Path directory) throws Exception {
    this.directory = directory;
    primary = new ReleaseFixture(directory.resolve("primary"));
    standby = new ReleaseFixture(directory.resolve("standby"));
  }

  @Test
  void continuesHistoryCursorTransferAndStandby() throws Exception {
    Path migration = directory.resolve("migration.jsonl");
    Files.writeString(
        migration,
        """
        {"org":"payer","entries":{"credit":100}}
        {"org":"payee","entries":{"credit":0}}
        """);
    primary.expectSuccess(FORMAT_3, "import", migration.toString());
    // The old replica can never acquire the payee, so the transfer stays pending.
    new AdminClient(primary.getShard().endpoint())
        .addFault(
            FaultRule.of(FaultRule.Action.ERROR)
                .withClient("old")
                .withNamePattern(Pattern.quote(ObjectNames.getHeadName("payee"))));
    ChildProcess oldReplicator = startReplicator(FORMAT_3);
    ServerProcess oldReplica = primary.startReplica(FORMAT_3, "old", "--transfers");
    url = oldReplica.getUrl();
    postEvent("first", 1);
    JsonNode pastUsage = getJson(url, "/v1/orgs/acme/usage");
    String oldCursor = readFeed("", "first").cursor();
    postEvent("replicated", 10);
    assertThat(sendTransfer("old-transfer", 30)).isEqualTo(1);
    waitForCut(FORMAT_3, oldReplicator);
    oldReplicator.sendKill();
    // Only the open log of the killed replica has this write.
    postEvent("logged", 100);
    assertThat(getTransferStatus(1)).isEqualTo("pending");
    oldReplica.kill();

    ChildProcess replicator = startReplicator(CURRENT);
    url = primary.startReplica(CURRENT, "upgraded", "--transfers").getUrl();
    assertThat(getFeatureLevel()).isEqualTo(3);
    verifyPastUsage(pastUsage);
    waitUntil(() -> getTransferStatus(1).equals("completed"));
    verifyBalances(70, 30);
    FeedResult level3Feed = readFeed(oldCursor, "logged");
    assertThat(level3Feed.eventIds()).containsExactly("replicated", "logged");

    primary.expectSuccess(CURRENT, "migrate");
    waitUntil(() -> getFeatureLevel() == 4);
    postEvent("raised", 1_000);
    waitForCut(CURRENT, replicator);
    postEvent("last", 10_000);
    assertThat(standby.expectSuccess(CURRENT, "promote", "--json")).contains("\"lossless\":true");

    url = standby.startReplica(CURRENT, "promoted", "--transfers").getUrl();
    assertThat(getFeatureLevel()).isEqualTo(4);
    verifyPastUsage(pastUsage);
    assertThat(sendTransfer("old-transfer", 30)).as("the retry").isEqualTo(1);
    assertThat(sendTransfer("new-transfer", 5)).isEqualTo(2);
    postEvent("promoted", 100_000);
    waitUntil(() -> getTransferStatus(2).equals("completed"));
    verifyBalances(65, 35);
    assertThat(getJson(url, "/v1/orgs/acme/usage").at("/meters/api/total").asInt())
        .isEqualTo(111_111);
    assertThat(readFeed(oldCursor, "promoted").eventIds())
        .containsExactly("replicated", "logged", "raised", "last", "promoted");
    assertThat(readFeed(level3Feed.cursor(), "promoted").eventIds())
        .containsExactly("raised", "last", "promoted");
    standby.expectSuccess(CURRENT, "fsck");
  }

  private ChildProcess startReplicator(String release) throws Exception {
    return primary.startCommand(
        release,
        getReplicatorLog(release),
        "replicate",
        "--json",
        "--status-interval=1s",
        "--apply-interval=1s",
        "--to=" + standby.getShard().getUrl(),
        "--to-endpoint=" + standby.getShard().endpoint());
  }

  private Path getReplicatorLog(String release) {
    return directory.resolve("replicate-" + release + ".log");
  }

  /** Waits until the standby has all keys, and its cut has all writes so far. */
  private void waitForCut(String release, ChildProcess replicator) throws Exception {
    Instant startTime = Instant.now();
    waitUntil(
        () -> {
          String log = Files.readString(getReplicatorLog(release));
          assertThat(replicator.isAlive()).as(log).isTrue();
          return FOLLOWING_CUT
              .matcher(log)
              .results()
              .anyMatch(cut -> Instant.parse(cut.group(1)).isAfter(startTime));
        });
  }

  private int getFeatureLevel() throws Exception {
    return getJson(url, "/v1/status").required("feature_level").asInt();
  }

  private void postEvent(String id, int quantity) throws Exception {
    String batch =
        "{'events':[{'id':'%s','org':'acme','meter':'api','quantity':%d,'timestamp':'%s'}]}"
            .formatted(id, quantity, eventTime)
            .replace('\'', '"');
    waitUntil(
        () ->
            FleetRecording.postEvents(url, batch).stream()
                .anyMatch(status -> status.matches("saved|duplicate")));
  }

  /** Returns the transfer's number. */
  private long sendTransfer(String idempotencyKey, int amount) throws Exception {
    String body =
        "{'from':{'org':'payer','name':'credit'},'to':{'org':'payee','name':'credit'},'amount':%d}"
            .formatted(amount)
            .replace('\'', '"');
    Exchange exchange = Exchange.send(url, "POST", "/v1/transfers", idempotencyKey, body);
    assertThat(exchange.status()).as("%s", exchange.answer()).isEqualTo(202);
    return exchange.answer().required("number").asLong();
  }

  private String getTransferStatus(long number) throws Exception {
    return getJson(url, "/v1/orgs/payer/transfers/" + number).required("status").asText();
  }

  private void verifyBalances(int payerCredit, int payeeCredit) throws Exception {
    assertThat(getJson(url, "/v1/orgs/payer/entries/credit").required("value").asInt())
        .isEqualTo(payerCredit);
    assertThat(getJson(url, "/v1/orgs/payee/entries/credit").required("value").asInt())
        .isEqualTo(payeeCredit);
  }

  private void verifyPastUsage(JsonNode expected) throws Exception {
    String path = "/v1/orgs/acme/usage?as_of_version=" + expected.required("version");
    assertThat(getJson(url, path).required("meters")).isEqualTo(expected.required("meters"));
  }

  /** Reads the feed from {@code startCursor} until it has returned the event {@code lastId}. */
  private FeedResult readFeed(String startCursor, String lastId) throws Exception {
    List<String> eventIds = new ArrayList<>();
    String[] cursor = {startCursor};
    waitUntil(
        () -> {
          JsonNode page =
              getJson(url, "/v1/changes" + (cursor[0].isEmpty() ? "" : "?cursor=" + cursor[0]));
          page.required("changes").findValues("event").stream()
              .filter(JsonNode::isObject)
              .forEach(event -> eventIds.add(event.required("id").asText()));
          cursor[0] = page.required("next_cursor").asText();
          return eventIds.contains(lastId);
        });
    return new FeedResult(eventIds, cursor[0]);
  }
}
