package io.orgledger.testkit.load;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;

/** One worker's part of a write to every key of a partition, in a closed loop. */
final class SweepSource implements OperationSource {
  private record SentEvent(Event event, long nanos) {}

  /** The share of the window that slow writes may fill, so that one slow shard stops no other. */
  private static final int SLOW_WINDOW_DIVISOR = 16;

  private final KeySpace keys;
  private final AtomicInteger nextOffset;
  private final int window;
  private final long maxAgeNanos;
  private final Queue<SentEvent> sentEvents = new ArrayDeque<>();

  /**
   * Creates a source that shares {@code nextOffset} with those of the other workers.
   *
   * @param maxAgeNanos nothing is sent while over a 16th of {@code window} is older than this
   */
  SweepSource(KeySpace keys, AtomicInteger nextOffset, int window, long maxAgeNanos) {
    this.keys = keys;
    this.nextOffset = nextOffset;
    this.window = window;
    this.maxAgeNanos = maxAgeNanos;
  }

  @Override
  public boolean submitOperations(LoadWorker worker, long nowNanos) {
    // With nothing outstanding, an unacknowledged event has failed or waits for its batch to fill.
    sentEvents.removeIf(sent -> sent.event().isAcknowledged || worker.getOutstandingCount() == 0);
    long slowCount =
        sentEvents.stream().takeWhile(sent -> nowNanos - sent.nanos() > maxAgeNanos).count();
    if (slowCount > window / SLOW_WINDOW_DIVISOR) {
      return true;
    }
    while (worker.getOutstandingCount() < window) {
      int offset = nextOffset.getAndIncrement();
      if (offset >= keys.getPartitionSize()) {
        return false;
      }
      Event event = worker.createEvent(keys.getKeyIndex(offset), nowNanos, /* propertyBytes= */ 0);
      sentEvents.add(new SentEvent(event, nowNanos));
      worker.submitWrite(event, nowNanos);
    }
    return true;
  }
}
