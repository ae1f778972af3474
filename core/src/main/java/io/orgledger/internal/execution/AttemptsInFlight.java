package io.orgledger.internal.execution;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The ages of one outbox's attempts. An attempt is <em>overtaken</em> once it is overdue and a
 * later one has had a quick answer. That shows a fault of its key, and not an overloaded receiver.
 */
final class AttemptsInFlight {
  private static final long OVERDUE_NANOS = SECONDS.toNanos(1);

  private final Scheduler scheduler;

  /** The attempts that are not overtaken, oldest first. */
  private final Set<Entry> activeEntries = new LinkedHashSet<>();

  private int overtakenCount;
  private long latestStartNanos;

  /** The latest start of an attempt that has had a quick answer. */
  private long answeredStartNanos;

  AttemptsInFlight(Scheduler scheduler) {
    this.scheduler = scheduler;
    answeredStartNanos = scheduler.getNanos();
  }

  /** One attempt. */
  final class Entry {
    private final long startNanos = scheduler.getNanos();

    void recordAnswer() {
      if (!isOverdue(startNanos) && startNanos - answeredStartNanos > 0) {
        answeredStartNanos = startNanos;
      }
    }

    /** Must be called once. */
    void remove() {
      if (!activeEntries.remove(this)) {
        overtakenCount--;
      }
    }
  }

  Entry addEntry() {
    var entry = new Entry();
    activeEntries.add(entry);
    latestStartNanos = entry.startNanos;
    return entry;
  }

  int countOvertaken() {
    for (Iterator<Entry> entries = activeEntries.iterator(); entries.hasNext(); overtakenCount++) {
      long startNanos = entries.next().startNanos;
      if (!isOverdue(startNanos) || answeredStartNanos - startNanos <= 0) {
        break;
      }
      entries.remove();
    }
    return overtakenCount;
  }

  boolean isAnyOverdue() {
    return overtakenCount > 0
        || (!activeEntries.isEmpty() && isOverdue(activeEntries.iterator().next().startNanos));
  }

  /** Returns whether no attempt is recent enough to get a quick answer. */
  boolean isLatestOverdue() {
    return !activeEntries.isEmpty() && isOverdue(latestStartNanos);
  }

  private boolean isOverdue(long startNanos) {
    return scheduler.getNanos() - startNanos >= OVERDUE_NANOS;
  }
}
