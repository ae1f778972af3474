package io.orgledger.internal.execution;

import io.orgledger.api.Codec;
import io.orgledger.api.Empty;
import io.orgledger.api.Query;
import io.orgledger.internal.page.Direction;

/** Whether a key has scheduled work, and how its holder accounts for it. */
public enum ScheduleStatus {
  /** The key has no entry and no erasure, so an import may still create it. */
  EMPTY,
  IDLE,
  SCHEDULED,
  PAUSED,
  /** Paused by format 1, whose due time does not show the pause to a holder. */
  PAUSED_UNCOUNTED;

  public static final String QUERY_NAME = "orgledger:schedule-status";

  /** Every replica has registered it. Its result is an ordinal, so new constants go last. */
  @SuppressWarnings("EnumOrdinal")
  public static final Query<Empty, ScheduleStatus> QUERY =
      Query.of(
          QUERY_NAME,
          1,
          Codec.EMPTY,
          Codec.of(status -> new byte[] {(byte) status.ordinal()}, bytes -> values()[bytes[0]]),
          (view, none) -> getStatus((StateReader) view));

  /** Every replica has registered it. A key with erased results needs a holder to delete them. */
  public static final Query<Empty, Boolean> ERASED_RESULTS_QUERY =
      Query.of(
          "orgledger:has-erased-results",
          1,
          Codec.EMPTY,
          Codec.of(hasResults -> new byte[hasResults ? 1 : 0], bytes -> bytes.length != 0),
          (view, none) -> ((StateReader) view).overlay.hasErasedResults());

  private static ScheduleStatus getStatus(StateReader view) {
    long dueMillis = view.getNextDueMillis();
    if (view.isPaused()) {
      return dueMillis == OperationRunner.PAUSED_DUE_MILLIS ? PAUSED : PAUSED_UNCOUNTED;
    }
    if (dueMillis != 0) {
      return SCHEDULED;
    }
    return view.overlay.scan("", null, Direction.ASCENDING, 1).isEmpty()
            && view.findErasure() == null
        ? EMPTY
        : IDLE;
  }
}
