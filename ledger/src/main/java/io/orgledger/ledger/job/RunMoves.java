package io.orgledger.ledger.job;

import io.orgledger.ledger.proto.DueRuns;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobOrBuilder;
import io.orgledger.ledger.proto.RunMove;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** The former times of a one-time job's run, under which a caller may have invoiced it. */
final class RunMoves {
  private RunMoves() {}

  static void recordMove(Job.Builder job, long formerMillis, long currentMillis) {
    var added = RunMove.newBuilder().setFormerMillis(formerMillis).setCurrentMillis(formerMillis);
    List<RunMove> moves =
        Stream.concat(Stream.of(added.build()), job.getRunMovesList().stream())
            .map(
                move ->
                    move.getCurrentMillis() == formerMillis
                        ? move.toBuilder().setCurrentMillis(currentMillis).build()
                        : move)
            .filter(move -> move.getFormerMillis() != move.getCurrentMillis())
            .filter(move -> move.getCurrentMillis() > job.getLastRunAtMillis())
            .limit(JobPeriods.MAX_FORMER_SCHEDULE_COUNT)
            .toList();
    job.clearRunMoves().addAllRunMoves(moves);
  }

  /**
   * Removes the moves that the completed run at {@code runMillis} ends. A former time that it has
   * reached no longer names a later run, since its invoice may be that of a completed one.
   */
  static void removeEndedMoves(Job.Builder job, long runMillis, long periodMillis) {
    long reachedMillis = Math.max(runMillis, periodMillis);
    List<RunMove> moves =
        job.getRunMovesList().stream()
            .filter(move -> move.getCurrentMillis() == runMillis || isPending(job, move))
            .filter(
                move ->
                    move.getCurrentMillis() == runMillis || move.getFormerMillis() > reachedMillis)
            .toList();
    job.clearRunMoves().addAllRunMoves(moves);
  }

  /** An edit can remove the run of {@code move}, and an edit back restores it. */
  private static boolean isPending(JobOrBuilder job, RunMove move) {
    return move.getCurrentMillis() > job.getLastRunAtMillis()
        && Stream.concat(
                Stream.of(job.getDefinition()),
                job.getEarlierRunsList().stream().map(DueRuns::getDefinition))
            .anyMatch(definition -> definition.getRunAtMillis() == move.getCurrentMillis());
  }

  /** Returns the time of the pending run that was last moved from {@code formerMillis}. */
  static OptionalLong findPendingRun(Job job, long formerMillis) {
    return job.getRunMovesList().stream()
        .filter(move -> move.getFormerMillis() == formerMillis && isPending(job, move))
        .mapToLong(RunMove::getCurrentMillis)
        .findFirst();
  }
}
