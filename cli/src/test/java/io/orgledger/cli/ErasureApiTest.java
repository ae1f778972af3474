package io.orgledger.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.SavedRequest;
import io.orgledger.harness.ZstdFrames;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Erases an organization over HTTP, and searches answers, exports and the bucket for a marker. */
@Timeout(120)
@Tag("slow")
class ErasureApiTest {
  private static final String MARKER = "Mallory-Marker";
  private static final String ORG = "/v1/orgs/acme";
  private static final String INVOICE =
      "{'id':'i','currency':'USD','metadata':{'name':'" + MARKER + "'}}";
  private static final String REJECTED_PATH = ORG + "/invoices/" + MARKER + "/pay";
  private static final Pattern OBJECT_KEY = Pattern.compile("<Key>([^<]+)</Key>");
  private static final Pattern BASE64_VALUE =
      Pattern.compile("\"(?:value|result|input|message)\":\"([^\"]*)\"");
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  private final Instant eventTime = Instant.now();

  @TempDir Path directory;
  @AutoClose TestDeployment source;

  @BeforeEach
  void writeContent() throws Exception {
    source = new TestDeployment(directory.resolve("source"));
    source.startReplica();
    assertThat(source.postEvent("acme", "e", 1, eventTime)).isEqualTo("saved");
    assertThat(source.sendRequest("POST", ORG + "/invoices", INVOICE)).contains(MARKER);
    assertThat(source.sendRequest("POST", REJECTED_PATH, "")).contains(MARKER);
    // Enough for log runs, checkpoints, and pages of entries and of results.
    for (int index = 0; index < 12; index++) {
      String job =
          "{'run_at':'2099-01-01T00:00:00Z','action':{'type':'webhook','payload':'%s'}}"
              .formatted(MARKER.repeat(5000));
      assertThat(source.sendRequest("PUT", ORG + "/jobs/j" + index, job)).contains(MARKER);
    }
    source.sendRequest("POST", "/v1/orgs/other/invoices", INVOICE.replace(MARKER, "kept"));
  }

  private List<String> listObjectsWithMarker() throws IOException, InterruptedException {
    List<String> names = new ArrayList<>();
    Matcher keys = OBJECT_KEY.matcher(readBucket("?list-type=2"));
    while (keys.find()) {
      if (readBucket("/" + keys.group(1)).contains(MARKER)) {
        names.add(keys.group(1));
      }
    }
    return names;
  }

  private String readBucket(String path) throws IOException, InterruptedException {
    URI uri = source.emulator.getEndpoint().resolve("/ledger" + path);
    byte[] body =
        HTTP.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofByteArray())
            .body();
    return new String(ZstdFrames.expandFrames(body), ISO_8859_1);
  }

  private void assertRetriesAreErased(TestDeployment deployment) throws Exception {
    JsonNode applied = deployment.requestJson("POST", ORG + "/invoices", INVOICE);
    assertThat(applied.path("status").asInt()).as("%s", applied).isEqualTo(410);
    assertThat(applied.path("code").asText()).isEqualTo("erased");
    assertThat(applied.path("version").asInt()).isEqualTo(2);
    JsonNode rejected = deployment.requestJson("POST", REJECTED_PATH, "");
    assertThat(rejected.path("status").asInt()).isEqualTo(409);
    assertThat(rejected.path("code").asText()).isEqualTo("erased");
    assertThat(List.of(applied, rejected).toString()).doesNotContain(MARKER);
    assertThat(deployment.postEvent("acme", "e", 1, eventTime)).isEqualTo("rejected");
    assertThat(deployment.postEvent("acme", "e", 2, eventTime))
        .as("a wrong guess of the erased quantity")
        .isEqualTo("rejected");
    assertThat(deployment.postEvent("acme", "e", 1, eventTime.plusSeconds(1)))
        .isEqualTo("rejected");
    assertThat(deployment.requestJson("POST", ORG + "/invoices", INVOICE.replace(MARKER, "guess")))
        .isEqualTo(applied);
    assertThat(deployment.requestJson("GET", ORG + "/invoices", "").get("invoices")).isEmpty();
  }

  @Test
  void exportsNoHashOfAnErasedRequest() throws Exception {
    long erasureVersion = source.requestJson("DELETE", ORG, "").get("version").asLong();
    Path backup = directory.resolve("hashes.jsonl");
    TestDeployment.expectJson(0, source.runCommand("export", "--json", backup.toString()));

    List<String> hashes = new ArrayList<>();
    for (String line : Files.readAllLines(backup)) {
      JsonNode part = ReplicaApi.MAPPER.readTree(line);
      if (part.path("org").asText().equals("acme")) {
        part.findParents("request").stream()
            .filter(request -> request.get("version").asLong() < erasureVersion)
            .forEach(request -> hashes.add(request.get("hash").asText()));
      }
    }
    assertThat(hashes).hasSize(15).containsOnly(HexFormat.of().toHexDigits(SavedRequest.ANY_HASH));
  }

  @Test
  void answersTheRetryOfAnEarlierErasureAsErasedAndKeepsLaterWrites() throws Exception {
    long firstVersion = source.requestJson("DELETE", ORG, "first", "").get("version").asLong();
    source.requestJson("DELETE", ORG, "second", "");
    source.postEvent("acme", "later", 5, eventTime);

    JsonNode retry = source.requestJson("DELETE", ORG, "first", "");

    assertThat(retry.get("code").asText()).isEqualTo("erased");
    assertThat(retry.get("version").asLong()).isEqualTo(firstVersion);
    assertThat(source.requestJson("GET", ORG + "/usage", "").at("/meters/m/total").asInt())
        .isEqualTo(5);
  }

  @Test
  void leavesNoContentInTheBucketOnceComplete() throws Exception {
    assertThat(listObjectsWithMarker())
        .anyMatch(name -> name.contains("/pages/"))
        .anyMatch(name -> name.contains("/logs/"));
    assertThat(source.requestJson("GET", ORG + "/erasure", "").get("code").asText())
        .isEqualTo("not_found");

    long version = source.requestJson("DELETE", ORG, "").get("version").asLong();
    assertRetriesAreErased(source);
    TestDeployment.waitUntil(
        () -> source.requestJson("GET", ORG + "/erasure", "").hasNonNull("completed_at"));

    assertThat(listObjectsWithMarker()).isEmpty();
    JsonNode erasure = source.requestJson("GET", ORG + "/erasure", "");
    assertThat(erasure.get("status").asText()).isEqualTo("complete");
    assertThat(erasure.get("erasure_version").asLong()).isEqualTo(version);
    assertThat(erasure.get("version").asLong()).isEqualTo(version);
    assertRetriesAreErased(source);
    assertThat(source.sendRequest("GET", "/v1/orgs/other/invoices/i", "")).contains("kept");
    assertThat(source.runCommand("fsck").exitCode()).isZero();
  }

  @Test
  void exportsNoContentAndRestoresTheErasure() throws Exception {
    source.requestJson("DELETE", ORG, "");
    Path file = directory.resolve("export.jsonl");

    assertThat(source.runCommand("export", file.toString()).exitCode()).isZero();

    assertThat(BASE64_VALUE.matcher(Files.readString(file)).results())
        .map(match -> new String(Base64.getDecoder().decode(match.group(1)), ISO_8859_1))
        .anyMatch(value -> value.contains("kept"))
        .noneMatch(value -> value.contains(MARKER));
    try (TestDeployment target = new TestDeployment(directory.resolve("target"))) {
      assertThat(target.runCommand("import", file.toString()).exitCode()).isZero();
      target.startReplica();
      assertRetriesAreErased(target);
      assertThat(target.requestJson("GET", ORG + "/erasure", "").get("status").asText())
          .isEqualTo("complete");
    }
  }
}
