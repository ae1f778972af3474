package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.execution.TimeIndex.Position;
import io.orgledger.internal.proto.StoredTimer;
import org.jspecify.annotations.Nullable;

/**
 * Selects a key's next timer. Quarantined timers keep their positions in the due queue, as in a
 * pause, so that they fire in order after the release.
 */
final class TimerSelector {
  /** Bounds the timers that one selection passes over, and those that it compares. */
  private static final int MAX_SCANNED_TIMER_COUNT = 1_000;

  private final OperationTable<StateTransaction> commands;

  /**
   * The result of a selection.
   *
   * @param timer the first that does not already wait for a release; it may not be due
   * @param lastWaitingTimer the one before it, if any
   * @param mayWait whether {@code timer} can keep its position if it is quarantined too
   * @param missingRank the rank that {@code timer} must get before any timer fires, or 0
   */
  record Selection(
      @Nullable Position timer,
      @Nullable StoredTimer lastWaitingTimer,
      boolean mayWait,
      int missingRank) {
    static final Selection NONE = new Selection(null, null, false, 0);
  }

  TimerSelector(OperationTable<StateTransaction> commands) {
    this.commands = commands;
  }

  Selection selectTimer(StateTransaction transaction) {
    Position position = transaction.findEarliestTimer();
    StoredTimer waitingTimer = null;
    for (int count = 0; position != null && position.millis() <= transaction.nowMillis; count++) {
      StoredTimer timer = getTimer(transaction, position);
      boolean mayWait = count < MAX_SCANNED_TIMER_COUNT;
      var command = commands.find(timer.getCommand(), timer.getCommandVersion());
      if (command == null || !command.isQuarantined(transaction.getKey())) {
        if (!isTiedJob(transaction, position, timer)) {
          return new Selection(position, waitingTimer, mayWait, 0);
        }
        return canStoreRank(transaction, position)
            ? new Selection(
                position, waitingTimer, mayWait, Byte.toUnsignedInt(timer.getInput().byteAt(0)))
            : new Selection(resolveTie(transaction, position, timer), waitingTimer, mayWait, 0);
      }
      if (!mayWait
          || !timer.getLastError().startsWith(ErrorCodes.QUARANTINED)
          || position.millis() != DueRecords.toQueueMillis(timer.getDueMillis())) {
        return new Selection(position, waitingTimer, mayWait, 0);
      }
      waitingTimer = timer;
      position = TimerQueues.findNext(transaction.overlay, position.id(), timer);
    }
    return new Selection(position, waitingTimer, /* mayWait= */ true, 0);
  }

  /**
   * The ledger's jobs of one millisecond run in the order of their timers' inputs. A timer with an
   * input that ties with another first moves to its rank in the queue, so that no selection
   * compares timers.
   */
  private static boolean isTiedJob(
      StateTransaction transaction, Position position, StoredTimer timer) {
    if (timer.getQueueRank() != 0
        || timer.getInput().isEmpty()
        || !timer.getCommand().equals(ScheduledItems.JOB_COMMAND)) {
      return false;
    }
    Position next = TimerQueues.findNext(transaction.overlay, position.id(), timer);
    return next != null && next.millis() == position.millis();
  }

  /** A previous holder may have seen feature level 3 before this one. */
  private static boolean canStoreRank(StateTransaction transaction, Position position) {
    return transaction.getFeatureLevel() >= 3
        || TimerQueues.findFirstRanked(transaction.overlay, position.millis()) != null;
  }

  /** Compares a bounded number of tied jobs, since holders of feature level 2 read no ranks. */
  private static Position resolveTie(
      StateTransaction transaction, Position first, StoredTimer timer) {
    ByteString minInput = timer.getInput();

    Position selected = first;
    for (Position position :
        TimerQueues.listUnrankedTies(transaction.overlay, first, MAX_SCANNED_TIMER_COUNT)) {
      StoredTimer other = getTimer(transaction, position);
      if (other.getCommand().equals(timer.getCommand())
          && ByteString.unsignedLexicographicalComparator().compare(other.getInput(), minInput)
              < 0) {
        minInput = other.getInput();
        selected = position;
      }
    }
    return selected;
  }

  private static StoredTimer getTimer(StateTransaction transaction, Position position) {
    return DueTable.getQueuedTimer(transaction.overlay, position);
  }
}
