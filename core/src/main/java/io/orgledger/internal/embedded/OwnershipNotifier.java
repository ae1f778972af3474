package io.orgledger.internal.embedded;

import io.orgledger.api.OwnershipListener;
import io.orgledger.internal.loop.Callbacks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Calls a replica's {@link OwnershipListener}s one at a time. Thread-safe, since a replica can stop
 * without its protocol thread.
 */
final class OwnershipNotifier {
  private final List<OwnershipListener> listeners;
  private final Executor executor;
  private final Map<String, Long> roundsByKey = new HashMap<>();
  private CompletableFuture<?> lastNotification = CompletableFuture.completedFuture(null);
  private boolean isStopped;

  OwnershipNotifier(List<OwnershipListener> listeners, Executor executor) {
    this.listeners = listeners;
    this.executor = executor;
  }

  synchronized void reportAcquired(String key, long round) {
    if (!isStopped && !listeners.isEmpty()) {
      roundsByKey.put(key, round);
      notifyListeners(listener -> listener.onKeyAcquired(key, round));
    }
  }

  synchronized void reportLost(String key, long round) {
    if (!isStopped) {
      roundsByKey.remove(key, round);
      notifyListeners(listener -> listener.onKeyLost(key, round));
    }
  }

  /** Reports the loss of each held key, and ignores all later events. */
  synchronized void stop() {
    isStopped = true;
    roundsByKey.forEach(
        (key, round) -> notifyListeners(listener -> listener.onKeyLost(key, round)));
    roundsByKey.clear();
  }

  private void notifyListeners(Consumer<OwnershipListener> notification) {
    for (OwnershipListener listener : listeners) {
      lastNotification =
          lastNotification.thenRunAsync(
              () -> Callbacks.run(() -> notification.accept(listener)), executor);
    }
  }
}
