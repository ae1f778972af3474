package io.orgledger.internal.execution;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Scheduler;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the attempts of one outbox, in number and in memory. A key is granted a permit before it
 * loads the message. Keys that get none wait in order. So that unanswered attempts do not delay
 * other keys, a quarter of the permits and of the memory is reserved for keys that have none, and a
 * key gets only a share of the other permits and of the memory that are free. A key whose latest
 * attempt has failed cannot use that quarter.
 *
 * <p>Keys that may use it can also exceed the number by the {@linkplain AttemptsInFlight overtaken}
 * attempts, up to an overflow limit (journal/bugs/open/one-key-takes-all-delivery-slots.md).
 */
final class DeliveryPermits {
  /** The stored message, its decoded form, and a handler's request body and socket buffer. */
  private static final int HEAP_BYTES_PER_MESSAGE_BYTE = 5;

  /** Frees the grant of a key that has moved, or whose entry is gone. */
  private static final long GRANT_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** Above the keys of one replica that have pending entries. The oldest is forgotten. */
  private static final int MAX_UNANSWERED_KEY_COUNT = 1 << 14;

  /** A large message leaves this much of the memory for small ones. */
  private static final long MAX_SURPLUS_BYTES = 1 << 20;

  private final Scheduler scheduler;
  private final MemoryBudget.Account account;
  private final int maxCount;
  private final int maxOverflowCount;
  private final AttemptsInFlight attempts;
  private final Map<String, Grant> grantsByKey = new HashMap<>();
  private final Map<String, Integer> messageBytesByWaitingKey = new LinkedHashMap<>();
  private final Set<String> unansweredKeys = new LinkedHashSet<>();

  /** The waiting keys that are in {@link #unansweredKeys}, which the others need not pass. */
  private final Map<String, Integer> messageBytesByUnansweredKey = new LinkedHashMap<>();

  private final Map<String, Integer> usedCountsByKey = new HashMap<>();
  private int usedCount;

  private record Grant(MemoryBudget.Reservation memory, Scheduler.Cancellable timeout) {}

  /** The permit of one attempt. {@code releaser} frees it, and must run once. */
  record Permit(Runnable answerRecorder, Runnable releaser) {}

  DeliveryPermits(Scheduler scheduler, MemoryBudget.Account account, int maxCount) {
    this(scheduler, account, maxCount, /* maxOverflowCount= */ 0);
  }

  DeliveryPermits(
      Scheduler scheduler, MemoryBudget.Account account, int maxCount, int maxOverflowCount) {
    this.maxOverflowCount = maxOverflowCount;
    attempts = new AttemptsInFlight(scheduler);
    this.scheduler = scheduler;
    this.account = account;
    this.maxCount = maxCount;
  }

  /** Returns whether {@code key} has a grant now. If not, it waits for {@link #grantNext}. */
  boolean requestGrant(String key, int messageBytes) {
    Grant grant = grantsByKey.get(key);
    if (grant != null && grant.memory.tryResize(toHeapBytes(messageBytes))) {
      return true;
    }
    cancelGrant(key);
    Map<String, Integer> queue = selectQueue(key);
    queue.put(key, messageBytes);
    for (String waitingKey : queue.keySet()) {
      if (waitingKey.equals(key)) {
        break;
      }
      if (!usedCountsByKey.containsKey(waitingKey)) {
        return false;
      }
    }
    return tryGrant(key, countPermits());
  }

  /** Returns the waiting key that gets a grant, or null. Drops those that no longer wait. */
  @Nullable String grantNext(Predicate<String> isWaiting) {
    // Unanswered keys follow the other keys that have no permit, and precede those that have some.
    boolean isUnansweredFirst =
        !messageBytesByUnansweredKey.isEmpty()
            && usedCountsByKey.keySet().containsAll(messageBytesByWaitingKey.keySet());
    String key = isUnansweredFirst ? grantNext(messageBytesByUnansweredKey, isWaiting) : null;
    key = key != null ? key : grantNext(messageBytesByWaitingKey, isWaiting);
    key = key != null ? key : grantNext(messageBytesByUnansweredKey, isWaiting);
    return key != null ? key : grantProbe(isWaiting);
  }

  private @Nullable String grantNext(Map<String, Integer> queue, Predicate<String> isWaiting) {
    long permitCount = countPermits();
    int refusedBytes = Integer.MAX_VALUE;
    Iterator<Map.Entry<String, Integer>> waitingKeys = queue.entrySet().iterator();
    while (usedCount < permitCount && waitingKeys.hasNext()) {
      Map.Entry<String, Integer> waiting = waitingKeys.next();
      String key = waiting.getKey();
      int messageBytes = waiting.getValue();
      if (!isWaiting.test(key)) {
        waitingKeys.remove();
      } else if (messageBytes < refusedBytes / 2 && tryGrant(key, permitCount)) {
        return key;
      } else if (!usedCountsByKey.containsKey(key)) {
        // Much smaller messages may pass one whose memory is held by overdue attempts.
        if (!attempts.isAnyOverdue() || unansweredKeys.contains(key)) {
          break;
        }
        refusedBytes = Math.min(refusedBytes, messageBytes);
      }
    }
    return null;
  }

  /**
   * If all permits are held by overdue attempts, only a further one can show that the receiver
   * answers. It goes to the newest key, which is the least likely to share their fault.
   */
  private @Nullable String grantProbe(Predicate<String> isWaiting) {
    if (usedCount < countPermits()
        || usedCount >= (long) maxCount + maxOverflowCount
        || !grantsByKey.isEmpty()
        || !attempts.isLatestOverdue()) {
      return null;
    }
    String key =
        messageBytesByWaitingKey.keySet().stream()
            .filter(waitingKey -> !usedCountsByKey.containsKey(waitingKey))
            .filter(isWaiting)
            .reduce((older, newer) -> newer)
            .orElse(null);
    return key != null && tryGrant(key, usedCount + 1L) ? key : null;
  }

  private long countPermits() {
    return (long) maxCount + Math.min(attempts.countOvertaken(), maxOverflowCount);
  }

  /** Uses the grant of {@code key}. */
  Permit takePermit(String key) {
    Runnable releaser = removeGrant(key);
    AttemptsInFlight.Entry entry = attempts.addEntry();
    return new Permit(
        entry::recordAnswer,
        () -> {
          entry.remove();
          releaser.run();
        });
  }

  /** Returns the action that frees the permit of the grant, to be run once. */
  private Runnable removeGrant(String key) {
    Grant grant = requireNonNull(grantsByKey.remove(key), "no grant");
    grant.timeout.cancel();
    return () -> {
      usedCount--;
      usedCountsByKey.computeIfPresent(key, (unused, count) -> count > 1 ? count - 1 : null);
      grant.memory.release();
    };
  }

  /** Notes whether an attempt of {@code key} has ended without an answer. */
  void recordAttempt(String key, boolean hasFailed) {
    if (hasFailed == unansweredKeys.contains(key)) {
      return;
    }
    Integer messageBytes = selectQueue(key).remove(key);
    if (hasFailed) {
      unansweredKeys.add(key);
    } else {
      unansweredKeys.remove(key);
    }
    if (messageBytes != null) {
      selectQueue(key).put(key, messageBytes);
    }
    if (unansweredKeys.size() > MAX_UNANSWERED_KEY_COUNT) {
      recordAttempt(unansweredKeys.iterator().next(), /* hasFailed= */ false);
    }
  }

  private Map<String, Integer> selectQueue(String key) {
    return unansweredKeys.contains(key) ? messageBytesByUnansweredKey : messageBytesByWaitingKey;
  }

  /** Counts an answer that waits to be saved, even beyond the limit, so that attempts wait. */
  MemoryBudget.Reservation reserveReport(int reportBytes) {
    MemoryBudget.Reservation memory = account.createReservation();
    memory.resize(reportBytes);
    return memory;
  }

  void cancelGrant(String key) {
    if (grantsByKey.containsKey(key)) {
      removeGrant(key).run();
    }
  }

  private boolean tryGrant(String key, long permitCount) {
    long heapBytes = toHeapBytes(requireNonNull(selectQueue(key).get(key)));
    int keyPermitCount = usedCountsByKey.getOrDefault(key, 0);
    boolean mayUseReserve =
        usedCount == 0 || (keyPermitCount == 0 && !unansweredKeys.contains(key));
    MemoryBudget.Reservation memory = null;
    if (mayUseReserve) {
      long surplusBytes = usedCount == 0 ? 0 : Math.min(heapBytes, MAX_SURPLUS_BYTES);
      memory = usedCount < permitCount ? tryReserveMemory(heapBytes, surplusBytes) : null;
    } else if (hasUnreservedPermit(keyPermitCount)) {
      // A further permit must leave as much as its key uses, and a quarter of the capacity.
      memory =
          tryReserveMemory(
              heapBytes, Math.max(heapBytes * keyPermitCount, account.getHeldBytes() / 3));
    }
    if (memory == null) {
      return false;
    }
    usedCount++;
    usedCountsByKey.put(key, keyPermitCount + 1);
    selectQueue(key).remove(key);
    grantsByKey.put(
        key, new Grant(memory, scheduler.schedule(GRANT_TIMEOUT_NANOS, () -> cancelGrant(key))));
    return true;
  }

  private MemoryBudget.@Nullable Reservation tryReserveMemory(long heapBytes, long surplusBytes) {
    MemoryBudget.Reservation surplus = account.tryReserve(surplusBytes);
    if (surplus == null) {
      return null;
    }
    MemoryBudget.Reservation memory = account.tryReserve(heapBytes);
    surplus.release();
    return memory;
  }

  /** One key can take two thirds of the unreserved permits, which is half of all. */
  private boolean hasUnreservedPermit(int keyPermitCount) {
    long freeCount = (long) maxCount - usedCount;
    return keyPermitCount < 2 * (freeCount - (maxCount + 3L) / 4);
  }

  private static long toHeapBytes(int messageBytes) {
    return (long) HEAP_BYTES_PER_MESSAGE_BYTE * messageBytes;
  }
}
