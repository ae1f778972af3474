package io.orgledger.testkit.simulation;

import io.orgledger.internal.base.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Orders events by time, and then by insertion. Only those of the nearest millisecond are in a
 * heap, since one heap of a large fleet's events would miss the cache at every level.
 */
final class EventQueue {
  private static final int BUCKET_SHIFT = 20;

  private final PriorityQueue<Event> nearEvents = new PriorityQueue<>();
  private final NavigableMap<Long, List<Event>> laterBuckets = new TreeMap<>();
  private long nearBucketIndex;
  private long nextSequence;

  /** A task at a time of the world. */
  static final class Event implements Comparable<Event>, Scheduler.Cancellable {
    final long timeNanos;
    long sequence;

    /** Null once cancelled. */
    @Nullable Runnable task;

    Event(long timeNanos, Runnable task) {
      this.timeNanos = timeNanos;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  void addEvent(Event event) {
    event.sequence = nextSequence++;
    long bucketIndex = event.timeNanos >> BUCKET_SHIFT;
    if (bucketIndex <= nearBucketIndex) {
      nearEvents.add(event);
    } else {
      laterBuckets.computeIfAbsent(bucketIndex, unused -> new ArrayList<>()).add(event);
    }
  }

  /** Removes the first event, or returns null if there is none up to {@code deadlineNanos}. */
  @Nullable Event pollEvent(long deadlineNanos) {
    if (nearEvents.isEmpty() && !laterBuckets.isEmpty()) {
      Map.Entry<Long, List<Event>> bucket = laterBuckets.pollFirstEntry();
      nearBucketIndex = bucket.getKey();
      nearEvents.addAll(bucket.getValue());
    }
    Event first = nearEvents.peek();
    return first == null || first.timeNanos > deadlineNanos ? null : nearEvents.remove();
  }
}
