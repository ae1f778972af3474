package io.orgledger.ledger.job;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;

import io.orgledger.api.EntryChange;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.invoice.InvoicePeriods;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.WorkStatus;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Marks a job as unconfirmed if a restore undoes a write of a caller that determines its runs: a
 * creation, an edit, a cancellation, or an invoice or void for one of its runs.
 *
 * <p>Any invoice, event or job may have replaced any run of such a job, so no run takes effect
 * until a caller confirms that run or the job. No later restore removes the mark, and an absent job
 * keeps it for a repeated creation. An unmarked job has the runs that it had before the restore.
 */
public final class JobRestores {
  static final String REASON = "a restore has changed the job";
  static final String REMEDY = "retry the job with confirm_not_charged=true";

  private JobRestores() {}

  static boolean isUnconfirmed(StateView view, String jobId) {
    return view.get(EntryNames.ofJobRestore(jobId)) != null;
  }

  static void confirmJob(Transaction transaction, String jobId) {
    if (isUnconfirmed(transaction, jobId)) {
      transaction.delete(EntryNames.ofJobRestore(jobId));
    }
  }

  /**
   * Keeps the marks among {@code changes}, and marks the jobs whose definitions differ. The
   * progress entry of a large job does not show that.
   */
  public static void markRedefinedJobs(Transaction transaction, List<EntryChange> changes) {
    String markPrefix = NAMESPACE.qualifyName(EntryNames.ofJobRestore(""));
    String jobPrefix = NAMESPACE.qualifyName(EntryNames.JOB_PREFIX);
    for (EntryChange change : changes) {
      byte[] current = change.oldValue();
      byte[] past = change.newValue();
      if (current != null && change.name().startsWith(markPrefix)) {
        markJob(transaction, change.name().substring(markPrefix.length()));
      } else if (current != null
          && past != null
          && change.name().startsWith(jobPrefix)
          && !decodeDefinition(current).equals(decodeDefinition(past))) {
        markJob(transaction, change.name().substring(jobPrefix.length()));
      }
    }
  }

  /** Takes a job's states before and after the restore, which need no definition. */
  public static void markEditedJob(
      Transaction transaction, String jobId, @Nullable Job current, @Nullable Job past) {
    // Two writes can have one update time.
    if (current == null
        || past == null
        || current.getUpdatedAtMillis() != past.getUpdatedAtMillis()
        || isCancelled(current) != isCancelled(past)) {
      markJob(transaction, jobId);
    }
  }

  /** Marks the job that {@code removed} names, unless its run will issue that invoice again. */
  public static void markJobOfInvoice(Transaction transaction, Invoice removed) {
    if (!removed.getIsIssuedByRun() || removed.getStatus() == Invoice.Status.STATUS_VOID) {
      JobInvoiceId.parseId(InvoicePeriods.getPeriodId(removed))
          .ifPresent(period -> markJob(transaction, period.jobId()));
    }
  }

  private static void markJob(Transaction transaction, String jobId) {
    transaction.put(EntryNames.ofJobRestore(jobId), new byte[0]);
  }

  private static JobDefinition decodeDefinition(byte[] jobValue) {
    return JobGuard.removeGuard(Codecs.JOB.decode(jobValue)).getDefinition();
  }

  private static boolean isCancelled(Job job) {
    return job.getStatus() == WorkStatus.WORK_STATUS_CANCELLED;
  }
}
