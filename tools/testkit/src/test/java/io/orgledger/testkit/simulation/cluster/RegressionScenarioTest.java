package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.key.OwnershipSettings;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster.ClientWrite;
import io.orgledger.testkit.simulation.model.Action;
import io.orgledger.testkit.simulation.model.Action.Kind;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The bugs that random seeds have found, each as a script that does not depend on the seed. */
@Tag("slow")
class RegressionScenarioTest {
  @Test
  void countsOneSealWhenSeveralMonitorsSendOne() {
    Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
    List<SimulatedReplica> monitors = Stream.of("a", "b", "c").map(scenario::startReplica).toList();
    SimulatedReplica crashed = scenario.startReplica("d");
    scenario.store.setLatency(LatencyModel.S3_STANDARD);

    crashed.getProcess().crash();
    scenario.world.runFor(Scenario.TIMEOUT);

    assertThat(monitors.stream().mapToLong(monitor -> monitor.getMetric("seals_total")).sum())
        .isEqualTo(1);
  }

  @Test
  void firesTimerOfKeyThatMemoryLimitKeepsUnloading() {
    Scenario scenario = new Scenario(createSettingsWithoutMemory());
    SimulatedReplica a = scenario.startReplica("a");
    scenario.saveWrite(a, scenario.cluster.createWrite(KEY, Kind.SET_TIMER, 0, 2000, true));

    scenario.world.runFor(Duration.ofSeconds(3));

    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(2);
  }

  @Test
  void deletesMergeOutputsOfUnloadedState() {
    Scenario scenario = new Scenario(createSettingsWithoutMemory());
    SimulatedReplica a = scenario.startReplica("a");
    for (int count = 0; count < 40; count++) {
      scenario.saveWrites(a, 3);
      scenario.world.runFor(Duration.ofSeconds(1));
    }

    GarbageCheck garbage = new GarbageCheck(scenario.cluster);
    List<String> unreachablePages = garbage.listUnreachablePages(KEY);
    scenario.waitUntil(() -> garbage.listUnreachablePages(KEY).isEmpty());
    assertThat(unreachablePages)
        .as("merge outputs that a checkpoint has since published")
        .allMatch(scenario.store.getObjects()::containsKey);
  }

  @Test
  void holdsRequestBackUntilFirstLogIsOpen() {
    Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
    scenario.startReplica("a");
    SimulatedReplica crashed = scenario.startReplica("b");
    crashed.getProcess().powerOff();
    // The new process has listed the members, and waits for the root of its predecessor.
    String rootName = ObjectNames.getRootName(crashed.getLogId());
    scenario.injectFault(
        request -> request.clientAddress().equals("b") && request.isGet(rootName),
        1,
        StoreFault.TIME_OUT);
    SimulatedReplica b = scenario.cluster.startReplica("b", "b");
    scenario
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              assertThat(message).matches(m -> !m.hasOwnership() || m.getSender().getLogId() != 0);
              return false;
            });

    Call write = scenario.waitForResponse(scenario.submitWrite(b));

    assertThat(write.getStatus()).isEqualTo(Status.STATUS_SAVED);
    scenario.world.runFor(TIMEOUT);
    assertThat(List.copyOf(scenario.store.getObjects().keySet()))
        .doesNotContain(ObjectNames.getRootName(0));
  }

  @Test
  void refusesNewKeysAtHeldKeyLimitAndStillRecoversExistingOnes() {
    Scenario scenario =
        new Scenario(createSettings(ClusterSettings.TINY, 1 << 20, /* maxHeldKeys= */ 1));
    SimulatedReplica a = scenario.startReplica("a");
    SimulatedReplica b = scenario.startReplica("b");
    String keyOfB = Scenario.findKeys("b", "a", "d").findFirst().orElseThrow();
    String newKey = Scenario.findKeys("d", "b", "a").findFirst().orElseThrow();
    scenario.saveWrites(a, 1);
    scenario.saveWrite(a, scenario.createWrite(keyOfB));

    Call refused = scenario.sendWrite(a, scenario.createWrite(newKey));

    assertThat(refused.getResponse().getStatus()).isEqualTo(Status.STATUS_UNAVAILABLE);
    assertThat(refused.getResponse().getErrorCode()).isEqualTo("too_many_keys");
    assertThat(refused.getLatency()).isLessThan(Duration.ofSeconds(1));
    assertThat(b.getMetric("refused_requests_total{reason=\"too_many_keys\"}")).isEqualTo(1);
    assertThat(scenario.store.getObjects()).doesNotContainKey(ObjectNames.getHeadName(newKey));

    a.getProcess().crash();
    scenario.saveWrites(b, 1);
    assertThat(b.getMetric("held_keys")).isEqualTo(2);

    scenario.startReplica("d");
    scenario.saveWrite(b, scenario.createWrite(newKey));
  }

  @Test
  void boundsStateMemoryWhenSweepOutpacesCheckpoints() {
    ClusterSettings defaults = ClusterSettings.DEFAULT;
    Scenario scenario = new Scenario(createSettings(defaults, 1 << 20, Integer.MAX_VALUE));
    SimulatedReplica a = scenario.startReplica("a");

    // The first sweep creates the keys, and the others reload them.
    for (int valueBytes : List.of(6000, 10, 6000)) {
      List<ClientWrite> writes =
          IntStream.range(0, 5000)
              .mapToObj(
                  index ->
                      scenario.cluster.createWrite(
                          "key-" + index, Action.Kind.PUT, valueBytes % 8, valueBytes, true))
              .toList();
      long peakBytes = 0;
      for (int attempt = 0; !writes.isEmpty(); attempt++) {
        assertThat(attempt).isLessThan(20);
        List<Call> calls =
            writes.stream()
                .map(write -> scenario.cluster.submitWrite(a, write, Scenario.TIMEOUT))
                .toList();
        do {
          scenario.world.runFor(Duration.ofMillis(500));
          peakBytes = Math.max(peakBytes, a.getMetric("state_memory_bytes"));
        } while (!calls.stream().allMatch(Call::isDone));
        writes =
            IntStream.range(0, calls.size())
                .filter(index -> !calls.get(index).isAcknowledged())
                .mapToObj(writes::get)
                .toList();
      }
      // Only the large writes need checkpoints before their memory is freed.
      assertThat(peakBytes).isBetween(valueBytes == 6000 ? 10L << 20 : 1L << 20, 19L << 20);
      scenario.waitUntil(() -> a.getMetric("state_memory_bytes") <= 1 << 20);
    }
  }

  @Test
  void refusesColdKeysWithoutQueueingWhileMemoryIsFull() {
    Scenario scenario =
        new Scenario(createSettings(ClusterSettings.DEFAULT, 1 << 20, Integer.MAX_VALUE));
    SimulatedReplica a = scenario.startReplica("a");
    submitSweep(scenario, a, "first-", 8000, 14_000);
    scenario.waitUntil(() -> a.getMetric("refused_requests_total{reason=\"overloaded\"}") > 0);

    checkImmediateRefusals(scenario, a);
  }

  @Test
  void refusesColdKeysWithoutQueueingWhileTheirBacklogLasts() {
    Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
    SimulatedReplica a = scenario.startReplica("a");
    submitSweep(scenario, a, "first-", 16_000, 10);
    scenario.world.runFor(Duration.ofMillis(1500));

    checkImmediateRefusals(scenario, a);
  }

  private static void checkImmediateRefusals(Scenario scenario, SimulatedReplica replica) {
    List<Call> calls = submitSweep(scenario, replica, "second-", 2000, 10);
    scenario.world.runFor(Duration.ofMillis(20));

    assertThat(calls)
        .filteredOn(call -> call.isDone() && call.getResponse().getErrorCode().equals("overloaded"))
        .hasSizeGreaterThan(1700);
  }

  @Test
  void shrinksStatesAndPageCacheWhileMemoryIsReserved() {
    long maxMemoryBytes = 8 << 20;
    Scenario scenario =
        new Scenario(createSettings(ClusterSettings.DEFAULT, maxMemoryBytes, Integer.MAX_VALUE));
    SimulatedReplica a = scenario.startReplica("a");
    submitSweep(scenario, a, "key-", 500, 30_000).forEach(scenario::waitForResponse);
    scenario.world.runFor(TIMEOUT);
    long expectedStateBytes = maxMemoryBytes / 100;
    long expectedCacheBytes = ClusterSettings.DEFAULT.engine().state().cacheBytes() / 100;
    assertThat(a.getMetric("state_memory_bytes")).isGreaterThan(expectedStateBytes);
    assertThat(a.getMetric("page_cache_bytes")).isGreaterThan(expectedCacheBytes);

    MemoryBudget memory = a.getMemoryBudget();
    var reservation = memory.getAccount("test", MemoryBudget.Priority.REQUEST).createReservation();
    reservation.resize(memory.getLimitBytes() - expectedStateBytes);

    scenario.waitUntil(() -> a.getMetric("state_memory_bytes") <= expectedStateBytes);
    assertThat(a.getMetric("page_cache_bytes")).isLessThanOrEqualTo(expectedCacheBytes);
    reservation.release();
    scenario.saveWrite(a, scenario.createWrite("key-0"));
  }

  private static List<Call> submitSweep(
      Scenario scenario, SimulatedReplica replica, String keyPrefix, int keyCount, int valueBytes) {
    return IntStream.range(0, keyCount)
        .mapToObj(
            index ->
                scenario.cluster.createWrite(
                    keyPrefix + index, Action.Kind.PUT, 0, valueBytes, /* timestamped= */ true))
        .map(write -> scenario.cluster.submitWrite(replica, write, Scenario.TIMEOUT))
        .toList();
  }

  private static ClusterSettings createSettingsWithoutMemory() {
    return createSettings(ClusterSettings.TINY, /* maxMemoryBytes= */ 1, Integer.MAX_VALUE);
  }

  private static ClusterSettings createSettings(
      ClusterSettings base, long maxMemoryBytes, int maxHeldKeys) {
    EngineSettings engine = base.engine();
    OwnershipSettings limits = engine.ownership();
    OwnershipSettings ownership =
        new OwnershipSettings(
            limits.checkpointPeriodNanos(),
            limits.checkpointBytes(),
            limits.maxLogBytes(),
            maxMemoryBytes,
            limits.maxOfferBytes(),
            limits.maxDirectlyReadLogs(),
            maxHeldKeys,
            limits.scanPauseNanosPerKey(),
            limits.idleTimeoutNanos());
    return new ClusterSettings(
        new EngineSettings(engine.log(), ownership, engine.state()),
        base.listInterval(),
        Duration.ZERO);
  }
}
