package io.orgledger.server;

import static io.orgledger.server.ApiClient.formatEvent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Responses are JSON, whatever a Java client has sent as the properties of an event. */
class MalformedPropertiesTest {
  @RegisterExtension static final TestFleet FLEET = new TestFleet();

  @Test
  void listsChangesAfterEventWithMalformedProperties() throws Exception {
    ApiClient api = FLEET.getClient(0);
    Instant timestamp = Instant.now();
    api.postEvents(formatEvent("valid", "acme", "api", 1, timestamp));
    var event = new UsageEvent("api", BigDecimal.ONE, timestamp, 1, "{plan=pro}");

    // The holder may save or reject this write.
    FLEET
        .getCluster()
        .getReplica(0)
        .submit(Usage.newWrite("acme", "malformed", event), Duration.ofSeconds(60))
        .join();

    HttpResponse<String> response =
        api.http()
            .send(
                HttpRequest.newBuilder(URI.create(api.baseUrl() + "/v1/orgs/acme/changes")).build(),
                HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).isEqualTo(200);
    assertThatCode(() -> ApiClient.parseJson(response.body()))
        .as("the page of changes is JSON")
        .doesNotThrowAnyException();
  }
}
