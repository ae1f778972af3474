package io.orgledger.testkit.baseline;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.baseline.BaselineEngine;
import io.orgledger.internal.engine.Engine;
import io.orgledger.internal.execution.ApplicationRunner;
import io.orgledger.internal.execution.ExecutionSettings;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.membership.MembershipSettings;
import io.orgledger.internal.state.PagedStateStore;
import io.orgledger.internal.state.StateSettings;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.StoreFault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BaselineEngineTest {
  private static final Command<Long, Long> ADD =
      Command.of("add", 1, Codec.LONG, Codec.LONG, (transaction, n) -> transaction.add("sum", n));
  private static final int KEY_COUNT = 6;
  private static final int WRITES_PER_KEY = 50;

  private final Map<String, List<Long>> sumsByKey = new TreeMap<>();
  private final List<SimulatedProcess> processes = new ArrayList<>();
  private final List<Engine> engines = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void appliesEachWriteOnceThroughPausePartitionCrashAndStoreFaults(long seed) {
    SimulatedWorld world = new SimulatedWorld(seed);
    List.of("a", "b", "c").forEach(name -> startReplica(world.startProcess(name)));
    world.waitUntil(() -> engines.stream().allMatch(Engine::isReady), Duration.ofSeconds(5));
    world
        .getStore()
        .setFaultProbabilities(Map.of(StoreFault.DROP_RESPONSE, 0.05, StoreFault.LAND_LATE, 0.05));

    for (int step = 0; step < WRITES_PER_KEY; step++) {
      switch (step) {
        case 10 -> processes.get(1).pause();
        case 20 -> processes.get(1).resume();
        case 25 -> world.getNetwork().partition(List.of("a"), List.of("b"));
        case 40 -> processes.get(2).crash();
        default -> {}
      }
      for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
        Write<Long> write = Write.of("key-" + keyIndex, RequestId.of("id-" + step), ADD, 1L);
        submitUntilSaved(step % 2, write);
      }
      world.runFor(Duration.ofMillis(200));
    }
    world.runFor(Duration.ofSeconds(30));

    List<Long> expectedSums = LongStream.rangeClosed(1, WRITES_PER_KEY).boxed().toList();
    assertThat(sumsByKey).hasSize(KEY_COUNT);
    assertThat(sumsByKey.values())
        .allSatisfy(sums -> assertThat(sums).containsExactlyInAnyOrderElementsOf(expectedSums));
  }

  private void submitUntilSaved(int replicaIndex, Write<Long> write) {
    processes
        .get(replicaIndex)
        .execute(
            () ->
                engines
                    .get(replicaIndex)
                    .submit(
                        Messages.encodeWrite(write),
                        Duration.ofSeconds(2).toNanos(),
                        response -> {
                          WriteResult<Long> result =
                              Messages.decodeWriteResult(response, Codec.LONG);
                          if (result.value() == null) {
                            submitUntilSaved(replicaIndex, write);
                          } else {
                            sumsByKey
                                .computeIfAbsent(write.key(), key -> new ArrayList<>())
                                .add(result.value());
                          }
                        }));
  }

  private void startReplica(SimulatedProcess process) {
    Metrics metrics = new Metrics();
    StoreClient store = new StoreClient(process.getStore(), process, () -> true);
    Application application = Application.newBuilder().addCommand(ADD).build();
    Engine engine =
        new BaselineEngine(
            process,
            process.getNetwork(),
            process.getStore(),
            new PagedStateStore(process, store, store, metrics, StateSettings.DEFAULT),
            new ApplicationRunner(
                application, process, metrics, process::execute, ExecutionSettings.DEFAULT),
            MembershipSettings.of(process.getAddress(), process.getAddress()));
    engine.start(
        new Engine.Listener() {
          @Override
          public void onReady() {}

          @Override
          public void onFatalError(String reason) {
            throw new AssertionError(reason);
          }

          @Override
          public void onKeyAcquired(String key, long round) {}

          @Override
          public void onKeyLost(String key, long round) {}
        });
    processes.add(process);
    engines.add(engine);
  }
}
