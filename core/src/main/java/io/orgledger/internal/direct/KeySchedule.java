package io.orgledger.internal.direct;

/**
 * What the store shows of a key's progress.
 *
 * @param nextDueMillis the epoch time of the earliest timer or outbox attempt, or 0
 * @param nextAttemptMillis the epoch time of the earliest outbox attempt, or 0
 * @param hasHolder whether the head names a log
 */
public record KeySchedule(
    String key, long version, long nextDueMillis, long nextAttemptMillis, boolean hasHolder) {
  /** Reads {@code key}, and blocks. */
  public static KeySchedule readKey(StoreWorkers workers, String key) {
    return workers
        .<KeySchedule>submit(
            "read key " + key,
            operation ->
                StoredKey.load(
                    operation,
                    key,
                    stored ->
                        stored.read(
                            (view, pins) -> view.findNextAttemptMillis(),
                            millis -> operation.complete(convertKey(key, stored, millis)))))
        .join();
  }

  private static KeySchedule convertKey(String key, StoredKey stored, long nextAttemptMillis) {
    return new KeySchedule(
        key,
        stored.state.getVersion(),
        stored.state.getNextDueMillis(),
        nextAttemptMillis,
        stored.loaded != null && stored.loaded.logId() != 0);
  }
}
