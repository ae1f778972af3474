package io.orgledger.ledger.job;

import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.value.InvalidInputException;
import java.time.Instant;
import java.util.Optional;

/** When a job runs. Loads the cron library only for a job that has a cron expression. */
final class JobSchedule {
  private JobSchedule() {}

  /** Returns the first run of a job defined at {@code now}. A {@code run_at} may be in the past. */
  static Instant getFirstRun(JobDefinition definition, Instant now) {
    if (definition.hasRunAtMillis()) {
      return Instant.ofEpochMilli(definition.getRunAtMillis());
    }
    if (!definition.hasCron()) {
      throw new InvalidInputException("a job must have run_at or cron");
    }
    return findNextRun(definition, now)
        .orElseThrow(
            () -> new InvalidInputException("cron", "match a future time", definition.getCron()));
  }

  static Optional<Instant> findNextRun(JobDefinition definition, Instant previousRun) {
    return definition.hasCron()
        ? CronSchedule.parse(definition.getCron(), definition.getTimezone())
            .findNextRun(previousRun)
        : Optional.empty();
  }
}
