package io.orgledger.ledger.invoice;

import io.orgledger.api.Codec;
import io.orgledger.api.RejectedException;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.job.JobInvoiceIds;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceOrBuilder;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.Rejections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives each period id to one invoice. An invoice's webhook ids derive from its period id, which is
 * its own id unless an edit has moved its run.
 */
final class InvoicePeriods {
  private InvoicePeriods() {}

  static String getPeriodId(InvoiceOrBuilder invoice) {
    return invoice.getPeriodId().isEmpty() ? invoice.getId() : invoice.getPeriodId();
  }

  /** Returns the invoice whose webhook ids derive from {@code periodId}. */
  static @Nullable Invoice findInvoice(StateView view, String periodId) {
    long number = view.getLong(EntryNames.ofPeriodId(periodId));
    if (number != 0) {
      return InvoiceStore.findInvoice(view, number);
    }
    Invoice invoice = InvoiceStore.findInvoice(view, periodId);
    return invoice != null && invoice.getPeriodId().isEmpty() ? invoice : null;
  }

  /** Returns the period id for a caller's invoice {@code id}, unless that period is invoiced. */
  static String selectPeriodId(Transaction transaction, String id) {
    List<String> candidates = JobInvoiceIds.listPeriodIds(transaction, id);
    String periodId =
        candidates.stream()
            .filter(candidate -> findInvoice(transaction, candidate) == null)
            .findFirst()
            .orElse(candidates.isEmpty() ? id : candidates.get(0));
    checkNotInvoiced(transaction, id, periodId);
    for (String otherId : JobInvoiceIds.listMovedRunIds(transaction, id)) {
      checkNotInvoiced(transaction, id, otherId);
    }
    return periodId;
  }

  private static void checkNotInvoiced(StateView view, String id, String periodId) {
    Invoice other = findInvoice(view, periodId);
    if (other != null) {
      throw new RejectedException(
          Rejections.ALREADY_EXISTS,
          "the period of invoice "
              + InvalidInputException.quoteText(id)
              + " already has the invoice "
              + InvalidInputException.quoteText(other.getId()));
    }
  }

  /** Gives the unused {@code periodId} to the invoice {@code number}, which has another id. */
  static void reservePeriodId(Transaction transaction, String periodId, long number) {
    transaction.put(EntryNames.ofPeriodId(periodId), Codec.LONG, number);
    if (InvoiceStore.findInvoice(transaction, periodId) == null) {
      // An earlier release then refuses an invoice with that id too.
      transaction.put(EntryNames.ofInvoiceId(periodId), Codec.LONG, number);
    }
  }

  /**
   * Gives {@code periodId} to the invoice {@code id} if that has neither a period id nor a run that
   * it has replaced. The invoice is not changed, so it keeps its webhook ids.
   */
  static void adoptInvoice(Transaction transaction, String id, String periodId) {
    Invoice invoice = InvoiceStore.findInvoice(transaction, id);
    if (invoice != null
        && invoice.getPeriodId().isEmpty()
        && transaction.getLong(EntryNames.ofMatchedRunCount(invoice.getNumber())) == 0
        && findInvoice(transaction, periodId) == null
        && !JobInvoiceIds.isPendingPeriod(transaction, id)) {
      reservePeriodId(transaction, periodId, invoice.getNumber());
    }
  }

  /**
   * Lets a caller's invoice replace a run: that of the run's period, or else the one with the run's
   * {@code id} or of a former period, unless a later run has its period. Returns false if there is
   * none.
   */
  static boolean replaceRun(
      Transaction transaction, String id, String periodId, List<String> formerPeriodIds) {
    Invoice samePeriod = findInvoice(transaction, periodId);
    if (samePeriod != null && recordMatch(transaction, samePeriod)) {
      return true;
    }
    return matchUnlessPending(transaction, InvoiceStore.findInvoice(transaction, id))
        || formerPeriodIds.stream()
            .anyMatch(
                formerId -> matchUnlessPending(transaction, findInvoice(transaction, formerId)));
  }

  private static boolean matchUnlessPending(Transaction transaction, @Nullable Invoice invoice) {
    return invoice != null
        && !JobInvoiceIds.isPendingPeriod(transaction, getPeriodId(invoice))
        && recordMatch(transaction, invoice);
  }

  /** Returns false if {@code invoice} has replaced another run. */
  private static boolean recordMatch(Transaction transaction, Invoice invoice) {
    return transaction.add(EntryNames.ofMatchedRunCount(invoice.getNumber()), 1) == 1;
  }
}
