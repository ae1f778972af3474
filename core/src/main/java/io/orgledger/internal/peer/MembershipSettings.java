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
    boolean holdsFeatureLevel) {
  public static final long DEFAULT_STANDBY_NANOS = SECONDS.toNanos(4);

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
        false);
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
        holdsFeatureLevel);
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
        isHeld);
  }
}
