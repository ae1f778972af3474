package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.parseJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.Empty;
import io.orgledger.api.PastPoint;
import io.orgledger.api.Replica;
import io.orgledger.internal.direct.DirectHistoryReader;
import io.orgledger.internal.direct.StoreWorkers;
import io.orgledger.ledger.Organizations;
import io.orgledger.ledger.entry.Entries;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.webhook.WebhookHandler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class HistoryCommandsTest {
  private static final String ADMIN_FLAG = "--admin-token=test-admin-token";
  private final Instant time = Instant.now().truncatedTo(ChronoUnit.HOURS);

  @TempDir Path directory;
  private TestDeployment deployment;

  @BeforeEach
  void startDeployment() throws IOException {
    deployment = new TestDeployment(directory);
    deployment.startReplica(
        WebhookHandler.UNCONFIGURED, Replica.newBuilder().setAdminToken("test-admin-token"));
  }

  @AfterEach
  void closeDeployment() throws IOException {
    deployment.close();
  }

  private void putEntries(String key, int first, int count, String value) throws Exception {
    String operations =
        IntStream.range(first, first + count)
            .mapToObj(index -> "{'type':'put','name':'n%d','value':%s}".formatted(index, value))
            .collect(Collectors.joining(","));
    deployment.requestJson(
        "POST", "/v1/orgs/acme/transactions", key, "{'operations':[" + operations + "]}");
  }

  @Test
  void restoreShowsAndAppliesTheDifference() throws Exception {
    deployment.postEvent("acme", "e1", 1, time);
    putEntries("good", 0, 1, "1");
    String at =
        "--at="
            + deployment
                .requestJson("GET", "/v1/orgs/acme/changes", "")
                .at("/changes/1/time")
                .asText();
    deployment.postEvent("acme", "e2", 2, time);
    putEntries("bad", 0, 2, "7");

    JsonNode preview =
        expectJson(0, deployment.runCommand("restore", at, "--dry-run", "--json", "acme"));
    CommandResult restore =
        deployment.runCommand("restore", at, ADMIN_FLAG, "--json", "acme", "typo");

    assertThat(preview)
        .isEqualTo(
            parseJson(
                """
                {'org':'acme','status':'dry_run','round':1,'version':4,'restored_version':2,
                 'undone_writes':2,'meters':[{'name':'m','current':'3','restored':'1'}],
                 'invoices':[],'jobs':[],'kept_invoices':[],
                 'entries':[{'name':'n0','current':'7','restored':'1'},
                            {'name':'n1','current':'7','restored':null}]}
                """));
    assertThat(expectJson(1, restore).get("version").asInt()).isEqualTo(5);
    assertThat(restore.err()).contains("typo: not_found");
    assertThat(deployment.requestJson("GET", "/v1/orgs/acme/entries", "").get("entries"))
        .isEqualTo(parseJson("[{'name':'n0','value':1,'entry_version':2}]"));
    assertThat(deployment.postEvent("acme", "e2", 2, time)).isEqualTo("saved");
    assertThat(deployment.postEvent("acme", "e1", 1, time)).isEqualTo("duplicate");
  }

  @Test
  void refusedRestoreChangesNothing() throws Exception {
    deployment.postEvent("acme", "e1", 1, time);

    assertThat(deployment.runCommand("restore", "--at-version=0", "acme").err())
        .contains("--admin-token is required");
    assertThat(
            deployment
                .runCommand("restore", "--at-version=0", "--admin-token=x", "acme")
                .exitCode())
        .isOne();
    assertThat(
            deployment.runCommand("restore", "--at=2020-01-01T00:00:00Z", ADMIN_FLAG, "acme").err())
        .contains("history_unavailable", "before the retention");
    assertThat(
            deployment.runCommand("restore", "--at=2999-01-01T00:00:00Z", ADMIN_FLAG, "acme").err())
        .contains("must be in the past");
    assertThat(deployment.requestJson("GET", "/v1/orgs/acme/usage", "").get("version").asInt())
        .isOne();
  }

  @Test
  void pastReadBeyondTheMemoryLimitCollectsOnlyWhatItReads() throws Exception {
    deployment.postEvent("acme", "e1", 1, time);
    putEntries("first", 0, 1, "1");
    putEntries("second", 0, 200, "2");
    deployment.postEvent("acme", "e2", 2, time);
    PastPoint point = PastPoint.ofVersion(2);

    try (var history =
        new DirectHistoryReader(
            () -> StoreWorkers.open(deployment.getLocation(), DirectHistoryReader.SETTINGS, false),
            /* maxReadBytes= */ 10_000)) {
      assertThat(
              history
                  .queryAt("acme", point, Usage.READ, Empty.INSTANCE)
                  .join()
                  .value()
                  .getTotal("m"))
          .isOne();
      assertThat(history.queryAt("acme", point, Entries.GET, "n0").join().value().getValueJson())
          .isEqualTo("1");
      assertThat(
              history
                  .queryAt("acme", point, Organizations.IS_PAUSED, Empty.INSTANCE)
                  .join()
                  .version())
          .isEqualTo(2);
      assertThatThrownBy(
              () -> history.queryAt("acme", point, Entries.READ_ALL, Empty.INSTANCE).join())
          .hasMessageContaining("exceed 10000 bytes");
    }
  }

  @Test
  void restorePlanBeyondTheMemoryLimitIsCompleteOrRefused() throws Exception {
    String largeValue = "'" + "x".repeat(1 << 20) + "'";
    for (String value : List.of(largeValue, "1")) {
      for (int first = 0; first < 21; first += 3) {
        putEntries(value.length() + "-" + first, first, 3, value);
      }
    }

    try (var history =
        new DirectHistoryReader(
            () -> StoreWorkers.open(deployment.getLocation(), DirectHistoryReader.SETTINGS, false),
            /* maxReadBytes= */ 10_000)) {
      assertThat(history.planRestore("acme", PastPoint.ofVersion(11)).join().entries()).hasSize(9);
      assertThatThrownBy(() -> history.planRestore("acme", PastPoint.ofVersion(7)).join())
          .hasMessageContaining("have changed since that point exceed");
    }
  }

  private List<String> exportChanges(String name, String... flags) throws IOException {
    Path file = directory.resolve(name);
    List<String> arguments = new ArrayList<>(List.of("export", "--format=changes", "--json"));
    arguments.addAll(List.of(flags));
    arguments.add(file.toString());
    expectJson(0, deployment.runCommand(arguments.toArray(String[]::new)));
    List<String> changes = new ArrayList<>();
    for (String line : Files.readAllLines(file)) {
      JsonNode change = ReplicaApi.MAPPER.readTree(line);
      changes.add(change.get("org").asText() + change.get("version"));
    }
    return changes;
  }

  @Test
  void partitionedExportsRepeatNoRecordedInvoice() throws Exception {
    List<String> orgs = IntStream.range(0, 8).mapToObj(index -> "org" + index + "-").toList();
    for (String org : orgs) {
      deployment.requestJson(
          "POST",
          "/v1/orgs/" + org + "/invoices",
          "first",
          "{'id':'first','currency':'USD','lines':[{'amount':7}]}");
    }

    List<String> changes = new ArrayList<>(exportChanges("first.jsonl", "--partition=1/2"));
    changes.addAll(exportChanges("second.jsonl", "--partition=2/2"));

    assertThat(changes)
        .containsExactlyInAnyOrderElementsOf(orgs.stream().map(org -> org + 1).toList());
  }

  @Test
  void exportsOfChangesContinueEachOther() throws Exception {
    deployment.postEvent("a", "e1", 1, time);
    deployment.postEvent("b", "e1", 1, time);
    deployment.postEvent("a", "e2", 1, time);
    assertThat(exportChanges("first.jsonl"))
        .containsExactlyInAnyOrder("a1", "a2", "b1")
        .containsSubsequence("a1", "a2");
    deployment.postEvent("b", "e2", 1, time);
    String since = "--since=" + directory.resolve("first.jsonl.manifest");

    assertThat(exportChanges("second.jsonl", since)).containsExactly("b2");
    String third = directory.resolve("third.jsonl").toString();
    assertThat(
            deployment
                .runCommand("export", "--format=changes", "--partition=1/2", since, third)
                .err())
        .contains("is for partition 1/1");
    assertThat(deployment.runCommand("export", since, third).err())
        .contains("needs --format changes");
  }
}
