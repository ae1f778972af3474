package io.orgledger.internal.requestid;

import io.orgledger.internal.proto.IdRun;
import java.util.Arrays;
import java.util.List;

/**
 * The runs in which ids with timestamps keep the results of expired ids from being dropped. They
 * are identified by a flush time, which a merge preserves and a rewrite by timestamp resets.
 */
public final class ExpiredResultRuns {
  private final long[] flushSeconds;

  ExpiredResultRuns(List<IdRun> runs) {
    flushSeconds =
        runs.stream()
            .mapToLong(IdRun::getLastFlushSeconds)
            .filter(seconds -> seconds != 0)
            .toArray();
  }

  public boolean containsRun(IdRun run) {
    return run.hasMinTimestampMillis()
        && Arrays.stream(flushSeconds)
            .anyMatch(
                seconds ->
                    run.getFirstFlushSeconds() <= seconds && seconds <= run.getLastFlushSeconds());
  }
}
