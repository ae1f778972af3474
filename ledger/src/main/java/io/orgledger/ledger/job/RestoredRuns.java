package io.orgledger.ledger.job;

import static java.util.Objects.requireNonNullElse;

import io.orgledger.api.Codec;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.invoice.InvoicePeriods;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.JobRestore;
import io.orgledger.ledger.proto.PeriodMapping;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Finds the runs that an undone edit may have replaced with others. That applies to a run that had
 * no invoice, up to the first one after the restore, if the restore has kept an invoice for a run
 * that the restored job lacks, or if a {@linkplain RepeatedEdits repeated edit} lacks its period.
 */
public final class RestoredRuns {
  private static final Codec<JobRestore> CODEC = Codecs.of(JobRestore::parseFrom);

  private final Transaction transaction;
  private final Job job;
  private final String name;
  private final @Nullable JobRestore stored;

  RestoredRuns(Transaction transaction, Job job) {
    this.transaction = transaction;
    this.job = job;
    name = EntryNames.ofJobRestore(job.getDefinition().getId());
    stored = transaction.get(name, CODEC);
  }

  /**
   * Records the restore for the jobs that it affects. That includes absent jobs, whose creation and
   * edits a caller may repeat.
   *
   * @param editedJobIds the jobs that were created, edited or cancelled since the target
   * @param kept the invoices that were created since the target, and stay
   * @param removed the other invoices that were created since then
   */
  public static void recordRestore(
      Transaction transaction,
      List<String> editedJobIds,
      List<Invoice> kept,
      List<Invoice> removed) {
    Map<String, JobRestore.Builder> recordsByJob = new LinkedHashMap<>();
    editedJobIds.forEach(id -> recordsByJob.put(id, openRecord(transaction, id)));
    for (Invoice invoice : kept) {
      JobInvoiceId period = parsePeriod(invoice).orElse(null);
      if (period != null && !hasPendingRun(transaction, period)) {
        addInvoice(
            recordsByJob.computeIfAbsent(period.jobId(), id -> openRecord(transaction, id)),
            invoice,
            period);
      }
    }
    for (Invoice invoice : removed) {
      parsePeriod(invoice)
          .ifPresent(
              period ->
                  recordsByJob.computeIfPresent(
                      period.jobId(),
                      (id, record) -> record.addRemovedPeriodMillis(period.time().toEpochMilli())));
    }
    recordsByJob.forEach(
        (id, record) -> transaction.put(EntryNames.ofJobRestore(id), CODEC, record.build()));
  }

  private static Optional<JobInvoiceId> parsePeriod(Invoice invoice) {
    return JobInvoiceId.parseId(InvoicePeriods.getPeriodId(invoice));
  }

  private static boolean hasPendingRun(Transaction transaction, JobInvoiceId period) {
    Job job = JobStore.findJob(transaction, period.jobId());
    return job != null && new PendingRuns(job).findByPeriod(period.time()).isPresent();
  }

  private static JobRestore.Builder openRecord(Transaction transaction, String jobId) {
    JobRestore past =
        requireNonNullElse(
            transaction.get(EntryNames.ofJobRestore(jobId), CODEC),
            JobRestore.getDefaultInstance());
    return past.toBuilder()
        .setEndMillis(Math.max(past.getEndMillis(), transaction.getTime().toEpochMilli()));
  }

  private static void addInvoice(JobRestore.Builder record, Invoice invoice, JobInvoiceId period) {
    long runMillis = JobInvoiceId.parseId(invoice.getId()).orElse(period).time().toEpochMilli();
    record
        .setEndMillis(Math.max(record.getEndMillis(), runMillis))
        .addInvoicesBuilder()
        .setNumber(invoice.getNumber())
        .setPeriodMillis(period.time().toEpochMilli())
        .setRunMillis(runMillis);
  }

  /** Returns whether the job has had no run that is later than a restore of its edits. */
  boolean isRestored() {
    return stored != null && job.getLastRunAtMillis() <= stored.getEndMillis();
  }

  /**
   * Returns whether the job's next run had an invoice of its own, which the restore has removed.
   */
  boolean hasRemovedInvoice() {
    return stored != null
        && stored
            .getRemovedPeriodMillisList()
            .contains(JobPeriods.getNextPeriodTime(job).toEpochMilli());
  }

  /** Returns the number of a kept invoice that may have replaced the job's next run. */
  OptionalLong findReplacingInvoice() {
    if (stored == null || hasRemovedInvoice()) {
      return OptionalLong.empty();
    }
    JobDefinition definition = JobRuns.getNextDefinition(job);
    PeriodMapping mapping =
        job.getEarlierRunsCount() > 0
            ? job.getEarlierRuns(0).getPeriodMapping()
            : job.getPeriodMapping();
    var schedule = new JobSchedule(definition);
    // An invoice that this schedule has a run for bills that run.
    return stored.getInvoicesList().stream()
        .filter(invoice -> !schedule.isRun(Instant.ofEpochMilli(invoice.getRunMillis())))
        .filter(
            invoice ->
                PendingRuns.findTimeOfPeriod(
                        definition, mapping, Instant.ofEpochMilli(invoice.getPeriodMillis()))
                    .isEmpty())
        .mapToLong(JobRestore.UnmatchedInvoice::getNumber)
        .findFirst();
  }

  /** Records that the job's next run has the invoice {@code invoiceNumber}. */
  void completeRun(long invoiceNumber) {
    if (stored == null) {
      return;
    }
    List<JobRestore.UnmatchedInvoice> remaining =
        stored.getInvoicesList().stream()
            .filter(invoice -> invoice.getNumber() != invoiceNumber)
            .toList();
    if (job.getNextRunAtMillis() > stored.getEndMillis()) {
      transaction.delete(name);
    } else if (remaining.size() < stored.getInvoicesCount()) {
      transaction.put(
          name, CODEC, stored.toBuilder().clearInvoices().addAllInvoices(remaining).build());
    }
  }
}
