package io.orgledger.acceptance.workload;

import static io.orgledger.acceptance.history.Json.newObject;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * An operator who settles each collection as declined as soon as that is accepted, and collects the
 * invoice again. For half of the invoices the provider decides, but loses every answer until then.
 */
final class Settlements {
  private static final String INVOICE_ID = "settled";

  /** Bounds the requests for attempts that were lost with their holder, and take 30 s to expire. */
  private static final int MAX_PENDING_COUNT = 16;

  private final RetryingClient client;
  private final Organizations organizations;
  private final MockProvider provider;
  private final List<String> pendingOrgs = new ArrayList<>();

  Settlements(RetryingClient client, Organizations organizations, MockProvider provider) {
    this.client = client;
    this.organizations = organizations;
    this.provider = provider;
  }

  void collectAndSettle(Random random) {
    if (pendingOrgs.size() < MAX_PENDING_COUNT) {
      String org = organizations.createScenarioOrg();
      if (random.nextBoolean()) {
        provider.dropAnswers(org);
      }
      JsonNode invoice =
          newObject(
              "id",
              INVOICE_ID,
              "currency",
              "USD",
              "lines",
              List.of(newObject("amount", 4900)),
              "collect",
              true);
      sendWrite(Kind.CREATE_INVOICE, org, invoice);
      pendingOrgs.add(org);
    }
    Tasks.sleepMillis(random.nextInt(400));
    pendingOrgs.removeIf(this::settleAndCollect);
  }

  /** Call it after the load. An attempt that is still in flight ends with the provider's answer. */
  void finishSettlements() {
    pendingOrgs.removeIf(this::settleAndCollect);
    pendingOrgs.forEach(provider::deliverAnswers);
  }

  /** Returns false if an attempt is still in flight. */
  private boolean settleAndCollect(String org) {
    if (sendWrite(Kind.SETTLE, org, newObject("status", "declined")).getOutcome().isSuccess()) {
      provider.deliverAnswers(org);
      sendWrite(Kind.COLLECT, org, newObject());
      return true;
    }
    Call read = client.sendUntilAnswered(Request.ofRead(Kind.READ_INVOICE, org, INVOICE_ID));
    return !Json.getText(read.response(), "status").equals("collecting");
  }

  private Call sendWrite(Kind kind, String org, JsonNode body) {
    return client.sendUntilAnswered(RequestFactory.newWrite(kind, org, INVOICE_ID, body));
  }
}
