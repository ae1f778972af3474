package io.orgledger.json;

import io.orgledger.ledger.invoice.InvoiceDraft;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.CollectionAnswer;
import io.orgledger.ledger.proto.CollectionResult;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRecreation;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.Payment;
import java.util.List;
import java.util.Locale;

/** Invoices, and the requests that create them. */
public final class InvoiceJson {
  private InvoiceJson() {}

  /** Parses a request that may state the {@code number} and {@code period_id} of a lost invoice. */
  public static InvoiceRecreation parseRecreation(JsonFields body) {
    body.allowOnly(
        "id", "currency", "lines", "usage", "collect", "metadata", "number", "period_id");
    var recreation = InvoiceRecreation.newBuilder().setRequest(parseRequest(body));
    if (body.has("number")) {
      recreation.setNumber(body.getInteger("number"));
    }
    if (body.has("period_id")) {
      recreation.setPeriodId(body.getIdentifier("period_id"));
    }
    return recreation.build();
  }

  private static InvoiceRequest parseRequest(JsonFields body) {
    InvoiceRequest.Builder request = parseTemplate(body).setId(body.getIdentifier("id"));
    if (body.has("usage")) {
      request.setUsageBeforeMillis(
          body.getObject("usage").allowOnly("before", "unit_prices").getTimeMillis("before"));
    }
    return InvoiceDraft.checkRequest(request.build());
  }

  /** Parses the members that a request shares with a job's action: all but the id and the time. */
  public static InvoiceRequest.Builder parseTemplate(JsonFields fields) {
    InvoiceRequest.Builder request =
        InvoiceRequest.newBuilder()
            .setCurrency(parseCurrency(fields))
            .setCollect(fields.has("collect") && fields.getBoolean("collect"));
    for (JsonFields line : fields.getObjects("lines")) {
      line.allowOnly("description", "amount");
      request.addLines(
          InvoiceLine.newBuilder()
              .setDescription(line.has("description") ? line.getText("description") : "")
              .setAmount(line.getInteger("amount")));
    }
    if (fields.has("usage")) {
      request
          .setUsageBeforeMillis(0)
          .addAllUnitPrices(
              PriceJson.parsePrices(fields.getObject("usage").getObject("unit_prices")));
    }
    if (fields.has("metadata") && !fields.getObject("metadata").getNames().isEmpty()) {
      request.setMetadataJson(fields.getJson("metadata"));
    }
    return request;
  }

  /** Parses the answer of a payment provider, which may have other members. */
  public static CollectionAnswer parseCollectionAnswer(JsonFields body) {
    CollectionAnswer.Builder answer =
        CollectionAnswer.newBuilder().setResult(parseCollectionResult(body));
    if (answer.getResult() == CollectionResult.COLLECTION_RESULT_PAID) {
      if (body.has("amount")) {
        answer.setAmount(body.getInteger("amount"));
      }
      if (body.has("currency")) {
        answer.setCurrency(parseCurrency(body));
      }
    }
    return answer.build();
  }

  private static String parseCurrency(JsonFields fields) {
    return fields.getIdentifier("currency").strip().toUpperCase(Locale.ROOT);
  }

  /** Parses the status that a payment provider gives, or an operator in its place. */
  public static CollectionResult parseCollectionResult(JsonFields body) {
    return switch (body.getText("status")) {
      case "paid" -> CollectionResult.COLLECTION_RESULT_PAID;
      case "declined" -> CollectionResult.COLLECTION_RESULT_DECLINED;
      default -> throw body.newChoiceError("status", "paid or declined");
    };
  }

  public static void putInvoice(JsonWriter json, Invoice invoice) {
    putSummary(json, invoice)
        .putText("status", Invoices.formatStatus(Invoices.decodeStatus(invoice).getStatus()))
        .putTime("created_at", invoice.getCreatedAtMillis());
    if (!invoice.getPeriodId().isEmpty()) {
      json.putText("period_id", invoice.getPeriodId());
    }
    putLines(json, invoice.getLinesList());
    if (invoice.hasUsageBeforeMillis()) {
      putUsage(json, invoice);
    }
    json.beginArray("unpriced_meters");
    invoice.getUnpricedMetersList().forEach(json::addText);
    json.endArray();
    if (invoice.getOmittedUnpricedMeterCount() > 0) {
      json.putNumber("omitted_unpriced_meter_count", invoice.getOmittedUnpricedMeterCount());
    }
    if (invoice.getCollectionCount() > 0) {
      String result =
          switch (invoice.getCollectionResult()) {
            case COLLECTION_RESULT_PAID -> "paid";
            case COLLECTION_RESULT_DECLINED -> "declined";
            default -> null;
          };
      json.beginObject("collection")
          .putText("webhook_id", invoice.getCollectionId())
          .putNumber("count", invoice.getCollectionCount())
          .putText("result", result)
          .putObjects("payments", invoice.getPaymentsList(), InvoiceJson::putPayment);
      if (Invoices.hasUnansweredCollection(invoice)) {
        json.putBoolean("unanswered", true);
      }
      json.endObject();
    }
  }

  private static void putUsage(JsonWriter json, Invoice invoice) {
    json.beginObject("usage")
        .putTime("before", invoice.getUsageBeforeMillis())
        .putObjects(
            "deferred",
            invoice.getDeferredUsageList(),
            (element, usage) ->
                element.putText("meter", usage.getMeter()).putTime("from", usage.getFromMillis()));
    if (invoice.getStatus() == Invoice.Status.STATUS_VOID) {
      json.putBoolean("written_off", !invoice.getIsUsageReturned());
    }
    json.endObject();
  }

  private static void putPayment(JsonWriter json, Payment payment) {
    json.putText("webhook_id", payment.getWebhookId()).putBoolean("late", payment.getIsLate());
    CollectionAnswer answer = payment.getAnswer();
    if (answer.hasAmount()) {
      json.putNumber("amount", answer.getAmount());
    }
    if (answer.hasCurrency()) {
      json.putText("currency", answer.getCurrency());
    }
  }

  /** Adds what a payment provider needs to know. */
  public static JsonWriter putSummary(JsonWriter json, Invoice invoice) {
    json.putText("id", invoice.getId())
        .putNumber("number", invoice.getNumber())
        .putText("currency", invoice.getCurrency())
        .putNumber("total", invoice.getTotal());
    return putMetadata(json, invoice.getMetadataJson());
  }

  /** The inverse of {@link #parseTemplate}. */
  static void putTemplate(JsonWriter json, InvoiceRequest template) {
    json.putText("currency", template.getCurrency()).putBoolean("collect", template.getCollect());
    putLines(json, template.getLinesList());
    putMetadata(json, template.getMetadataJson());
    if (template.hasUsageBeforeMillis()) {
      json.beginObject("usage").beginObject("unit_prices");
      template.getUnitPricesList().forEach(price -> PriceJson.putPrice(json, price));
      json.endObject().endObject();
    }
  }

  private static JsonWriter putMetadata(JsonWriter json, String metadataJson) {
    return json.putJson("metadata", metadataJson.isEmpty() ? "{}" : metadataJson);
  }

  private static void putLines(JsonWriter json, List<InvoiceLine> lines) {
    json.putObjects(
        "lines",
        lines,
        (element, line) -> {
          element
              .putText("description", line.getDescription())
              .putNumber("amount", line.getAmount());
          if (!line.getMeter().isEmpty()) {
            element.putText("meter", line.getMeter()).putText("quantity", line.getQuantity());
            if (line.getTierChargesCount() > 0) {
              PriceJson.putTierCharges(element, line);
            } else {
              element.putText("unit_price", line.getUnitPrice());
            }
          }
        });
  }
}
