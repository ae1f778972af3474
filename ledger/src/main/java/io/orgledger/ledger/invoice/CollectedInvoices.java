package io.orgledger.ledger.invoice;

import io.orgledger.api.Codec;
import io.orgledger.api.EntryChange;
import io.orgledger.api.RejectedException;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.job.JobRestores;
import io.orgledger.ledger.job.RunInvoices;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.Invoice.Status;
import io.orgledger.ledger.proto.UndoneMoves;
import io.orgledger.ledger.proto.UsageMove;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.usage.MeterSteps;
import io.orgledger.ledger.usage.RestoredUsage;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.Rejections;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Carries invoices across a restore if they were paid, or their collection has advanced, since its
 * target. A payment cannot be undone, so an earlier state of such an invoice could charge again.
 *
 * <p>Nothing shows which invoice replaces another. So a restore across a charge makes no invoice
 * payable again: it keeps all invoices if one was voided, and is refused if it would add one.
 */
public final class CollectedInvoices {
  /** In the order of their numbers. */
  private final List<Change> changes;

  /** A void returns usage to later invoices, so those are kept with it. */
  private final boolean keepsAllInvoices;

  /** An invoice that differs from {@code past}, its state at the target; null if it is newer. */
  public record Change(Invoice current, @Nullable Invoice past) {
    boolean hasNewStatus(Status status) {
      return current.getStatus() == status && (past == null || past.getStatus() != status);
    }

    boolean mayBeCharged() {
      return hasNewStatus(Status.STATUS_PAID)
          || !selectCollection(current)
              .equals(selectCollection(past == null ? Invoice.getDefaultInstance() : past));
    }
  }

  /** A creation or void that took place while {@code lastNumber} was that of the newest invoice. */
  private record Step(long lastNumber, boolean isVoid, Runnable action) {}

  /**
   * Takes the invoices that differ from the target, and the {@code revived} ones, which an earlier
   * restore has removed since.
   *
   * @throws RejectedException if an invoice that may be charged could replace a revived one
   */
  public CollectedInvoices(List<Change> changes, List<Invoice> revived) {
    this.changes =
        changes.stream()
            .sorted(Comparator.comparingLong(change -> change.current.getNumber()))
            .toList();
    Change charged = this.changes.stream().filter(Change::mayBeCharged).findFirst().orElse(null);
    if (charged != null && !revived.isEmpty()) {
      throw new RejectedException(
          Rejections.INVALID_STATUS,
          "the restore would add the invoice %s, which an earlier restore has removed, and the invoice %s, which was paid or collected since, may replace it: choose a target after that restore, or before the removed invoice"
              .formatted(
                  InvalidInputException.quoteText(revived.get(0).getId()),
                  InvalidInputException.quoteText(charged.current.getId())));
    }
    keepsAllInvoices =
        charged != null
            && changes.stream().anyMatch(change -> change.hasNewStatus(Status.STATUS_VOID));
  }

  /** Returns the invoices that keep their current state, oldest first. */
  public List<Invoice> listKeptInvoices() {
    return changes.stream().filter(this::isKept).map(Change::current).toList();
  }

  private boolean isKept(Change change) {
    return keepsAllInvoices || change.mayBeCharged();
  }

  private static Invoice selectCollection(Invoice invoice) {
    return Invoice.newBuilder()
        .setCollectionCount(invoice.getCollectionCount())
        .setCollectionId(invoice.getCollectionId())
        .setCollectionResult(invoice.getCollectionResult())
        .setCollectionRecord(invoice.getCollectionRecord())
        .addAllPayments(invoice.getPaymentsList())
        .build();
  }

  /** Returns the kept invoices that the target lacks, oldest first. */
  public List<Invoice> listInsertedInvoices() {
    return changes.stream()
        .filter(change -> change.past == null && isKept(change))
        .map(Change::current)
        .toList();
  }

  /** Stores the kept invoices again in the restored state, with their runs and their usage. */
  public void keepInvoices(Transaction transaction, List<EntryChange> entries) {
    List<Invoice> removed = new ArrayList<>();
    for (Change change : changes) {
      if (isKept(change)) {
        storeInvoice(transaction, change);
      } else if (change.past == null) {
        removed.add(change.current);
      }
    }
    removed.forEach(invoice -> JobRestores.markJobOfInvoice(transaction, invoice));
    var periods = new RemovedPeriods(transaction, entries);
    List<Invoice> earlierRemoved = periods.listEarlierRemoved();
    removed.addAll(earlierRemoved);
    billUsage(transaction, removed, earlierRemoved);
    periods.storePeriods(listInsertedInvoices(), removed);
  }

  private static void storeInvoice(Transaction transaction, Change change) {
    Invoice current = change.current;
    if (change.past != null) {
      InvoiceStore.putInvoice(transaction, current.toBuilder());
    } else {
      // The claim keeps the run of a restored job from billing the period again.
      RunInvoices.issueCallerInvoice(
          transaction,
          current.getId(),
          InvoicePeriods.getPeriodId(current),
          periodId -> insertInvoice(transaction, current));
    }
  }

  private static Invoice insertInvoice(Transaction transaction, Invoice invoice) {
    transaction.put(EntryNames.ofInvoiceId(invoice.getId()), Codec.LONG, invoice.getNumber());
    if (!invoice.getPeriodId().isEmpty()) {
      InvoicePeriods.reservePeriodId(transaction, invoice.getPeriodId(), invoice.getNumber());
    }
    return InvoiceStore.putInvoice(transaction, invoice.toBuilder());
  }

  private void billUsage(
      Transaction transaction, List<Invoice> removed, List<Invoice> earlierRemoved) {
    var usage = new RestoredUsage(transaction);
    List<Step> steps = new ArrayList<>();
    Map<String, List<UndoneMoves.Step>> stepsByMeter = new TreeMap<>();
    for (Invoice invoice : removed) {
      if (invoice.hasUsageBeforeMillis()) {
        var lines = Invoices.getUsageSums(invoice);
        steps.add(
            new Step(
                invoice.getNumber(),
                false,
                () ->
                    usage.reserveLines(
                        invoice.getNumber(),
                        lines,
                        invoice.getUsageBeforeMillis(),
                        invoice.getUnpricedMetersList())));
      }
    }
    for (Invoice invoice : earlierRemoved) {
      steps.add(
          new Step(
              invoice.getLastNumberAtVoid(), true, () -> usage.releaseLines(invoice.getNumber())));
    }
    for (Change change : changes) {
      Invoice current = change.current;
      var lines = Invoices.getUsageSums(current);
      boolean wasReturned = change.past != null && change.past.getIsUsageReturned();
      if (isKept(change)) {
        if (change.past == null || (wasReturned && !current.getIsUsageReturned())) {
          Runnable take =
              () -> {
                List<UsageMove.Meter> meters = usage.takeLines(lines);
                UsageMoves.recordRestoreMove(
                    transaction, current, UsageMove.Kind.KIND_RESTORE, meters, stepsByMeter);
              };
          steps.add(new Step(current.getNumber(), false, take));
        }
        if (!wasReturned && current.getIsUsageReturned()) {
          steps.add(
              new Step(UsageMoves.getNumberAtVoid(current), true, () -> usage.returnLines(lines)));
          UsageMoves.recordRestoreMove(
              transaction, current, UsageMove.Kind.KIND_VOID, List.of(), stepsByMeter);
        }
      }
    }
    steps.sort(Comparator.comparingLong(Step::lastNumber).thenComparing(Step::isVoid));
    steps.forEach(step -> step.action.run());
    usage.storeUnbilledSums();
    MeterSteps.storeRestoreSteps(transaction, stepsByMeter);
  }
}
