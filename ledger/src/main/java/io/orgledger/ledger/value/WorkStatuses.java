package io.orgledger.ledger.value;

import io.orgledger.api.StateView;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.proto.WorkStatus;
import java.util.EnumSet;
import java.util.Locale;
import java.util.function.LongSupplier;

/** The statuses that jobs and deliveries share. */
public final class WorkStatuses {
  /** The lateness that is allowed when a job is due on every organization at once. */
  private static final long OVERDUE_MILLIS = 60_000;

  private WorkStatuses() {}

  /** Returns the status of work that is due at {@code dueMillis}. */
  public static WorkStatus getPendingStatus(StateView view, long dueMillis, String lastError) {
    return getPendingStatus(
        view.isPaused(), () -> view.getTime().toEpochMilli(), dueMillis, lastError);
  }

  /** The same, from the key's pause and its clock, which is read only if it matters. */
  public static WorkStatus getPendingStatus(
      boolean paused, LongSupplier clockMillis, long dueMillis, String lastError) {
    if (paused) {
      return WorkStatus.WORK_STATUS_PAUSED;
    }
    if (!lastError.isEmpty()) {
      return WorkStatus.WORK_STATUS_FAILED;
    }
    return clockMillis.getAsLong() - dueMillis > OVERDUE_MILLIS
        ? WorkStatus.WORK_STATUS_OVERDUE
        : WorkStatus.WORK_STATUS_SCHEDULED;
  }

  public static boolean isRequested(PageRequest request, WorkStatus status) {
    return request.getStatusesCount() == 0 || request.getStatusesList().contains(status);
  }

  public static WorkStatus parseStatus(String name) {
    for (WorkStatus status :
        EnumSet.range(WorkStatus.WORK_STATUS_SCHEDULED, WorkStatus.WORK_STATUS_PARKED)) {
      if (formatStatus(status).equals(name)) {
        return status;
      }
    }
    throw new InvalidInputException(
        "status", "be scheduled, completed, cancelled, failed, overdue, paused or parked", name);
  }

  /** Returns the name of {@code status} in the HTTP API and in messages. */
  public static String formatStatus(WorkStatus status) {
    return status.name().substring("WORK_STATUS_".length()).toLowerCase(Locale.ROOT);
  }
}
