package io.orgledger.acceptance.check;

import static io.orgledger.acceptance.check.Guarantee.COLLECTIONS;
import static io.orgledger.acceptance.check.Guarantee.INVOICES;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** The invoices of one organization. */
final class InvoiceModel {
  private static final List<String> MUTABLE_MEMBERS =
      List.of("org", "round", "version", "status", "collection");

  private static final class Invoice {
    final JsonNode content;
    String status = "open";
    String webhookId = "";

    Invoice(JsonNode content) {
      this.content = content;
    }
  }

  private final Findings findings;
  private final UsageModel usage;
  private final Map<String, Call> firstAnswersByWebhookId = new HashMap<>();
  private final Map<String, Invoice> invoices = new HashMap<>();

  InvoiceModel(Findings findings, UsageModel usage, List<Call> webhooks) {
    this.findings = findings;
    this.usage = usage;
    for (Call webhook : webhooks) {
      if (webhook.status() == 200) {
        firstAnswersByWebhookId.putIfAbsent(webhook.request().requestId(), webhook);
      }
    }
  }

  static String getWebhookId(JsonNode invoice) {
    return Json.getText(invoice.path("collection"), "webhook_id");
  }

  void createInvoice(Call call) {
    String id = call.request().target();
    checkErrorCode(invoices.containsKey(id) ? "already_exists" : "", call);
    if (!call.getOutcome().isSuccess()) {
      return;
    }
    Invoice invoice = new Invoice(getContent(call.response()));
    invoices.put(id, invoice);
    JsonNode request = call.request().body();
    JsonNode actual = call.response();
    findings.checkEqual(INVOICES, "number", invoices.size(), actual.path("number").asInt(), call);
    for (String name : List.of("id", "currency", "metadata")) {
      findings.checkEqual(INVOICES, name, request.path(name), actual.path(name), call);
    }
    checkLines(call);
    if (request.path("collect").asBoolean()) {
      startCollection(invoice, call);
    }
    findings.checkEqual(INVOICES, "status", invoice.status, Json.getText(actual, "status"), call);
  }

  /** Usage that sums to zero may or may not be listed, so both sides leave it out. */
  private void checkLines(Call call) {
    JsonNode request = call.request().body();
    JsonNode prices = request.path("usage").path("unit_prices");
    Instant before = UsageModel.roundDownToQuarter(Json.getTime(request.path("usage"), "before"));
    Map<String, String> expectedLines = new TreeMap<>();
    long expectedTotal = 0;
    for (JsonNode line : request.path("lines")) {
      expectedLines.put(Json.getText(line, "description"), Json.getText(line, "amount"));
      expectedTotal += line.path("amount").asLong();
    }
    for (String meter : usage.getMeterNames()) {
      BigDecimal quantity = usage.getUnbilled(meter, before);
      if (prices.has(meter)) {
        usage.markBilled(meter, before);
      }
      if (quantity.signum() != 0 && prices.has(meter)) {
        BigDecimal amount =
            quantity.multiply(Json.getDecimal(prices, meter)).setScale(0, RoundingMode.HALF_EVEN);
        expectedLines.put(meter, Json.formatDecimal(quantity) + " for " + amount);
        expectedTotal += amount.longValueExact();
      } else if (quantity.signum() != 0) {
        expectedLines.put(meter, "unpriced");
      }
    }

    Map<String, String> actualLines = new TreeMap<>();
    for (JsonNode line : call.response().path("lines")) {
      String amount = Json.getText(line, "amount");
      if (!line.has("meter")) {
        actualLines.merge(Json.getText(line, "description"), amount, String::concat);
      } else if (Json.getDecimal(line, "quantity").signum() != 0) {
        actualLines.merge(
            Json.getText(line, "meter"),
            Json.getText(line, "quantity") + " for " + amount,
            String::concat);
      }
    }
    for (JsonNode meter : call.response().path("unpriced_meters")) {
      String name = meter.asText();
      if (!usage.isJobMeter(name) && usage.getUnbilled(name, before).signum() != 0) {
        actualLines.merge(name, "unpriced", String::concat);
      }
    }
    findings.checkEqual(INVOICES, "lines", expectedLines, actualLines, call);
    findings.checkEqual(
        INVOICES, "total", expectedTotal, call.response().path("total").asLong(), call);
  }

  void changeStatus(Call call) {
    Invoice invoice = invoices.get(call.request().target());
    if (invoice == null) {
      checkErrorCode("not_found", call);
      return;
    }
    if (call.getOutcome().isSuccess()) {
      endCollection(invoice, call);
    }
    checkErrorCode(invoice.status.equals("open") ? "" : "invalid_status", call);
    if (call.getOutcome().isSuccess()) {
      if (call.getKind() == Kind.COLLECT) {
        startCollection(invoice, call);
      } else {
        invoice.status = call.getKind() == Kind.PAY ? "paid" : "void";
      }
      checkInvoice(call.response(), call);
    }
  }

  void checkRead(Call read) {
    checkErrorCode(invoices.containsKey(read.request().target()) ? "" : "not_found", read);
    if (read.getOutcome().isSuccess()) {
      checkInvoice(read.response(), read);
    }
  }

  void checkPage(Call read, List<JsonNode> page) {
    page.forEach(invoice -> checkInvoice(invoice, read));
    if (read.getKind() == Kind.LIST_NEWEST_INVOICES) {
      int minimumSize = read.response().hasNonNull("next_cursor") ? 0 : invoices.size();
      checkNumbers(page, Math.max(page.size(), minimumSize), read);
    }
  }

  void checkFinalListing(List<JsonNode> listing, Call firstPage) {
    checkNumbers(listing, invoices.size(), firstPage);
    for (JsonNode invoice : listing) {
      findings.checkThat(
          COLLECTIONS,
          !Json.getText(invoice, "status").equals("collecting"),
          "every collection to end",
          invoice,
          firstPage.request());
    }
  }

  private void checkNumbers(List<JsonNode> listing, int expectedCount, Call read) {
    findings.checkEqual(
        INVOICES,
        "the listed numbers",
        LongStream.range(0, expectedCount).mapToObj(index -> invoices.size() - index).toList(),
        listing.stream().map(invoice -> invoice.path("number").asLong()).toList(),
        read);
  }

  private void checkInvoice(JsonNode actual, Call call) {
    Invoice invoice = invoices.get(Json.getText(actual, "id"));
    if (invoice == null) {
      findings.checkThat(INVOICES, false, "only invoices that were created", actual, call);
      return;
    }
    String status = Json.getText(actual, "status");
    if (!status.equals("collecting")) {
      endCollection(invoice, call);
    }
    findings.checkEqual(INVOICES, "the invoice", invoice.content, getContent(actual), call);
    findings.checkEqual(
        invoice.webhookId.isEmpty() ? INVOICES : COLLECTIONS,
        "the status and webhook_id of " + actual.path("id"),
        List.of(invoice.status, invoice.webhookId),
        List.of(status, getWebhookId(actual)),
        call);
  }

  private void startCollection(Invoice invoice, Call call) {
    String webhookId = getWebhookId(call.response());
    findings.checkThat(
        COLLECTIONS,
        !webhookId.isEmpty() && !webhookId.equals(invoice.webhookId),
        "a new webhook_id for each collection",
        call);
    invoice.status = "collecting";
    invoice.webhookId = webhookId;
  }

  /** Applies the provider's decision, if the provider had given it before {@code call} ended. */
  private void endCollection(Invoice invoice, Call call) {
    Call answer = firstAnswersByWebhookId.get(invoice.webhookId);
    if (invoice.status.equals("collecting")
        && answer != null
        && answer.startMicros() < call.endMicros()) {
      invoice.status = Json.getText(answer.response(), "status").equals("paid") ? "paid" : "open";
    }
  }

  private void checkErrorCode(String expectedCode, Call call) {
    findings.checkEqual(INVOICES, "the error code", expectedCode, call.getErrorCode(), call);
  }

  private static JsonNode getContent(JsonNode invoice) {
    ObjectNode content = invoice.deepCopy();
    return content.without(MUTABLE_MEMBERS);
  }
}
