package io.orgledger.cli;

import static io.orgledger.cli.FleetRecording.getJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.cli.FleetRecording.Exchange;
import io.orgledger.testkit.cluster.LocalCluster;
import io.orgledger.testkit.cluster.LocalStore;
import io.orgledger.testkit.cluster.ProcessSettings;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.api.io.TempDir;

/** A holder of the release without period ids takes over jobs whose runs this release has moved. */
@Timeout(180)
@EnabledIfSystemProperty(
    named = "format2.distribution",
    matches = ".+",
    disabledReason = "needs -Dformat2.distribution=DIRECTORY, the distribution of commit 0ae465f")
class JobRollbackTest {
  private static final String BILLED = "/v1/orgs/billed";
  private static final String PAUSED = "/v1/orgs/paused";
  private static final String REVERTED = "/v1/orgs/reverted";
  private static final String ONE_TIME = "/v1/orgs/one-time";
  private static final String JOB = "/jobs/fee";
  private static final String FEE = "'currency':'USD','lines':[{'amount':5}]";
  private static final String NEW_FEE = "'currency':'USD','lines':[{'amount':7}]";

  /** That release removes the first seven letters of UNRECOGNIZED. */
  private static final String UNKNOWN_STATUS = "but is nized";

  private static final String REFUSAL = "upgrade the holder";

  private final OffsetDateTime startHour =
      OffsetDateTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.HOURS);

  @TempDir private Path directory;

  @Test
  void chargesEachPeriodOnceAcrossRollbackAndUpgrade() throws Throwable {
    List<String> launcher = ProcessSettings.getCurrentLauncher();
    List<String> oldLauncher = List.of(System.getProperty("format2.distribution") + "/orgledger");
    var storeSettings =
        new ProcessSettings(launcher, List.of("-XX:TieredStopAtLevel=1"), List.of(), List.of());
    try (var receiver = new RecordingReceiver();
        var store = new LocalStore(directory, 1, storeSettings)) {
      store.start();

      runFleet(launcher, store, receiver, this::moveRuns);
      runFleet(oldLauncher, store, receiver, this::checkOldHolder);
      runFleet(launcher, store, receiver, this::retryRefusedRun);

      assertThat(receiver.answeredWebhooks.values())
          .extracting(body -> body.at("/data/invoice/id").asText())
          .containsExactlyInAnyOrder(
              formatInvoiceId(0), formatInvoiceId(0), formatInvoiceId(2), formatInvoiceId(2));
    }
  }

  private void runFleet(
      List<String> launcher,
      LocalStore store,
      RecordingReceiver receiver,
      ThrowingConsumer<URI> requests)
      throws Throwable {
    try (LocalCluster fleet =
        GoldenFleet.createCluster(
            launcher, Files.createTempDirectory(directory, "fleet"), store, receiver)) {
      fleet.addReplicas(1);
      requests.accept(fleet.getUrls().get(0));
    }
  }

  /** Moves the runs of hours 2 and 4 to hours 0 and 2. */
  private void moveRuns(URI url) throws Exception {
    sendRequest(url, "POST", PAUSED + "/pause", "");
    for (String org : List.of(BILLED, PAUSED)) {
      putJob(url, org, "UTC");
      putJob(url, org, "Etc/GMT-2");
    }
    waitUntilPaid(url, BILLED, 0);
    assertThat(createInvoice(url, 2).status()).isEqualTo(201);
    assertThat(createInvoice(url, 4).status()).isEqualTo(409);

    putJob(url, PAUSED, "Etc/GMT-2", NEW_FEE);
    sendRequest(
        url,
        "POST",
        PAUSED + "/invoices",
        "{'id':'%s','collect':true,%s}".formatted(formatInvoiceId(2), FEE));

    for (String timezone : List.of("UTC", "Etc/GMT+2", "UTC")) {
      putJob(url, REVERTED, timezone);
    }
    assertThat(putOneTimeJob(url, 3).status()).isLessThan(300);
    assertThat(putOneTimeJob(url, 4).status()).isEqualTo(200);
  }

  private void checkOldHolder(URI url) throws Exception {
    assertThat(createInvoice(url, 4).status()).isEqualTo(409);
    assertRefused(collectInvoice(url), 409, UNKNOWN_STATUS);
    assertRefused(putOneTimeJob(url, 5), 400, REFUSAL);
    assertRefused(putJob(url, REVERTED, "UTC"), 400, REFUSAL);
    assertRefused(putJob(url, BILLED, "UTC"), 400, REFUSAL);
    assertThat(sendRequest(url, "DELETE", BILLED + JOB, "").status()).isEqualTo(200);
    assertThat(putJob(url, BILLED, "UTC").status()).isEqualTo(400);

    sendRequest(url, "POST", PAUSED + "/resume", "");
    waitUntil(() -> getJson(url, PAUSED + JOB).path("last_error").asText().contains(REFUSAL));
    waitUntil(() -> getJson(url, PAUSED + "/deliveries").toString().contains(UNKNOWN_STATUS));
    sendRequest(url, "POST", PAUSED + "/pause", "");
  }

  private static void assertRefused(Exchange exchange, int expectedStatus, String expectedText) {
    assertThat(exchange.answer().toString()).contains(expectedText);
    assertThat(exchange.status()).isEqualTo(expectedStatus);
  }

  private void retryRefusedRun(URI url) throws Exception {
    assertThat(putOneTimeJob(url, 5).status()).isEqualTo(200);
    assertThat(putJob(url, PAUSED, "Etc/GMT-2", NEW_FEE).status()).isEqualTo(200);
    sendRequest(url, "POST", PAUSED + "/resume", "");
    sendRequest(url, "POST", PAUSED + JOB + "/retry", "");
    waitUntilPaid(url, PAUSED, 0);
    assertThat(getJson(url, PAUSED + "/invoices/" + formatInvoiceId(0)).path("total").asInt())
        .isEqualTo(5);
    waitUntilPaid(url, PAUSED, 2);

    collectInvoice(url);
    waitUntilPaid(url, BILLED, 2);
    assertThat(putJob(url, BILLED, "UTC").status()).isEqualTo(200);
    assertThat(
            getJson(url, BILLED + "/invoices/" + formatInvoiceId(2))
                .at("/collection/count")
                .asInt())
        .isOne();
  }

  private Exchange putJob(URI url, String org, String timezone) throws Exception {
    return putJob(url, org, timezone, FEE);
  }

  private Exchange putJob(URI url, String org, String timezone, String fee) throws Exception {
    return sendRequest(
        url,
        "PUT",
        org + JOB,
        "{'cron':'0 %d,%d * * *','timezone':'%s','action':{'type':'invoice','collect':true,%s}}"
            .formatted(
                startHour.plusHours(2).getHour(), startHour.plusHours(4).getHour(), timezone, fee));
  }

  private Exchange putOneTimeJob(URI url, int hour) throws Exception {
    return sendRequest(
        url,
        "PUT",
        ONE_TIME + JOB,
        "{'run_at':'%s','action':{'type':'invoice',%s}}"
            .formatted(startHour.plusHours(hour).toInstant(), FEE));
  }

  private Exchange createInvoice(URI url, int hour) throws Exception {
    return sendRequest(
        url, "POST", BILLED + "/invoices", "{'id':'%s',%s}".formatted(formatInvoiceId(hour), FEE));
  }

  private Exchange collectInvoice(URI url) throws Exception {
    return sendRequest(url, "POST", BILLED + "/invoices/" + formatInvoiceId(2) + "/collect", "");
  }

  private void waitUntilPaid(URI url, String org, int hour) throws Exception {
    String path = org + "/invoices/" + formatInvoiceId(hour);
    waitUntil(() -> getJson(url, path).path("status").asText().equals("paid"));
  }

  private String formatInvoiceId(int hour) {
    return "fee-" + startHour.plusHours(hour).toInstant();
  }

  /** Repeats the request until its answer is final. */
  private static Exchange sendRequest(URI url, String method, String path, String singleQuoted)
      throws Exception {
    String key = UUID.randomUUID().toString();
    Exchange exchange;
    do {
      exchange = Exchange.send(url, method, path, key, singleQuoted.replace('\'', '"'));
    } while (exchange.status() >= 429);
    return exchange;
  }
}
