package io.orgledger.internal.balance;

import io.orgledger.internal.balance.RequestCounter.KeyRate;
import io.orgledger.internal.placement.KeyAssignment;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The <em>dominant</em> keys of a replica, each of which has more requests than two of its peers.
 * Hashing would give such a key to a slow machine, or to a cold process that has just joined. So it
 * is pinned to its holder, which selects its successor when it drains or lacks the CPU. See
 * journal/decisions/ownership/dominant-keys.md.
 */
final class KeyPins {
  static final int MAX_PIN_COUNT = 4;
  private static final int DOMINANT_RATE_FACTOR = 2;

  /**
   * A pin lasts this long after its key's rate has fallen to a peer's, since an overloaded thread
   * may read no request for seconds. An assignment lasts as long, unless its successor drains.
   */
  private static final int RETENTION_PERIOD_COUNT = 10;

  /** After this many periods without a delay, the key is known to fit a core. */
  private static final int SERVED_PERIOD_COUNT = 5;

  /** A key that no core can serve takes its overload to another member at most this often. */
  private static final int UNSERVED_STAY_PERIOD_COUNT = 60;

  private final Map<Long, Pin> pinsByKeyHash = new LinkedHashMap<>();
  private final Map<KeyAssignment, Long> expiryPeriodsByAssignment = new LinkedHashMap<>();
  private long periodCount;

  private static final class Pin {
    /** Whether the key's previous holder has selected this replica. */
    final boolean wasAssigned;

    final long startPeriod;
    long dominantPeriod;
    int servedPeriodCount;

    Pin(boolean wasAssigned, long startPeriod) {
      this.wasAssigned = wasAssigned;
      this.startPeriod = startPeriod;
      dominantPeriod = startPeriod;
    }
  }

  List<Long> getPinnedKeyHashes() {
    return List.copyOf(pinsByKeyHash.keySet());
  }

  List<KeyAssignment> getAssignments() {
    return List.copyOf(expiryPeriodsByAssignment.keySet());
  }

  boolean hasDominantKey() {
    return !pinsByKeyHash.isEmpty();
  }

  /** Forgets all keys, which a new log does not hold. */
  void clear() {
    pinsByKeyHash.clear();
    expiryPeriodsByAssignment.clear();
  }

  /** Pins a key that a peer has assigned to this replica, since the assignment ends with it. */
  void adoptKey(long keyHash) {
    addPin(keyHash, /* wasAssigned= */ true);
  }

  void finishPeriod(List<KeyRate> busiestKeys, int peerRequestsPerSecond, boolean isDelayed) {
    periodCount++;
    expiryPeriodsByAssignment.values().removeIf(expiryPeriod -> periodCount >= expiryPeriod);
    for (KeyRate key : busiestKeys) {
      if (key.requestsPerSecond() > DOMINANT_RATE_FACTOR * peerRequestsPerSecond) {
        addPin(key.keyHash(), /* wasAssigned= */ false);
      }
      Pin pin = pinsByKeyHash.get(key.keyHash());
      if (pin != null && key.requestsPerSecond() > peerRequestsPerSecond) {
        pin.dominantPeriod = periodCount;
        pin.servedPeriodCount += isDelayed ? 0 : 1;
      }
    }
    pinsByKeyHash
        .values()
        .removeIf(pin -> periodCount - pin.dominantPeriod >= RETENTION_PERIOD_COUNT);
  }

  private void addPin(long keyHash, boolean wasAssigned) {
    if (pinsByKeyHash.size() < MAX_PIN_COUNT
        && getAssignments().stream().noneMatch(assignment -> assignment.keyHash() == keyHash)) {
      pinsByKeyHash.putIfAbsent(keyHash, new Pin(wasAssigned, periodCount));
    }
  }

  /** Gives each key to another of {@code successorLogIds}, which has the best one first. */
  List<KeyAssignment> assignAllKeys(List<Long> successorLogIds) {
    return assignKeys(successorLogIds, pin -> true);
  }

  /**
   * Like {@link #assignAllKeys}, for the keys that a move would help. A key that was assigned here
   * is on one of the best machines already, and leaves only if this replica {@code isDelayed}.
   */
  List<KeyAssignment> assignMovableKeys(List<Long> successorLogIds, boolean isDelayed) {
    return assignKeys(successorLogIds, pin -> !pin.wasAssigned || (isDelayed && hasSettled(pin)));
  }

  private boolean hasSettled(Pin pin) {
    long age = periodCount - pin.startPeriod;
    return age >= UNSERVED_STAY_PERIOD_COUNT
        || (age > RETENTION_PERIOD_COUNT && pin.servedPeriodCount >= SERVED_PERIOD_COUNT);
  }

  private List<KeyAssignment> assignKeys(List<Long> successorLogIds, Predicate<Pin> filter) {
    List<KeyAssignment> assignments = new ArrayList<>();
    Iterator<Long> successors = successorLogIds.iterator();
    for (var entry : List.copyOf(pinsByKeyHash.entrySet())) {
      if (successors.hasNext() && filter.test(entry.getValue())) {
        assignments.add(new KeyAssignment(entry.getKey(), successors.next()));
      }
    }
    for (KeyAssignment assignment : assignments) {
      pinsByKeyHash.remove(assignment.keyHash());
      expiryPeriodsByAssignment.put(assignment, periodCount + RETENTION_PERIOD_COUNT);
    }
    return assignments;
  }
}
