package io.orgledger.acceptance.check;

import static io.orgledger.acceptance.check.Guarantee.COLLECTIONS;
import static io.orgledger.acceptance.check.Guarantee.WEBHOOKS;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks what the provider received against the saved writes. */
record WebhookCheck(Findings findings, OrgHistory history) {
  void checkWebhooks() {
    Map<String, JsonNode> invoicesByWebhookId = new HashMap<>();
    for (SavedWrite write : history.writes()) {
      JsonNode response = write.call().response();
      invoicesByWebhookId.putIfAbsent(InvoiceModel.getWebhookId(response), response);
    }
    if (history.hasSettlements()) {
      // The id that follows a declined resend is in no answer to a write.
      for (JsonNode invoice : history.listFinalElements(Kind.LIST_INVOICES, "invoices")) {
        invoicesByWebhookId.putIfAbsent(InvoiceModel.getWebhookId(invoice), invoice);
      }
    }
    Map<String, JsonNode> payloadsByJobId = new HashMap<>();
    for (Call job : history.listWrites(Kind.PUT_JOB)) {
      payloadsByJobId.put(job.request().target(), job.request().body().at("/action/payload"));
    }

    Map<String, Call> firstAttempts = new HashMap<>();
    Map<String, Call> chargesByInvoiceId = new HashMap<>();
    for (Call webhook : history.listCalls(Kind.WEBHOOK)) {
      String id = webhook.request().requestId();
      JsonNode body = webhook.request().body();
      findings.checkThat(
          WEBHOOKS,
          webhook.response().path("signature_valid").asBoolean(),
          "a valid signature",
          webhook);
      Call first = firstAttempts.computeIfAbsent(id, unused -> webhook);
      findings.checkEqual(WEBHOOKS, "a repeated body", first.request().body(), body, webhook);
      if (Json.getText(body, "type").equals("job.run")) {
        findings.checkThat(
            WEBHOOKS,
            body.at("/data/payload").equals(payloadsByJobId.get(body.at("/data/job_id").asText())),
            "the payload of a saved job",
            webhook);
      } else {
        checkCharge(webhook, invoicesByWebhookId, chargesByInvoiceId);
      }
    }
    for (Call read : history.listFinalReads(Kind.LIST_DELIVERIES)) {
      findings.checkThat(
          WEBHOOKS, read.response().path("deliveries").isEmpty(), "an empty outbox", read);
    }
  }

  private void checkCharge(
      Call webhook, Map<String, JsonNode> invoicesByWebhookId, Map<String, Call> charges) {
    JsonNode sent = webhook.request().body().at("/data/invoice");
    JsonNode saved = invoicesByWebhookId.get(webhook.request().requestId());
    findings.checkThat(
        COLLECTIONS,
        saved != null
            && List.of("id", "number", "currency", "total", "metadata").stream()
                .allMatch(name -> sent.path(name).equals(saved.path(name))),
        "a charge to match a saved collection",
        webhook,
        String.valueOf(saved));
    if (Json.getText(webhook.response(), "status").equals("paid")) {
      Call first = charges.computeIfAbsent(Json.getText(sent, "id"), id -> webhook);
      findings.checkThat(
          COLLECTIONS,
          first.request().requestId().equals(webhook.request().requestId()),
          "an invoice to be charged once",
          first,
          webhook);
    }
  }
}
