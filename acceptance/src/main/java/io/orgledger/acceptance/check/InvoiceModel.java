package io.orgledger.acceptance.check;

import static io.orgledger.acceptance.check.Guarantee.COLLECTIONS;
import static io.orgledger.acceptance.check.Guarantee.INVOICES;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.acceptance.check.UsageModel.Sum;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The invoices of one organization. */
final class InvoiceModel {
  private static final List<String> MUTABLE_MEMBERS =
      List.of("org", "round", "version", "status", "collection");

  private static final Duration MAX_CLOCK_OFFSET = Duration.ofSeconds(30);

  /** The API's minute, plus the allowed difference between the clocks. */
  private static final Duration FUTURE_MARGIN = MAX_CLOCK_OFFSET.plusMinutes(1);

  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(30);
  private static final Pattern ATTEMPT_DEADLINE = Pattern.compile("in flight.* until (\\S+Z)");

  private static final class Invoice {
    final JsonNode content;
    final Map<String, Sum> billedUsage;
    String status = "open";
    String webhookId = "";

    /** An operator has ended a collection under {@link #webhookId}. */
    boolean isSettled;

    /** The text of {@code usage.written_off}, which only a void invoice has. */
    String writtenOff = "";

    Invoice(JsonNode content, Map<String, Sum> billedUsage) {
      this.content = content;
      this.billedUsage = billedUsage;
    }
  }

  private final Findings findings;
  private final UsageModel usage;
  private final InvoiceNumbers numbers;
  private final Map<String, Call> firstAnswersByWebhookId = new HashMap<>();
  private final Map<String, Invoice> invoices = new HashMap<>();

  InvoiceModel(Findings findings, UsageModel usage, InvoiceNumbers numbers, List<Call> webhooks) {
    this.findings = findings;
    this.usage = usage;
    this.numbers = numbers;
    for (Call webhook : webhooks) {
      if (webhook.status() == 200) {
        firstAnswersByWebhookId.putIfAbsent(webhook.request().requestId(), webhook);
      }
    }
  }

  static String getWebhookId(JsonNode invoice) {
    return Json.getText(invoice.path("collection"), "webhook_id");
  }

  /** The workload's period ends are in the past, or further ahead than any delay of a request. */
  static boolean hasFuturePeriod(Call call) {
    return call.getKind() == Kind.CREATE_INVOICE
        && call.request().body().has("usage")
        && Json.getTime(call.request().body().path("usage"), "before").toEpochMilli()
            > call.endMicros() / 1000 + FUTURE_MARGIN.toMillis();
  }

  void createInvoice(Call call) {
    String id = call.request().target();
    boolean isFuture = hasFuturePeriod(call);
    findings.countSituation(Situation.FUTURE_PERIOD, isFuture);
    checkErrorCode(isFuture ? "invalid" : invoices.containsKey(id) ? "already_exists" : "", call);
    if (!call.getOutcome().isSuccess()) {
      return;
    }
    Invoice invoice =
        new Invoice(
            getContent(call.response()), new InvoiceLineCheck(findings, usage, call).billUsage());
    invoices.put(id, invoice);
    JsonNode request = call.request().body();
    JsonNode actual = call.response();
    numbers.addInvoice(call);
    for (String name : List.of("id", "currency", "metadata")) {
      JsonNode expected =
          request.has(name) || !actual.has(name) ? request.path(name) : Json.newObject();
      findings.checkEqual(INVOICES, name, expected, actual.path(name), call);
    }
    if (request.path("collect").asBoolean() && isCollectable(invoice)) {
      startCollection(invoice, call);
    }
    findings.checkEqual(INVOICES, "status", invoice.status, Json.getText(actual, "status"), call);
  }

  void changeStatus(Call call) {
    Invoice invoice = invoices.get(call.request().target());
    if (invoice == null) {
      checkErrorCode("not_found", call);
      return;
    }
    if (call.getKind() == Kind.SETTLE) {
      settleCollection(invoice, call);
      return;
    }
    if (call.getOutcome().isSuccess()) {
      endCollection(invoice, call);
    } else {
      applyLatePayment(invoice, call);
    }
    boolean isAllowed =
        invoice.status.equals("open") && (call.getKind() != Kind.COLLECT || isCollectable(invoice));
    checkErrorCode(isAllowed ? "" : "invalid_status", call);
    if (call.getOutcome().isSuccess()) {
      switch (call.getKind()) {
        case COLLECT -> startCollection(invoice, call);
        case VOID -> voidInvoice(invoice, call.request().body().path("write_off").asBoolean());
        default -> invoice.status = "paid";
      }
      checkInvoice(call.response(), call);
    }
  }

  private void settleCollection(Invoice invoice, Call call) {
    boolean isSaved = call.getOutcome().isSuccess();
    Matcher deadline = ATTEMPT_DEADLINE.matcher(Json.getText(call.response(), "detail"));
    boolean isInFlight = deadline.find();
    if (isInFlight) {
      checkAttemptDeadline(Instant.parse(deadline.group(1)), call);
    } else if (!isSaved) {
      endCollection(invoice, call);
    }
    boolean isCollecting = invoice.status.equals("collecting");
    findings.checkThat(
        COLLECTIONS, isCollecting || !isInFlight, "an attempt only during a collection", call);
    checkErrorCode(isCollecting && !isInFlight ? "" : "invalid_status", call);
    if (isSaved) {
      applyDeclinedResend(invoice, call.response(), call);
      invoice.status = getStatusAfter(call.request().body());
      invoice.isSettled = true;
      checkInvoice(call.response(), call);
    }
  }

  /** An attempt can be lost before the provider sees it, so only its deadline can be checked. */
  private void checkAttemptDeadline(Instant deadline, Call call) {
    Instant earliest = Instant.ofEpochMilli(call.startMicros() / 1000).minus(MAX_CLOCK_OFFSET);
    Instant latest =
        Instant.ofEpochMilli(call.endMicros() / 1000).plus(ATTEMPT_TIMEOUT).plus(MAX_CLOCK_OFFSET);
    findings.checkThat(
        COLLECTIONS,
        (call.replayed() || deadline.isAfter(earliest)) && deadline.isBefore(latest),
        "an attempt's deadline between the request and one attempt timeout after it",
        call);
  }

  private boolean isCollectable(Invoice invoice) {
    boolean isPositive = invoice.content.path("total").asLong() > 0;
    findings.countSituation(Situation.UNCOLLECTABLE_TOTAL, !isPositive);
    return isPositive;
  }

  private void voidInvoice(Invoice invoice, boolean isWrittenOff) {
    invoice.status = "void";
    invoice.writtenOff = Boolean.toString(isWrittenOff);
    findings.countSituation(
        isWrittenOff ? Situation.WRITTEN_OFF_USAGE : Situation.RETURNED_USAGE,
        !invoice.billedUsage.isEmpty());
    if (!isWrittenOff) {
      invoice.billedUsage.forEach(usage::returnUsage);
    }
  }

  /** The numbers continue after an erasure. */
  void eraseInvoices() {
    invoices.clear();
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
        numbers.listNewest(expectedCount),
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
    applyDeclinedResend(invoice, actual, call);
    if (status.equals("paid")) {
      applyLatePayment(invoice, call);
    }
    if (!status.equals("collecting")) {
      endCollection(invoice, call);
    }
    findings.checkEqual(INVOICES, "the invoice", invoice.content, getContent(actual), call);
    findings.checkEqual(
        INVOICES,
        "usage.written_off",
        invoice.writtenOff,
        actual.at("/usage/written_off").asText(),
        call);
    findings.checkEqual(
        invoice.webhookId.isEmpty() ? INVOICES : COLLECTIONS,
        "the status and webhook_id of " + actual.path("id"),
        List.of(invoice.status, invoice.webhookId),
        List.of(status, getWebhookId(actual)),
        call);
  }

  private void startCollection(Invoice invoice, Call call) {
    String webhookId = getWebhookId(call.response());
    // The provider's decline may have been lost or recorded late, so it allows either id.
    if (invoice.isSettled && !getDecidedStatus(invoice, call).equals("open")) {
      findings.checkEqual(
          COLLECTIONS, "the unanswered webhook_id", invoice.webhookId, webhookId, call);
    }
    invoice.isSettled &= webhookId.equals(invoice.webhookId);
    findings.checkThat(
        COLLECTIONS,
        invoice.isSettled || (!webhookId.isEmpty() && !webhookId.equals(invoice.webhookId)),
        "a new webhook_id for each collection",
        call);
    invoice.status = "collecting";
    invoice.webhookId = webhookId;
  }

  /** Applies the provider's decision, if the provider had given it before {@code call} ended. */
  private void endCollection(Invoice invoice, Call call) {
    if (invoice.status.equals("collecting")) {
      String status = getDecidedStatus(invoice, call);
      if (!invoice.isSettled || status.equals("paid")) {
        invoice.status = status;
      }
    }
  }

  private void applyLatePayment(Invoice invoice, Call call) {
    if (invoice.isSettled
        && invoice.status.equals("open")
        && getDecidedStatus(invoice, call).equals("paid")) {
      invoice.status = "paid";
    }
  }

  /** One collection under a new id follows a resend that the provider declines. */
  private void applyDeclinedResend(Invoice invoice, JsonNode actual, Call call) {
    if (invoice.isSettled
        && invoice.status.equals("collecting")
        && !getWebhookId(actual).equals(invoice.webhookId)
        && getDecidedStatus(invoice, call).equals("open")) {
      invoice.webhookId = getWebhookId(actual);
      invoice.isSettled = false;
    }
  }

  /** Returns "collecting" unless the provider had answered before {@code call} ended. */
  private String getDecidedStatus(Invoice invoice, Call call) {
    Call answer = firstAnswersByWebhookId.get(invoice.webhookId);
    return answer != null && answer.startMicros() < call.endMicros()
        ? getStatusAfter(answer.response())
        : "collecting";
  }

  private static String getStatusAfter(JsonNode decision) {
    return Json.getText(decision, "status").equals("paid") ? "paid" : "open";
  }

  private void checkErrorCode(String expectedCode, Call call) {
    findings.checkEqual(INVOICES, "the error code", expectedCode, call.getErrorCode(), call);
  }

  private static JsonNode getContent(JsonNode invoice) {
    ObjectNode content = invoice.deepCopy();
    if (content.path("usage") instanceof ObjectNode billing) {
      billing.remove("written_off");
    }
    return content.without(MUTABLE_MEMBERS);
  }
}
