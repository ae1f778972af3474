package io.orgledger.ledger.usage;

import io.orgledger.api.Timer;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.UndoneMoves;
import io.orgledger.ledger.storage.EntryNames;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Recognizes an event that is recorded again after a restore, and that a kept invoice has billed.
 * It is added to the returned sum that has its negative quantity. In a slot, an invoice whose
 * period ends between the two would bill the event again.
 */
final class ResentUsage {
  private ResentUsage() {}

  /** Returns the time with which such an {@code event} must be billed, or nothing for any other. */
  static OptionalLong findBillingTime(Transaction transaction, UsageEvent event) {
    Timer timer = transaction.getFiredTimer();
    List<Long> versions =
        timer == null
            ? transaction.listUndoneRequestVersions()
            : UndoneTimerWrites.listVersions(transaction, timer.id(), event);
    UndoneMoves undone =
        versions.isEmpty()
            ? null
            : transaction.get(EntryNames.UNDONE_MOVES_PREFIX + event.meter(), MeterSteps.CODEC);
    if (undone == null) {
      return OptionalLong.empty();
    }
    List<UndoneMoves.Step> steps = new ArrayList<>(undone.getStepsList());
    UndoneMoves later =
        transaction.get(EntryNames.LATER_MOVES_PREFIX + event.meter(), MeterSteps.CODEC);
    if (later != null) {
      steps.addAll(later.getStepsList());
    }
    var replay = new EventReplay(event.timestamp().toEpochMilli(), versions, steps);
    undone.getBranchesList().forEach(replay::replayBranch);
    replay.replayBranch(
        MeterSteps.createBranch(transaction.getVersion(), transaction.getUndoneVersions()));
    return replay.findBillingTime();
  }
}
