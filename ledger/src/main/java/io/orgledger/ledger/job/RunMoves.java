package io.orgledger.ledger.job;

import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.RunMove;
import java.time.Instant;
import java.util.List;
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

  static boolean hasPendingMove(Job job) {
    return job.getRunMovesList().stream()
        .anyMatch(move -> move.getCurrentMillis() > job.getLastRunAtMillis());
  }

  /** Returns the period ids that the next run of {@code job} had before its moves. */
  static List<String> listFormerPeriodIds(Job job) {
    return job.getRunMovesList().stream()
        .filter(move -> move.getCurrentMillis() == job.getNextRunAtMillis())
        .map(move -> Instant.ofEpochMilli(move.getFormerMillis()))
        .map(time -> JobInvoiceIds.formatId(job.getDefinition(), time))
        .toList();
  }
}
