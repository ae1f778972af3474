package io.orgledger.ledger.job;

import io.orgledger.ledger.job.PendingRuns.Run;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.RunClaim;
import io.orgledger.ledger.proto.RunPosition;
import io.orgledger.ledger.proto.WorkStatus;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** Moves the claims of a job with their runs in one edit. */
final class ClaimEdit {
  private final Job previous;
  private final Job edited;
  private final PendingRuns runs;
  private final ScheduleHistory history;
  private final RunCorrespondence correspondence;

  ClaimEdit(Job previous, Job edited, Instant now) {
    this.previous = previous;
    this.edited = edited;
    runs = new PendingRuns(edited);
    history = new ScheduleHistory(previous, edited.getDefinition());
    correspondence = new RunCorrespondence(edited.getDefinition(), now);
    history
        .findRevertingShift()
        .ifPresent(shift -> correspondence.setShift(previous.getDefinition(), shift));
  }

  List<RunClaim> moveClaims(List<RunClaim> claims) {
    return RunClaims.assignRuns(
        claims.stream().filter(claim -> !RunClaims.isExpired(claim, previous)).toList(),
        List.of(this::findDueRun, this::findRestoredRun, this::findMovedRun, this::findAddedRun));
  }

  /** A due run stays with its definition. */
  private Stream<Run> findDueRun(RunClaim claim) {
    return claim.hasRunMillis()
        ? runs
            .findByTime(Instant.ofEpochMilli(claim.getRunMillis()))
            .filter(Run::isEarlier)
            .stream()
        : Stream.empty();
  }

  /** An edit back returns a claim to the run that it had in that schedule. */
  private Stream<Run> findRestoredRun(RunClaim claim) {
    return claim.getPositionsList().stream()
        .filter(position -> history.isEditBackTo(position.getSchedule()))
        .flatMap(position -> findRun(Instant.ofEpochMilli(position.getRunMillis())));
  }

  private Stream<Run> findMovedRun(RunClaim claim) {
    if (!claim.hasRunMillis()) {
      return Stream.empty();
    }
    RunPosition position = claim.getPositions(0);
    boolean movesOneTimeRun =
        !position.getSchedule().hasCron()
            && !previous.getDefinition().hasCron()
            && !edited.getDefinition().hasCron()
            && previous.getStatus() != WorkStatus.WORK_STATUS_CANCELLED;
    return findRun(
        movesOneTimeRun
            ? Instant.ofEpochMilli(edited.getDefinition().getRunAtMillis())
            : correspondence.mapTime(position));
  }

  /**
   * A claim whose run was removed takes the run that a direct edit from one of its schedules would
   * give it, or one with its time or period.
   */
  private Stream<Run> findAddedRun(RunClaim claim) {
    return Stream.concat(
        claim.getPositionsList().stream()
            .flatMap(correspondence::streamTimes)
            .flatMap(this::findRun),
        runs.findByPeriod(Instant.ofEpochMilli(claim.getPeriodMillis())).stream());
  }

  private Stream<Run> findRun(Instant nominalTime) {
    return runs.findInCurrentSchedule(nominalTime).stream();
  }
}
