package io.orgledger.ledger.job;

import io.orgledger.api.Timer;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;

/**
 * Makes a holder of an earlier release refuse the runs and edits of a job whose state it would
 * misread. That release ignores unknown fields, but parses the stored schedules in every run and
 * edit, and quotes an invalid one in its error.
 */
final class JobGuard {
  private static final String PREFIX = "upgrade the holder to use the schedule ";

  private JobGuard() {}

  /** A reverted edit keeps the guard, since invoices may have ids of the moved runs. */
  static boolean isRequired(Job job) {
    return JobPeriods.hasMovedRuns(job)
        || job.hasLastPeriodMillis()
        || RunMoves.hasPendingMove(job)
        || job.getEarlierRunsList().stream()
            .anyMatch(runs -> runs.hasNominalRunMillis() || runs.hasActionNumber());
  }

  /** Returns whether the last attempt of {@code timer} ended at the guard, not in its action. */
  static boolean isRefused(Timer timer) {
    return timer.lastError().contains(", got \"" + PREFIX);
  }

  /** Returns {@code job} as it is stored. */
  static Job addGuard(Job job) {
    if (!isRequired(job)) {
      return job;
    }
    Job.Builder stored = job.toBuilder();
    addGuard(stored.getDefinitionBuilder());
    stored.getEarlierRunsBuilderList().forEach(runs -> addGuard(runs.getDefinitionBuilder()));
    return stored.build();
  }

  private static void addGuard(JobDefinition.Builder definition) {
    definition.setCron(
        PREFIX
            + (definition.hasCron()
                ? definition.getCron()
                : Long.toString(definition.getRunAtMillis())));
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
