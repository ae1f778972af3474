package io.orgledger.testkit.simulation.cluster;

import io.orgledger.internal.history.HistorySettings;
import org.junit.jupiter.api.Test;

/** The same interleavings with the default settings, under which no head saves a write. */
class DefaultReplicationScenarioTest extends ReplicationScenarioTest {
  @Override
  HistorySettings getHistorySettings() {
    return HistorySettings.DEFAULT;
  }

  /** Only the head writes of release 0.3.0 fail this. */
  @Test
  @Override
  void promotesWithoutPrimaryWithHeadWriteBeforeCut() {
    super.promotesWithoutPrimaryWithHeadWriteBeforeCut();
  }
}
