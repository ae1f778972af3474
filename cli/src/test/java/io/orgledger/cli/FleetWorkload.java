package io.orgledger.cli;

import static io.orgledger.cli.FleetRecording.getJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.cli.FleetRecording.Exchange;
import io.orgledger.testkit.cluster.LocalCluster;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;

/** Stores every kind of ledger data through HTTP. JSON is written with single quotes. */
final class FleetWorkload {
  static final String ADMIN_TOKEN = "test-admin-token";
  static final List<String> ORGS = List.of("acme", "pending", "paused", "erased", "erased-early");

  /** When the jobs that have not run yet are due, counted from the start. */
  static final Duration JOB_DELAY = Duration.ofHours(2);

  /** More request ids than a head holds. */
  private static final int PAGED_EVENT_COUNT = 560;

  private static final List<String> QUANTITIES = List.of("2", "0.25", "1e20");

  private final Instant startTime = Instant.now().truncatedTo(ChronoUnit.SECONDS);
  private final RecordingReceiver receiver;
  private final List<String> eventBatches = new ArrayList<>();
  private final List<Exchange> writes = new ArrayList<>();
  private URI url;
  private int writeCount;

  FleetWorkload(RecordingReceiver receiver) {
    this.receiver = receiver;
  }

  static List<String> getReplicaFlags(RecordingReceiver receiver) {
    return List.of(
        "--warm-up=false",
        "--admin-token=" + ADMIN_TOKEN,
        "--webhook-url=" + receiver.getUrl(),
        "--webhook-secret=" + RecordingReceiver.SECRET);
  }

  /**
   * Leaves checkpointed heads and pages, a retired log, and the open logs of two running replicas,
   * which hold writes that no head has.
   */
  FleetRecording run(LocalCluster cluster) throws Exception {
    var first = cluster.startReplica("first", List.of("--checkpoint-period=1"));
    cluster.waitUntilReady(first);
    url = first.getUrl();
    writeCheckpointedState();
    Thread.sleep(3000);
    first.terminate();

    cluster.addReplicas(2);
    url = cluster.getUrls().get(0);
    writeLoggedState();
    waitUntil(() -> getJson(url, "/v1/deliveries?status=failed").path("deliveries").size() == 3);

    List<Exchange> reads = new ArrayList<>();
    for (String org : ORGS) {
      for (String part : List.of("", "/usage", "/invoices", "/jobs", "/entries", "/deliveries")) {
        reads.add(Exchange.send(url, "GET", "/v1/orgs/" + org + part, "", ""));
      }
    }
    assertThat(reads).extracting(Exchange::status).containsOnly(200);
    Map<String, JsonNode> pendingWebhooks = new TreeMap<>(receiver.failedWebhooks);
    pendingWebhooks.values().removeIf(body -> body.at("/data/org").asText().startsWith("erased"));
    return new FleetRecording(
        System.currentTimeMillis(), eventBatches, writes, reads, pendingWebhooks);
  }

  private void writeCheckpointedState() throws Exception {
    postEvents("acme", "a", PAGED_EVENT_COUNT);
    createInvoice("acme", "void", 72, false);
    sendWrite("POST", "acme/invoices/void/void", "");
    createInvoice("acme", "paid", 60, false);
    sendWrite("POST", "acme/invoices/paid/pay", "");
    createInvoice("acme", "collected", 48, true);
    createInvoice("acme", "declined", 36, true);
    putEntry("acme", "paged", 34_000);
    putJob(
        "acme",
        "completed",
        formatRunAt(Duration.ZERO),
        "'type':'event','meter':'jobs','quantity':1");
    putJob(
        "acme",
        "monthly",
        "'cron':'0 0 1 * *','timezone':'Europe/Berlin'",
        "'type':'invoice','currency':'EUR','usage':{'unit_prices':{'m0':'10'}}");
    postEvents("pending", "p", 12);
    createInvoice("pending", "pending-checkpointed", 48, true);
    for (String org : List.of("erased", "erased-early")) {
      postEvents(org, "e", 12);
      createInvoice(org, "personal", 48, false);
      putEntry(org, "paged", 17_000);
    }
    sendWrite("DELETE", "erased-early", "");
    waitUntil(() -> getJson(url, "/v1/orgs/acme/deliveries").path("deliveries").isEmpty());
  }

  private void writeLoggedState() throws Exception {
    postEvents("acme", "b", 60);
    createInvoice("acme", "open", 24, false);
    sendWrite(
        "POST",
        "acme/transactions",
        "{'operations':[{'type':'put','name':'plan','value':{'tier':'Zürich 😀'}},"
            + "{'type':'add','name':'credit','amount':'7.5','min':0}]}");
    String eventAction = "'type':'event','meter':'seats','quantity':5";
    putJob("acme", "once", formatRunAt(JOB_DELAY), eventAction);
    putJob("acme", "cancelled", formatRunAt(JOB_DELAY), eventAction);
    sendWrite("DELETE", "acme/jobs/cancelled", "");
    createInvoice("pending", "pending-logged", 24, true);
    putJob("pending", "pending-job", formatRunAt(Duration.ZERO), "'type':'webhook','payload':[1]");
    sendWrite("POST", "paused/pause", "");
    putJob("paused", "due", formatRunAt(Duration.ZERO), eventAction);
    sendWrite("DELETE", "erased", "");
    // Spills the root into a run.
    for (int index = 0; index < 5; index++) {
      putEntry("acme", "logged-" + index, 8000);
    }
    postEvents("acme", "c", 6);
  }

  private String formatRunAt(Duration delay) {
    return "'run_at':'" + startTime.plus(delay) + "'";
  }

  /** Posts events that are spread over the last four days, on three meters. */
  private void postEvents(String org, String idPrefix, int count) throws Exception {
    StringJoiner events = new StringJoiner(",", "{'events':[", "]}");
    for (int index = 0; index < count; index++) {
      events.add(
          "{'id':'%s%d','org':'%s','meter':'m%d','quantity':%s,'timestamp':'%s'}"
              .formatted(
                  idPrefix,
                  index,
                  org,
                  index % 3,
                  QUANTITIES.get(index % 3),
                  startTime.minusSeconds(
                      Duration.ofDays(4).toSeconds() * (count - index) / count)));
    }
    String batch = events.toString().replace('\'', '"');
    assertThat(FleetRecording.postEvents(url, batch)).hasSize(count).containsOnly("saved");
    eventBatches.add(batch);
  }

  private void createInvoice(String org, String id, int usageAgeHours, boolean collects)
      throws Exception {
    sendWrite(
        "POST",
        org + "/invoices",
        ("{'id':'%s','currency':'USD','lines':[{'description':'Plan','amount':4900}],'collect':%b,"
                + "'usage':{'before':'%s','unit_prices':{'m0':'10','m1':'2.5'}},"
                + "'metadata':{'customer':'Customer of %s'}}")
            .formatted(id, collects, startTime.minus(Duration.ofHours(usageAgeHours)), org));
  }

  private void putEntry(String org, String name, int length) throws Exception {
    sendWrite(
        "POST",
        org + "/transactions",
        "{'operations':[{'type':'put','name':'%s','value':'%s'}]}"
            .formatted(name, "x".repeat(length)));
  }

  private void putJob(String org, String id, String schedule, String action) throws Exception {
    sendWrite("PUT", org + "/jobs/" + id, "{" + schedule + ",'action':{" + action + "}}");
  }

  private void sendWrite(String method, String path, String body) throws Exception {
    Exchange write =
        Exchange.send(
            url, method, "/v1/orgs/" + path, "write-" + writeCount++, body.replace('\'', '"'));
    assertThat(write.status()).as("%s %s: %s", method, path, write.answer()).isBetween(200, 201);
    // An erasure may remove the stored answers.
    if (!path.startsWith("erased")) {
      writes.add(write);
    }
  }
}
