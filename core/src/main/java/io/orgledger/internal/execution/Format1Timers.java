package io.orgledger.internal.execution;

import static io.orgledger.internal.execution.StoredNames.LEDGER;

import com.google.protobuf.ByteString;
import io.orgledger.api.Namespace;
import org.jspecify.annotations.Nullable;

/**
 * Format 1 stored a job's timer under the job's id, which may look like a qualified id. Such a
 * timer is the job's for as long as the job is scheduled, still has its entry of format 1, and has
 * no timer under its qualified id.
 */
final class Format1Timers {
  private Format1Timers() {}

  /** Returns whether {@code storedId} looks qualified, but is the whole id of a job. */
  static boolean isJobId(EntryOverlay overlay, String storedId) {
    if (!storedId.startsWith(Namespace.QUALIFIER_PREFIX)) {
      return false;
    }
    ByteString job = getCurrentOrPrevious(overlay, "j" + storedId);
    return job != null
        && Format1Values.isScheduledJob(job, storedId)
        && getCurrentOrPrevious(overlay, StoredNames.TIMER_PREFIX + LEDGER.qualifyName(storedId))
            == null;
  }

  /** Returns an id for the timer {@code storedId} that cannot be taken for another timer's. */
  static String toUnambiguousId(EntryOverlay overlay, String storedId) {
    return isJobId(overlay, storedId) ? LEDGER.qualifyName(storedId) : storedId;
  }

  /** A command removes the fired timer and moves the job's entry before it sets the next timer. */
  private static @Nullable ByteString getCurrentOrPrevious(EntryOverlay overlay, String name) {
    ByteString value = overlay.get(name);
    return value != null ? value : overlay.getPrevious(name);
  }
}
