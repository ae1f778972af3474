package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.emulator.admin.RequestType;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.store.ObjectNames;
import java.io.IOException;
import java.nio.file.Files;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The steps of "Restore from an export" in docs/recovery.md. */
@Timeout(60)
@Tag("slow")
class RestoreProcedureTest extends RestoreFixture {
  private static final String ORG = "/v1/orgs/acme";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runsNoRepeatedJobBeforeTheResume(boolean isErased) throws Exception {
    Instant now = Instant.now();
    source.startReplica();
    source.postEvent("acme", "exported", 0, now);
    exportSource();
    expectJson(0, importBackup());
    target.startReplica();

    if (isErased) {
      target.sendRequest("DELETE", ORG, "");
    }
    target.sendRequest(
        "PUT",
        ORG + "/jobs/j",
        "{'run_at':'%s','action':{'type':'invoice','currency':'USD','usage':{'unit_prices':{'m':1}}}}"
            .formatted(now));
    assertThat(target.requestJson("GET", ORG + "/jobs/j", "").get("status").asText())
        .isEqualTo("paused");
    target.postEvent("acme", "resent", 100, now.minusSeconds(3600));
    expectJson(0, target.runCommand("resume", "--json", "--all"));

    waitUntil(() -> !target.requestJson("GET", ORG + "/invoices", "").get("invoices").isEmpty());
    assertThat(target.requestJson("GET", ORG + "/invoices", "").at("/invoices/0/total").asInt())
        .isEqualTo(100);
  }

  @Test
  void billsARunThatIsTooOldForAnEventOnce() throws Exception {
    source.startReplica();
    source.postEvent("acme", "exported", 0, Instant.now());
    exportSource();
    expectJson(0, importBackup());
    target.startReplica();
    Instant runTime = Instant.now().minus(Duration.ofDays(40));
    Instant eventTime = Instant.now().minus(Duration.ofDays(34));
    String invoice = "{'id':'%s','currency':'USD','usage':{'before':'%s','unit_prices':{'m':1}}}";
    Instant periodEnd = Instant.now().minus(Duration.ofDays(1));

    target.sendRequest(
        "PUT",
        ORG + "/jobs/j",
        "{'run_at':'%s','action':{'type':'event','meter':'m','quantity':5}}".formatted(runTime));
    target.postEvent("acme", "run", 5, eventTime);
    JsonNode recreated =
        target.requestJson(
            "POST", ORG + "/invoices", "first", invoice.formatted("first", periodEnd));
    target.postEvent("acme", "offset", -5, eventTime);
    expectJson(0, target.runCommand("resume", "--json", "--all"));
    waitUntil(() -> target.requestJson("GET", ORG + "/jobs/j", "").get("run_count").asInt() == 1);
    JsonNode next =
        target.requestJson("POST", ORG + "/invoices", "next", invoice.formatted("next", periodEnd));

    assertThat(recreated.get("total").asInt()).isEqualTo(5);
    assertThat(next.get("total").asInt()).isZero();
  }

  @Test
  void keepsTheWritesAfterAnErasureThatIsInTheBackup() throws Exception {
    source.startReplica();
    source.sendRequest("DELETE", ORG, "");
    source.postEvent("acme", "e", 50, Instant.now());
    exportSource();
    expectJson(0, importBackup());
    target.startReplica();

    assertThat(target.requestJson("DELETE", ORG, "").get("version").asInt()).isEqualTo(1);

    assertThat(target.requestJson("GET", ORG + "/usage", "").at("/meters/m/total").asInt())
        .isEqualTo(50);
  }

  @Test
  void repeatsTheRestoreOfRejectionsAfterAWrite() throws Exception {
    source.startReplica();
    source.sendRequest("POST", ORG + "/invoices/i/pay", "");
    exportSource();
    expectJson(0, importBackup());
    target.startReplica();
    target.postEvent("acme", "e", 1, Instant.now());

    assertThat(expectJson(0, importBackup()).get("already_imported_orgs").asInt()).isEqualTo(1);
  }

  @Test
  void refusesAnExportWithAnAddedMigrationLine() throws IOException {
    expectJson(0, source.importText("{'org':'acme'}"));
    exportSource();

    CommandResult result = target.importText("{'org':'added'}\n" + Files.readString(backup));

    assertThat(result.err()).contains("line 1: the line has no checksum", "nothing was imported");
  }

  @Test
  void exportsTheOtherOrganizationsWhileOneObjectFails() throws IOException {
    expectJson(0, source.importText("{'org':'acme'}\n{'org':'globex'}"));
    var admin = source.emulator.createAdminClient();
    long faultId =
        admin.addFault(
            FaultRule.of(FaultRule.Action.ERROR).withNamePattern(ObjectNames.getHeadName("acme")));

    JsonNode totals =
        expectJson(1, source.runCommand("export", "--json", "--timeout=4s", backup.toString()));

    assertThat(totals.path("exported_orgs").asInt()).isEqualTo(1);
    assertThat(importBackup().err()).contains("the export is incomplete");
    admin.removeFault(faultId);
    expectJson(0, source.runCommand("export", "--json", "--resume", backup.toString()));
    assertThat(expectJson(0, importBackup()).get("created_orgs").asInt()).isEqualTo(2);
    assertThat(source.runCommand("export", "--resume", backup.toString()).err())
        .contains("already exists");
  }

  @Test
  void importsTheOtherOrganizationsWhilePutsOfOneHeadFail() throws IOException {
    JsonNode totals = expectJson(1, importWithFailingPuts(ObjectNames.getHeadName("acme")));

    assertThat(totals.path("created_orgs").asInt()).isEqualTo(2);
    assertThat(totals.path("unreadable_orgs").asInt()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {ObjectNames.HEAD_PREFIX, ObjectNames.PAUSE_MARKER_PREFIX})
  void stopsTheImportWhileAllPutsOfAPrefixFail(String prefix) throws IOException {
    var result = importWithFailingPuts(prefix);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.err()).containsOnlyOnce("no usable answer");
  }

  private CommandResult importWithFailingPuts(String namePattern) throws IOException {
    expectJson(0, source.importText("{'org':'acme'}\n{'org':'globex'}\n{'org':'initech'}"));
    exportSource();
    target
        .emulator
        .createAdminClient()
        .addFault(
            FaultRule.of(FaultRule.Action.ERROR)
                .withMethod(RequestType.PUT)
                .withNamePattern(namePattern));
    return target.runCommand(
        "import", "--json", "--timeout=3s", "--concurrency=1", backup.toString());
  }

  @Test
  void stopsOnlyTheFirstExportWhileStoredHeadsFail() throws IOException {
    expectJson(
        0,
        source.importText(
            IntStream.range(0, 12)
                .mapToObj(index -> "{'org':'org" + index + "'}\n")
                .collect(joining())));
    // The base64 prefix of these names does not match the probe's name.
    source
        .emulator
        .createAdminClient()
        .addFault(
            FaultRule.of(FaultRule.Action.ERROR)
                .withMethod(RequestType.GET)
                .withNamePattern("heads/.*-b3Jn[\\w-]+$"));

    assertThat(source.runCommand("export", "--timeout=4s", backup.toString()).err())
        .contains("10 consecutive organizations timed out; continue with --resume");
    assertThat(backup).doesNotExist();

    JsonNode resumed =
        expectJson(
            1,
            source.runCommand("export", "--json", "--resume", "--timeout=4s", backup.toString()));
    assertThat(resumed.get("unreadable_orgs").asInt()).isEqualTo(12);
  }

  @Test
  void stopsTheExportWhileAllHeadsFail() throws IOException {
    expectJson(0, source.importText("{'org':'acme'}"));
    source
        .emulator
        .createAdminClient()
        .addFault(
            FaultRule.of(FaultRule.Action.ERROR)
                .withMethod(RequestType.GET)
                .withNamePattern("heads/"));

    assertThat(source.runCommand("export", "--timeout=1s", backup.toString()).exitCode())
        .isEqualTo(1);
    assertThat(backup).doesNotExist();
  }

  @Test
  void refusesAFormat1ExportWithMissingLines() throws IOException {
    assertThat(importFormat1Org("ledger").exitCode())
        .as("the exit code without the other lines")
        .isEqualTo(1);
  }

  @Test
  @ExpectedFailure(message = "the id that format 1 sends")
  void repeatsTheWebhookIdOfFormat1() throws Exception {
    expectJson(0, importFormat1Org("erased", "--allow-unverified"));
    target.startReplica();
    String cause = "6 erasedinvoice " + createInvoice(target, "erased", "i") + " 1 i";
    target.sendRequest("POST", "/v1/orgs/erased/invoices/i/collect", "");

    byte[] digest = MessageDigest.getInstance("SHA-256").digest(cause.getBytes(UTF_8));
    assertThat(
            target
                .requestJson("GET", "/v1/orgs/erased/deliveries", "")
                .get("deliveries")
                .get(0)
                .get("id")
                .asText())
        .as("the id that format 1 sends")
        .isEqualTo("msg_" + HexFormat.of().formatHex(digest, 0, 16));
  }

  private CommandResult importFormat1Org(String org, String... flags) throws IOException {
    Files.write(
        backup,
        Files.readAllLines(DamagedExportTest.FORMAT_1_EXPORT).stream()
            .filter(line -> line.startsWith("{\"org\":\"" + org))
            .toList());
    return importBackup(flags);
  }

  private static int createInvoice(TestDeployment deployment, String org, String id)
      throws Exception {
    return deployment
        .requestJson(
            "POST",
            "/v1/orgs/" + org + "/invoices",
            "{'id':'" + id + "','currency':'USD','lines':[{'amount':5}]}")
        .get("number")
        .asInt();
  }
}
