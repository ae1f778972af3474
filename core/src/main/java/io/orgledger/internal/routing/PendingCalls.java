package io.orgledger.internal.routing;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.PooledReservation;
import io.orgledger.internal.base.QueueLimit;
import io.orgledger.internal.execution.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered calls of a replica, with the memory that they reserve. No key may hold more than
 * remains free, so a hot or stalled key cannot exhaust the budget.
 */
final class PendingCalls {
  /** Keys share a counter by hash, which needs no allocation for a call. */
  private static final int COUNTER_COUNT = 1 << 14;

  /** The heap of a call with its request and response, besides the input and the result. */
  static final int CALL_BYTES = 1024;

  /** Above the calls of the other keys that share a counter, even with 100,000 pending. */
  private static final int MIN_BACKLOG_CALL_COUNT = 16;

  /** A result is copied to a frame, or decoded and encoded again, on its way to the caller. */
  private static final int RESULT_COPY_COUNT = 3;

  /** The result of a saved write ranks as an item of this size, ahead of new large work. */
  private static final int WRITE_RESULT_ITEM_BYTES = 64 << 10;

  private final MemoryBudget memory;
  private final MemoryBudget.Account account;
  private final PooledReservation smallItems;
  private final PooledReservation largeItems;
  private final PooledReservation writeResults;
  private final long[] bytesByKeyHash = new long[COUNTER_COUNT];

  /** Separate, or one key's large items would get small calls refused that share its counter. */
  private final long[] largeBytesByKeyHash = new long[COUNTER_COUNT];

  private int callCount;
  private @Nullable Call first;
  private @Nullable Call last;

  PendingCalls(MemoryBudget memory) {
    this.memory = memory;
    account = memory.getAccount("requests", MemoryBudget.Priority.REQUEST);
    smallItems = new PooledReservation(account);
    largeItems = new PooledReservation(account.getLargeItemAccount());
    writeResults =
        new PooledReservation(memory.getAccount("write_results", MemoryBudget.Priority.REQUEST));
  }

  /** Adds {@code call} unless the replica or the key is at its limit. */
  boolean tryAdd(Call call) {
    long keyCallCount = bytesByKeyHash[getCounterIndex(call)] / CALL_BYTES;
    call.heavy = QueueLimit.isHeavy(keyCallCount, callCount);
    call.hasKeyBacklog = keyCallCount >= MIN_BACKLOG_CALL_COUNT;
    if (!tryReserve(
        call, CALL_BYTES + MemoryBudget.getArrayBytes(call.request.getInput().size()))) {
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

  /** Counts a result that {@code call} retains, unless the replica or the key is at its limit. */
  boolean tryAddResult(Call call, int resultBytes) {
    long byteCount = RESULT_COPY_COUNT * MemoryBudget.getArrayBytes(resultBytes);
    if (byteCount < CALL_BYTES || call.isAnswered()) {
      return true;
    }
    if (!call.isWrite()) {
      return tryReserve(call, byteCount);
    }
    boolean isAdded =
        writeResults.tryAddBytes(byteCount, Math.min(byteCount, WRITE_RESULT_ITEM_BYTES));
    call.writeResultBytes += isAdded ? (int) byteCount : 0;
    return isAdded;
  }

  private boolean tryReserve(Call call, long byteCount) {
    int counter = getCounterIndex(call);
    boolean isLarge = account.isLarge(byteCount);
    long[] counters = isLarge ? largeBytesByKeyHash : bytesByKeyHash;
    long otherBytes = counters[counter] - (isLarge ? call.largeItemBytes : call.smallItemBytes);
    // Only a key that holds much reads the shared counter.
    if (account.isLarge(otherBytes)
        && otherBytes > memory.getWorkLimitBytes() - memory.getReservedBytes()) {
      return false;
    }
    if (isLarge && largeItems.getUsedBytes() == 0 && Messages.isAttemptReport(call.request)) {
      // One large report always runs, since further attempts may hold all other memory.
      largeItems.addBytes(byteCount);
    } else if (!(isLarge ? largeItems : smallItems).tryAddBytes(byteCount)) {
      return false;
    }
    if (isLarge) {
      call.largeItemBytes += (int) byteCount;
    } else {
      call.smallItemBytes += (int) byteCount;
    }
    counters[counter] += byteCount;
    return true;
  }

  void remove(Call call) {
    bytesByKeyHash[getCounterIndex(call)] -= call.smallItemBytes;
    smallItems.removeBytes(call.smallItemBytes);
    if (call.largeItemBytes > 0) {
      largeBytesByKeyHash[getCounterIndex(call)] -= call.largeItemBytes;
      largeItems.removeBytes(call.largeItemBytes);
    }
    if (call.writeResultBytes > 0) {
      writeResults.removeBytes(call.writeResultBytes);
    }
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
