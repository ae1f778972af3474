package io.orgledger.internal.key;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Problem;
import io.orgledger.internal.execution.OperationRunner;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Counts and logs the held keys whose timers and outbox entries are paused. */
final class PausedKeys {
  private final Lifetime lifetime;
  private final StoreClient store;
  private final Set<HeldKey> keys = new LinkedHashSet<>();

  PausedKeys(Lifetime lifetime, StoreClient store, Metrics metrics) {
    this.lifetime = lifetime;
    this.store = store;
    metrics.getProblems().setSource("paused keys", this::listProblems);
    metrics.setGauge("paused_keys", keys::size);
  }

  /** Adds a key at its takeover. Once a log lists the key, this count replaces its marker. */
  void addKey(HeldKey held, boolean mayHaveMarker) {
    updateKey(held);
    if (mayHaveMarker && isPaused(held)) {
      held.getListing()
          .runAfterAcquire(
              () -> store.deleteGarbage(List.of(ObjectNames.getPauseMarkerName(held.getKey()))));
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

  private void listProblems(Consumer<Problem> sink) {
    if (lifetime.isActive() && !keys.isEmpty()) {
      String key = keys.iterator().next().getKey();
      String description =
          ("%d held keys are paused, such as \"%s\": their timers and outbox entries wait for"
                  + " 'orgledger resume' or Pauses.RESUME")
              .formatted(keys.size(), TextFormat.escapeBytes(ByteString.copyFromUtf8(key)));
      sink.accept(new Problem(Problem.Kind.PAUSED_KEYS, key, description));
    }
  }

  static boolean isPaused(HeldKey held) {
    return held.getListing().getNextDueMillis() == OperationRunner.PAUSED_DUE_MILLIS;
  }
}
