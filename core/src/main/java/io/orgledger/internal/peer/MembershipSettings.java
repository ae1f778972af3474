package io.orgledger.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;

/**
 * The identity of a replica and the intervals of its failure detector.
 *
 * @param address the host:port that peers connect to
 * @param pingIntervalNanos time between two pings of a ring neighbor
 * @param suspicionTimeoutNanos age of an unanswered ping at which a member is suspected
 * @param sealWaitNanos time for which a suspect's root must stay unchanged before it is sealed
 * @param listIntervalNanos mean time between two listings of the member objects
 * @param standbyNanos time for which a new log gets no keys; 0 also skips the state JOINING
 * @param maxViewDelayNanos upper bound of a random delay of second-hand facts, for tests and
 *     benchmarks of differing views; 0 for none
 * @param holdsFeatureLevel whether the replica keeps the feature level from rising
 */
public record MembershipSettings(
    String name,
    String address,
    long pingIntervalNanos,
    long suspicionTimeoutNanos,
    long sealWaitNanos,
    long listIntervalNanos,
    long standbyNanos,
    long maxViewDelayNanos,
    boolean holdsFeatureLevel,
    WeightSettings weight) {
  public static final long DEFAULT_STANDBY_NANOS = SECONDS.toNanos(4);

  /** Also the maximum, since other timeouts of a failover are chosen to exceed it. */
  public static final long DEFAULT_STALL_TOLERANCE_NANOS = SECONDS.toNanos(1);

  /** Leaves a suspect that runs 400 ms to advance its root. */
  public static final long MIN_STALL_TOLERANCE_NANOS = MILLISECONDS.toNanos(600);

  public MembershipSettings {
    if (name.isEmpty() || address.isEmpty()) {
      throw new IllegalArgumentException(
          "name and address must not be empty, got \"" + name + "\" and \"" + address + "\"");
    }
    if (pingIntervalNanos <= 0
        || suspicionTimeoutNanos <= pingIntervalNanos
        || sealWaitNanos <= 0
        || listIntervalNanos <= 0
        || maxViewDelayNanos < 0) {
      throw new IllegalArgumentException(
          "expected 0 < pingIntervalNanos < suspicionTimeoutNanos, positive sealWaitNanos and"
              + " listIntervalNanos, and maxViewDelayNanos >= 0, got "
              + List.of(
                  pingIntervalNanos,
                  suspicionTimeoutNanos,
                  sealWaitNanos,
                  listIntervalNanos,
                  maxViewDelayNanos));
    }
  }

  /** Returns the default intervals. */
  public static MembershipSettings of(String name, String address) {
    return new MembershipSettings(
        name,
        address,
        MILLISECONDS.toNanos(200),
        MILLISECONDS.toNanos(300),
        MILLISECONDS.toNanos(800),
        SECONDS.toNanos(60),
        DEFAULT_STANDBY_NANOS,
        0,
        false,
        WeightSettings.DEFAULT);
  }

  public MembershipSettings withDelays(long standbyNanos, long viewDelayNanos) {
    return new MembershipSettings(
        name,
        address,
        pingIntervalNanos,
        suspicionTimeoutNanos,
        sealWaitNanos,
        listIntervalNanos,
        standbyNanos,
        viewDelayNanos,
        holdsFeatureLevel,
        weight);
  }

  /** Sets the seal wait so that a stall of {@code toleranceNanos} ends one tick before a seal. */
  public MembershipSettings withStallTolerance(long toleranceNanos) {
    long tickNanos = pingIntervalNanos / TickClock.PING_INTERVAL_TICKS;
    return new MembershipSettings(
        name,
        address,
        pingIntervalNanos,
        suspicionTimeoutNanos,
        toleranceNanos + tickNanos - suspicionTimeoutNanos,
        listIntervalNanos,
        standbyNanos,
        maxViewDelayNanos,
        holdsFeatureLevel,
        weight);
  }

  public MembershipSettings withFeatureLevelHeld(boolean isHeld) {
    return new MembershipSettings(
        name,
        address,
        pingIntervalNanos,
        suspicionTimeoutNanos,
        sealWaitNanos,
        listIntervalNanos,
        standbyNanos,
        maxViewDelayNanos,
        isHeld,
        weight);
  }

  public MembershipSettings withWeight(WeightSettings newWeight) {
    return new MembershipSettings(
        name,
        address,
        pingIntervalNanos,
        suspicionTimeoutNanos,
        sealWaitNanos,
        listIntervalNanos,
        standbyNanos,
        maxViewDelayNanos,
        holdsFeatureLevel,
        newWeight);
  }
}
