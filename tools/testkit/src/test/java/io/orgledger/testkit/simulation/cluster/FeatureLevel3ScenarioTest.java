package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.SimulatedRelease.HOLDING;
import static io.orgledger.testkit.simulation.cluster.SimulatedRelease.PREVIOUS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.FeatureLevelStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The rise from level 3, beside replicas of release 0.3.0. */
class FeatureLevel3ScenarioTest extends FeatureLevelScenarioTest {
  @Override
  FeatureLevel getInitialLevel() {
    return FeatureLevel.LEVEL_3;
  }

  /** A mutant names this method, which must therefore be declared here. */
  @Test
  @Override
  void sendsPreviousReleaseNoOwnershipMessageOfLatestLevel() {
    super.sendsPreviousReleaseNoOwnershipMessageOfLatestLevel();
  }

  @Test
  void finishesAnInterruptedRiseToLevel3WithoutFencingItsRelease() {
    SimulatedReplica previous = startReplica("a", PREVIOUS);
    long logId = previous.getLogId();
    ClusterRecord pending =
        scenario.world.getFeatureLevels().getClusterRecord().toBuilder()
            .setUpgradePending(true)
            .build();
    scenario
        .store
        .getObjects()
        .put(ObjectNames.CLUSTER, new Found(FeatureLevelStore.encodeRecord(pending), "pending"));

    startReplica("b", HOLDING);
    scenario.world.runFor(Duration.ofSeconds(30));

    assertThat(isRisePending()).isFalse();
    assertThat(previous.getProcess().isAlive()).isTrue();
    assertThat(previous.getLogId()).isEqualTo(logId);
  }
}
