package io.orgledger.internal.engine;

import java.util.HashMap;
import java.util.Map;

/**
 * Orders the key events of several engines. A fenced engine may report the loss of a key after
 * another engine of its process has reported the next round.
 */
final class KeyEventSequencer {
  private final Map<String, Long> roundsByKey = new HashMap<>();

  void reportAcquired(String key, long round, ReplicaProtocol.Listener listener) {
    Long heldRound = roundsByKey.get(key);
    if (heldRound != null && heldRound > round) {
      return;
    }
    if (heldRound != null) {
      listener.onKeyLost(key, heldRound);
    }
    roundsByKey.put(key, round);
    listener.onKeyAcquired(key, round);
  }

  void reportLost(String key, long round, ReplicaProtocol.Listener listener) {
    if (roundsByKey.remove(key, round)) {
      listener.onKeyLost(key, round);
    }
  }
}
