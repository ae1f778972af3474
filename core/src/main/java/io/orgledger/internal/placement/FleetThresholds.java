package io.orgledger.internal.placement;

/**
 * The sizes at which the rules for large fleets apply. Replicas and clients must agree on them, so
 * only simulations change them, to reach those rules with a few replicas.
 *
 * @param largeFleetSize number of members above which one replica cannot answer all others at once
 * @param membersPerSealedLog a large fleet with more than one sealed log for this many joined
 *     members is in a mass recovery
 */
public record FleetThresholds(int largeFleetSize, int membersPerSealedLog) {
  public static final int LARGE_FLEET_SIZE = 64;
  public static final FleetThresholds DEFAULT = new FleetThresholds(LARGE_FLEET_SIZE, 16);

  public boolean isLargeFleet(int memberCount) {
    return memberCount > largeFleetSize;
  }
}
