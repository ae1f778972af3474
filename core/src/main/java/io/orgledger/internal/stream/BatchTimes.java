package io.orgledger.internal.stream;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.orgledger.internal.proto.BatchTiming;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Measures how long the unsaved batches of one attachment stay at their stream writer. */
final class BatchTimes {
  /** The appends that no put has yet. */
  private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();

  private final ArrayDeque<Put> puts = new ArrayDeque<>();

  private record Arrival(long lastBatch, long nanos) {}

  private record Put(Arrival arrival, long startNanos) {}

  /** Notes an append that ends with {@code lastBatch}, and drops the batches that are saved. */
  void recordArrival(long lastBatch, long lastSavedBatch, long nowNanos) {
    arrivals.add(new Arrival(lastBatch, nowNanos));
    arrivals.removeIf(arrival -> arrival.lastBatch() <= lastSavedBatch);
    puts.removeIf(put -> put.arrival().lastBatch() <= lastSavedBatch);
  }

  void recordPutStart(long nowNanos) {
    while (!arrivals.isEmpty()) {
      puts.add(new Put(arrivals.remove(), nowNanos));
    }
  }

  /** Removes and returns the times of the batches up to {@code savedBatch}. */
  List<BatchTiming> takeSavedBatches(long savedBatch, long nowNanos) {
    List<BatchTiming> timings = new ArrayList<>(1);
    while (!puts.isEmpty() && puts.element().arrival().lastBatch() <= savedBatch) {
      Put put = puts.remove();
      timings.add(
          BatchTiming.newBuilder()
              .setLastBatch(put.arrival().lastBatch())
              .setSlotWaitMicros(NANOSECONDS.toMicros(put.startNanos() - put.arrival().nanos()))
              .setPutMicros(NANOSECONDS.toMicros(nowNanos - put.startNanos()))
              .build());
    }
    return timings;
  }
}
