package io.orgledger.internal.format1;

import com.google.protobuf.ByteString;
import io.orgledger.api.Namespace;
import org.jspecify.annotations.Nullable;

/**
 * Format 1 stored a job's timer under the job's id, which may look like a qualified id. Such a
 * timer is the job's for as long as the job is scheduled, still has its entry of format 1, and has
 * no timer under its qualified id.
 */
public final class Format1Timers {
  private Format1Timers() {}

  /** Returns whether {@code storedId} looks qualified, but is the whole id of a job. */
  public static boolean isJobId(StoredEntries entries, String storedId) {
    if (!storedId.startsWith(Namespace.QUALIFIER_PREFIX)) {
      return false;
    }
    ByteString job = getCurrentOrPrevious(entries, "j" + storedId);
    return job != null
        && Format1Values.isScheduledJob(job, storedId)
        && getCurrentOrPrevious(entries, entries.getLedgerTimerName(storedId)) == null;
  }

  /** A command removes the fired timer and moves the job's entry before it sets the next timer. */
  private static @Nullable ByteString getCurrentOrPrevious(StoredEntries entries, String name) {
    ByteString value = entries.get(name);
    return value != null ? value : entries.getPrevious(name);
  }
}
