package io.orgledger.server;

import static io.orgledger.server.ApiClient.encodeSegment;
import static io.orgledger.server.ApiClient.formatEvent;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.server.ApiClient.Answer;
import java.time.Instant;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Events and organization names that senders produce rarely. */
class UnusualInputApiTest {
  private static final String ADMIN_TOKEN = "admin-token";
  private static final String STATUS_CODE = "status code of the response";
  private static final String EVENT_STATUS = "status of a new event with an erased id";

  @RegisterExtension static final TestFleet FLEET = new TestFleet(ADMIN_TOKEN);

  private final Instant now = Instant.now();
  private final ApiClient api = FLEET.getClient(0);

  @Test
  void ignoresMemberEventsInFirstLine() {
    String first = "{'events':3," + formatEvent("1", "lines", "calls", 1, now).substring(1);

    assertStatusCode(200, postBody(first + "\n" + formatEvent("2", "lines", "calls", 1, now)));
  }

  @Test
  void ignoresExtensionAttributeOrgOfCloudEvent() {
    assertStatusCode(200, postCloudEvent("extension", "'org':'sales','data':{'quantity':1}"));
  }

  @Test
  void decodesJsonInDataBase64() {
    String data = Base64.getEncoder().encodeToString("{\"quantity\":1}".getBytes(UTF_8));

    assertStatusCode(
        200,
        postCloudEvent(
            "base64", "'datacontenttype':'application/json','data_base64':'" + data + "'"));
  }

  @Test
  void acceptsBinaryCloudEventWhoseSourceHasEscapedSpace() {
    assertStatusCode(
        200,
        api.sendRequest(
            "POST",
            "/v1/events",
            "{'quantity':1}",
            "Content-Type",
            "application/json",
            "ce-specversion",
            "1.0",
            "ce-id",
            "1",
            "ce-source",
            "/api%20gateway",
            "ce-type",
            "calls",
            "ce-subject",
            "binary",
            "ce-time",
            now.toString()));
  }

  @Test
  void rejectsReadOfReservedKey() {
    String path = "/v1/orgs/" + encodeSegment("\0orgledger/due/00") + "/usage";

    assertStatusCode(400, api.sendRequest("GET", path, ""));
  }

  @Test
  void reportsNoDuplicateForNewEventWithErasedId() {
    api.postEvents(formatEvent("1", "erased", "calls", 1, now));
    api.sendRequest(
            "DELETE",
            "/v1/orgs/erased",
            "",
            "Idempotency-Key",
            "erase",
            "Authorization",
            "Bearer " + ADMIN_TOKEN)
        .expectStatus(200);

    Answer answer = postBody(formatEvent("1", "erased", "seats", 7, now));

    assertThat(ApiClient.parseJson(answer.response().body()).at("/results/0/status").asText())
        .as(EVENT_STATUS)
        .isNotEqualTo("duplicate");
    assertThat(answer.response().body())
        .as("the answer to the erased content")
        .contains("\"code\":\"erased\"")
        .isEqualTo(postBody(formatEvent("1", "erased", "calls", 1, now)).response().body());
  }

  private static void assertStatusCode(int expectedCode, Answer answer) {
    assertThat(answer.response().statusCode())
        .as("%s %s", STATUS_CODE, answer.response().body())
        .isEqualTo(expectedCode);
  }

  private Answer postCloudEvent(String subject, String members) {
    return api.sendRequest(
        "POST",
        "/v1/events",
        "{'specversion':'1.0','id':'1','source':'s','type':'calls','subject':'%s','time':'%s',%s}"
            .formatted(subject, now, members),
        "Content-Type",
        "application/cloudevents+json");
  }

  private Answer postBody(String body) {
    return api.sendRequest("POST", "/v1/events", body);
  }
}
