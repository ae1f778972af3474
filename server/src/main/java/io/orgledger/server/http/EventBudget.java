package io.orgledger.server.http;

/**
 * Bounds the unanswered usage events of one event loop, so that overload is refused before a body
 * is parsed. A refusal by the key's owner costs about half as much as a saved write. Each
 * organization counts only up to a sixteenth of the limit, so a hot or stalled one cannot exhaust
 * it; the owner limits those. Confined to its event loop.
 */
public final class EventBudget {
  /** About a quarter second of one protocol thread's work. */
  private static final int MAX_EVENT_COUNT = 32_768;

  /** Keeps the events of all replicas below the owners' limit of one request per 16 KB of heap. */
  private static final int HEAP_BYTES_PER_EVENT = 40 << 10;

  private static final int COUNTER_COUNT = 1 << 12;

  private final int[] countsByOrgHash = new int[COUNTER_COUNT];
  private final int limit;
  private final int orgLimit;
  private int eventCount;

  EventBudget(int limit) {
    this.limit = limit;
    orgLimit = limit / 16;
  }

  /** Returns the budget for one of {@code loopCount} event loops in this JVM. */
  public static EventBudget createForLoop(int loopCount) {
    long heapLimit = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_EVENT / loopCount;
    return new EventBudget((int) Math.min(MAX_EVENT_COUNT, heapLimit));
  }

  /** Refuses the request if the limit is reached. An admitted batch may exceed it. */
  public void checkCapacity() {
    if (eventCount >= limit) {
      throw new Problem(429, "unavailable", "too many events in flight; nothing was applied");
    }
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
    }
  }
}
