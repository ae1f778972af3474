package io.orgledger.internal.balance;

import io.orgledger.internal.balance.RequestCounter.KeyRate;
import io.orgledger.internal.placement.KeyAssignment;
import io.orgledger.internal.placement.Member;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The <em>dominant</em> keys of a replica, each of which has more requests than two of its peers.
 * Hashing would give such a key to a slow machine, or to a cold process that has just joined. So it
 * is pinned to its holder, which selects its successor when it drains or lacks the CPU. See
 * journal/decisions/ownership/dominant-keys.md.
 */
final class KeyPins {
  static final int MAX_PIN_COUNT = 4;
  static final int UNKNOWN_RATE = -1;
  private static final int DOMINANT_RATE_FACTOR = 2;

  /**
   * A pin lasts this long after its key's rate has fallen to a peer's, since an overloaded thread
   * may read no request for seconds. An assignment lasts at most as long.
   */
  private static final int RETENTION_PERIOD_COUNT = 10;

  /** After this many periods without a delay, the key is known to fit a core. */
  private static final int SERVED_PERIOD_COUNT = 5;

  /** Lets a successor work off the key's backlog. */
  private static final int MIN_STAY_PERIOD_COUNT = 5;

  /** Each failure doubles the stay, since a key that fits no core would visit every member. */
  private static final int MAX_FAILURE_COUNT = 6;

  private final Map<Long, Pin> pinsByKeyHash = new LinkedHashMap<>();
  private final Map<KeyAssignment, Long> expiryPeriodsByAssignment = new LinkedHashMap<>();

  /** The assignments whose successors have not pinned their keys yet. */
  private final Set<KeyAssignment> openAssignments = new LinkedHashSet<>();

  private long periodCount;

  private static final class Pin {
    /** Whether the key's previous holder has selected this replica. */
    final boolean wasAssigned;

    final int failureCount;
    final long startPeriod;
    long dominantPeriod;
    int servedPeriodCount;

    Pin(boolean wasAssigned, int failureCount, long startPeriod) {
      this.failureCount = failureCount;
      this.wasAssigned = wasAssigned;
      this.startPeriod = startPeriod;
      dominantPeriod = startPeriod;
    }

    /** Includes this holder, unless it has served the key. */
    int countFailures() {
      return servedPeriodCount >= SERVED_PERIOD_COUNT || !wasAssigned ? 0 : failureCount + 1;
    }
  }

  List<Long> getPinnedKeyHashes() {
    return List.copyOf(pinsByKeyHash.keySet());
  }

  List<KeyAssignment> getAssignments() {
    return List.copyOf(openAssignments);
  }

  boolean hasDominantKey() {
    return !pinsByKeyHash.isEmpty();
  }

  /** Forgets all keys, which a new log does not hold. */
  void clear() {
    pinsByKeyHash.clear();
    expiryPeriodsByAssignment.clear();
    openAssignments.clear();
  }

  /** Pins a key that a peer has assigned to this replica, since the assignment ends with it. */
  void adoptKey(KeyAssignment assignment) {
    int failureCount = Math.max(0, Math.min(MAX_FAILURE_COUNT, assignment.failureCount()));
    addPin(assignment.keyHash(), new Pin(/* wasAssigned= */ true, failureCount, periodCount));
  }

  /** Ends the assignments that {@code member} has adopted, so that it can assign those keys. */
  void closeAssignments(Member member) {
    openAssignments.removeIf(
        assignment ->
            assignment.logId() == member.logId()
                && member.advertisement().pinsKey(assignment.keyHash()));
  }

  /** With {@link #UNKNOWN_RATE} as the peers' rate, no key is pinned, and busy keys stay pinned. */
  void finishPeriod(List<KeyRate> busiestKeys, int peerRequestsPerSecond, boolean isDelayed) {
    periodCount++;
    expiryPeriodsByAssignment.values().removeIf(expiryPeriod -> periodCount >= expiryPeriod);
    openAssignments.retainAll(expiryPeriodsByAssignment.keySet());
    for (KeyRate key : busiestKeys) {
      if (peerRequestsPerSecond != UNKNOWN_RATE
          && key.requestsPerSecond() > DOMINANT_RATE_FACTOR * peerRequestsPerSecond) {
        addPin(key.keyHash(), new Pin(/* wasAssigned= */ false, 0, periodCount));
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

  private void addPin(long keyHash, Pin pin) {
    if (pinsByKeyHash.size() < MAX_PIN_COUNT
        && expiryPeriodsByAssignment.keySet().stream()
            .noneMatch(assignment -> assignment.keyHash() == keyHash)) {
      pinsByKeyHash.putIfAbsent(keyHash, pin);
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
    return pin.countFailures() == 0
        || periodCount - pin.startPeriod >= MIN_STAY_PERIOD_COUNT << pin.failureCount;
  }

  private List<KeyAssignment> assignKeys(List<Long> successorLogIds, Predicate<Pin> filter) {
    List<KeyAssignment> assignments = new ArrayList<>();
    Iterator<Long> successors = successorLogIds.iterator();
    for (var entry : List.copyOf(pinsByKeyHash.entrySet())) {
      if (successors.hasNext() && filter.test(entry.getValue())) {
        assignments.add(
            new KeyAssignment(entry.getKey(), successors.next(), entry.getValue().countFailures()));
      }
    }
    for (KeyAssignment assignment : assignments) {
      pinsByKeyHash.remove(assignment.keyHash());
      openAssignments.add(assignment);
      expiryPeriodsByAssignment.put(assignment, periodCount + RETENTION_PERIOD_COUNT);
    }
    return assignments;
  }
}
