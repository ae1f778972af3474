package io.orgledger.ledger.job;

import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.DueRuns;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the entries of one job. The runs of a large job leave its entry as it is, and
 * write a progress entry: the job without its definitions.
 */
final class JobStore {
  private static final int MAX_REWRITTEN_BYTES = 512;

  private JobStore() {}

  static @Nullable Job findJob(StateView view, String id) {
    byte[] value = view.get(EntryNames.ofJob(id));
    return value == null ? null : decodeJob(view, value);
  }

  /** Returns the job whose entry has {@code value}, with its progress. */
  static Job decodeJob(StateView view, byte[] value) {
    Job stored = JobGuard.removeGuard(Codecs.JOB.decode(value));
    Job progress =
        value.length > MAX_REWRITTEN_BYTES ? view.get(getProgressName(stored), Codecs.JOB) : null;
    if (progress == null) {
      return stored;
    }
    Job.Builder job = progress.toBuilder().setDefinition(stored.getDefinition());
    // Runs remove earlier definitions only from the front.
    int removedCount = stored.getEarlierRunsCount() - job.getEarlierRunsCount();
    for (int index = 0; index < job.getEarlierRunsCount(); index++) {
      job.getEarlierRunsBuilder(index)
          .setDefinition(stored.getEarlierRuns(removedCount + index).getDefinition());
    }
    return job.build();
  }

  static void putJob(Transaction transaction, Job job) {
    String name = EntryNames.ofJob(job.getDefinition().getId());
    byte[] previous = transaction.get(name);
    if (previous != null) {
      JobActionStore.deleteUnusedActions(transaction, decodeJob(transaction, previous), job);
    }
    transaction.put(name, Codecs.JOB, JobActionStore.extractActions(transaction, job));
    if (previous != null && previous.length > MAX_REWRITTEN_BYTES) {
      transaction.delete(getProgressName(job));
    }
  }

  /** Stores {@code job}, which differs from {@code previous} only by a completed run. */
  static void putProgress(Transaction transaction, Job previous, Job job) {
    byte[] stored = transaction.get(EntryNames.ofJob(job.getDefinition().getId()));
    if (stored == null || stored.length <= MAX_REWRITTEN_BYTES) {
      putJob(transaction, job);
      return;
    }
    JobActionStore.deleteUnusedActions(transaction, previous, job);
    Job.Builder progress = job.toBuilder().clearDefinition();
    progress.getEarlierRunsBuilderList().forEach(DueRuns.Builder::clearDefinition);
    transaction.put(getProgressName(job), Codecs.JOB, progress.build());
  }

  private static String getProgressName(Job job) {
    return EntryNames.ofJobProgress(job.getDefinition().getId());
  }
}
