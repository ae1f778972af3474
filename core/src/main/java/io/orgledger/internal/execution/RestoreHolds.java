package io.orgledger.internal.execution;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import java.util.HashMap;
import java.util.Map;

/**
 * The keys whose other commands are refused while a caller replaces a stale restore plan, which a
 * busy key would make stale again. Only progress depends on a hold, so a takeover may lose it.
 */
final class RestoreHolds {
  /** A new plan needs a read of the key, or of the archive within seconds of a takeover. */
  private static final long HOLD_NANOS = SECONDS.toNanos(10);

  private final Scheduler scheduler;
  private final Map<String, Hold> holdsByKey = new HashMap<>();

  private record Hold(String operation, Scheduler.Cancellable expiry) {}

  RestoreHolds(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void addHold(String key, String operation) {
    removeHold(key);
    holdsByKey.put(
        key, new Hold(operation, scheduler.schedule(HOLD_NANOS, () -> holdsByKey.remove(key))));
  }

  /** Returns whether a hold of {@code key} refuses {@code operation}. */
  boolean refusesCommand(String key, String operation) {
    Hold hold = holdsByKey.isEmpty() ? null : holdsByKey.get(key);
    return hold != null && !hold.operation.equals(operation);
  }

  void removeHold(String key) {
    Hold hold = holdsByKey.isEmpty() ? null : holdsByKey.remove(key);
    if (hold != null) {
      hold.expiry.cancel();
    }
  }
}
