package io.orgledger.backup;

/**
 * Detects a store that answers probes but completes no import, such as one behind a proxy that
 * fails all large puts. Thread-safe.
 *
 * <p>Timeouts are consecutive in the order of the file. In the order of completion, those of
 * scattered organizations would be consecutive too, since they end long after their neighbors.
 */
final class ConsecutiveTimeouts {
  static final int LIMIT = 10;

  private long lastImportedLineNumber;
  private int timeoutCount;

  /** Includes imports of an earlier run, so that a rerun gets past the same failures. */
  synchronized void recordImport(long lineNumber) {
    lastImportedLineNumber = Math.max(lastImportedLineNumber, lineNumber);
    timeoutCount = 0;
  }

  /** Returns whether {@link #LIMIT} is reached. */
  synchronized boolean recordTimeout(long lineNumber) {
    if (lineNumber > lastImportedLineNumber) {
      timeoutCount++;
    }
    return timeoutCount >= LIMIT;
  }
}
