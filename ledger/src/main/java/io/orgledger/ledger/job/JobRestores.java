package io.orgledger.ledger.job;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;
import static java.util.Objects.requireNonNullElse;

import io.orgledger.api.Codec;
import io.orgledger.api.EntryChange;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.invoice.InvoicePeriods;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobRestore;
import io.orgledger.ledger.proto.WorkStatus;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Records for {@link RestoredRuns} what one restore has undone, in the restored state. That
 * includes absent jobs, whose creation and edits a caller may repeat.
 */
public final class JobRestores {
  static final Codec<JobRestore> CODEC = Codecs.of(JobRestore::parseFrom);

  private final Transaction transaction;
  private final Map<String, JobRestore.Builder> recordsByJob = new LinkedHashMap<>();

  /** Keeps the records among {@code changes}: the edits that earlier restores undid stay undone. */
  public JobRestores(Transaction transaction, List<EntryChange> changes) {
    this.transaction = transaction;
    String prefix = NAMESPACE.qualifyName(EntryNames.ofJobRestore(""));
    for (EntryChange change : changes) {
      byte[] value = change.oldValue();
      if (value != null && change.name().startsWith(prefix)) {
        // Its invoices are either those of the past record, or among those since the target.
        byte[] pastValue = change.newValue();
        recordsByJob.put(
            change.name().substring(prefix.length()),
            CODEC.decode(value).toBuilder()
                .clearInvoices()
                .addAllInvoices(
                    pastValue == null ? List.of() : CODEC.decode(pastValue).getInvoicesList()));
      }
    }
  }

  /** Takes a job's states before and after the restore, which need no definition. */
  public void addJob(String id, @Nullable Job current, @Nullable Job past) {
    if (current == null
        || past == null
        || current.getUpdatedAtMillis() != past.getUpdatedAtMillis()) {
      // The values only rise, so several restores record at least what a single one would.
      JobRestore.Builder record = openRecord(id);
      if (current != null) {
        record.setRunCount(Math.max(record.getRunCount(), current.getRunCount()));
      }
      if (current == null || current.getStatus() == WorkStatus.WORK_STATUS_CANCELLED) {
        record.setWasCancelled(true);
      }
    }
  }

  /** Stores the records, given the {@code kept} and {@code removed} invoices since the target. */
  public void storeRecords(List<Invoice> kept, List<Invoice> removed) {
    List<Invoice> unmatched = kept.stream().filter(invoice -> !hasPendingRun(invoice)).toList();
    recordsByJob.forEach(
        (id, record) -> {
          if (JobStore.findJob(transaction, id) != null) {
            kept.stream()
                .filter(
                    invoice ->
                        !parsePeriod(invoice).map(JobInvoiceId::jobId).equals(Optional.of(id)))
                .findFirst()
                .ifPresent(invoice -> record.setOtherInvoiceNumber(invoice.getNumber()));
          }
        });
    for (Invoice invoice : unmatched) {
      parsePeriod(invoice).ifPresent(period -> addInvoice(invoice, period));
    }
    for (Invoice invoice : removed) {
      JobInvoiceId period = parsePeriod(invoice).orElse(null);
      JobRestore.Builder record = period == null ? null : recordsByJob.get(period.jobId());
      // An id with the suffix may be a confirmation that the run was billed already.
      if (period != null
          && record != null
          && !invoice.getId().endsWith(InvoicePeriods.PERIOD_SUFFIX)) {
        record.addRemovedPeriodMillis(period.time().toEpochMilli());
      }
    }
    long nowMillis = transaction.getTime().toEpochMilli();
    recordsByJob.forEach(
        (id, record) ->
            transaction.put(
                EntryNames.ofJobRestore(id),
                CODEC,
                record.setEndMillis(Math.max(record.getEndMillis(), nowMillis)).build()));
  }

  private static Optional<JobInvoiceId> parsePeriod(Invoice invoice) {
    return JobInvoiceId.parseId(InvoicePeriods.getPeriodId(invoice));
  }

  private boolean hasPendingRun(Invoice invoice) {
    JobInvoiceId period = parsePeriod(invoice).orElse(null);
    Job job = period == null ? null : JobStore.findJob(transaction, period.jobId());
    return period != null
        && job != null
        && new PendingRuns(job).findByPeriod(period.time()).isPresent();
  }

  /** A record that the restore has not changed precedes the target, and may still apply. */
  private JobRestore.Builder openRecord(String jobId) {
    return recordsByJob.computeIfAbsent(
        jobId,
        id -> {
          JobRestore past =
              requireNonNullElse(
                  transaction.get(EntryNames.ofJobRestore(id), CODEC),
                  JobRestore.getDefaultInstance());
          Job job = JobStore.findJob(transaction, id);
          return job == null || job.getLastRunAtMillis() <= past.getEndMillis()
              ? past.toBuilder()
              : JobRestore.newBuilder();
        });
  }

  private void addInvoice(Invoice invoice, JobInvoiceId period) {
    long runMillis = JobInvoiceId.parseId(invoice.getId()).orElse(period).time().toEpochMilli();
    JobRestore.Builder record = openRecord(period.jobId());
    record
        .setEndMillis(Math.max(record.getEndMillis(), runMillis))
        .addInvoicesBuilder()
        .setNumber(invoice.getNumber())
        .setPeriodMillis(period.time().toEpochMilli())
        .setRunMillis(runMillis);
  }
}
