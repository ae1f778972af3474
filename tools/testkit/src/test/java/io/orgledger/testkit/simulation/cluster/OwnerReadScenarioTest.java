package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.StoreFault;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Safety rule 7 for a read that loads pages, and confirms its round during that load. */
class OwnerReadScenarioTest {
  private static final int CHECKPOINTED_WRITE_COUNT = 20;

  private final Scenario scenario = new Scenario(createSettingsWithoutPageCache());
  private final SimulatedReplica a = scenario.startReplica("a");
  private final SimulatedReplica b = scenario.startReplica("b");
  private int pageGetCount;

  private static ClusterSettings createSettingsWithoutPageCache() {
    EngineSettings tiny = ClusterSettings.TINY.engine();
    return new ClusterSettings(
        new EngineSettings(tiny.log(), tiny.ownership(), tiny.state().withCacheBytes(0)),
        ClusterSettings.TINY.listInterval(),
        Duration.ZERO);
  }

  /** The seal keeps the pause short. After a second, the holder loads no page unconfirmed. */
  @Test
  void servesNoStaleReadWhenFencedHolderLoadsPages() {
    checkReadAtFencedHolder(/* sendsSeal= */ true);
  }

  @Test
  void servesNoStaleReadAfterLongPause() {
    checkReadAtFencedHolder(/* sendsSeal= */ false);
  }

  @Test
  void servesNoStaleReadFromMemoryJustAfterSeal() {
    scenario.saveWrites(a, 1);
    scenario.waitForResponse(scenario.cluster.submitRead(a, KEY, TIMEOUT));
    a.getProcess().pause();
    scenario.isolateReplica(a);
    scenario.cluster.sendSeal(a.getLogId());
    scenario.saveWrites(b, 1);
    a.getProcess().resume();

    Call read = scenario.cluster.submitRead(a, KEY, TIMEOUT);
    scenario.world.runFor(Duration.ofMillis(500));

    assertThat(a.holdsKey(KEY)).isTrue();
    assertThat(read.isDone()).isFalse();
    scenario.healAll();
    assertThat(scenario.waitForResponse(read).getResponse().getVersion()).isEqualTo(2);
  }

  private void checkReadAtFencedHolder(boolean sendsSeal) {
    scenario.saveWrites(a, CHECKPOINTED_WRITE_COUNT);
    scenario.waitForCheckpoint();
    a.getProcess().pause();
    scenario.isolateReplica(a);
    if (sendsSeal) {
      scenario.cluster.sendSeal(a.getLogId());
    }
    scenario.saveWrites(b, 1);
    // The holder reaches its pages, but neither a peer nor a root, which would reveal the seal.
    scenario.store.heal();
    scenario.store.setFaultSelector(
        request -> {
          if (!request.clientAddress().equals(a.getAddress())) {
            return StoreFault.NONE;
          }
          if (!request.isGet(ObjectNames.PAGE_PREFIX)) {
            return StoreFault.FAIL;
          }
          pageGetCount++;
          return StoreFault.NONE;
        });
    a.getProcess().resume();

    Call read = scenario.cluster.submitRead(a, KEY, TIMEOUT);
    scenario.world.runFor(Duration.ofMillis(500));

    assertThat(a.holdsKey(KEY)).isTrue();
    assertThat(pageGetCount > 0).as("the holder has loaded a page").isEqualTo(sendsSeal);
    assertThat(read.isDone()).isFalse();
    scenario.healAll();
    assertThat(scenario.waitForResponse(read).getResponse().getVersion())
        .isEqualTo(CHECKPOINTED_WRITE_COUNT + 1);
  }
}
