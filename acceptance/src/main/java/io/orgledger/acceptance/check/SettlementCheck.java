package io.orgledger.acceptance.check;

import static io.orgledger.acceptance.check.Guarantee.COLLECTIONS;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks the only invoice of an organization with settlements against the provider's record. */
record SettlementCheck(Findings findings, OrgHistory history) {
  void checkSettlements() {
    List<Call> webhooks = history.listCalls(Kind.WEBHOOK);
    checkNewIds(webhooks);
    List<Call> charges = webhooks.stream().filter(SettlementCheck::isCharge).toList();
    for (Call settlement : history.listWrites(Kind.SETTLE)) {
      findings.countSituation(Situation.SETTLEMENT, true);
      findings.countSituation(
          Situation.SETTLED_CHARGE,
          charges.stream().anyMatch(charge -> charge.startMicros() < settlement.startMicros()));
    }
    List<String> chargedIds =
        charges.stream().map(charge -> charge.request().requestId()).distinct().toList();
    for (Call read : history.listFinalReads(Kind.LIST_INVOICES)) {
      JsonNode invoice = read.response().at("/invoices/0");
      findings.checkEqual(
          COLLECTIONS,
          "the status and payments of an invoice that was collected again",
          List.of(chargedIds.isEmpty() ? "open" : "paid", chargedIds),
          List.of(
              Json.getText(invoice, "status"),
              invoice.at("/collection/payments").findValuesAsText("webhook_id")),
          read);
    }
  }

  private void checkNewIds(List<Call> webhooks) {
    Set<String> receivedIds = new HashSet<>();
    Set<String> declinedIds = new HashSet<>();
    for (Call webhook : webhooks) {
      String id = webhook.request().requestId();
      findings.checkThat(
          COLLECTIONS,
          receivedIds.contains(id) || declinedIds.containsAll(receivedIds),
          "a new webhook id only after the provider has declined each earlier one",
          webhook,
          receivedIds);
      receivedIds.add(id);
      if (webhook.status() == 200 && !isCharge(webhook)) {
        declinedIds.add(id);
      }
    }
  }

  private static boolean isCharge(Call webhook) {
    return Json.getText(webhook.response(), "status").equals("paid");
  }
}
