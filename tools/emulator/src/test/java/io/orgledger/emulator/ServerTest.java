package io.orgledger.emulator;

import static io.orgledger.emulator.HttpConnection.BUCKET;
import static io.orgledger.emulator.TestSupport.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.emulator.HttpConnection.Response;
import io.orgledger.emulator.admin.AdminClient;
import io.orgledger.emulator.admin.Behavior;
import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.emulator.admin.FaultRule.Action;
import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.emulator.admin.LatencyModel.Lognormal;
import io.orgledger.emulator.admin.RequestHistory;
import io.orgledger.emulator.admin.RequestType;
import io.orgledger.emulator.admin.ServiceLimits;
import io.orgledger.emulator.admin.Stats;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Concurrency, faults, simulated latency and statistics, over plain HTTP. */
@Tag("slow")
class ServerTest {
  private static final byte[] NO_BODY = new byte[0];
  private static final String OBJECT_URI = "/" + BUCKET + "/a";

  @TempDir Path dataDirectory;
  private Emulator emulator;
  private AdminClient admin;
  private HttpConnection connection;

  @BeforeEach
  void startEmulator() throws IOException {
    emulator = Emulator.start(new EmulatorOptions(dataDirectory, BUCKET).setStatsPrefix("app"));
    admin = emulator.createAdminClient();
    connection = openConnection();
  }

  @AfterEach
  void stopEmulator() throws IOException {
    connection.close();
    emulator.close();
  }

  private HttpConnection openConnection() throws IOException {
    return new HttpConnection(emulator.getEndpoint());
  }

  @Test
  void losesNoIncrementUnderConcurrentCompareAndSwap() throws Exception {
    connection.putObject("counter", "0");
    TestSupport.runConcurrently(8, index -> incrementCounter(25));
    assertThat(connection.getObject("counter").getText()).isEqualTo("200");
  }

  @Test
  void throttlesWritesAndReadsSeparately() throws IOException {
    admin.setLimits(new ServiceLimits(1, 1000, 0, 0, 0));
    List<Integer> statuses = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      statuses.add(connection.putObject("a", "1").status());
      assertThat(connection.getObject("a").status()).isEqualTo(200);
    }
    assertThat(statuses).startsWith(200).contains(503);
  }

  @Test
  void closesIdleConnectionButNotOneThatWaitsForStraggler() throws Exception {
    admin.setLimits(new ServiceLimits(0, 0, 1, 100, 0));
    long startNanos = System.nanoTime();
    assertThat(connection.putObject("a", "1").status()).isEqualTo(200);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(1));
    assertThatThrownBy(connection::readResponse).isInstanceOf(EOFException.class);
  }

  private Void incrementCounter(int count) throws IOException {
    try (HttpConnection writer = openConnection()) {
      for (int acceptedCount = 0; acceptedCount < count; ) {
        Response current = writer.getObject("counter");
        String next = Integer.toString(Integer.parseInt(current.getText()) + 1);
        int status = writer.putObject("counter", next, "If-Match: " + current.getEtag()).status();
        assertThat(status).isIn(200, 409, 412);
        acceptedCount += status == 200 ? 1 : 0;
      }
    }
    return null;
  }

  @ParameterizedTest
  @CsvSource({"ERROR,500,404", "CONFLICT,409,404", "THROTTLE,503,404", "ERROR_AFTER_APPLY,500,200"})
  void injectsErrorResponse(Action action, int putStatus, int getStatus) throws IOException {
    admin.addFault(FaultRule.of(action).withMaxCount(1));
    assertThat(connection.putObject("a", "1").status()).isEqualTo(putStatus);
    assertThat(connection.getObject("a").status()).isEqualTo(getStatus);
  }

  @ParameterizedTest
  @CsvSource({"DISCONNECT,404", "DROP_RESPONSE,200"})
  void closesConnectionWithoutResponse(Action action, int getStatus) throws IOException {
    admin.addFault(FaultRule.of(action).withMethod(RequestType.PUT));
    try (HttpConnection writer = openConnection()) {
      assertThatThrownBy(() -> writer.putObject("a", "1")).isInstanceOf(IOException.class);
    }
    assertThat(connection.getObject("a").status()).isEqualTo(getStatus);
  }

  @Test
  void neitherAnswersNorAppliesRequestThatTimesOut() throws Exception {
    long id = admin.addFault(FaultRule.of(Action.TIMEOUT));
    try (HttpConnection writer = openConnection()) {
      writer.sendRequest("PUT", OBJECT_URI, NO_BODY);
      waitUntil("the put arrives", () -> admin.getFault(id).affectedCount() == 1);
      admin.clearFaults();
      assertThat(connection.getObject("a").status()).isEqualTo(404);
      assertThat(admin.getStats().responsesByStatus()).isEqualTo(Map.of(404, 1L));
    }
  }

  @Test
  void appliesHeldPutAfterItsClientDisconnected() throws Exception {
    long id = admin.addFault(FaultRule.of(Action.HOLD).withMethod(RequestType.PUT));
    try (HttpConnection writer = openConnection()) {
      writer.sendRequest("PUT", OBJECT_URI, "late".getBytes(UTF_8));
      waitUntil("the put is held", () -> admin.getFault(id).heldCount() == 1);
    }
    assertThat(connection.getObject("a").status()).isEqualTo(404);

    admin.releaseHeldRequests(id);
    waitUntil("the put is applied", () -> connection.getObject("a").getText().equals("late"));
    assertThat(admin.listFaults()).singleElement().returns(0, fault -> fault.heldCount());
  }

  @Test
  void evaluatesConditionOfHeldPutAtCommit() throws Exception {
    String condition = "If-Match: " + connection.putObject("a", "1").getEtag();
    long id = admin.addFault(FaultRule.of(Action.HOLD).withMaxCount(1));
    try (HttpConnection writer = openConnection()) {
      writer.sendRequest("PUT", OBJECT_URI, "stale".getBytes(UTF_8), condition);
      waitUntil("the put is held", () -> admin.getFault(id).heldCount() == 1);
      assertThat(connection.putObject("a", "2", condition).status()).isEqualTo(200);
      admin.removeFault(id);
      assertThat(writer.readResponse().status()).isEqualTo(412);
    }
    assertThat(connection.getObject("a").getText()).isEqualTo("2");
  }

  @Test
  void keepsPipelinedRequestsInOrderBehindDelayedPut() throws IOException {
    admin.addFault(FaultRule.ofDelay(Duration.ofMillis(100)).withMethod(RequestType.PUT));
    long startNanos = System.nanoTime();
    connection.sendRequest("PUT", OBJECT_URI, "1".getBytes(UTF_8));
    connection.sendRequest("GET", OBJECT_URI, NO_BODY);

    assertThat(connection.readResponse().getText()).isEmpty();
    assertThat(connection.readResponse().getText()).isEqualTo("1");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(100));
  }

  @Test
  void selectsRequestsByClientMethodAndName() throws IOException {
    admin.addFault(
        FaultRule.of(Action.ERROR)
            .withClient("replica-1")
            .withMethod(RequestType.PUT)
            .withNamePattern("/root$"));
    String selected =
        "Authorization: AWS4-HMAC-SHA256 Credential=replica-1/20270107/r/s3/aws4_request";

    assertThat(connection.putObject("log/root", "", selected).status()).isEqualTo(500);
    assertThat(connection.putObject("log/run", "", selected).status()).isEqualTo(200);
    assertThat(connection.putObject("log/root", "", selected.replace("-1", "-2")).status())
        .isEqualTo(200);
    assertThat(connection.getObject("log/root", selected).status()).isEqualTo(200);
  }

  @Test
  void affectsOnlySomeRequestsWithProbabilityOrRateLimit() throws IOException {
    for (FaultRule rule :
        List.of(FaultRule.of(Action.THROTTLE).withProbability(0.5), FaultRule.ofRateLimit(1))) {
      long id = admin.addFault(rule);
      List<Integer> statuses = new ArrayList<>();
      for (int i = 0; i < 100; i++) {
        statuses.add(connection.getObject("a").status());
      }
      assertThat(statuses).containsOnly(404, 503);
      admin.removeFault(id);
    }
  }

  @Test
  void ignoresOnlyTheSelectedCondition() throws IOException {
    connection.putObject("a", "1");
    admin.setBehavior(Behavior.DEFAULT.withIgnoreIfMatch(true));
    assertThat(connection.putObject("a", "2", "If-Match: \"0\"").status()).isEqualTo(200);
    assertThat(connection.putObject("a", "3", "If-None-Match: *").status()).isEqualTo(412);

    executeAdminRequest("PUT", "behavior", "{\"ignore_if_none_match\": true}");
    assertThat(connection.putObject("a", "4", "If-Match: \"0\"").status()).isEqualTo(412);
    assertThat(connection.putObject("a", "5", "If-None-Match: *").status()).isEqualTo(200);
  }

  @Test
  void commitsLateWithinSimulatedLatency() throws Exception {
    admin.setLatencyModel(LatencyModel.NONE.withPut(new Lognormal(600, 600)));
    try (HttpConnection writer = openConnection()) {
      long startNanos = System.nanoTime();
      writer.sendRequest("PUT", OBJECT_URI, NO_BODY);
      waitUntil("the put is visible", () -> connection.getObject("a").status() == 200);
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos).toMillis()).isGreaterThan(590);
      assertThat(writer.readResponse().status()).isEqualTo(200);
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos).toMillis()).isGreaterThan(599);
    }
    executeAdminRequest("PUT", "latency/s3-express", "");
    assertThat(admin.getLatencyModel()).isEqualTo(LatencyModel.S3_EXPRESS);
  }

  @Test
  void countsNestedNamesByTheirFirstWord() throws IOException {
    for (String name : List.of("logs/1/root", "logs/2/root", "logs/1/slot-1-2", "pages/a/1-f")) {
      connection.putObject("app/" + name, "1");
    }

    assertThat(admin.getStats().requestsByDirectory())
        .containsOnlyKeys("logs/root", "logs/slot", "pages");
  }

  @Test
  void countsFailedRequestsButNotAdminRequests() throws IOException {
    connection.putObject("app/heads/1", "12345");
    connection.putObject("app/heads/1", "678", "If-None-Match: *");
    connection.getObject("app/heads/1");
    connection.deleteObject("app/pages/1/2");
    connection.execute("GET", "/" + BUCKET + "?list-type=2&prefix=app/members/", NO_BODY);

    assertThat(executeAdminRequest("GET", "stats", "").getText())
        .startsWith("{\"requests\":{\"PUT\":2,\"GET\":1,\"HEAD\":0,\"LIST\":1,\"DELETE\":1}")
        .contains("\"bytes_in\":8,\"bytes_out\":");
    Stats stats = admin.getStats();
    assertThat(stats.requestsByDirectory()).containsOnlyKeys("heads", "pages", "members");
    assertThat(stats.requestsByDirectory().get("heads")).containsEntry(RequestType.PUT, 2L);
    assertThat(stats.requestsPerSecond().values().stream().mapToLong(count -> count).sum())
        .isEqualTo(5);
    assertThat(stats.responsesByStatus()).isEqualTo(Map.of(200, 3L, 204, 1L, 412, 1L));
  }

  @Test
  void returnsCountsOfFinishedSeconds() throws Exception {
    connection.putObject("app/heads/1", "12345");
    long nextSecond = System.currentTimeMillis() / 1000 + 1;
    waitUntil("the second has ended", () -> admin.getHistory(0).endSecond() >= nextSecond);

    RequestHistory history = admin.getHistory(0);

    long putSecond = admin.getStats().requestsPerSecond().keySet().iterator().next();
    assertThat(history.startSecond()).isBetween(putSecond - 60, putSecond);
    assertThat(history.seconds())
        .hasEntrySatisfying(
            putSecond,
            counts -> {
              assertThat(counts.bytesIn()).isEqualTo(5);
              assertThat(counts.requestsByDirectory().get("heads"))
                  .containsEntry(RequestType.PUT, 1L);
            });
    assertThat(admin.getHistory(nextSecond).seconds()).isEmpty();
    assertThat(admin.getHistory(nextSecond + 100).seconds()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          POST   | faults       | {"action": "ERROR", "probability": 2}    | probability must be
          POST   | faults       | {"action": "DELAY"}                      | delay_millis
          POST   | faults       | {"action": "ERROR", "clint": "a"}        | clint
          POST   | faults       | {"action": "ERROR", "name_pattern": "("} | Unclosed group
          POST   | faults       | null                                     | got null
          PUT    | latency/slow | {}                                       | s3-standard
          DELETE | faults/7     | {}                                       | No fault has id 7
          """)
  void explainsInvalidAdminRequest(String method, String resource, String json, String expected)
      throws IOException {
    Response response = executeAdminRequest(method, resource, json);
    assertThat(response.status()).isIn(400, 404);
    assertThat(response.getText()).contains(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "5~abc~0~~, IncompleteBody",
    "2~abc~0~~, IncompleteBody",
    "zz~abc~0~~, IncompleteBody",
    "-1~abc~0~~, IncompleteBody",
    "3~abc~, IncompleteBody",
    "2~ab~0~~, IncompleteBody",
    "3~abc~0~x-amz-checksum-crc32:AAAAAA==~~, BadDigest"
  })
  void rejectsDamagedChunkedBody(String body, String expectedCode) throws IOException {
    Response response =
        connection.putObject(
            "a",
            body.replace("~", "\r\n"),
            "x-amz-content-sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER",
            "x-amz-decoded-content-length: 3");
    assertThat(response.getText()).contains(expectedCode);
    assertThat(connection.getObject("a").status()).isEqualTo(404);
  }

  private Response executeAdminRequest(String method, String resource, String json)
      throws IOException {
    return connection.execute(method, "/_admin/" + resource, json.getBytes(UTF_8));
  }
}
