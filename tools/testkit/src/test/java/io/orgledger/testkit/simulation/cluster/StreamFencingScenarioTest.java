package io.orgledger.testkit.simulation.cluster;

/** The fencing scenarios with logs that attach to streams. */
class StreamFencingScenarioTest extends FencingScenarioTest {
  @Override
  ClusterSettings createSettings() {
    return ClusterSettings.TINY;
  }

  /** An attached log spills at four times the size. */
  @Override
  int getSpilledWriteCount() {
    return 4 * super.getSpilledWriteCount();
  }
}
