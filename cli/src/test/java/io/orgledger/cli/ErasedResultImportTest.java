package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Imports a format 1 export in which only a stored answer shows an erasure. */
@Timeout(60)
@Tag("slow")
class ErasedResultImportTest extends RestoreFixture {
  private static final String LEDGER_PREFIX = "\0orgledger/ledger/";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "POST | /v1/orgs/acme/invoices | {'id':'i','currency':'USD','lines':[{'amount':5}]}",
        "PUT | /v1/orgs/acme/jobs/j | {'cron':'@monthly','action':{'type':'webhook','payload':5}}"
      })
  void omitsAnswerWhoseSubjectIsErased(String method, String path, String body) throws Exception {
    source.startReplica();
    source.sendRequest(method, path, body);
    exportSource();
    Files.writeString(backup, convertToErasedFormat1Line(Files.readAllLines(backup).get(0)));

    expectJson(0, importBackup("--allow-unverified"));

    Path restored = directory.resolve("restored.jsonl");
    expectJson(0, target.runCommand("export", "--json", restored.toString()));
    assertThat(restored).content().contains("\"request\"").doesNotContain("\"result\"");
    target.startReplica();
    assertThat(target.requestJson(method, path, body).path("status").asInt()).isEqualTo(410);
    assertThat(target.requestJson(method, path, body.replace('5', '6')).path("code").asText())
        .isEqualTo("id_conflict");
  }

  /** An erasure of format 1 kept only the request ids and the invoice number. */
  private static String convertToErasedFormat1Line(String text) throws Exception {
    ObjectNode line = (ObjectNode) ReplicaApi.MAPPER.readTree(text);
    line.remove("checksum");
    JsonNode items = line.at("/snapshot/items");
    ArrayNode keptItems =
        ((ObjectNode) line.get("snapshot")).put("format", 1).put("version", 3).putArray("items");
    for (JsonNode item : items) {
      if (item.has("request")) {
        keptItems.add(item);
      } else if (item.path("entry").asText().equals(LEDGER_PREFIX + "N")) {
        keptItems.add(((ObjectNode) item).put("entry", "N"));
      }
    }
    return line + "\n";
  }
}
