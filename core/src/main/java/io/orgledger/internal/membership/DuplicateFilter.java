package io.orgledger.internal.membership;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;

/** Accepts each sequence number of each pair of sender and target log at most once. */
final class DuplicateFilter {
  /** A message that this many later ones have overtaken is dropped. */
  static final int WINDOW_SIZE = 1024;

  /** The least recently used pair is forgotten, which takes thousands of replica restarts. */
  private static final int MAX_PAIR_COUNT = 8192;

  private final Map<LogPair, Window> windows = new LinkedHashMap<>(16, 0.75f, true);

  private record LogPair(long senderLogId, long targetLogId) {}

  private static final class Window {
    final BitSet received = new BitSet(WINDOW_SIZE);
    long highestSequence;
  }

  /** Returns whether the message is new, and records it. */
  boolean acceptMessage(long senderLogId, long targetLogId, long sequence) {
    Window window =
        windows.computeIfAbsent(new LogPair(senderLogId, targetLogId), unused -> new Window());
    if (windows.size() > MAX_PAIR_COUNT) {
      windows.remove(windows.keySet().iterator().next());
    }
    if (sequence <= window.highestSequence - WINDOW_SIZE) {
      return false;
    }
    for (long count = Math.min(WINDOW_SIZE, sequence - window.highestSequence);
        count > 0;
        count--) {
      window.received.clear(Math.floorMod(sequence - count + 1, WINDOW_SIZE));
    }
    window.highestSequence = Math.max(window.highestSequence, sequence);
    int index = Math.floorMod(sequence, WINDOW_SIZE);
    boolean isNew = !window.received.get(index);
    window.received.set(index);
    return isNew;
  }
}
