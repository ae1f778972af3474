package io.orgledger.backup;

import io.orgledger.api.ImportTransaction;
import io.orgledger.api.OrgledgerException;
import io.orgledger.api.OrgledgerException.Reason;
import io.orgledger.api.StoreWriter;
import io.orgledger.api.StoreWriter.ImportStatus;
import io.orgledger.backup.Totals.Count;
import io.orgledger.internal.base.ConsecutiveTimeoutCounter;
import io.orgledger.json.JsonFields;
import io.orgledger.ledger.format1.Format1Audit;
import io.orgledger.ledger.job.Jobs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes each organization of a file to one writer, which bounds the bytes in memory. */
final class ImportPass {
  private final StoreWriter writer;
  private final int concurrency;
  private final boolean dryRun;
  private final BackupListener listener;
  private final Semaphore importPermits;
  private final AtomicLong processedCount = new AtomicLong();
  private final Totals totals =
      new Totals(
          Count.CREATED_ORGS, Count.ALREADY_IMPORTED_ORGS, Count.CONFLICTING_ORGS, Count.BAD_LINES);
  private final ConsecutiveTimeoutCounter timeouts = new ConsecutiveTimeoutCounter();
  private volatile @Nullable OrgledgerException storeFailure;

  /** Aborts an organization's import before anything is written. */
  private static final class Abort extends RuntimeException {
    private static final long serialVersionUID = 1;

    Abort(String problem) {
      super(problem, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  /** With {@code dryRun}, {@code writer} stores nothing, and what it accepts counts as valid. */
  ImportPass(StoreWriter writer, int concurrency, boolean dryRun, BackupListener listener) {
    this.writer = writer;
    this.concurrency = concurrency;
    this.dryRun = dryRun;
    this.listener = listener;
    importPermits = new Semaphore(concurrency);
  }

  /**
   * Returns the totals of the organizations that this or an earlier run has imported.
   *
   * @throws OrgledgerException if the store stops answering
   */
  Totals importOrgs(ImportFile file) throws IOException {
    file.readOrgs(
        problem -> reportProblem(Count.BAD_LINES, problem), org -> startImport(file, org));
    acquirePermits(concurrency);
    return totals;
  }

  long getProcessedCount() {
    return processedCount.get();
  }

  private void startImport(ImportFile file, ImportFile.Org org) {
    acquirePermits(1);
    Part first = org.first();
    Totals orgTotals = new Totals();
    var unused =
        writer
            .importKey(
                first.org(),
                org.sizeBytes(),
                transaction -> applyParts(file, org, transaction, orgTotals))
            .whenComplete(
                (status, failure) -> {
                  try {
                    recordOutcome(first, orgTotals, status, failure);
                    listener.onProgress(processedCount.incrementAndGet());
                  } finally {
                    importPermits.release();
                  }
                });
  }

  private void acquirePermits(int count) {
    importPermits.acquireUninterruptibly(count);
    OrgledgerException failure = storeFailure;
    if (failure != null) {
      throw new OrgledgerException(
          failure.getReason(),
          failure.getMessage()
              + (failure.getReason() == Reason.STOPPED
                  ? ""
                  : "; run the same import again to resume it"),
          failure);
    }
  }

  private static void applyParts(
      ImportFile file, ImportFile.Org org, ImportTransaction transaction, Totals orgTotals) {
    MigrationFormat migration = new MigrationFormat(transaction, orgTotals);
    Consumer<Part> applyPart =
        part -> {
          try {
            JsonFields line = JsonFields.parseObject(part.json());
            if (part.kind() == Part.Kind.SNAPSHOT) {
              SnapshotFormat.applyLine(line, transaction, file.getFormat1Owner(), orgTotals);
            } else {
              migration.applyLine(line, part);
            }
          } catch (RuntimeException e) {
            throw new Abort(part.formatProblem(e.getMessage()));
          }
        };
    try {
      file.readParts(org, applyPart);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot be read from the file: " + e.getMessage(), e);
    }
    transaction.forEachEntry(orgTotals::addEntry);
    if (org.first().kind() == Part.Kind.SNAPSHOT && org.first().checksum() != null) {
      Jobs.checkRestoredJobs(transaction);
    }
    if (org.first().kind() == Part.Kind.SNAPSHOT
        && org.first().checksum() == null
        && file.getFormat1Owner() == Format1Owner.INFERRED) {
      Format1Audit.checkState(transaction);
    }
  }

  private void recordOutcome(
      Part first, Totals orgTotals, @Nullable ImportStatus status, @Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (status == ImportStatus.CONFLICT) {
      reportProblem(
          Count.CONFLICTING_ORGS,
          first.formatProblem("already has other data, and was left unchanged"));
    } else if (cause == null && dryRun) {
      orgTotals.addCount(Count.VALID_ORGS, 1);
      totals.addTotals(orgTotals);
    } else if (cause == null) {
      timeouts.recordSuccess(first.lineNumber());
      orgTotals.addCount(
          status == ImportStatus.CREATED ? Count.CREATED_ORGS : Count.ALREADY_IMPORTED_ORGS, 1);
      totals.addTotals(orgTotals);
    } else if (cause instanceof OrgledgerException storeError) {
      recordStoreError(first, storeError);
    } else {
      String problem = String.valueOf(cause.getMessage());
      reportProblem(
          cause instanceof UncheckedIOException ? Count.UNREADABLE_ORGS : Count.BAD_LINES,
          cause instanceof Abort ? problem : first.formatProblem(problem));
    }
  }

  private void recordStoreError(Part first, OrgledgerException error) {
    if (!error.isLimitedToKey()) {
      storeFailure = error;
      return;
    }
    reportProblem(Count.UNREADABLE_ORGS, first.formatProblem(error.getMessage()));
    if (error.getReason() == Reason.TIMEOUT && timeouts.recordTimeout(first.lineNumber())) {
      storeFailure =
          new OrgledgerException(Reason.TIMEOUT, ConsecutiveTimeoutCounter.LIMIT_MESSAGE, error);
    }
  }

  private void reportProblem(Count count, String message) {
    totals.addCount(count, 1);
    listener.onProblem(message);
  }
}
