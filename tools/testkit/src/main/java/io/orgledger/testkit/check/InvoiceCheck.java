package io.orgledger.testkit.check;

import static java.util.Objects.requireNonNull;

import io.orgledger.ledger.value.Rejections;
import io.orgledger.testkit.history.RunNames;
import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.FinalInvoice;
import io.orgledger.testkit.history.proto.FinalState;
import io.orgledger.testkit.history.proto.Header;
import io.orgledger.testkit.history.proto.Kind;
import io.orgledger.testkit.history.proto.WebhookDelivery;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Checks a key's invoices against its billing requests, its usage and the provider's charges. */
final class InvoiceCheck {
  /** Between the recorder's monotonic clock and the wall clock that timestamps its events. */
  private static final long CLOCK_TOLERANCE_MILLIS = 1_000;

  private final KeyRecords records;
  private final Map<String, FinalInvoice> invoicesById = new HashMap<>();

  /** The quantity on an invoice and on all earlier ones. */
  private final Map<String, Long> cumulativeQuantitiesById = new HashMap<>();

  InvoiceCheck(KeyRecords records) {
    this.records = records;
  }

  /** {@code deliveries} are the key's webhooks for this run's invoices. */
  void checkKey(Header header, RunningSum usage, List<WebhookDelivery> deliveries) {
    RunNames names = new RunNames(header.getMeter());
    checkStoredInvoices(names);
    checkRequests(names, usage);
    checkCharges(deliveries);
    if (header.getIsMonthEnd() && invoicesById.size() != 1) {
      records.addViolation(
          Property.INVOICE_NUMBERS, "expected 1 month-end invoice, got %d", invoicesById.size());
    }
  }

  private void checkStoredInvoices(RunNames names) {
    FinalState state = records.getLastState();
    long expectedNumber = 1;
    long billedQuantity = 0;
    for (FinalInvoice invoice : state.getInvoicesList()) {
      String id = invoice.getId();
      if (invoice.getNumber() != expectedNumber) {
        records.addViolation(
            Property.INVOICE_NUMBERS,
            "invoice %s has number=%d, expected %d",
            id,
            invoice.getNumber(),
            expectedNumber);
      }
      expectedNumber = invoice.getNumber() + 1;
      if (names.isOfThisRun(id)) {
        if (invoicesById.put(id, invoice) != null) {
          records.addViolation(Property.INVOICE_NUMBERS, "invoice %s exists twice", id);
        }
        billedQuantity += invoice.getBilledQuantity();
        cumulativeQuantitiesById.put(id, billedQuantity);
        if (invoice.getTotal()
            != invoice.getBilledQuantity()
                + invoice.getJobMeterQuantity()
                + invoice.getFixedAmount()) {
          records.addViolation(
              Property.BILLING,
              "invoice %s has total=%d for quantity=%d at a unit price of 1",
              id,
              invoice.getTotal(),
              invoice.getBilledQuantity());
        }
      }
    }
    records.addChecked(Property.INVOICE_NUMBERS, invoicesById.size());
    records.addChecked(Property.BILLING, invoicesById.size());
    if (billedQuantity + state.getUnbilled() != state.getTotal()) {
      records.addViolation(
          Property.BILLING,
          "billed=%d plus unbilled=%d is not total=%d",
          billedQuantity,
          state.getUnbilled(),
          state.getTotal());
    }
  }

  private void checkRequests(RunNames names, RunningSum usage) {
    Set<String> acknowledgedIds = new HashSet<>();
    Set<String> unexplainedIds = new TreeSet<>(invoicesById.keySet());
    unexplainedIds.removeIf(names::isJobInvoice);
    for (RecordedWrite write : records.getWrites(Kind.INVOICE)) {
      String id = write.getRequest().getInvoiceId();
      if (!write.isRefused()) {
        unexplainedIds.remove(id);
      }
      if (write.acknowledgement != null) {
        checkAcknowledgement(write.acknowledgement, usage);
        if (!acknowledgedIds.add(id)) {
          records.addViolation(Property.INVOICE_NUMBERS, "two requests created invoice %s", id);
        }
      }
      for (Attempt attempt : write.attempts) {
        if (attempt.getErrorCode().equals(Rejections.ALREADY_EXISTS)
            && !invoicesById.containsKey(id)) {
          records.addViolation(Property.INVOICE_NUMBERS, "%s, but %s is absent", attempt, id);
        }
      }
    }
    for (String id : unexplainedIds) {
      records.addViolation(Property.REFUSALS, "invoice %s exists, but was always refused", id);
    }
  }

  private void checkAcknowledgement(Attempt saved, RunningSum usage) {
    FinalInvoice invoice = invoicesById.get(saved.getInvoiceId());
    if (invoice == null
        || invoice.getNumber() != saved.getInvoiceNumber()
        || invoice.getBilledQuantity() != saved.getResult()) {
      records.addViolation(
          Property.DURABILITY,
          "the store lacks invoice %s with number=%d quantity=%d of %s",
          saved.getInvoiceId(),
          saved.getInvoiceNumber(),
          saved.getResult(),
          saved);
      return;
    }
    // An invoice that was delayed past its period end leaves the later events to the next one.
    if (saved.getTimeMillis() != 0
        && KeyRecords.getEndMicros(saved) / 1_000 + CLOCK_TOLERANCE_MILLIS
            > saved.getTimeMillis()) {
      return;
    }
    long billed = requireNonNull(cumulativeQuantitiesById.get(invoice.getId()));
    if (!usage.allowsSum(saved.getVersion(), billed, KeyRecords.getEndMicros(saved))) {
      records.addViolation(
          Property.BILLING,
          "the invoices up to %s bill %d, but the events before it sum to %d",
          saved,
          billed,
          usage.getAcknowledgedSum(saved.getVersion()));
    }
  }

  private void checkCharges(List<WebhookDelivery> deliveries) {
    Map<String, Map<String, Boolean>> chargesByInvoiceId = new HashMap<>();
    for (WebhookDelivery delivery : deliveries) {
      FinalInvoice invoice = invoicesById.get(delivery.getSubjectId());
      if (invoice == null
          || !invoice.getIsCollected()
          || invoice.getNumber() != delivery.getInvoiceNumber()
          || invoice.getTotal() != delivery.getInvoiceTotal()) {
        records.addViolation(
            Property.CHARGES,
            "the provider got invoice %s with number=%d total=%d, which is not saved",
            delivery.getSubjectId(),
            delivery.getInvoiceNumber(),
            delivery.getInvoiceTotal());
      }
      chargesByInvoiceId
          .computeIfAbsent(delivery.getSubjectId(), id -> new HashMap<>())
          .put(delivery.getWebhookId(), delivery.getIsCharged());
    }
    for (FinalInvoice invoice : invoicesById.values()) {
      if (invoice.getIsCollected()) {
        records.addChecked(Property.CHARGES, 1);
        Map<String, Boolean> charges = chargesByInvoiceId.getOrDefault(invoice.getId(), Map.of());
        if (charges.size() != 1 || !charges.containsValue(invoice.getIsPaid())) {
          records.addViolation(
              Property.CHARGES,
              "invoice %s has paid=%b; expected one webhook id with that result, got %s",
              invoice.getId(),
              invoice.getIsPaid(),
              charges);
        }
      }
    }
  }
}
