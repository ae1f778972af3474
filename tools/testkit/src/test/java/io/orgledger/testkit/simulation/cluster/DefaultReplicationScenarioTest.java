package io.orgledger.testkit.simulation.cluster;

import io.orgledger.internal.history.HistorySettings;

/** The same interleavings with the default settings, under which no head saves a write. */
class DefaultReplicationScenarioTest extends ReplicationScenarioTest {
  @Override
  HistorySettings getHistorySettings() {
    return HistorySettings.DEFAULT;
  }
}
