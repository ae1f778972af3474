package io.orgledger.ledger.job;

import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.PeriodMapping;
import io.orgledger.ledger.proto.RunPosition;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Maps the runs of other schedules to the times that correspond to them in one target schedule. */
final class RunCorrespondence {
  private final JobDefinition target;
  private final Instant now;
  private final Map<JobDefinition, UnaryOperator<Instant>> functions = new HashMap<>();

  RunCorrespondence(JobDefinition target, Instant now) {
    this.target = JobSchedule.removeAction(target);
    this.now = now;
  }

  /** Overrides the distance from the local times of {@code source} to those of the target. */
  void setShift(JobDefinition source, Duration shift) {
    JobDefinition schedule = JobSchedule.removeAction(source);
    functions.put(schedule, deriveFunction(schedule, Optional.of(shift)));
  }

  /** Returns the time for {@code position} in the target, which may have no run at that time. */
  Instant mapTime(RunPosition position) {
    return functions
        .computeIfAbsent(
            position.getSchedule(), source -> deriveFunction(source, findShift(source)))
        .apply(Instant.ofEpochMilli(position.getRunMillis()));
  }

  /** Returns the corresponding time of {@code position}, and then its own. */
  Stream<Instant> streamTimes(RunPosition position) {
    return Stream.of(mapTime(position), Instant.ofEpochMilli(position.getRunMillis()));
  }

  private Optional<Duration> findShift(JobDefinition source) {
    var from = new JobSchedule(source);
    var to = new JobSchedule(target);
    return from.findZoneShift(to, now).or(() -> from.findTimeOfDayShift(to));
  }

  /** After an edit from the target to {@code source}, each period would be a time of the target. */
  private UnaryOperator<Instant> deriveFunction(JobDefinition source, Optional<Duration> shift) {
    Job job = Job.newBuilder().setDefinition(target).build();
    return PeriodMappings.newPeriodFunction(
        source,
        PeriodMappings.deriveMapping(job, source, shift.map(Duration::negated).orElse(null), now)
            .orElse(PeriodMapping.getDefaultInstance()));
  }
}
