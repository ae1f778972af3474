package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.parseJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.emulator.admin.RequestType;
import io.orgledger.internal.store.ObjectNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
@Tag("slow")
class ImportCommandTest {
  private static final Path EXAMPLE = Path.of("../examples/migration/orgs.jsonl");
  private static final String INVOICE =
      "{'id':'i','number':5,'status':'paid','currency':'USD','created_at':'2026-01-01T00:00:00Z'}";

  private TestDeployment deployment;

  @BeforeEach
  void startStore(@TempDir Path directory) throws IOException {
    deployment = new TestDeployment(directory);
  }

  @AfterEach
  void stopDeployment() throws IOException {
    deployment.close();
  }

  @Test
  void printsTotalsAndRecognizesTheSameFileInAnotherSpelling() throws IOException {
    String text = Files.readString(EXAMPLE);
    String totals =
        """
        'conflicting_orgs':0,'bad_lines':0,'invoices':1,'jobs':1,'entries':2,'request_ids':2,
        'timers':1,'total_usage':{'api_calls':'1203','storage_gb':'12.5'},
        'unbilled_usage':{'api_calls':'203','storage_gb':'0'},'invoice_amounts':{'USD':'2000'}}""";
    String respelled = "\uFEFF" + text.replace("\n", "\r\n\r\n").replace("12.5", "'12.50'").strip();

    assertThat(expectJson(0, deployment.importText(text, "--dry-run")))
        .isEqualTo(
            parseJson("{'valid_orgs':3,'created_orgs':0,'already_imported_orgs':0," + totals));
    assertThat(expectJson(0, deployment.importText(text)))
        .isEqualTo(parseJson("{'created_orgs':3,'already_imported_orgs':0," + totals));
    assertThat(expectJson(0, deployment.importText(respelled)))
        .isEqualTo(parseJson("{'created_orgs':0,'already_imported_orgs':3," + totals));
  }

  @Test
  void continuesBillingOnlyAfterResume() throws Exception {
    Instant hourAgo = Instant.now().minus(Duration.ofHours(1));
    Instant floor = hourAgo.minus(Duration.ofDays(1));
    String text =
        Files.readString(EXAMPLE)
                .replace("2027-01-02T11:00:00Z", hourAgo.toString())
                .replace("2026-12-30", "2020-12-30")
                .replace("2027-01-01T", "2021-01-01T")
                .replace("0 0 1 * *", "0 0 1 1 *")
            + "{'org':'floor','reject_events_before':'"
            + floor
            + "'}";
    expectJson(0, deployment.importText(text));
    deployment.startReplica();

    assertThat(deployment.postEvent("initech", "e7", 1, hourAgo)).isEqualTo("duplicate");
    assertThat(deployment.postEvent("floor", "old", 1, floor.minusSeconds(60)))
        .isEqualTo("rejected");
    assertThat(deployment.postEvent("floor", "new", 1, floor.plusSeconds(60))).isEqualTo("saved");
    assertThat(deployment.postEvent("acme", "live", 1, hourAgo)).isEqualTo("saved");
    JsonNode job = deployment.requestJson("GET", "/v1/orgs/acme/jobs/monthly", "");
    assertThat(job.get("status").asText()).isEqualTo("paused");
    assertThat(job.get("next_run_at").asText()).isEqualTo("2020-12-31T23:00:00Z");

    assertThat(
            expectJson(0, deployment.runCommand("resume", "--all", "--json"))
                .get("resumed_orgs")
                .asInt())
        .isEqualTo(1);

    String path = "/v1/orgs/acme/invoices/monthly-2020-12-31T23:00:00Z";
    waitUntil(() -> deployment.requestJson("GET", path, "").has("number"));
    JsonNode invoice = deployment.requestJson("GET", path, "");
    assertThat(invoice.get("number").asInt()).isEqualTo(42);
    assertThat(invoice.get("total").asInt()).isEqualTo(300);
    assertThat(expectJson(0, deployment.importText(text)).get("already_imported_orgs").asInt())
        .isEqualTo(4);
  }

  @Test
  void treatsNullMeterAsAbsent() throws IOException {
    String line = "{'org':'acme','meters':{'m':{'total':1},'unset':null}}";
    assertThat(expectJson(0, deployment.importText(line)).get("total_usage")).hasSize(1);
  }

  @Test
  void leavesAnOrganizationWithOtherWritesUnchanged() throws Exception {
    deployment.startReplica();
    deployment.postEvent("live", "e", 7, Instant.now());
    expectJson(0, deployment.importText("{'org':'old','meters':{'m':{'total':1}}}"));

    CommandResult result =
        deployment.importText(
            "{'org':'live','meters':{'m':{'total':2}}}\n{'org':'old','meters':{'m':{'total':2}}}");

    assertThat(expectJson(1, result).get("conflicting_orgs").asInt()).isEqualTo(2);
    assertThat(result.err()).contains("line 1: org", "line 2: org", "left unchanged");
    assertThat(expectJson(0, deployment.runCommand("get", "live")).at("/meters/m/total").asInt())
        .isEqualTo(7);
    assertThat(expectJson(0, deployment.runCommand("get", "old")).at("/meters/m/total").asInt())
        .isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'org':'a','part':1}\n{'org':'a','part':2}",
        "{'org':'a','more':true}\n{'org':'a','part':2}\n{'org':'a','part':3}",
        "{'org':'a','more':true}\n{'org':'a','part':2}\n{'org':'a','part':2}",
        "{'org':'a','part':2}\n{'org':'a','part':1}",
        "{'org':'a'}\n{'org':'a','entries':{'org':'valid'},}",
        "{'org':'a'}\n{'entries':{'b':1,},'org' : '\\u0061'}",
        "{'org':'a'}\n{'part':0,'org':'a'}",
        "{'org':'a'}\n{'org':'b'}{'org':'a'}",
        "{'org':'a'}\n{'org':'b','entr{'org':'a'}",
        "{'org':'a'}\n{'entries':{'b':NaN,'c':{'org':'valid'}},'org':'a'}",
        "{'org':'7'}\n[{'org':7}]"
      })
  void importsNoFragmentOfOrganizationWithBadLine(String lines) throws IOException {
    JsonNode first = expectJson(1, deployment.importText(lines + "\n{'org':'valid'}"));
    JsonNode second = expectJson(0, deployment.importText("{'org':'valid'}"));

    assertThat(first.get("created_orgs").asInt()).isEqualTo(1);
    assertThat(second.get("already_imported_orgs").asInt()).isEqualTo(1);
  }

  @Test
  void importsNoFragmentOfOrganizationWithOverlongLine() throws IOException {
    importsNoFragmentOfOrganizationWithBadLine(
        "{'org':'a'}\n{'entries':{'b':'" + "x".repeat(33 << 20) + "'},'org':'a'}");
  }

  @Test
  void reportsEachBadLineWithItsNumberAndImportsTheRest() throws IOException {
    List<List<String>> cases =
        List.of(
            List.of("{'org':'a',", "not valid JSON"),
            List.of("[]", "one JSON object"),
            List.of("{'meters':{}}", "org is required"),
            List.of("{\0'\0o\0", "UTF-8"),
            List.of("{'org':'b','meter':{}}", "unknown member"),
            List.of("{'org':'c','meters':{'m':{'total':'1,5'}}}", "meters.m.total"),
            List.of("{'org':'d','event_ids':[{'id':'e'}]}", "event_ids[0].timestamp is required"),
            List.of("{'org':'e','invoices':[" + INVOICE + "," + INVOICE + "]}", "occurs twice"),
            List.of("{'org':'f','invoices':[" + INVOICE + "],'next_invoice_number':5}", "exceed"),
            List.of(
                "{'org':'g','invoices':[" + INVOICE.replace("}", ",'total':9}") + "]}",
                "sum of its lines"),
            List.of("{'org':'h','reject_events_before':'2999-01-01T00:00:00Z'}", "in the past"),
            List.of("{'org':'twice','entries':{'a':1}}", "several lines"),
            List.of("{'org':'gap','more':true}", "part 2 does not follow"),
            List.of("{'org':'gap','part':2,'more':true", "not valid JSON"),
            List.of("{'org':'gap','part':3}", "part 3 does not follow"),
            List.of("{'org':'twice','entries':{'b':1}}", "several lines"),
            List.of("{'org':'truncated','more':true}", "part 2 does not follow"));

    CommandResult result =
        deployment.importText(
            "{'org':'valid'}\n"
                + cases.stream().map(pair -> pair.get(0)).collect(Collectors.joining("\n")));

    JsonNode totals = expectJson(1, result);
    assertThat(totals.get("created_orgs").asInt()).isEqualTo(1);
    assertThat(totals.get("bad_lines").asInt()).isEqualTo(cases.size());
    for (int index = 0; index < cases.size(); index++) {
      String prefix = "line " + (index + 2) + ": ";
      assertThat(result.err().lines())
          .filteredOn(line -> line.startsWith(prefix))
          .singleElement()
          .asString()
          .contains(cases.get(index).get(1));
    }
    assertThat(expectJson(0, deployment.runCommand("get", "g")).get("version").asInt()).isZero();
  }

  @Test
  void refusesAnEmptyFile() throws IOException {
    CommandResult result = deployment.importText("\n");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.err()).contains("has no organization");
  }

  @Test
  void distinguishesIdsThatAreEqualAsNumbers() throws IOException {
    String line =
        "{'org':'acme','invoices':[{'id':'%s','number':%s,'status':'paid','currency':'USD','created_at':'2026-01-01T00:00:00Z'}]}";
    expectJson(0, deployment.importText(line.formatted("2026.1", "1")));

    expectJson(0, deployment.importText(line.formatted("2026.1", "'1.0'")));
    assertThat(
            expectJson(1, deployment.importText(line.formatted("2026.10", "1")))
                .get("conflicting_orgs")
                .asInt())
        .isEqualTo(1);
  }

  @Test
  void appliesTheHighestFloorAndInvoiceNumberOfAllParts() throws Exception {
    Instant now = Instant.now();
    String part =
        "{'org':'acme','part':%d,'more':%b,'reject_events_before':'%s','next_invoice_number':%d}\n";
    expectJson(
        0,
        deployment.importText(
            part.formatted(1, true, now.minusSeconds(60), 9)
                + part.formatted(2, false, now.minusSeconds(86_400), 5)));
    deployment.startReplica();

    assertThat(deployment.postEvent("acme", "e", 1, now.minusSeconds(3600))).isEqualTo("rejected");
    assertThat(
            deployment
                .requestJson("POST", "/v1/orgs/acme/invoices", "{'id':'i','currency':'USD'}")
                .get("number")
                .asInt())
        .isEqualTo(9);
  }

  @Test
  void resumesAfterTheStoreStopsAnswering() throws IOException {
    String text =
        IntStream.range(0, 40)
            .mapToObj("{'org':'org-%d','meters':{'m':{'total':1}}}\n"::formatted)
            .collect(Collectors.joining());
    var admin = deployment.emulator.createAdminClient();
    // Covers the import's probe too, since a failure of the head alone is no outage.
    String hashPrefix = ObjectNames.getHeadName("org-20").replaceFirst("-.*", "");
    admin.addFault(
        FaultRule.of(FaultRule.Action.ERROR)
            .withMethod(RequestType.PUT)
            .withNamePattern(".*" + Pattern.quote(hashPrefix)));

    CommandResult interrupted = deployment.importText(text, "--timeout=3s", "--concurrency=4");
    admin.clearFaults();
    JsonNode totals = expectJson(0, deployment.importText(text));

    assertThat(interrupted.exitCode()).isEqualTo(1);
    assertThat(interrupted.err()).contains("again to resume");
    assertThat(totals.get("already_imported_orgs").asInt()).isBetween(1, 39);
    assertThat(totals.at("/total_usage/m").asInt()).isEqualTo(40);
  }
}
