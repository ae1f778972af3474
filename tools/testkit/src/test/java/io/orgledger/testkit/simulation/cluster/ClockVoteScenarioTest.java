package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.ExpectedFailure;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A timer of one minute, while the clock of the store or those of several hosts are wrong. */
class ClockVoteScenarioTest {
  private static final Duration DELAY = Duration.ofMinutes(1);
  private static final Duration DAY = Duration.ofDays(1);
  private static final Duration BOUNDED_SKEW = Duration.ofMinutes(10);

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final List<SimulatedReplica> replicas = new ArrayList<>();
  private long dueMillis;

  /** A store that steps ahead has the same readings as one that is corrected. */
  @Test
  @ExpectedFailure(message = "due time after the delay")
  void firesTimerOnTimeWhileOnlyStoreClockIsWrong() {
    startReplicasWithTimer(3);

    scenario.store.jumpClock(Duration.ofHours(1));

    assertTimerFiresOnTime();
    setTimer();
    assertTimerFiresOnTime();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void firesTimerOnTimeWhileStoreClockIsAheadWithinMaxSkew(int replicaCount) {
    startReplicasWithTimer(replicaCount);

    scenario.store.jumpClock(BOUNDED_SKEW);

    assertTimerFiresOnTime();
  }

  @Test
  void firesTimerOnceStoreClockReturnsFromStepAhead() {
    startReplicasWithTimer(3);
    scenario.store.jumpClock(DAY);
    assertTimerWaitsFor(DELAY.multipliedBy(2));

    scenario.store.jumpClock(DAY.negated());

    scenario.waitUntil(() -> scenario.audit.getSavedDueMillis(KEY) == 0);
  }

  /** A store that steps back has the same readings as one that is corrected. */
  @Test
  @ExpectedFailure(message = "due time after the delay")
  void firesTimerOnTimeAfterStoreClockStepsBack() {
    startReplicasWithTimer(3);

    scenario.store.jumpClock(Duration.ofHours(-1));

    assertTimerFiresOnTime();
  }

  @Test
  @ExpectedFailure(message = "due time after the delay")
  void firesTimerOnTimeAtOnlyReplicaWhileStoreClockIsAhead() {
    startReplicasWithTimer(1);

    scenario.store.jumpClock(Duration.ofHours(1));

    assertTimerFiresOnTime();
  }

  @Test
  @ExpectedFailure(message = "due time after the delay")
  void firesTimerOnTimeAfterStepOfStoreClockWithSmallSkew() {
    startReplicasWithTimer(3);
    scenario.store.jumpClock(Duration.ofSeconds(4));
    scenario.world.runFor(Duration.ofSeconds(10));

    scenario.store.jumpClock(Duration.ofHours(1));

    assertTimerFiresOnTime();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void firesNoTimerEarlyOnceHostClocksReturnFromJointJump(int replicaCount) {
    startReplicas(replicaCount);
    int delayMillis = (int) Duration.ofMinutes(20).toMillis();
    scenario.saveWrite(
        replicas.get(0),
        scenario.cluster.createWrite(KEY, Action.Kind.SET_TIMER, 0, delayMillis, false));
    scenario.world.advanceWallClocks(Duration.ofMinutes(16));
    scenario.world.runFor(Duration.ofMinutes(2));

    replicas.forEach(replica -> replica.getProcess().jumpClock(Duration.ofMinutes(-16)));
    scenario.world.runFor(Duration.ofMinutes(3));

    assertThat(scenario.audit.getSavedDueMillis(KEY)).as("due time before the delay").isPositive();
  }

  @Test
  void firesNoTimerEarlyInJointJumpWhilePeerHasSmallSkew() {
    startReplicasWithTimer(3);
    replicas.get(1).getProcess().jumpClock(Duration.ofSeconds(-4));
    scenario.world.runFor(Duration.ofSeconds(10));

    jumpClocksOfHolderAndStore(DAY);
    scenario.world.runFor(DELAY.dividedBy(2));

    assertThat(scenario.audit.getSavedDueMillis(KEY)).as("due time before the delay").isPositive();
  }

  @Test
  void firesNoTimerOfAnyEngineEarlyInJointJump() {
    scenario.cluster.setEngineCountSampler(() -> 2);
    startReplicas(3);
    List<String> keys = Scenario.findKeys("a", "b", "c").limit(16).toList();
    for (String key : keys) {
      scenario.saveWrite(
          replicas.get(0),
          scenario.cluster.createWrite(key, Action.Kind.SET_TIMER, 0, 60_000, false));
    }

    jumpClocksOfHolderAndStore(BOUNDED_SKEW);
    scenario.world.runFor(DELAY.dividedBy(2));

    assertThat(keys).allMatch(key -> scenario.audit.getSavedDueMillis(key) > 0);
    scenario.world.runFor(DELAY.dividedBy(2));
    scenario.waitUntil(() -> keys.stream().allMatch(k -> scenario.audit.getSavedDueMillis(k) == 0));
  }

  @Test
  void firesTimerOnTimeAfterAllReplicasAreReplacedWhileStoreClockIsWrong() {
    startReplicasWithTimer(2);
    scenario.store.jumpClock(BOUNDED_SKEW);

    for (int index = 0; index < 2; index++) {
      scenario.startReplica("new-" + index);
      replicas.get(index).getProcess().crash();
    }

    assertTimerFiresOnTime();
  }

  /** The replicas have the same readings as after the correction of their hosts. */
  @Test
  @ExpectedFailure(message = "due time after the delay")
  void firesTimerOnTimeWhileAllHostClocksAreWrong() {
    startReplicasWithTimer(4);

    replicas.forEach(replica -> replica.getProcess().jumpClock(DAY));

    assertTimerFiresOnTime();
  }

  @Test
  void firesNoTimerEarlyWhileAllHostClocksDriftAhead() {
    startReplicasWithTimer(4);

    for (int second = 0; second < 50; second++) {
      replicas.forEach(replica -> replica.getProcess().jumpClock(Duration.ofSeconds(1)));
      scenario.world.runFor(Duration.ofSeconds(1));
    }

    assertTimerFiresOnTime();
  }

  @Test
  void firesNoTimerEarlyAtReplicasThatAllStartWithClocksAhead() {
    startReplicasWithTimer(1);
    replicas.get(0).getProcess().crash();

    for (String name : List.of("b", "c", "d")) {
      scenario.cluster.startReplica(name, name).getProcess().jumpClock(Duration.ofMinutes(10));
    }

    assertTimerFiresOnTime();
  }

  @Test
  void trustsNoHostClocksThatDriftBehind() {
    startReplicasWithTimer(2);

    for (int second = 0; second < 1_000; second++) {
      replicas.forEach(replica -> replica.getProcess().jumpClock(Duration.ofSeconds(-1)));
      scenario.world.runFor(Duration.ofSeconds(1));
    }

    assertTimerWaitsFor(DELAY.multipliedBy(2));
  }

  @Test
  void firesTimerOnTimeWhileClocksOfAllPeersDriftBehind() {
    startReplicas(4);

    for (int second = 0; second < 1_000; second++) {
      replicas.subList(1, 4).forEach(peer -> peer.getProcess().jumpClock(Duration.ofSeconds(-1)));
      scenario.world.runFor(Duration.ofSeconds(1));
    }

    scenario.world.runFor(Duration.ofSeconds(5));
    setTimer();
    assertTimerFiresOnTime();
  }

  @Test
  void trustsNoHostClocksThatAllStartBehind() {
    startReplicasWithTimer(1);
    replicas.get(0).getProcess().crash();
    scenario.store.jumpClock(Duration.ofHours(1));

    List.of("b", "c", "d").forEach(name -> scenario.cluster.startReplica(name, name));

    assertTimerWaitsFor(DELAY.multipliedBy(2));
  }

  /** The replicas have the same readings as with hosts that are all ahead. */
  @Test
  @ExpectedFailure(message = "due time after the delay")
  void firesTimerOnTimeAtReplicasThatAllStartWhileStoreClockIsBehind() {
    startReplicasWithTimer(1);
    replicas.get(0).getProcess().crash();
    scenario.store.jumpClock(Duration.ofHours(-1));

    List.of("b", "c", "d").forEach(name -> scenario.cluster.startReplica(name, name));

    assertTimerFiresOnTime();
  }

  /** The jump has the same readings as a correction of both clocks. */
  @Test
  @ExpectedFailure(message = "due time after the delay")
  void firesTimerOnTimeWhileClocksOfHolderAndStoreAreAhead() {
    startReplicasWithTimer(4);

    jumpClocksOfHolderAndStore(DAY);

    assertTimerFiresOnTime();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void firesTimerOnTimeInJointJumpWithinMaxSkew(int replicaCount) {
    startReplicasWithTimer(replicaCount);

    jumpClocksOfHolderAndStore(BOUNDED_SKEW);

    assertTimerFiresOnTime();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void holdsTimerDuringJointJump(int replicaCount) {
    startReplicasWithTimer(replicaCount);

    jumpClocksOfHolderAndStore(DAY);
    scenario.world.runFor(DELAY.dividedBy(2));
    jumpClocksOfHolderAndStore(DAY.negated());

    assertTimerFiresOnTime();
  }

  @Test
  void firesTimerOnTimeAtReplicaThatStartsDuringJointJump() {
    startReplicasWithTimer(4);
    replicas.get(0).getProcess().crash();
    scenario.store.jumpClock(BOUNDED_SKEW);

    SimulatedReplica restarted = scenario.cluster.startReplica("a", "a2");
    restarted.getProcess().jumpClock(BOUNDED_SKEW);
    scenario.world.waitUntil(() -> restarted.holdsKey(KEY), DELAY.dividedBy(2));

    assertTimerFiresOnTime();
  }

  @Test
  void followsJumpOnceMostClocksHaveMadeIt() {
    startReplicasWithTimer(4);

    scenario.world.advanceWallClocks(DAY);
    replicas.get(3).getProcess().jumpClock(DAY.negated());

    scenario.waitUntil(() -> scenario.audit.getSavedDueMillis(KEY) == 0);
  }

  @Test
  void firesNoTimerEarlyOnceStoreClockReturnsFromJointJump() {
    SimulatedReplica holder = scenario.startReplica("a");
    scenario.startReplica("b");
    scenario.startReplica("c");
    int delayMillis = (int) Duration.ofMinutes(20).toMillis();
    scenario.saveWrite(
        holder, scenario.cluster.createWrite(KEY, Action.Kind.SET_TIMER, 0, delayMillis, false));
    scenario.world.advanceWallClocks(Duration.ofMinutes(10));
    scenario.world.runFor(Duration.ofMinutes(2));
    assertThat(scenario.audit.getSavedDueMillis(KEY)).as("due time during the jump").isPositive();

    scenario.store.jumpClock(Duration.ofMinutes(-10));
    scenario.world.runFor(Duration.ofMinutes(17));

    assertThat(scenario.audit.getSavedDueMillis(KEY)).as("due time before the delay").isPositive();
  }

  /** The correction has the same readings as a wrong step of the store. */
  @Test
  void storesNoEarlyTimeOnceStoreClockReturnsFromJointStepBack() {
    assertNoEarlyTimeAfterCorrection(() -> scenario.store.jumpClock(DAY));
  }

  @Test
  void storesNoEarlyTimeOnceClocksOfHolderAndStoreReturnFromJointStepBack() {
    assertNoEarlyTimeAfterCorrection(() -> jumpClocksOfHolderAndStore(DAY));
  }

  private void assertNoEarlyTimeAfterCorrection(Runnable correction) {
    startReplicas(3);
    scenario.world.advanceWallClocks(DAY.negated());
    scenario.world.runFor(Duration.ofMinutes(2));
    correction.run();
    scenario.world.runFor(Duration.ofSeconds(10));
    long correctMillis = scenario.world.getWallMillis() + DAY.toMillis();

    scenario.cluster.submitWrite(
        replicas.get(0),
        scenario.cluster.createWrite(KEY, Action.Kind.SET_TIMER, 0, (int) DELAY.toMillis(), false),
        Scenario.TIMEOUT);
    scenario.world.runFor(Duration.ofSeconds(5));

    assertThat(scenario.audit.getSavedDueMillis(KEY))
        .as("stored due time")
        .matches(millis -> millis == 0 || millis >= correctMillis, "absent or after the write");
  }

  private void startReplicas(int replicaCount) {
    for (String name : List.of("a", "b", "c", "d").subList(0, replicaCount)) {
      replicas.add(scenario.startReplica(name));
    }
  }

  private void startReplicasWithTimer(int replicaCount) {
    startReplicas(replicaCount);
    setTimer();
    assertThat(replicas.get(0).holdsKey(KEY)).isTrue();
  }

  private void setTimer() {
    dueMillis = scenario.world.getWallMillis() + DELAY.toMillis();
    scenario.saveWrite(
        replicas.get(0),
        scenario.cluster.createWrite(KEY, Action.Kind.SET_TIMER, 0, (int) DELAY.toMillis(), false));
  }

  private void jumpClocksOfHolderAndStore(Duration offset) {
    replicas.get(0).getProcess().jumpClock(offset);
    scenario.store.jumpClock(offset);
  }

  private void assertTimerWaitsFor(Duration duration) {
    scenario.world.runFor(duration);
    assertThat(scenario.audit.getSavedDueMillis(KEY))
        .as("due time beyond the maximum skew")
        .isPositive();
  }

  private void assertTimerFiresOnTime() {
    scenario.world.runFor(Duration.ofMillis(dueMillis - scenario.world.getWallMillis() - 500));
    assertThat(scenario.audit.getSavedDueMillis(KEY)).as("due time before the delay").isPositive();
    scenario.world.runFor(Duration.ofSeconds(2));
    assertThat(scenario.audit.getSavedDueMillis(KEY)).as("due time after the delay").isZero();
  }
}
