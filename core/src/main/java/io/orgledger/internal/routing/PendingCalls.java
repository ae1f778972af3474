package io.orgledger.internal.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered calls of a replica, bounded in count and bytes. No key may hold more than three
 * quarters of the capacity that the others leave, so a hot or stalled key cannot exhaust it.
 */
final class PendingCalls {
  /** Keys share a counter by hash, which needs no allocation for a call. */
  private static final int COUNTER_COUNT = 1 << 14;

  /** A call counts once, and once more for each of these units in its input and result. */
  private static final int BYTES_PER_UNIT = 4096;

  /** A result is decoded and encoded again on its way to the caller. */
  private static final int RESULT_COPY_COUNT = 4;

  /**
   * A key may hold this multiple of the free capacity. Its limit divided by its latency bounds its
   * rate: 24,000 writes with a 512 MB heap, at 250 ms.
   */
  private static final int KEY_TO_FREE_RATIO = 3;

  /** Above what an ordinary key has pending at one replica during a failover. */
  private static final int MIN_THROTTLED_UNITS = 1024;

  private static final long THROTTLE_NANOS = SECONDS.toNanos(2);

  private final int capacity;
  private final Map<Integer, Long> throttleDeadlinesByCounter = new HashMap<>();
  private int throttledUnitLimit = MIN_THROTTLED_UNITS;
  private final int[] unitsByKeyHash = new int[COUNTER_COUNT];
  private int usedUnits;
  private int callCount;
  private @Nullable Call first;
  private @Nullable Call last;

  PendingCalls(int capacity) {
    this.capacity = capacity;
  }

  /** Adds {@code call} unless the replica or the key is at its limit. */
  boolean tryAdd(Call call, LongSupplier clock) {
    if (isThrottled(call, clock)
        || !tryReserve(call, 1 + call.request.getInput().size() / BYTES_PER_UNIT)) {
      return false;
    }
    callCount++;
    call.previous = last;
    if (last == null) {
      first = call;
    } else {
      last.next = call;
    }
    last = call;
    return true;
  }

  /**
   * Limits the key of {@code call} for a while to this replica's share of what its owner admits.
   * Otherwise the retries from all replicas would keep that owner busy with refusals.
   */
  void throttleKey(Call call, int replicaCount, long nowNanos) {
    int keyLimit = capacity / (KEY_TO_FREE_RATIO + 1) * KEY_TO_FREE_RATIO;
    throttledUnitLimit = Math.max(MIN_THROTTLED_UNITS, keyLimit / Math.max(1, replicaCount));
    throttleDeadlinesByCounter.put(getCounterIndex(call), nowNanos + THROTTLE_NANOS);
  }

  private boolean isThrottled(Call call, LongSupplier clock) {
    int counter = getCounterIndex(call);
    if (unitsByKeyHash[counter] < throttledUnitLimit) {
      return false;
    }
    Long deadlineNanos = throttleDeadlinesByCounter.get(counter);
    return deadlineNanos != null && deadlineNanos - clock.getAsLong() > 0;
  }

  /** Counts a result that {@code call} retains, unless the replica or the key is at its limit. */
  boolean tryAddResult(Call call, int resultBytes) {
    int unitCount = resultBytes / (BYTES_PER_UNIT / RESULT_COPY_COUNT);
    return unitCount == 0 || call.isAnswered() || tryReserve(call, unitCount);
  }

  private boolean tryReserve(Call call, int unitCount) {
    int counter = getCounterIndex(call);
    long freeUnits = (long) capacity - usedUnits + call.unitCount;
    if (unitsByKeyHash[counter] - call.unitCount >= KEY_TO_FREE_RATIO * freeUnits) {
      return false;
    }
    call.unitCount += unitCount;
    unitsByKeyHash[counter] += unitCount;
    usedUnits += unitCount;
    return true;
  }

  void remove(Call call) {
    unitsByKeyHash[getCounterIndex(call)] -= call.unitCount;
    usedUnits -= call.unitCount;
    callCount--;
    if (call.previous == null) {
      first = call.next;
    } else {
      call.previous.next = call.next;
    }
    if (call.next == null) {
      last = call.previous;
    } else {
      call.next.previous = call.previous;
    }
    call.previous = null;
    call.next = null;
  }

  int getCount() {
    return callCount;
  }

  /** Returns a copy of the matching calls, oldest first. */
  List<Call> selectCalls(Predicate<Call> filter) {
    List<Call> calls = new ArrayList<>();
    for (Call call = first; call != null; call = call.next) {
      if (filter.test(call)) {
        calls.add(call);
      }
    }
    return calls;
  }

  private static int getCounterIndex(Call call) {
    return (int) call.keyHash & (COUNTER_COUNT - 1);
  }
}
