package io.orgledger.internal.key;

import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.execution.OperationRunner;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts and logs the held keys whose timers and outbox entries are paused. */
final class PausedKeys {
  private static final Logger LOG = LoggerFactory.getLogger(PausedKeys.class);
  private static final long LOG_INTERVAL_NANOS = MINUTES.toNanos(10);

  private final Scheduler scheduler;
  private final StoreClient store;
  private final Set<HeldKey> keys = new LinkedHashSet<>();
  private long nextLogNanos;

  PausedKeys(Scheduler scheduler, Lifetime lifetime, StoreClient store, Metrics metrics) {
    this.scheduler = scheduler;
    this.store = store;
    nextLogNanos = scheduler.getNanos();
    metrics.setGauge("paused_keys", () -> lifetime.isActive() ? keys.size() : 0);
  }

  /**
   * Adds a key at its takeover. If that follows an import, this count replaces the key's marker.
   */
  void addKey(HeldKey held, boolean imported) {
    updateKey(held);
    if (imported && isPaused(held)) {
      store.deleteAll(List.of(ObjectNames.getPauseMarkerName(held.getKey())), () -> {});
    }
  }

  void updateKey(HeldKey held) {
    if (isPaused(held)) {
      keys.add(held);
    } else if (!keys.isEmpty()) {
      keys.remove(held);
    }
  }

  void removeKey(HeldKey held) {
    keys.remove(held);
  }

  void runTick() {
    if (!keys.isEmpty() && scheduler.getNanos() - nextLogNanos >= 0) {
      nextLogNanos = scheduler.getNanos() + LOG_INTERVAL_NANOS;
      LOG.warn(
          "{} held keys are paused, such as \"{}\": their timers and outbox entries wait for"
              + " 'orgledger resume' or Pauses.RESUME",
          keys.size(),
          TextFormat.escapeBytes(ByteString.copyFromUtf8(keys.iterator().next().getKey())));
    }
  }

  static boolean isPaused(HeldKey held) {
    return held.getListing().getNextDueMillis() == OperationRunner.PAUSED_DUE_MILLIS;
  }
}
