package io.orgledger.ledger.job;

import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.JobRestore;
import io.orgledger.ledger.proto.PeriodMapping;
import io.orgledger.ledger.storage.EntryNames;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Finds the runs that the writes which a restore has undone may have replaced, so that they could
 * charge or send a second time. It applies up to the job's first run after that restore.
 */
final class RestoredRuns {
  private final Transaction transaction;
  private final Job job;
  private final String name;

  /** Null unless it applies to the job's next run. */
  private final @Nullable JobRestore stored;

  RestoredRuns(Transaction transaction, Job job) {
    this.transaction = transaction;
    this.job = job;
    name = EntryNames.ofJobRestore(job.getDefinition().getId());
    JobRestore record = transaction.get(name, JobRestores.CODEC);
    stored = record != null && job.getLastRunAtMillis() <= record.getEndMillis() ? record : null;
  }

  /** Returns whether the job has had no run that is later than a restore of its edits. */
  boolean isRestored() {
    return stored != null;
  }

  /** Returns whether the job's next run has already taken place, perhaps after an undone edit. */
  boolean mayRepeatEditedRun() {
    return stored != null && job.getRunCount() < stored.getRunCount();
  }

  /** Returns whether a caller or another job may have replaced the job's next run. */
  boolean mayRepeatReplacedRun() {
    return stored != null
        && (stored.getWasCancelled() || job.getNextRunAtMillis() <= stored.getEndMillis());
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

  /** Returns the number of an invoice that may have replaced the next run, of {@code feeAmount}. */
  OptionalLong findReplacingInvoice(long feeAmount) {
    if (stored == null) {
      return OptionalLong.empty();
    }
    if (stored.hasOtherInvoiceNumber()) {
      return OptionalLong.of(stored.getOtherInvoiceNumber());
    }
    JobDefinition definition = JobRuns.getNextDefinition(job);
    PeriodMapping mapping =
        job.getEarlierRunsCount() > 0
            ? job.getEarlierRuns(0).getPeriodMapping()
            : job.getPeriodMapping();
    var schedule = new JobSchedule(definition);
    // An invoice bills only its own run if it has the same fee, and this schedule has that run.
    return stored.getInvoicesList().stream()
        .filter(
            invoice ->
                invoice.getFeeAmount() != feeAmount
                    || !(invoice.getHasRun()
                        || schedule.isRun(Instant.ofEpochMilli(invoice.getRunMillis()))
                        || PendingRuns.findTimeOfPeriod(
                                definition,
                                mapping,
                                Instant.ofEpochMilli(invoice.getPeriodMillis()))
                            .isPresent()))
        .mapToLong(JobRestore.KeptInvoice::getNumber)
        .findFirst();
  }

  /**
   * Records that the invoice {@code invoiceNumber} has found its run, and so replaces no other if
   * it has that run's {@code feeAmount}.
   */
  void removeInvoice(long invoiceNumber, long feeAmount) {
    if (stored == null) {
      return;
    }
    List<JobRestore.KeptInvoice> remaining =
        stored.getInvoicesList().stream()
            .filter(
                invoice ->
                    invoice.getNumber() != invoiceNumber || invoice.getFeeAmount() != feeAmount)
            .toList();
    if (remaining.size() < stored.getInvoicesCount()) {
      transaction.put(
          name,
          JobRestores.CODEC,
          stored.toBuilder().clearInvoices().addAllInvoices(remaining).build());
    }
  }
}
