package io.orgledger.ledger.job;

import io.orgledger.ledger.job.PendingRuns.Run;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.RunClaim;
import io.orgledger.ledger.proto.RunPosition;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Builds {@link RunClaim}s and assigns them to runs. A claim is attached to the one pending run
 * that its invoice replaces, or detached while the job has no such run.
 */
final class RunClaims {
  private RunClaims() {}

  /** Returns a detached claim. */
  static RunClaim createClaim(long invoiceNumber, Instant periodTime, List<RunPosition> positions) {
    return RunClaim.newBuilder()
        .setInvoiceNumber(invoiceNumber)
        .setPeriodMillis(periodTime.toEpochMilli())
        .addAllPositions(positions)
        .build();
  }

  static RunPosition createPosition(JobDefinition schedule, Instant time) {
    return RunPosition.newBuilder().setSchedule(schedule).setRunMillis(time.toEpochMilli()).build();
  }

  /** Returns a position to which only a run at exactly {@code time} corresponds. */
  static RunPosition createFixedPosition(Instant time) {
    return createPosition(
        JobDefinition.newBuilder().setRunAtMillis(time.toEpochMilli()).build(), time);
  }

  /** Returns whether only an operator can tell if {@code claim} replaces the run that it has. */
  static boolean isUncertain(RunClaim claim) {
    return claim.hasRunMillis() && claim.getPositions(0).getIsUncertain();
  }

  static RunPosition markUncertain(RunPosition position) {
    return position.toBuilder().setIsUncertain(true).build();
  }

  static RunClaim attachClaim(RunClaim claim, Run run, boolean isUncertain) {
    RunPosition added = createPosition(run.schedule(), run.nominalTime());
    List<RunPosition> positions =
        Stream.concat(
                Stream.of(isUncertain ? markUncertain(added) : added),
                claim.getPositionsList().stream()
                    .filter(position -> !position.getSchedule().equals(run.schedule())))
            .limit(1 + JobPeriods.MAX_FORMER_SCHEDULE_COUNT)
            .toList();
    return claim.toBuilder()
        .setRunMillis(run.time().toEpochMilli())
        .clearPositions()
        .addAllPositions(positions)
        .build();
  }

  /** Returns whether the completed runs of {@code job} have passed every time of {@code claim}. */
  static boolean isExpired(RunClaim claim, Job job) {
    if (!job.hasLastRunAtMillis()) {
      return false;
    }
    long lastRunMillis = job.getLastRunAtMillis();
    return claim.hasRunMillis()
        ? claim.getRunMillis() <= lastRunMillis
        : claim.getPeriodMillis() <= JobPeriods.getLastPeriodMillis(job)
            && claim.getPositionsList().stream()
                .allMatch(position -> position.getRunMillis() <= lastRunMillis);
  }

  /**
   * Attaches each claim to the first of its candidate runs that no other claim has, and detaches
   * the rest. Each of {@code rules} is applied to all claims before the next one, and all rules see
   * the certain positions before any sees the uncertain ones.
   */
  static List<RunClaim> assignRuns(
      List<RunClaim> claims, List<Function<RunClaim, Stream<Run>>> rules) {
    Set<Instant> claimedTimes = new HashSet<>();
    List<RunClaim> result = new ArrayList<>();
    List<RunClaim> remaining = claims;
    for (boolean isUncertain : new boolean[] {false, true}) {
      for (Function<RunClaim, Stream<Run>> rule : rules) {
        List<RunClaim> unassigned = new ArrayList<>();
        for (RunClaim claim : remaining) {
          Optional<Run> run =
              rule.apply(isUncertain ? claim : removeUncertainPositions(claim))
                  .filter(found -> !claimedTimes.contains(found.time()))
                  .findFirst();
          if (run.isPresent()) {
            claimedTimes.add(run.get().time());
            result.add(attachClaim(claim, run.get(), isUncertain));
          } else {
            unassigned.add(claim);
          }
        }
        remaining = unassigned;
      }
    }
    remaining.forEach(claim -> result.add(claim.toBuilder().clearRunMillis().build()));
    return result;
  }

  private static RunClaim removeUncertainPositions(RunClaim claim) {
    RunClaim.Builder certain = claim.toBuilder().clearPositions();
    claim.getPositionsList().stream()
        .filter(position -> !position.getIsUncertain())
        .forEach(certain::addPositions);
    return (isUncertain(claim) ? certain.clearRunMillis() : certain).build();
  }
}
