package io.orgledger.ledger.history;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;

import io.orgledger.api.EntryChange;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.ApplicationEntry;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageReport.MeterUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a write changes, or a restore would change, in the terms of the ledger.
 *
 * @param invoices named by their ids. A removed one that the record lacks has only its number
 * @param jobs with the progress, but not always the definition
 */
public record Difference(
    List<Item<MeterUsage>> meters,
    List<Item<Invoice>> invoices,
    List<Item<Job>> jobs,
    List<Item<ApplicationEntry>> entries) {
  /**
   * One changed item.
   *
   * @param before null if it did not exist, or the change record lacks it
   * @param after null if it is removed
   */
  public record Item<T>(String name, @Nullable T before, @Nullable T after) {}

  /** Decodes those of {@code changes} that are the ledger's. */
  public static Difference ofEntries(List<EntryChange> changes) {
    var difference =
        new Difference(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (EntryChange change : changes) {
      String name = NAMESPACE.findLocalName(change.name());
      if (name != null) {
        difference.addChange(name, change);
      }
    }
    return difference;
  }

  private void addChange(String name, EntryChange change) {
    String suffix = name.substring(1);
    switch (name.substring(0, 1)) {
      case EntryNames.METER_PREFIX -> meters.add(decodeItem(suffix, change, Usage::decodeMeter));
      case EntryNames.INVOICE_PREFIX -> {
        Item<Invoice> item =
            decodeItem("", change, value -> Invoices.decodeStatus(Codecs.INVOICE.decode(value)));
        Invoice invoice = item.after != null ? item.after : item.before;
        if (invoice != null) {
          invoices.add(new Item<>(invoice.getId(), item.before, item.after));
        } else if (!change.isOldValueKnown()) {
          long number = EntryNames.parseInvoiceNumber(name);
          invoices.add(new Item<>("", Invoice.newBuilder().setNumber(number).build(), null));
        }
      }
      case EntryNames.JOB_PREFIX -> jobs.add(decodeItem(suffix, change, Jobs::decodeJob));
      case EntryNames.JOB_PROGRESS_PREFIX ->
          addProgress(decodeItem(suffix, change, Jobs::decodeJob));
      case EntryNames.APPLICATION_PREFIX ->
          entries.add(decodeItem(suffix, change, Codecs.APPLICATION_ENTRY::decode));
      default -> {}
    }
  }

  /** A progress entry sorts after its job's entry, whose state it replaces while it exists. */
  private void addProgress(Item<Job> progress) {
    Item<Job> stored =
        jobs.stream().filter(job -> job.name.equals(progress.name)).findAny().orElse(null);
    if (stored != null) {
      jobs.set(
          jobs.indexOf(stored),
          new Item<>(
              stored.name,
              progress.before != null ? progress.before : stored.before,
              progress.after != null ? progress.after : stored.after));
    } else if (progress.after != null) {
      jobs.add(progress);
    }
  }

  private static <T> Item<T> decodeItem(
      String name, EntryChange change, Function<byte[], T> decoder) {
    byte[] oldValue = change.oldValue();
    byte[] newValue = change.newValue();
    return new Item<>(
        name,
        oldValue == null ? null : decoder.apply(oldValue),
        newValue == null ? null : decoder.apply(newValue));
  }
}
