package io.orgledger.server;

import static io.orgledger.server.ApiClient.encodeSegment;
import static io.orgledger.server.ApiClient.formatEvent;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cloudevents.CloudEvent;
import io.cloudevents.core.builder.CloudEventBuilder;
import io.cloudevents.http.HttpMessageFactory;
import io.cloudevents.jackson.JsonFormat;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.ledger.Ledger;
import io.orgledger.ledger.webhook.WebhookHandler;
import io.orgledger.server.ApiClient.Answer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bodies without the envelope, as SDKs and log shippers send them. */
class EventSendersTest {
  @RegisterExtension static final TestFleet FLEET = new TestFleet();

  private final Instant now = Instant.now();
  private final ApiClient api = FLEET.getClient(0);

  @Test
  void countsAnEventOnceInEveryForm() throws IOException {
    String first = formatEvent("1", "forms", "calls", 1, now);
    String second = formatEvent("2", "forms", "calls", 2, now);
    String third = formatEvent("3", "forms", "calls", 4, now);

    assertThat(listStatuses(postBody(first))).containsExactly("saved");
    assertThat(listStatuses(postBody("[" + first + "," + second + "]")))
        .containsExactly("duplicate", "saved");
    assertThat(listStatuses(postBody("\ufeff" + second + "\r\n\r\n" + third + "\r\n")))
        .containsExactly("duplicate", "saved");
    assertThat(listStatuses(postGzip(compressText("{'events':[" + third + "]}"))))
        .containsExactly("duplicate");
    assertThat(listStatuses(postBody("[]"))).isEmpty();
    assertThat(getTotal("forms")).isEqualTo("7");
  }

  @Test
  void identifiesCloudEventsBySourceAndIdInBothModes() {
    CloudEvent event =
        CloudEventBuilder.v1()
            .withId("1")
            .withSource(URI.create("urn:gateway"))
            .withSubject("cloud")
            .withType("calls")
            .withTime(now.atOffset(ZoneOffset.ofHours(2)))
            .withData("application/json", "{\"quantity\": 1.5, \"path\": \"/é\"}".getBytes(UTF_8))
            .build();
    CloudEvent other = CloudEventBuilder.v1(event).withSource(URI.create("urn:batch")).build();

    assertThat(listStatuses(postCloudEvent(event, true))).containsExactly("saved");
    assertThat(listStatuses(postCloudEvent(event, false))).containsExactly("duplicate");
    assertThat(listStatuses(postCloudEvent(other, false))).containsExactly("saved");
    assertThat(
            listStatuses(
                postBody("[" + new String(new JsonFormat().serialize(other), UTF_8) + "]")))
        .containsExactly("duplicate");
    assertThat(getTotal("cloud")).isEqualTo("3");
    assertThat(
            listStatuses(
                postCloudEvent(CloudEventBuilder.v1(event).withSubject("%C3%A9+").build(), true)))
        .containsExactly("saved");
    assertThat(getTotal("é+")).isEqualTo("1.5");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "'subject':'a','time':'NOW','data':{}             | quantity",
        "'subject':'a','time':'NOW','data_base64':'W10='  | data must be a JSON object",
        "'subject':'a','data':{'quantity':1}              | time is required",
        "'time':'NOW','data':{'quantity':1}               | subject is required"
      })
  void namesTheMissingPartOfACloudEvent(String members, String expectedDetail) {
    String body = "{'specversion':'1.0','id':'1','source':'s','type':'calls'," + members + "}";

    assertThat(postBody(body.replace("NOW", now.toString())).expectProblem(422, "events_rejected"))
        .contains(expectedDetail);
  }

  @Test
  void ignoresMembersOfTheOtherForm() {
    String event = formatEvent("1", "shipper", "calls", 1, now);

    assertThat(
            listStatuses(
                postBody("{'source':{'a':1},'time':1.5,'specversion':1," + event.substring(1))))
        .containsExactly("saved");
  }

  @Test
  void savesValidEventsBesideARejectedOneAndFailsTheRequest() {
    JsonNode problem =
        postBody(formatEvent("1", "partial", "calls", 1, now) + "\n{'id':'2'}").expectStatus(422);

    assertThat(problem.get("results").findValuesAsText("status"))
        .containsExactly("saved", "rejected");
    assertThat(getTotal("partial")).isEqualTo("1");
  }

  @Test
  void answersNoSuccessForAnUnsavedEvent() {
    var settings = new ServerSettings(TestFleet.FREE_PORT, null, null, null, null, 1);
    try (var cluster =
            InMemoryCluster.start(Ledger.newApplication(WebhookHandler.UNCONFIGURED), 1);
        var server = LedgerServer.start(cluster.getReplica(0), settings)) {
      var client = new ApiClient(server);
      client.postEvents(formatEvent("1", "a", "calls", 1, now));
      cluster.stop(cluster.getReplica(0));

      client
          .sendRequest(
              "POST",
              "/v1/events",
              formatEvent("2", "a", "calls", 1, now),
              "Accept",
              "application/x-ndjson")
          .expectProblem(503, "unavailable");
    }
  }

  @Test
  void savesTheLargestBatchOfAShipper() throws IOException {
    byte[] body = compressText(formatLines("large", 25_000));

    // A shipper resends after a status of 500 or more.
    ApiClient.waitUntil(() -> postGzip(body).response().statusCode() == 200);
    assertThat(getTotal("large")).isEqualTo("25000");
    postBody(formatLines("larger", 25_001)).expectProblem(413, "limit_exceeded");
  }

  @Test
  void refusesDamagedAndOversizedGzipAndAppliesNothing() throws IOException {
    String event = formatEvent("1", "refused", "calls", 1, now);
    byte[] body = compressText(event);

    assertThat(postGzip(Arrays.copyOf(body, body.length - 4)).expectProblem(400, "invalid"))
        .contains("gzip");
    postGzip(compressText(event + " ".repeat(10 << 20))).expectProblem(413, "limit_exceeded");
    api.sendRequest("POST", "/v1/events", event, "Content-Encoding", "br")
        .expectProblem(415, "invalid");
    postBody(event + "\n{'id':").expectProblem(400, "invalid");
    assertThat(api.getJson("/v1/orgs/refused/usage").get("version").asInt()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"header", "padding", "truncation", "text"})
  void refusesGzipWithDamagedSecondMember(String damage) throws IOException {
    String org = "second-" + damage;
    String event = formatEvent("2", org, "calls", 1, now);
    byte[] second = compressText(event);
    var body = new ByteArrayOutputStream();
    body.write(compressText(formatEvent("1", org, "calls", 1, now) + "\n"));
    switch (damage) {
      case "header" -> second[1]++;
      case "padding" -> body.write(0);
      case "truncation" -> second = Arrays.copyOf(second, 16);
      default -> second = event.getBytes(UTF_8);
    }
    body.write(second);

    postGzip(body.toByteArray()).expectProblem(400, "invalid");
    assertThat(api.getJson("/v1/orgs/" + org + "/usage").get("version").asInt()).isZero();
  }

  @Test
  void readsGzipMembersBetweenManyEmptyOnes() throws IOException {
    var body = new ByteArrayOutputStream();
    byte[] emptyMember = compressText("");
    body.write(compressText(formatEvent("1", "members", "calls", 1, now) + "\n"));
    for (int count = 0; count < 100_000; count++) {
      body.write(emptyMember);
    }
    body.write(compressText(formatEvent("2", "members", "calls", 2, now)));

    assertThat(listStatuses(postGzip(body.toByteArray()))).containsExactly("saved", "saved");
    assertThat(getTotal("members")).isEqualTo("3");
  }

  @Test
  void unquotesCloudEventHeadersBeforePercentDecoding() {
    assertThat(listStatuses(postWithHeaders("\"order 1\"", "\"Acme \\\"Caf%C3%A9\\\"\"")))
        .containsExactly("saved");
    assertThat(listStatuses(postWithHeaders("order%201", "Acme%20%22Caf%C3%A9%22")))
        .containsExactly("duplicate");
    assertThat(getTotal("Acme \"Café\"")).isEqualTo("1");
  }

  private Answer postWithHeaders(String id, String subject) {
    return api.sendRequest(
        "POST",
        "/v1/events",
        "{'quantity': 1}",
        "Content-Type",
        "application/json",
        "ce-specversion",
        "1.0",
        "ce-source",
        "urn:gateway",
        "ce-type",
        "calls",
        "ce-time",
        now.toString(),
        "ce-id",
        id,
        "ce-subject",
        subject);
  }

  private String formatLines(String org, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> formatEvent("e" + index, org, "calls", 1, now))
        .collect(joining("\n"));
  }

  private String getTotal(String org) {
    return api.getJson("/v1/orgs/" + encodeSegment(org) + "/usage")
        .at("/meters/calls/total")
        .asText();
  }

  private static List<String> listStatuses(Answer answer) {
    return answer.expectStatus(200).findValuesAsText("status");
  }

  private Answer postBody(String body) {
    return api.sendRequest("POST", "/v1/events", body);
  }

  private Answer postGzip(byte[] body) {
    return api.sendBytes("POST", "/v1/events", body, "Content-Encoding", "gzip");
  }

  private Answer postCloudEvent(CloudEvent event, boolean isBinary) {
    List<String> headers = new ArrayList<>();
    AtomicReference<byte[]> body = new AtomicReference<>();
    var writer =
        HttpMessageFactory.createWriter(
            (name, value) -> headers.addAll(List.of(name, value)), body::set);
    if (isBinary) {
      writer.writeBinary(event);
    } else {
      writer.writeStructured(event, new JsonFormat());
    }
    return api.sendBytes("POST", "/v1/events", body.get(), headers.toArray(String[]::new));
  }

  private static byte[] compressText(String singleQuoted) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(bytes)) {
      output.write(singleQuoted.replace('\'', '"').getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
