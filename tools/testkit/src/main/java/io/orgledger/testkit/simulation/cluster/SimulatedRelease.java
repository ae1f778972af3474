package io.orgledger.testkit.simulation.cluster;

/** The release of a simulated replica, and what it does about the feature level. */
public enum SimulatedRelease {
  /** This release with a held level, so that only the simulation raises it. */
  HOLDING,

  /** This release with a rise delay of zero. */
  RISING,

  /**
   * The code of this release at the level that the cluster began with, as release 0.2.0 or 0.3.0,
   * behind {@link PreviousReleaseStore} and {@link PreviousReleaseNetwork}.
   */
  PREVIOUS
}
