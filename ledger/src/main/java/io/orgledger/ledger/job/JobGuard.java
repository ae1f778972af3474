package io.orgledger.ledger.job;

import io.orgledger.api.Timer;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;

/**
 * Reads the jobs that 04821e5a stored with an invalid schedule, so that holders of 0ae465f refused
 * their runs and edits.
 */
final class JobGuard {
  private static final String PREFIX = "upgrade the holder to use the schedule ";

  private JobGuard() {}

  /** Returns whether the last attempt of {@code timer} ended at the guard, not in its action. */
  static boolean isRefused(Timer timer) {
    return timer.lastError().contains(", got \"" + PREFIX);
  }

  static Job removeGuard(Job stored) {
    if (!stored.getDefinition().getCron().startsWith(PREFIX)) {
      return stored;
    }
    Job.Builder job = stored.toBuilder();
    removeGuard(job.getDefinitionBuilder());
    job.getEarlierRunsBuilderList().forEach(runs -> removeGuard(runs.getDefinitionBuilder()));
    return job.build();
  }

  private static void removeGuard(JobDefinition.Builder definition) {
    String schedule = definition.getCron().substring(PREFIX.length());
    if (schedule.contains(" ")) {
      definition.setCron(schedule);
    } else {
      definition.setRunAtMillis(Long.parseLong(schedule));
    }
  }
}
