package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster.ClientWrite;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Steps of wall clocks, on keys with no traffic. */
class ClockStepScenarioTest {
  private static final String KEY = "key";

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final SimulatedReplica holder = scenario.startReplica("a");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firesTimerAfterItsDelayWhenClockReturns(boolean stepsAllClocks) {
    setTimerWithClockAhead(stepsAllClocks);
    stepClocks(stepsAllClocks, getStep(stepsAllClocks).negated());

    scenario.world.runFor(Duration.ofMillis(2_900));
    assertThat(scenario.audit.getSavedDueMillis(KEY)).isPositive();
    scenario.world.runFor(Duration.ofSeconds(1));
    assertThat(scenario.audit.getSavedDueMillis(KEY)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firesTimerAtSuccessorWhoseClockIsRight(boolean stepsAllClocks) {
    setTimerWithClockAhead(stepsAllClocks);
    holder.getProcess().crash();
    stepClocks(stepsAllClocks, getStep(stepsAllClocks).negated());
    scenario.startReplica("b");

    scenario.waitUntil(() -> scenario.audit.getSavedDueMillis(KEY) == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recognizesRetryAfterAllWallClocksJumpAndReturn(boolean isClockConfirmed) {
    var tiny = new Scenario(ClusterSettings.TINY);
    SimulatedReplica replica = tiny.startReplica("a");
    if (isClockConfirmed) {
      tiny.skipTime(replica, Duration.ZERO);
    }
    ClientWrite write = tiny.cluster.createWrite(Scenario.KEY, Action.Kind.ADD, 0, 1, false);
    tiny.saveWrite(replica, write);
    tiny.saveWrites(replica, 10);
    tiny.waitForCheckpoint();

    for (int days : new int[] {400, -400}) {
      tiny.world.advanceWallClocks(Duration.ofDays(days));
      tiny.world.runFor(Duration.ofSeconds(5));
    }

    assertThat(tiny.sendWrite(replica, write).getStatus()).isEqualTo(Status.STATUS_DUPLICATE);
  }

  @ParameterizedTest
  @ValueSource(ints = {40, -40})
  void savesEventAndFiresTimerOnceWallClockIsCorrected(int offsetDays) {
    scenario.saveWrite(
        holder, scenario.cluster.createWrite(KEY, Action.Kind.SET_TIMER, 0, 3_000, false));
    holder.getProcess().jumpClock(Duration.ofDays(offsetDays));
    scenario.saveWrites(holder, 1);

    scenario.world.runFor(Duration.ofSeconds(4));
    assertThat(scenario.audit.getSavedDueMillis(KEY)).isPositive();
    holder.getProcess().jumpClock(Duration.ofDays(-offsetDays));
    scenario.world.runFor(Duration.ofSeconds(1));
    assertThat(scenario.audit.getSavedDueMillis(KEY)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {8, -8, 600, -600, 3_456_000, -3_456_000})
  void firesTimerOnTimeAtPeerWhileWallClockIsWrong(int offsetSeconds) {
    SimulatedReplica peer = scenario.startReplica("b");
    scenario.saveWrite(
        holder,
        scenario.cluster.createWrite(Scenario.KEY, Action.Kind.SET_TIMER, 0, 10_000, false));
    holder.getProcess().jumpClock(Duration.ofSeconds(offsetSeconds));

    scenario.world.runFor(Duration.ofSeconds(9));
    assertThat(scenario.audit.getSavedDueMillis(Scenario.KEY)).isPositive();
    scenario.world.runFor(Duration.ofSeconds(2));
    assertThat(scenario.audit.getSavedDueMillis(Scenario.KEY)).isZero();
    assertThat(peer.holdsKey(Scenario.KEY)).isTrue();
    scenario.world.runFor(Duration.ofSeconds(30));
    assertThat(holder.getEngine().findUnreadyReason()).contains("its clock is");
    assertThat(holder.getMetric("seals_total")).isLessThanOrEqualTo(1);
    scenario.saveWrite(
        holder,
        scenario.cluster.createWrite(Scenario.KEY, Action.Kind.SET_TIMER, 0, 10_000, false));

    holder.getProcess().jumpClock(Duration.ofSeconds(-offsetSeconds));
    scenario.waitUntil(() -> holder.isReady() && holder.holdsKey(Scenario.KEY));
  }

  @Test
  void servesWithSkewedClockOnceItsPeerHasDied() {
    SimulatedReplica peer = scenario.startReplica("b");
    holder.getProcess().jumpClock(Duration.ofMinutes(10));
    scenario.waitUntil(() -> !holder.isReady());
    scenario.world.runFor(Duration.ofSeconds(5));

    peer.getProcess().crash();

    scenario.waitUntil(holder::isReady);
    scenario.saveWrites(holder, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movesNoKeysIfTheClockOfTheStoreIsWrong(boolean hasOneHostTheSameError) {
    List<SimulatedReplica> replicas =
        Stream.concat(Stream.of(holder), Stream.of("b", "c", "d", "e").map(scenario::startReplica))
            .toList();
    List<Long> logIds = replicas.stream().map(SimulatedReplica::getLogId).toList();

    scenario.store.jumpClock(Duration.ofMinutes(10));
    holder.getProcess().jumpClock(Duration.ofMinutes(hasOneHostTheSameError ? 10 : 0));
    scenario.world.runFor(Duration.ofSeconds(30));

    assertThat(replicas)
        .allMatch(SimulatedReplica::isReady)
        .map(SimulatedReplica::getLogId)
        .isEqualTo(logIds);
  }

  @ParameterizedTest
  @ValueSource(ints = {40, -40})
  void refusesCurrentEventOnlyTemporarilyDuringJumpOfAllClocks(int offsetDays) {
    ClientWrite write = scenario.createWrite(KEY);
    scenario.saveWrites(holder, 1);

    scenario.world.advanceWallClocks(Duration.ofDays(offsetDays));
    assertThat(scenario.sendWrite(holder, write).getStatus()).isEqualTo(Status.STATUS_UNAVAILABLE);
    scenario.world.advanceWallClocks(Duration.ofDays(-offsetDays));
    assertThat(scenario.sendWrite(holder, write).getStatus()).isEqualTo(Status.STATUS_SAVED);
  }

  @ParameterizedTest
  @CsvSource({
    "-50, 50, STATUS_SAVED",
    "50, -50, STATUS_SAVED",
    "50, 60, STATUS_UNAVAILABLE",
    "-50, -60, STATUS_UNAVAILABLE"
  })
  void rejectsNoCurrentEventWhileBothClocksAreWrongAndDisagree(
      int wallDays, int storeDays, Status expected) {
    scenario.saveWrites(holder, 1);
    holder.getProcess().jumpClock(Duration.ofDays(wallDays));
    scenario.store.jumpClock(Duration.ofDays(storeDays));

    assertThat(scenario.sendWrite(holder, scenario.createWrite(KEY)).getStatus())
        .isEqualTo(expected);
  }

  @Test
  void firesNoTimerEarlyAtReplicaThatStartsWhileStoreIsAhead() {
    scenario.saveWrite(
        holder, scenario.cluster.createWrite(KEY, Action.Kind.SET_TIMER, 0, 60_000, false));
    holder.getProcess().crash();
    scenario.world.advanceWallClocks(Duration.ofMinutes(10));
    scenario.cluster.startReplica("b", "b").getProcess().jumpClock(Duration.ofMinutes(-10));

    scenario.world.runFor(Duration.ofSeconds(40));
    assertThat(scenario.audit.getSavedDueMillis(KEY)).isPositive();
    scenario.world.runFor(Duration.ofSeconds(25));
    assertThat(scenario.audit.getSavedDueMillis(KEY)).isZero();
  }

  @Test
  @ExpectedFailure(message = "due time of the unfired timer")
  void firesNoTimerEarlyDuringBriefJumpOfAllClocks() {
    scenario.saveWrite(
        holder, scenario.cluster.createWrite(KEY, Action.Kind.SET_TIMER, 0, 3_600_000, false));

    scenario.world.advanceWallClocks(Duration.ofDays(1));
    scenario.world.runFor(Duration.ofSeconds(5));

    assertThat(scenario.audit.getSavedDueMillis(KEY))
        .as("due time of the unfired timer")
        .isPositive();
  }

  /** Beyond the maximum skew, a step of one clock would make the write unavailable. */
  private static Duration getStep(boolean stepsAllClocks) {
    return stepsAllClocks ? Duration.ofDays(1) : Duration.ofMinutes(10);
  }

  private void stepClocks(boolean stepsAllClocks, Duration offset) {
    if (stepsAllClocks) {
      scenario.world.advanceWallClocks(offset);
    } else {
      holder.getProcess().jumpClock(offset);
    }
  }

  private void setTimerWithClockAhead(boolean stepsAllClocks) {
    stepClocks(stepsAllClocks, getStep(stepsAllClocks));
    scenario.saveWrite(
        holder, scenario.cluster.createWrite(KEY, Action.Kind.SET_TIMER, 0, 3_000, false));
  }
}
