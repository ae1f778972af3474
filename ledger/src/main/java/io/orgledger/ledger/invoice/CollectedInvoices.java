package io.orgledger.ledger.invoice;

import io.orgledger.api.Codec;
import io.orgledger.api.RejectedException;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.job.JobRestores;
import io.orgledger.ledger.job.RunInvoices;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.Invoice.Status;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.usage.RestoredUsage;
import io.orgledger.ledger.usage.UsageSum;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.Rejections;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Carries invoices across a restore if they were paid, or their collection has advanced, since its
 * target. A payment cannot be undone, so an earlier state of such an invoice could charge again. An
 * invoice that one of them may replace stays void.
 */
public final class CollectedInvoices {
  /** In the order of their numbers. */
  private final List<Change> changes;

  /** By number: the usage lines of the invoices that were created since the target. */
  private final NavigableMap<Long, Map<String, UsageSum>> createdLines = new TreeMap<>();

  private final Set<Long> keptNumbers = new HashSet<>();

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

    /** Returns the number of the newest invoice at the void; without a record, the earliest one. */
    long getNumberAtVoid() {
      return Math.max(current.getNumber(), current.getLastNumberAtVoid());
    }
  }

  /** A creation or void that took place while {@code lastNumber} was that of the newest invoice. */
  private record Step(long lastNumber, boolean isVoid, Runnable action) {}

  public CollectedInvoices(List<Change> changes) {
    this.changes =
        changes.stream()
            .sorted(Comparator.comparingLong(change -> change.current.getNumber()))
            .toList();
    long lastChargedNumber = 0;
    // Newest first, since an invoice is newer than those that it replaces.
    for (int index = changes.size() - 1; index >= 0; index--) {
      Change change = this.changes.get(index);
      long number = change.current.getNumber();
      if (change.mayBeCharged()
          || (change.hasNewStatus(Status.STATUS_VOID)
              && change.getNumberAtVoid() < lastChargedNumber
              && !isReplacedByRemovedInvoices(change))) {
        keptNumbers.add(number);
      }
      if (change.past == null) {
        createdLines.put(number, Invoices.getUsageSums(change.current));
        lastChargedNumber = Math.max(lastChargedNumber, change.mayBeCharged() ? number : 0);
      }
    }
  }

  /**
   * Returns whether later invoices have taken usage of {@code voided}, and none of them is kept.
   */
  private boolean isReplacedByRemovedInvoices(Change voided) {
    if (!voided.current.getIsUsageReturned()) {
      return false;
    }
    List<Long> numbers = new ArrayList<>();
    Invoices.getUsageSums(voided.current)
        .forEach(
            (meter, line) ->
                createdLines.tailMap(voided.getNumberAtVoid(), false).entrySet().stream()
                    .filter(
                        later -> {
                          UsageSum laterLine = later.getValue().get(meter);
                          return laterLine != null && laterLine.containsSpan(line);
                        })
                    .findFirst()
                    .ifPresent(later -> numbers.add(later.getKey())));
    return !numbers.isEmpty() && numbers.stream().noneMatch(keptNumbers::contains);
  }

  /** Returns the invoices that keep their current state, oldest first. */
  public List<Invoice> listKeptInvoices() {
    return changes.stream().filter(this::isKept).map(Change::current).toList();
  }

  private boolean isKept(Change change) {
    return keptNumbers.contains(change.current.getNumber());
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

  /** Stores the kept invoices again in the restored state, with their runs and their usage. */
  public void keepInvoices(Transaction transaction, JobRestores jobs) {
    List<Invoice> inserted = new ArrayList<>();
    List<Invoice> removed = new ArrayList<>();
    for (Change change : changes) {
      if (isKept(change)) {
        storeInvoice(transaction, change);
      }
      if (change.past == null) {
        (isKept(change) ? inserted : removed).add(change.current);
      }
    }
    jobs.storeRecords(inserted, removed);
    billUsage(transaction);
  }

  private static void storeInvoice(Transaction transaction, Change change) {
    Invoice current = change.current;
    if (change.past != null) {
      InvoiceStore.putInvoice(transaction, current.toBuilder());
    } else if (InvoiceStore.findInvoice(transaction, current.getId()) != null) {
      throw new RejectedException(
          Rejections.ALREADY_EXISTS,
          "the id "
              + InvalidInputException.quoteText(current.getId())
              + " had another invoice at that point than the one that the restore must keep");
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

  private void billUsage(Transaction transaction) {
    var usage = new RestoredUsage(transaction);
    List<Step> steps = new ArrayList<>();
    for (Change change : changes) {
      Invoice current = change.current;
      var lines = Invoices.getUsageSums(current);
      boolean wasReturned = change.past != null && change.past.getIsUsageReturned();
      if (!isKept(change)) {
        if (change.past == null) {
          steps.add(new Step(current.getNumber(), false, () -> usage.reserveLines(lines)));
        }
      } else {
        if (change.past == null || (wasReturned && !current.getIsUsageReturned())) {
          steps.add(new Step(current.getNumber(), false, () -> usage.takeLines(lines)));
        }
        if (!wasReturned && current.getIsUsageReturned()) {
          steps.add(new Step(change.getNumberAtVoid(), true, () -> usage.returnLines(lines)));
        }
      }
    }
    steps.sort(Comparator.comparingLong(Step::lastNumber).thenComparing(Step::isVoid));
    steps.forEach(step -> step.action.run());
    usage.storeUnbilledSums();
  }
}
