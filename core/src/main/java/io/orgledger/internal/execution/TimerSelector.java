package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.execution.TimeIndex.Position;
import io.orgledger.internal.proto.StoredTimer;
import java.util.List;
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
   */
  record Selection(
      @Nullable Position timer, @Nullable StoredTimer lastWaitingTimer, boolean mayWait) {
    static final Selection NONE = new Selection(null, null, false);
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
        return new Selection(resolveTie(transaction, position, timer), waitingTimer, mayWait);
      }
      if (!mayWait
          || !timer.getLastError().startsWith(ErrorCodes.QUARANTINED)
          || position.millis() != DueRecords.toQueueMillis(timer.getDueMillis())) {
        return new Selection(position, waitingTimer, mayWait);
      }
      waitingTimer = timer;
      List<Position> next =
          DueTable.TIMER_QUEUE.listAfter(transaction.overlay, position, Long.MAX_VALUE, 1);
      position = next.isEmpty() ? null : next.get(0);
    }
    return new Selection(position, waitingTimer, /* mayWait= */ true);
  }

  /** The ledger's jobs of one millisecond run in the order of their timers' inputs. */
  private static Position resolveTie(
      StateTransaction transaction, Position first, StoredTimer timer) {
    ByteString minInput = timer.getInput();
    if (minInput.isEmpty() || !timer.getCommand().equals(ScheduledItems.JOB_COMMAND)) {
      return first;
    }
    Position selected = first;
    for (Position position :
        DueTable.TIMER_QUEUE.listAfter(
            transaction.overlay, first, first.millis(), MAX_SCANNED_TIMER_COUNT)) {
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
    return DueTable.TIMERS.getIndexed(transaction.overlay, DueTable.TIMER_QUEUE, position);
  }
}
