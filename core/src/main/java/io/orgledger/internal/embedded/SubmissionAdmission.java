package io.orgledger.internal.embedded;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.PooledReservation;
import io.orgledger.internal.base.QueueLimit;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.routing.AdmissionController;

/**
 * Applies the memory budget and a {@link QueueLimit} to the requests that wait for the protocol
 * thread, once for each submission. Its caller's lock guards it, except {@link #isOverloaded}.
 */
final class SubmissionAdmission {
  /** The heap of a queued request besides its input. */
  private static final int REQUEST_BYTES = 320;

  private static final int COUNTER_COUNT = 1 << 12;

  /** The counter of the submissions with several keys, which are never heavy. */
  private static final int MIXED_KEYS_INDEX = COUNTER_COUNT;

  private final MemoryBudget.Account account;
  private final PooledReservation smallItems;
  private final PooledReservation largeItems;
  private final QueueLimit limit;
  private final int[] countsByKeyHash = new int[COUNTER_COUNT + 1];
  private volatile boolean overloaded;

  /** What one submission occupies. It is measured outside the lock. */
  static final class Demand {
    private final long arrivalNanos;
    private final int requestCount;
    private final int counterIndex;
    private long totalBytes;
    private long maxRequestBytes;
    private boolean heavy;

    Demand(Request[] requests, long arrivalNanos) {
      this.arrivalNanos = arrivalNanos;
      requestCount = requests.length;
      String firstKey = requests[0].getKey();
      boolean hasOneKey = true;
      for (Request request : requests) {
        long byteCount = REQUEST_BYTES + MemoryBudget.getArrayBytes(request.getInput().size());
        totalBytes += byteCount;
        maxRequestBytes = Math.max(maxRequestBytes, byteCount);
        hasOneKey = hasOneKey && request.getKey().equals(firstKey);
      }
      counterIndex = hasOneKey ? firstKey.hashCode() & (COUNTER_COUNT - 1) : MIXED_KEYS_INDEX;
    }
  }

  SubmissionAdmission(MemoryBudget memory, long nowNanos) {
    account = memory.getAccount("submissions", MemoryBudget.Priority.REQUEST);
    smallItems = new PooledReservation(account);
    largeItems = new PooledReservation(account.getLargeItemAccount());
    limit = new QueueLimit(AdmissionController.MAX_DELAY_NANOS, nowNanos);
  }

  boolean tryAddDemand(Demand demand) {
    demand.heavy =
        demand.counterIndex != MIXED_KEYS_INDEX
            && QueueLimit.isHeavy(countsByKeyHash[demand.counterIndex], limit.getRequestCount());
    if (!limit.admitsRequest(demand.heavy, demand.arrivalNanos)
        || !selectPool(demand).tryAddBytes(demand.totalBytes, demand.maxRequestBytes)) {
      return false;
    }
    countsByKeyHash[demand.counterIndex] += demand.requestCount;
    limit.addRequests(demand.requestCount, demand.heavy);
    updateOverload(demand.arrivalNanos);
    return true;
  }

  void removeDemand(Demand demand, long nowNanos) {
    selectPool(demand).removeBytes(demand.totalBytes);
    countsByKeyHash[demand.counterIndex] -= demand.requestCount;
    limit.removeRequests(demand.requestCount, demand.heavy);
    limit.recordDepartures(demand.requestCount, nowNanos - demand.arrivalNanos, 0, nowNanos);
    updateOverload(nowNanos);
  }

  /** Returns whether a new request would wait for longer than the maximum delay. Any thread. */
  boolean isOverloaded() {
    return overloaded;
  }

  private PooledReservation selectPool(Demand demand) {
    return account.isLarge(demand.maxRequestBytes) ? largeItems : smallItems;
  }

  private void updateOverload(long nowNanos) {
    boolean isOverloaded =
        limit.getLightBacklog() > Math.max(QueueLimit.MIN_LIMIT, limit.getCapacity())
            && limit.isCongested(nowNanos);
    if (overloaded != isOverloaded) {
      overloaded = isOverloaded;
    }
  }
}
