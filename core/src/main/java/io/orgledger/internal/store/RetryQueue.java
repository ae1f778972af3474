package io.orgledger.internal.store;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Requests for failing objects, with a concurrency limit of their own. The keys and logs take
 * turns, so that one with many requests does not delay the recovery of another.
 */
final class RetryQueue {
  /** A request then fails unsent, so that its owner can release the work that nobody waits for. */
  private static final long QUEUE_TIMEOUT_NANOS = SECONDS.toNanos(3);

  /**
   * A failed request keeps its permit for this long, which bounds the rate of immediate failures.
   */
  private static final long FAILURE_PAUSE_NANOS = MILLISECONDS.toNanos(50);

  private final Scheduler scheduler;
  private final IntSupplier limit;
  private final Map<String, Queue<Entry>> entriesByDirectory = new LinkedHashMap<>();
  private int activeCount;

  private static final class Entry {
    final Runnable sender;
    Scheduler.@Nullable Cancellable timeout;

    Entry(Runnable sender) {
      this.sender = sender;
    }
  }

  RetryQueue(Scheduler scheduler, IntSupplier limit) {
    this.scheduler = scheduler;
    this.limit = limit;
  }

  /**
   * Runs either {@code onTimeout}, or {@code sender}, which must lead to {@link #finishRequest}.
   */
  void addRequest(String name, Runnable sender, Runnable onTimeout) {
    String directory = name.substring(0, name.lastIndexOf('/') + 1);
    Queue<Entry> entries =
        entriesByDirectory.computeIfAbsent(directory, unused -> new ArrayDeque<>());
    Entry entry = new Entry(sender);
    entries.add(entry);
    entry.timeout =
        scheduler.schedule(
            QUEUE_TIMEOUT_NANOS,
            () -> {
              entries.remove(entry);
              if (entries.isEmpty()) {
                entriesByDirectory.remove(directory);
              }
              onTimeout.run();
            });
    sendRequests();
  }

  void finishRequest(boolean isFailure) {
    if (isFailure) {
      scheduler.schedule(FAILURE_PAUSE_NANOS, this::releasePermit);
    } else {
      releasePermit();
    }
  }

  int countWaitingRequests() {
    return entriesByDirectory.values().stream().mapToInt(Queue::size).sum();
  }

  private void releasePermit() {
    activeCount--;
    sendRequests();
  }

  private void sendRequests() {
    while (!entriesByDirectory.isEmpty() && activeCount < limit.getAsInt()) {
      String directory = entriesByDirectory.keySet().iterator().next();
      Queue<Entry> entries = requireNonNull(entriesByDirectory.remove(directory));
      Entry entry = entries.remove();
      if (!entries.isEmpty()) {
        entriesByDirectory.put(directory, entries);
      }
      activeCount++;
      requireNonNull(entry.timeout).cancel();
      entry.sender.run();
    }
  }
}
