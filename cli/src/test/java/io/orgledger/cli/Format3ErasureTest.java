package io.orgledger.cli;

import static io.orgledger.cli.FleetRecording.getJson;
import static io.orgledger.cli.ReleaseFixture.CURRENT;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.cli.FleetRecording.Exchange;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.harness.ZstdFrames;
import io.orgledger.testkit.cluster.ServerProcess;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** The erasure of an organization whose transfer release 0.3.0 has recorded. */
@Tag("slow")
@Timeout(300)
@EnabledIfSystemProperty(named = "format3.distribution", matches = ".+")
class Format3ErasureTest {
  private static final String FORMAT_3 = "format3";
  private static final String ENTRY_NAME = "personal-data";
  private static final String ERASED_NAME = "objects with the name of the erased entry";

  @Test
  @ExpectedFailure(message = ERASED_NAME)
  void removesEntryNameOfSenderFromHistoryOfReceiver(@TempDir Path directory) throws Exception {
    try (var fixture = new ReleaseFixture(directory.resolve("cluster"))) {
      Path migration = directory.resolve("migration.jsonl");
      Files.writeString(
          migration,
          """
          {"org":"payer","entries":{"%s":100}}
          {"org":"payee","entries":{"credit":0}}
          """
              .formatted(ENTRY_NAME));
      fixture.expectSuccess(FORMAT_3, "import", migration.toString());
      ServerProcess oldReplica = fixture.startReplica(FORMAT_3, "old", "--transfers");
      completeTransfer(oldReplica.getUrl());
      oldReplica.kill();
      URI url = fixture.startReplica(CURRENT, "upgraded", "--transfers").getUrl();

      Exchange erasure = Exchange.send(url, "DELETE", "/v1/orgs/payer", "erase", "");
      assertThat(erasure.status()).as("%s", erasure.answer()).isBetween(200, 299);
      waitUntil(() -> getJson(url, "/v1/orgs/payer/erasure").hasNonNull("completed_at"));

      assertThat(listObjectsWithName(fixture)).as(ERASED_NAME).isEmpty();
    }
  }

  private static void completeTransfer(URI url) throws Exception {
    String body =
        "{'from':{'org':'payer','name':'%s'},'to':{'org':'payee','name':'credit'},'amount':1}"
            .formatted(ENTRY_NAME)
            .replace('\'', '"');
    Exchange transfer = Exchange.send(url, "POST", "/v1/transfers", "transfer", body);
    assertThat(transfer.status()).as("%s", transfer.answer()).isEqualTo(202);
    waitUntil(
        () ->
            getJson(url, "/v1/orgs/payer/transfers/1")
                .required("status")
                .asText()
                .equals("completed"));
  }

  private static List<String> listObjectsWithName(ReleaseFixture fixture) {
    return fixture.readBucket().entrySet().stream()
        .filter(
            object ->
                new String(ZstdFrames.expandFrames(object.getValue().toByteArray()), ISO_8859_1)
                    .contains(ENTRY_NAME))
        .map(Map.Entry::getKey)
        .toList();
  }
}
