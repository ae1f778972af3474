package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.Empty;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.WriteResult;
import io.orgledger.ledger.Ledger;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.proto.EntryOperation;
import io.orgledger.ledger.proto.TransactionRequest;
import io.orgledger.ledger.usage.Usage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
@Tag("slow")
class RestoredRoundTest {
  @TempDir Path directory;

  @Test
  void restoredAndNewKeysStartAboveEveryRoundOfTheSource() throws Exception {
    Path backup = directory.resolve("backup.jsonl");
    try (var source = new TestDeployment(directory.resolve("source"));
        var target = new TestDeployment(directory.resolve("target"))) {
      expectJson(0, source.importText("{'org':'imported'}"));
      source.startReplica();
      source.postEvent("exported", "e", 1, Instant.now());
      expectJson(0, source.runCommand("export", "--json", backup.toString()));
      source.postEvent("created-later", "e", 1, Instant.now());
      assertThat(readRound(source, "created-later")).as("a migration sets no floor").isEqualTo(1);
      long highestRound = readRound(source, "imported");

      expectJson(0, target.runCommand("import", "--json", backup.toString()));
      target.startReplica();
      target.postEvent("created-later", "e", 1, Instant.now());

      for (String org : new String[] {"imported", "exported", "created-later"}) {
        assertThat(readRound(target, org)).as(org).isGreaterThan(highestRound);
      }
    }
  }

  @Test
  void restoreKeepsRoundAndSubmissionTagOfEachRequestId() throws Exception {
    Path backup = directory.resolve("backup.jsonl");
    Path secondBackup = directory.resolve("second.jsonl");
    TransactionRequest request =
        TransactionRequest.newBuilder()
            .addOperations(EntryOperation.newBuilder().setName("name").setPutJson("1"))
            .build();
    try (var source = new TestDeployment(directory.resolve("source"));
        var target = new TestDeployment(directory.resolve("target"))) {
      for (int round = 1; round <= 2; round++) {
        try (Replica replica = startReplica(source)) {
          replica.submit("acme", RequestId.of("id-" + round), Transactions.APPLY, request).join();
        }
      }
      expectJson(0, source.runCommand("export", "--json", backup.toString()));

      expectJson(0, target.runCommand("import", "--json", backup.toString()));

      expectJson(0, target.runCommand("export", "--json", secondBackup.toString()));
      assertThat(listSubmissionTags(secondBackup)).hasSize(2).isEqualTo(listSubmissionTags(backup));
      try (Replica replica = startReplica(target)) {
        for (int round = 1; round <= 2; round++) {
          WriteResult<?> retry =
              replica
                  .submit("acme", RequestId.of("id-" + round), Transactions.APPLY, request)
                  .join();
          assertThat(retry.status()).isEqualTo(WriteResult.Status.DUPLICATE);
          assertThat(retry.round()).isEqualTo(round);
        }
      }
    }
  }

  private static List<String> listSubmissionTags(Path backup) throws Exception {
    return Pattern.compile("\"submission\":[0-9]+")
        .matcher(Files.readString(backup))
        .results()
        .map(MatchResult::group)
        .sorted()
        .toList();
  }

  @Test
  void roundsAbove2To40SurvivePagesHandoffsAndDuplicates() throws Exception {
    String largeJson = "\"" + "x".repeat(1 << 20) + "\"";
    TransactionRequest request =
        TransactionRequest.newBuilder()
            .addOperations(EntryOperation.newBuilder().setName("large").setPutJson(largeJson))
            .build();
    RequestId requestId = RequestId.of("large");
    try (var deployment = new TestDeployment(directory)) {
      expectJson(0, deployment.importText("{'org':'acme'}"));
      WriteResult<?> saved;
      try (Replica first = startReplica(deployment)) {
        saved = first.submit("acme", requestId, Transactions.APPLY, request).join();
      }
      assertThat(saved.round()).isGreaterThan(1L << 40);

      try (Replica second = startReplica(deployment)) {
        assertThat(second.submit("acme", requestId, Transactions.APPLY, request).join().round())
            .isEqualTo(saved.round());
        assertThat(second.query("acme", Usage.READ, Empty.INSTANCE).join().round())
            .isEqualTo(saved.round() + 1);
      }

      JsonNode report = expectJson(0, deployment.runCommand("fsck", "--json", "--collect"));
      assertThat(report.get("page_count").asInt()).isPositive();
      JsonNode stored = expectJson(0, deployment.runCommand("get", "acme", "--entries"));
      assertThat(stored.get("round").asLong()).isEqualTo(saved.round() + 1);
      assertThat(stored.at("/entries/0/value").toString()).isEqualTo(largeJson);
    }
  }

  private static Replica startReplica(TestDeployment deployment) {
    Replica replica =
        Replica.newBuilder()
            .setStore(deployment.getLocation())
            .addApplication(Ledger.newApplication())
            .build();
    replica.start();
    return replica;
  }

  private static long readRound(TestDeployment deployment, String org) throws Exception {
    return deployment.requestJson("GET", "/v1/orgs/" + org + "/usage", "").get("round").asLong();
  }
}
