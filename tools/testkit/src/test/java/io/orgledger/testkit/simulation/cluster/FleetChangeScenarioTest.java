package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.Text;
import io.orgledger.internal.placement.Member.State;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With the default standby, no write fails while the fleet changes, and promise 5 holds after. */
@Tag("slow")
class FleetChangeScenarioTest {
  private static final Duration STABLE_PERIOD = Duration.ofSeconds(10);
  private static final Duration STABLE_WRITE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(50);

  /** The replicas that get the load, like the targets of a load balancer. */
  private final List<SimulatedReplica> entries = new ArrayList<>();

  private final List<Call> writes = new ArrayList<>();
  private Scenario scenario;
  private List<String> keys;

  @ParameterizedTest(name = "drain={0}, holderDies={1}, powerLoss={2}")
  @CsvSource({
    "true, true, false", "true, true, true", "true, false, false", "true, false, true",
    "false, true, false", "false, true, true", "false, false, false", "false, false, true"
  })
  void savesEveryWriteWhenOneSideOfMoveDiesAtEachStep(
      boolean isDrain, boolean holderDies, boolean isPowerLoss) {
    int stepIndex = 0;
    while (killAtStep(isDrain, holderDies, isPowerLoss, stepIndex)) {
      stepIndex++;
    }
    assertThat(stepIndex).as("step count").isGreaterThanOrEqualTo(6);
  }

  /**
   * Returns whether the move has the step. The steps are the store requests of both sides, and the
   * messages between them that move keys.
   */
  private boolean killAtStep(
      boolean isDrain, boolean holderDies, boolean isPowerLoss, int stepIndex) {
    startScenario(Duration.ZERO);
    String holderName = isDrain ? "a" : "b";
    String successorName = isDrain ? "b" : "a";
    keys = Scenario.findKeys("a", "b", "c").limit(3).toList();
    entries.add(scenario.startReplica("c"));
    SimulatedReplica holder = scenario.startReplica(holderName);
    if (isDrain) {
      scenario.startReplica(successorName);
    }
    scenario.world.runFor(Duration.ofSeconds(7));
    saveWriteToEachKey(TIMEOUT);
    assertThat(keys).allMatch(holder::holdsKey);
    SimulatedReplica successor =
        isDrain ? scenario.cluster.getLiveReplicas().get(2) : scenario.startReplica(successorName);
    SimulatedReplica victim = holderDies ? holder : successor;

    int[] stepCount = {0};
    Runnable onStep =
        () -> {
          if (stepCount[0]++ == stepIndex) {
            killReplica(victim, isPowerLoss);
          }
        };
    observeSteps(holder, successor, onStep);
    if (isDrain) {
      holder.drain(DRAIN_TIMEOUT);
    }
    scenario.waitUntil(() -> stepCount[0] > 0);
    // The first key's writes meet the move, and the other keys depend on offers alone.
    while (stepCount[0] <= stepIndex && !isMoveComplete(holder, successor)) {
      submitWrite(keys.get(0), TIMEOUT);
      scenario.world.runFor(WRITE_INTERVAL);
    }
    observeSteps(holder, successor, () -> {});
    submitWrite(keys.get(0), TIMEOUT);

    assertFleetRecovers();
    return stepCount[0] > stepIndex;
  }

  private void observeSteps(SimulatedReplica holder, SimulatedReplica successor, Runnable onStep) {
    boolean[] isProposed = {false};
    List<String> addresses = List.of(holder.getAddress(), successor.getAddress());
    scenario
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              isProposed[0] |= message.getOwnership().getProposalsCount() > 0;
              if (isProposed[0]
                  && message.hasOwnership()
                  && addresses.containsAll(List.of(source, target))) {
                onStep.run();
              }
              return false;
            });
    scenario.store.setFaultSelector(
        request -> {
          if (isProposed[0] && addresses.contains(request.clientAddress())) {
            onStep.run();
          }
          return StoreFault.NONE;
        });
  }

  private boolean isMoveComplete(SimulatedReplica holder, SimulatedReplica successor) {
    return keys.stream().allMatch(successor::holdsKey)
        && (holder.isDraining()
            ? !holder.getProcess().isAlive()
            : keys.stream().noneMatch(key -> scenario.audit.isListed(holder.getLogId(), key)));
  }

  @ParameterizedTest(name = "recovererFails={0}, losesOnlyStore={1}")
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void recoversLogWhenOneSideFailsAtEachStep(boolean recovererFails, boolean losesOnlyStore) {
    int stepIndex = 0;
    while (failInRecoveryAtStep(recovererFails, losesOnlyStore, stepIndex)) {
      stepIndex++;
    }
    assertThat(stepIndex).as("step count").isGreaterThanOrEqualTo(3);
  }

  /** Returns whether the victim has that many requests for heads and for the sealed log. */
  private boolean failInRecoveryAtStep(
      boolean recovererFails, boolean losesOnlyStore, int stepIndex) {
    startScenario(Duration.ZERO);
    keys = Scenario.findKeys("r0", "r1", "r2", "r3").limit(3).toList();
    IntStream.range(0, 4).forEach(index -> entries.add(scenario.startReplica("r" + index)));
    scenario.world.runFor(STABLE_PERIOD);
    saveWriteToEachKey(TIMEOUT);
    SimulatedReplica holder = entries.remove(0);
    long logId = holder.getLogId();
    holder.getProcess().crash();
    long recovererLogId =
        entries
            .get(0)
            .getEngine()
            .getView()
            .getPlacement()
            .selectMembers(member -> member.logId() != logId)
            .findPreferredOwner(logId)
            .logId();
    SimulatedReplica victim =
        entries.stream()
            .filter(replica -> !recovererFails || replica.getLogId() == recovererLogId)
            .findFirst()
            .orElseThrow();
    entries.remove(victim);
    boolean[] hasFailed = {false};
    scenario.runAtRequest(
        request ->
            request.clientAddress().equals(victim.getAddress())
                && scenario.audit.getRoot(logId).getState() != LogState.LOG_STATE_OPEN
                && (request.name().startsWith(ObjectNames.HEAD_PREFIX)
                    || request.name().equals(ObjectNames.getRootName(logId))
                    || request.name().startsWith(ObjectNames.getRunPrefix(logId))),
        stepIndex,
        () -> {
          hasFailed[0] = true;
          if (losesOnlyStore) {
            scenario.store.disconnectClient(victim.getAddress());
          } else {
            victim.getProcess().crash();
          }
        });
    submitWrite(keys.get(0), TIMEOUT);

    assertFleetRecovers();
    return hasFailed[0];
  }

  @ParameterizedTest(name = "viewDelaySeconds={0}, keepsNames={1}")
  @CsvSource({"0, false", "5, false", "0, true", "5, true"})
  void savesEveryWriteWhileQuartersOfFleetAreReplaced(int viewDelaySeconds, boolean keepsNames) {
    List<SimulatedReplica> oldReplicas = startFleet(16, Duration.ofSeconds(viewDelaySeconds));

    for (int first = 0; first < oldReplicas.size(); first += 4) {
      List<SimulatedReplica> quarter = oldReplicas.subList(first, first + 4);
      if (keepsNames) {
        drainReplicas(quarter);
        startReplicas("old-", first, 4);
      } else {
        startReplicas("new-", first, 4);
        drainReplicas(quarter);
      }
    }

    assertFleetRecovers();
    assertThat(scenario.cluster.getAllReplicas())
        .allMatch(replica -> replica.getMetric("fences_total") == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void savesEveryWriteWhenQuarterOfFleetIsKilledAndReplaced(int viewDelaySeconds) {
    List<SimulatedReplica> killed =
        startFleet(16, Duration.ofSeconds(viewDelaySeconds)).subList(0, 4);

    entries.removeAll(killed);
    killed.forEach(replica -> killReplica(replica, /* isPowerLoss= */ true));
    startReplicas("new-", 0, 4);
    runLoad(STABLE_PERIOD);

    assertFleetRecovers();
  }

  @ParameterizedTest(name = "{0} replicas, prefix={1}, powerLoss={2}, viewDelaySeconds={3}")
  @CsvSource({
    "1, new-, true, 0",
    "3, old-, false, 0",
    "20, old-, false, 0",
    "20, old-, true, 5",
    "20, new-, false, 5",
    "20, new-, true, 0",
    "20, new-, true, 5",
    "70, new-, true, 0"
  })
  void savesEveryWriteWhenFleetStartsOnOpenLogs(
      int replicaCount, String prefix, boolean isPowerLoss, int viewDelaySeconds) {
    List<SimulatedReplica> killed = startFleet(replicaCount, Duration.ofSeconds(viewDelaySeconds));
    entries.clear();
    killed.forEach(replica -> killReplica(replica, isPowerLoss));
    assertThat(killed)
        .allMatch(
            replica ->
                scenario.audit.getRoot(replica.getLogId()).getState() == LogState.LOG_STATE_OPEN);

    startReplicas(prefix, 0, replicaCount);
    keys.subList(0, keys.size() / 2).forEach(key -> submitWrite(key, TIMEOUT));

    assertFleetRecovers();
  }

  private void startScenario(Duration viewDelay) {
    scenario =
        new Scenario(ClusterSettings.DEFAULT.withDefaultStandby().withMaxViewDelay(viewDelay));
    entries.clear();
    writes.clear();
  }

  private List<SimulatedReplica> startFleet(int replicaCount, Duration viewDelay) {
    startScenario(viewDelay);
    keys = IntStream.range(0, 20 * replicaCount).mapToObj(index -> "key-" + index).toList();
    startReplicas("old-", 0, replicaCount);
    scenario.world.runFor(STABLE_PERIOD.plus(viewDelay));
    saveWriteToEachKey(TIMEOUT);
    return List.copyOf(entries);
  }

  private void startReplicas(String prefix, int firstIndex, int count) {
    List<SimulatedReplica> started =
        IntStream.range(firstIndex, firstIndex + count)
            .mapToObj(index -> scenario.cluster.startReplica(prefix + index, prefix + index))
            .toList();
    runLoadUntil(() -> started.stream().allMatch(SimulatedReplica::isReady), TIMEOUT);
    entries.addAll(started);
  }

  private void drainReplicas(List<SimulatedReplica> replicas) {
    entries.removeAll(replicas);
    replicas.forEach(replica -> replica.drain(DRAIN_TIMEOUT));
    runLoadUntil(
        () -> replicas.stream().noneMatch(replica -> replica.getProcess().isAlive()),
        DRAIN_TIMEOUT);
  }

  private static void killReplica(SimulatedReplica replica, boolean isPowerLoss) {
    if (isPowerLoss) {
      replica.getProcess().powerOff();
    } else {
      replica.getProcess().crash();
    }
  }

  private void runLoadUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = scenario.world.getNanos() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(scenario.world.getNanos()).isLessThan(deadlineNanos);
      runLoad(WRITE_INTERVAL);
    }
  }

  /** Sends one write through each entry in each interval. */
  private void runLoad(Duration duration) {
    for (long step = 0; step < duration.dividedBy(WRITE_INTERVAL); step++) {
      for (int count = 0; count < entries.size(); count++) {
        submitWrite(keys.get(scenario.world.getRandom().nextInt(keys.size())), TIMEOUT);
      }
      scenario.world.runFor(WRITE_INTERVAL);
    }
  }

  private void submitWrite(String key, Duration timeout) {
    writes.add(
        scenario.cluster.submitWrite(
            entries.get(writes.size() % entries.size()),
            scenario.cluster.createWrite(key, Action.Kind.ADD, 0, 1, /* timestamped= */ true),
            timeout));
  }

  /** Also checks all earlier writes. */
  private void saveWriteToEachKey(Duration timeout) {
    keys.forEach(key -> submitWrite(key, timeout));
    writes.forEach(scenario::waitForResponse);
    assertThat(writes.stream().filter(write -> !write.isAcknowledged()).limit(5)).isEmpty();
  }

  private void assertFleetRecovers() {
    scenario.world.runFor(STABLE_PERIOD);
    // Before the writes, which would take over a stranded key.
    List<SimulatedReplica> replicas = scenario.cluster.getLiveReplicas();
    assertThat(keys)
        .allMatch(key -> replicas.stream().anyMatch(replica -> replica.holdsKey(key)), "is held");
    saveWriteToEachKey(STABLE_WRITE_TIMEOUT);
    for (int seconds = 0; !hasConverged(); seconds++) {
      assertThat(seconds).as("seconds until convergence").isLessThan(30);
      scenario.world.runFor(Duration.ofSeconds(1));
    }
  }

  /** Returns whether the only logs left have joined, and every key is at its route. */
  private boolean hasConverged() {
    View view = entries.get(0).getEngine().getView();
    return view.getMembers().stream()
            .allMatch(member -> member.state() == State.JOINED || member.state() == State.RETIRED)
        && keys.stream()
            .allMatch(
                key ->
                    scenario.audit.getHead(key).getLogId()
                        == view.findRoute(Text.computeHash(key)).logId());
  }
}
