package io.orgledger.testkit.check;

import io.orgledger.testkit.history.RunNames;
import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.FinalInvoice;
import io.orgledger.testkit.history.proto.Header;
import io.orgledger.testkit.history.proto.Kind;
import io.orgledger.testkit.history.proto.WebhookDelivery;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Checks an operator's settlements of period invoices against the provider's charges. */
final class SettlementCheck {
  private SettlementCheck() {}

  /** {@code deliveries} are all webhooks of the key. */
  static void checkKey(Header header, KeyRecords records, List<WebhookDelivery> deliveries) {
    for (RecordedWrite write : records.getWrites(Kind.DECLINE)) {
      Attempt saved = write.acknowledgement;
      if (saved == null) {
        continue;
      }
      records.addChecked(Property.CHARGES, 1);
      if (saved.getOverlapsAttempt()) {
        records.addViolation(
            Property.CHARGES, "%s declined %s during an attempt", saved, saved.getWebhookId());
      }
    }
    RunNames names = new RunNames(header.getMeter());
    for (FinalInvoice invoice : records.getLastState().getInvoicesList()) {
      if (names.isPeriodInvoice(invoice.getId())) {
        checkPayments(records, invoice, deliveries);
      }
    }
  }

  /** Only a void of an invoice that an operator has already declined may need a confirmation. */
  static boolean mayRequireConfirmation(KeyRecords records, Attempt rejected) {
    return (rejected.getKind() == Kind.VOID || rejected.getKind() == Kind.WRITE_OFF)
        && records.getWrites(Kind.DECLINE).stream()
            .filter(write -> write.getRequest().getInvoiceId().equals(rejected.getInvoiceId()))
            .anyMatch(
                write ->
                    write.acknowledgement != null
                        ? write.acknowledgement.getVersion() < rejected.getVersion()
                        : write.isUncertain());
  }

  private static void checkPayments(
      KeyRecords records, FinalInvoice invoice, List<WebhookDelivery> deliveries) {
    List<String> paymentIds = invoice.getPaymentIdsList();
    Set<String> chargedIds = new TreeSet<>();
    Set<String> missingIds = new TreeSet<>();
    for (WebhookDelivery delivery : deliveries) {
      String id = delivery.getWebhookId();
      if (delivery.getSubjectId().equals(invoice.getId()) && delivery.getIsCharged()) {
        chargedIds.add(id);
        if (!paymentIds.contains(id)) {
          missingIds.add(id);
        }
      }
    }
    if (chargedIds.size() > 1) {
      records.addViolation(
          Property.CHARGES, "invoice %s is charged under the ids %s", invoice.getId(), chargedIds);
    }
    if (!missingIds.isEmpty()) {
      records.addViolation(
          Property.CHARGES, "invoice %s lacks the payments %s", invoice.getId(), missingIds);
    }
    if (!chargedIds.containsAll(paymentIds)
        || Set.copyOf(paymentIds).size() != paymentIds.size()
        || (!invoice.getIsVoid() && invoice.getIsPaid() == paymentIds.isEmpty())) {
      records.addViolation(
          Property.CHARGES,
          "invoice %s has paid=%b and the payments %s; the provider charged %s",
          invoice.getId(),
          invoice.getIsPaid(),
          paymentIds,
          chargedIds);
    }
  }
}
