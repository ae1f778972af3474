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

  /** Returns the number of a kept invoice that may have replaced the job's next run. */
  OptionalLong findReplacingInvoice() {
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

  /** Records that the invoice {@code invoiceNumber} has found its run, and so replaces no other. */
  void removeInvoice(long invoiceNumber) {
    if (stored == null) {
      return;
    }
    List<JobRestore.UnmatchedInvoice> remaining =
        stored.getInvoicesList().stream()
            .filter(invoice -> invoice.getNumber() != invoiceNumber)
            .toList();
    if (remaining.size() < stored.getInvoicesCount()) {
      transaction.put(
          name,
          JobRestores.CODEC,
          stored.toBuilder().clearInvoices().addAllInvoices(remaining).build());
    }
  }
}
