package io.orgledger.server.http;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Bounds the connections that stay open for an answer after the end of their input. Most belong to
 * clients that have disconnected, which looks the same. Confined to one event loop.
 */
final class HalfClosedConnections {
  private static final int MAX_COUNT = 32;

  private final Set<Runnable> closeActions = new LinkedHashSet<>();

  /** At the limit, runs the oldest connection's action. Idempotent. */
  void addConnection(Runnable closeAction) {
    if (closeActions.add(closeAction) && closeActions.size() > MAX_COUNT) {
      Runnable oldest = closeActions.iterator().next();
      closeActions.remove(oldest);
      oldest.run();
    }
  }

  void removeConnection(Runnable closeAction) {
    closeActions.remove(closeAction);
  }
}
