package io.orgledger.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/**
 * Bounds the unanswered usage events of one event loop, so that overload is refused before a body
 * is parsed. A refusal by the key's owner costs about half as much as a saved write. Each
 * organization counts only up to a sixteenth of the limit, so a hot or stalled one cannot exhaust
 * it; the owner limits those.
 *
 * <p>A burst may use the whole limit. A backlog that lasts is limited to what the replicas answer
 * in 300 ms: more would not raise the throughput, and every garbage collection copies the waiting
 * events, which also delays the refusals. Confined to its event loop.
 */
public final class EventBudget {
  /** About a quarter second of one protocol thread's work. */
  private static final int MAX_EVENT_COUNT = 32_768;

  /** Keeps the events of all replicas below the owners' limit of one request per 16 KB of heap. */
  private static final int HEAP_BYTES_PER_EVENT = 40 << 10;

  private static final int COUNTER_COUNT = 1 << 12;

  /** Twice the latency of a write on a busy replica. */
  private static final long MAX_BACKLOG_NANOS = MILLISECONDS.toNanos(300);

  /** Spans several commits, whose answers arrive together. */
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(250);

  /**
   * Per window, which halves the limit in 3.4 s. A limit that followed a short stall would cause
   * refusals, whose retries would lower the rate further.
   */
  private static final double LIMIT_DECAY_FACTOR = 0.95;

  private final LongSupplier clock;
  private final int[] countsByOrgHash = new int[COUNTER_COUNT];
  private final int maxLimit;
  private final int minLimit;
  private final int orgLimit;
  private int limit;
  private int eventCount;
  private long windowStartNanos;
  private long windowAnswerCount;
  private int windowMinEventCount;
  private long recentLimit;

  EventBudget(int maxLimit, LongSupplier clock) {
    this.maxLimit = maxLimit;
    this.clock = clock;
    minLimit = maxLimit / 4;
    orgLimit = maxLimit / 16;
    limit = maxLimit;
    windowStartNanos = clock.getAsLong();
  }

  /** Returns the budget for one of {@code loopCount} event loops in this JVM. */
  public static EventBudget createForLoop(int loopCount) {
    long heapLimit = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_EVENT / loopCount;
    return new EventBudget((int) Math.min(MAX_EVENT_COUNT, heapLimit), System::nanoTime);
  }

  /** Refuses the request if the limit is reached. An admitted batch may exceed it. */
  public void checkCapacity() {
    long nowNanos = clock.getAsLong();
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      updateLimit(nowNanos);
    }
    if (eventCount >= limit) {
      throw new Problem(429, "unavailable", "too many events in flight; nothing was applied");
    }
  }

  private void updateLimit(long nowNanos) {
    long backlogLimit = windowAnswerCount * MAX_BACKLOG_NANOS / (nowNanos - windowStartNanos);
    recentLimit = Math.max(backlogLimit, (long) (recentLimit * LIMIT_DECAY_FACTOR));
    boolean hasLastingBacklog = windowMinEventCount > orgLimit;
    limit =
        hasLastingBacklog ? (int) Math.max(minLimit, Math.min(maxLimit, recentLimit)) : maxLimit;
    windowStartNanos = nowNanos;
    windowAnswerCount = 0;
    windowMinEventCount = eventCount;
  }

  /** Returns the unanswered events, without those of one organization beyond its share. */
  public int getEventCount() {
    return eventCount;
  }

  /** Counts an event, and returns the argument for its {@link #removeEvent}. */
  public int addEvent(String org) {
    int counterIndex = org.hashCode() & (COUNTER_COUNT - 1);
    if (countsByOrgHash[counterIndex]++ < orgLimit) {
      eventCount++;
    }
    return counterIndex;
  }

  public void removeEvent(int counterIndex) {
    if (--countsByOrgHash[counterIndex] < orgLimit) {
      eventCount--;
      windowAnswerCount++;
      windowMinEventCount = Math.min(windowMinEventCount, eventCount);
    }
  }
}
