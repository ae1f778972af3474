package io.orgledger.internal.peer;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/** Accepts each sequence number of each pair of sender and target log at most once. */
public final class DuplicateFilter {
  /**
   * Beyond this many ranges of missing messages, the oldest count as lost. A large message on a
   * slow link is one range, however many others overtake it.
   */
  private static final int MAX_GAP_COUNT = 512;

  /** The least recently used pair is forgotten, which takes thousands of replica restarts. */
  private static final int MAX_PAIR_COUNT = 8192;

  private final Map<LogPair, Window> windows = new LinkedHashMap<>(16, 0.75f, true);

  private record LogPair(long senderLogId, long targetLogId) {}

  private static final class Window {
    /** The first and last sequence number of each range that has not arrived. */
    final TreeMap<Long, Long> gaps = new TreeMap<>();

    long highestSequence;

    void addGap(long firstSequence, long lastSequence) {
      if (firstSequence <= lastSequence) {
        gaps.put(firstSequence, lastSequence);
      }
      if (gaps.size() > MAX_GAP_COUNT) {
        gaps.pollFirstEntry();
      }
    }
  }

  /** Returns whether the message is new, and records it. */
  public boolean acceptMessage(long senderLogId, long targetLogId, long sequence) {
    Window window =
        windows.computeIfAbsent(new LogPair(senderLogId, targetLogId), unused -> new Window());
    if (windows.size() > MAX_PAIR_COUNT) {
      windows.remove(windows.keySet().iterator().next());
    }
    if (sequence > window.highestSequence) {
      window.addGap(window.highestSequence + 1, sequence - 1);
      window.highestSequence = sequence;
      return true;
    }
    Map.Entry<Long, Long> gap = window.gaps.floorEntry(sequence);
    if (gap == null || gap.getValue() < sequence) {
      return false;
    }
    window.gaps.remove(gap.getKey());
    window.addGap(gap.getKey(), sequence - 1);
    window.addGap(sequence + 1, gap.getValue());
    return true;
  }
}
