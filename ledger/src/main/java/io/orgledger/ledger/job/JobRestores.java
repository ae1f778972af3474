package io.orgledger.ledger.job;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;
import static java.util.Objects.requireNonNullElse;

import io.orgledger.api.Codec;
import io.orgledger.api.Entry;
import io.orgledger.api.EntryChange;
import io.orgledger.api.NameRange;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.invoice.InvoiceDraft;
import io.orgledger.ledger.invoice.InvoicePeriods;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.JobRestore;
import io.orgledger.ledger.proto.WorkStatus;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records for {@link RestoredRuns} what one restore has undone, in the restored state. That
 * includes absent jobs, whose creation and edits a caller may repeat.
 *
 * <p>A job gets a record if the restore undoes a write that can replace its runs: a creation, an
 * edit, a cancellation, or an invoice that has claimed a run with another fee. Nothing shows which
 * invoice has charged such a run, so the record names each kind that can have.
 */
public final class JobRestores {
  static final Codec<JobRestore> CODEC = Codecs.of(JobRestore::parseFrom);

  /** Bounds the reads of {@link #findRecentOtherInvoice}. */
  private static final int MAX_SCANNED_BYTES = 1 << 20;

  private final Transaction transaction;
  private final Map<String, JobRestore.Builder> recordsByJob = new LinkedHashMap<>();

  /** The jobs whose definitions differ, which the progress entry of a large job does not show. */
  private final Set<String> redefinedJobIds = new HashSet<>();

  /** Keeps the records among {@code changes}: the edits that earlier restores undid stay undone. */
  public JobRestores(Transaction transaction, List<EntryChange> changes) {
    this.transaction = transaction;
    String recordPrefix = NAMESPACE.qualifyName(EntryNames.ofJobRestore(""));
    String jobPrefix = NAMESPACE.qualifyName(EntryNames.JOB_PREFIX);
    for (EntryChange change : changes) {
      byte[] current = change.oldValue();
      byte[] past = change.newValue();
      if (current != null && change.name().startsWith(recordPrefix)) {
        recordsByJob.put(
            change.name().substring(recordPrefix.length()),
            mergeRecords(
                CODEC.decode(current),
                past == null ? JobRestore.getDefaultInstance() : CODEC.decode(past)));
      } else if (current != null
          && past != null
          && change.name().startsWith(jobPrefix)
          && !decodeDefinition(current).equals(decodeDefinition(past))) {
        redefinedJobIds.add(change.name().substring(jobPrefix.length()));
      }
    }
  }

  /**
   * The invoices of {@code current} are either in {@code past}, or among those since the target.
   */
  private static JobRestore.Builder mergeRecords(JobRestore current, JobRestore past) {
    return current.toBuilder()
        .clearInvoices()
        .mergeFrom(past)
        .clearRemovedPeriodMillis()
        .addAllRemovedPeriodMillis(current.getRemovedPeriodMillisList())
        .setEndMillis(Math.max(current.getEndMillis(), past.getEndMillis()))
        .setRunCount(Math.max(current.getRunCount(), past.getRunCount()));
  }

  private static JobDefinition decodeDefinition(byte[] jobValue) {
    return JobGuard.removeGuard(Codecs.JOB.decode(jobValue)).getDefinition();
  }

  /** Takes a job's states before and after the restore, which need no definition. */
  public void addJob(String id, @Nullable Job current, @Nullable Job past) {
    // Two writes can have one update time.
    if (current == null
        || past == null
        || current.getUpdatedAtMillis() != past.getUpdatedAtMillis()
        || isCancelled(current) != isCancelled(past)
        || redefinedJobIds.contains(id)) {
      // The values only rise, so several restores record at least what a single one would.
      JobRestore.Builder record = openRecord(id);
      if (current != null) {
        record.setRunCount(Math.max(record.getRunCount(), current.getRunCount()));
      }
      if (current == null || isCancelled(current)) {
        record.setWasCancelled(true);
      }
    }
  }

  private static boolean isCancelled(Job job) {
    return job.getStatus() == WorkStatus.WORK_STATUS_CANCELLED;
  }

  /**
   * Stores the records.
   *
   * @param inserted the kept invoices that the target lacks
   * @param updated the kept invoices that the target has in another state
   */
  public void storeRecords(List<Invoice> inserted, List<Invoice> updated, List<Invoice> removed) {
    removed.forEach(this::addRemovedInvoice);
    List<Invoice> matched = new ArrayList<>(updated);
    List<Invoice> unmatched = new ArrayList<>();
    inserted.forEach(invoice -> (hasPendingRun(invoice) ? matched : unmatched).add(invoice));
    List<Invoice> kept = Stream.concat(inserted.stream(), updated.stream()).toList();
    recordsByJob.forEach(
        (id, record) ->
            kept.stream()
                .filter(invoice -> !isOfJob(invoice, id))
                .findFirst()
                .or(() -> findRecentOtherInvoice(id))
                .ifPresent(invoice -> record.setOtherInvoiceNumber(invoice.getNumber())));
    for (Invoice invoice : matched) {
      parsePeriod(invoice)
          .filter(period -> recordsByJob.containsKey(period.jobId()))
          .ifPresent(period -> addInvoice(invoice, period, /* hasRun= */ true));
    }
    for (Invoice invoice : unmatched) {
      parsePeriod(invoice).ifPresent(period -> addInvoice(invoice, period, /* hasRun= */ false));
    }
    long nowMillis = transaction.getTime().toEpochMilli();
    recordsByJob.forEach(
        (id, record) ->
            transaction.put(
                EntryNames.ofJobRestore(id),
                CODEC,
                record.setEndMillis(Math.max(record.getEndMillis(), nowMillis)).build()));
  }

  private void addRemovedInvoice(Invoice invoice) {
    JobInvoiceId period = parsePeriod(invoice).orElse(null);
    if (period == null) {
      return;
    }
    Job job = JobStore.findJob(transaction, period.jobId());
    JobRestore.Builder record = recordsByJob.get(period.jobId());
    if (job != null && !hasSameCharges(invoice, job.getDefinition().getInvoice())) {
      // The run that it has claimed may be far ahead.
      JobRestore.Builder opened = openRecord(period.jobId());
      opened.setEndMillis(Math.max(opened.getEndMillis(), getRunMillis(invoice, period)));
    } else if (record != null && !invoice.getId().endsWith(InvoicePeriods.PERIOD_SUFFIX)) {
      // An id with the suffix may be a confirmation that the run was billed already.
      record.addRemovedPeriodMillis(period.time().toEpochMilli());
    }
  }

  private static boolean hasSameCharges(Invoice invoice, InvoiceRequest request) {
    return InvoiceDraft.sumFees(invoice) == InvoiceDraft.sumFees(request)
        && invoice.hasUsageBeforeMillis() == request.hasUsageBeforeMillis();
  }

  private static long getRunMillis(Invoice invoice, JobInvoiceId period) {
    return JobInvoiceId.parseId(invoice.getId()).orElse(period).time().toEpochMilli();
  }

  private static boolean isOfJob(Invoice invoice, String jobId) {
    return parsePeriod(invoice).map(JobInvoiceId::jobId).equals(Optional.of(jobId));
  }

  /**
   * Returns an invoice of a caller or another job from between the job's last run, or its last edit
   * if it has had none, and the target. The undone write may have removed the run that this invoice
   * replaces.
   */
  private Optional<Invoice> findRecentOtherInvoice(String jobId) {
    Job job = JobStore.findJob(transaction, jobId);
    if (job == null) {
      return Optional.empty();
    }
    long startMillis =
        job.hasLastRunAtMillis() ? job.getLastRunAtMillis() : job.getUpdatedAtMillis();
    NameRange range = NameRange.ofPrefix(EntryNames.INVOICE_PREFIX);
    long scannedBytes = 0;
    for (List<Entry> entries = transaction.scanReverse(range, 1);
        !entries.isEmpty();
        entries = transaction.scanReverse(range, 1)) {
      Entry entry = entries.get(0);
      Invoice invoice = Codecs.INVOICE.decode(entry.value());
      if (invoice.getCreatedAtMillis() < startMillis) {
        break;
      }
      scannedBytes += entry.value().length;
      if (scannedBytes > MAX_SCANNED_BYTES
          || (invoice.getStatus() != Invoice.Status.STATUS_VOID && !isOfJob(invoice, jobId))) {
        return Optional.of(invoice);
      }
      range = range.before(entry.name());
    }
    return Optional.empty();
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

  private void addInvoice(Invoice invoice, JobInvoiceId period, boolean hasRun) {
    long runMillis = getRunMillis(invoice, period);
    JobRestore.Builder record = openRecord(period.jobId());
    record
        .setEndMillis(Math.max(record.getEndMillis(), runMillis))
        .addInvoicesBuilder()
        .setNumber(invoice.getNumber())
        .setPeriodMillis(period.time().toEpochMilli())
        .setRunMillis(runMillis)
        .setHasRun(hasRun)
        .setFeeAmount(InvoiceDraft.sumFees(invoice));
  }
}
