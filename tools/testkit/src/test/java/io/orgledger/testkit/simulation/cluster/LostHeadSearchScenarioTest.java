package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.StoreAccessSettings;
import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.direct.DirectStoreReader;
import io.orgledger.internal.direct.StoreWorker;
import io.orgledger.internal.direct.StoreWorkers;
import io.orgledger.testkit.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LostHeadSearchScenarioTest {
  @Test
  void endsWhileKeysAreCreated() {
    var scenario = new Scenario(ClusterSettings.DEFAULT);
    SimulatedReplica replica = scenario.startReplica("a");
    List.of("b", "c", "d", "e", "f", "g", "h").forEach(scenario::startReplica);
    scenario.saveWrites(replica, 1);
    scenario.store.getObjects().remove(Scenario.HEAD_NAME);
    scenario.store.setLatency(LatencyModel.S3_STANDARD);
    SimulatedProcess process = scenario.cluster.getReaderProcess();
    var account = new MemoryBudget(1 << 20).getAccount("search", MemoryBudget.Priority.REQUEST);
    var worker =
        new StoreWorker(
            process, process.getStore(), Runnable::run, StoreAccessSettings.DEFAULT, account);

    var search = new CompletableFuture<List<String>>();
    for (int index = 0; index < 2500 && !search.isDone(); index++) {
      if (index == 1000) {
        search =
            new DirectStoreReader(new StoreWorkers(List.of(worker), () -> {}))
                .listKeysWithoutHead();
      }
      scenario.cluster.submitWrite(replica, scenario.createWrite("new" + index), Scenario.TIMEOUT);
      scenario.world.runFor(Duration.ofMillis(1));
    }

    assertThat(search).isCompletedWithValue(List.of(Scenario.KEY));
  }
}
