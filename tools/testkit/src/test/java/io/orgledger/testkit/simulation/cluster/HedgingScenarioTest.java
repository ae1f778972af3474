package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.HeldRequest;
import io.orgledger.testkit.simulation.StoreFault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The puts that are sent twice without a delay. */
class HedgingScenarioTest {
  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);

  @Test
  void hedgesCommitAtOnceAfterSlowPutHasDelayedIt() {
    SimulatedReplica holder = scenario.startReplica("a");
    scenario.saveWrites(holder, 1);
    List<Long> commitNanos = new ArrayList<>();
    scenario.store.setFaultSelector(
        request -> {
          if (!Scenario.matchCommits(holder).test(request)) {
            return StoreFault.NONE;
          }
          commitNanos.add(scenario.world.getNanos());
          return commitNanos.size() == 1 ? StoreFault.TIME_OUT : StoreFault.NONE;
        });

    Call slowWrite = scenario.submitWrite(holder);
    scenario.waitUntil(() -> !commitNanos.isEmpty());
    Call delayedWrite = scenario.submitWrite(holder);
    scenario.waitForResponse(slowWrite);
    long slowEndNanos = scenario.world.getNanos();
    scenario.waitForResponse(delayedWrite);

    assertThat(commitNanos)
        .filteredOn(
            nanos -> nanos >= slowEndNanos && nanos - slowEndNanos < Duration.ofMillis(5).toNanos())
        .hasSize(2);
    assertThat(scenario.readStoredVersion(Scenario.KEY)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hedgesReleaseAtOnceOnlyIfWriteWaits(boolean writeWaits) {
    // From level 4 on, a key without an unsaved write does not wait for its release (rule 65).
    scenario.world.getFeatureLevels().setLevel(FeatureLevel.LEVEL_3);
    SimulatedReplica holder = scenario.startReplica("a");
    scenario.startReplica("b");
    scenario.saveWrites(holder, 1);
    scenario.world.runFor(Duration.ofSeconds(1));
    List<Long> commitNanos = new ArrayList<>();
    scenario.store.setFaultSelector(
        request -> {
          if (Scenario.matchCommits(holder).test(request)) {
            commitNanos.add(scenario.world.getNanos());
          }
          return StoreFault.NONE;
        });

    holder.drain(Scenario.TIMEOUT);
    scenario.waitUntil(() -> !commitNanos.isEmpty());
    scenario.saveWrites(holder, writeWaits ? 1 : 0);
    scenario.world.runFor(Duration.ofSeconds(1));

    assertThat(commitNanos)
        .filteredOn(nanos -> nanos - commitNanos.get(0) < Duration.ofMillis(5).toNanos())
        .hasSize(writeWaits ? 2 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hedgesReleaseOfUnsavedWriteAtOnceOnlyIfAnotherWriteWaits(boolean writeWaits) {
    var detached = new Scenario(ClusterSettings.DEFAULT.withoutAttachments());
    SimulatedReplica holder = detached.startReplica("a");
    detached.startReplica("b");
    detached.saveWrites(holder, 1);
    detached.world.runFor(Duration.ofSeconds(1));
    HeldRequest commit = detached.store.holdNext(Scenario.matchCommits(holder));
    detached.submitWrite(holder);
    detached.waitUntil(commit::isCaptured);
    detached.submitWrite(holder);
    holder.drain(Scenario.TIMEOUT);
    detached.world.runFor(Duration.ofMillis(20));
    List<Long> commitNanos = new ArrayList<>();
    detached.store.setFaultSelector(
        request -> {
          if (Scenario.matchCommits(holder).test(request)) {
            commitNanos.add(detached.world.getNanos());
          }
          return StoreFault.NONE;
        });

    commit.release();
    detached.waitUntil(() -> !commitNanos.isEmpty());
    detached.saveWrites(holder, writeWaits ? 1 : 0);
    detached.world.runFor(Duration.ofSeconds(1));

    assertThat(commitNanos)
        .filteredOn(nanos -> nanos - commitNanos.get(0) < Duration.ofMillis(5).toNanos())
        .hasSize(writeWaits ? 2 : 1);
  }

  @Test
  void repeatsHeadPutOfHandoffWithoutWaitingCallOnlyOnceItSeemsLost() {
    SimulatedReplica a = scenario.startReplica("a");
    SimulatedReplica b = scenario.startReplica("b");
    scenario.saveWrites(a, 1);
    List<Long> headPutNanos = new ArrayList<>();
    scenario.store.setFaultSelector(
        request -> {
          if (!request.isPut(ObjectNames.HEAD_PREFIX)) {
            return StoreFault.NONE;
          }
          headPutNanos.add(scenario.world.getNanos());
          return headPutNanos.size() == 1 ? StoreFault.TIME_OUT : StoreFault.NONE;
        });

    a.drain(Scenario.TIMEOUT);
    scenario.waitUntil(() -> b.holdsKey(Scenario.KEY));

    assertThat(Duration.ofNanos(headPutNanos.get(1) - headPutNanos.get(0)))
        .isBetween(Duration.ofMillis(150), Duration.ofMillis(250));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hedgesHandoffAtOnceOnlyIfWriteWaits(boolean writeWaits) {
    SimulatedReplica a = scenario.startReplica("a");
    SimulatedReplica b = scenario.startReplica("b");
    scenario.saveWrites(a, 1);
    List<Long> headPutNanos = new ArrayList<>();
    List<Long> commitNanos = new ArrayList<>();
    scenario.store.setFaultSelector(
        request -> {
          if (request.isPut(ObjectNames.HEAD_PREFIX)) {
            headPutNanos.add(scenario.world.getNanos());
          } else if (!headPutNanos.isEmpty() && Scenario.matchCommits(b).test(request)) {
            commitNanos.add(scenario.world.getNanos());
          }
          return StoreFault.NONE;
        });

    a.drain(Scenario.TIMEOUT);
    scenario.waitUntil(() -> !headPutNanos.isEmpty());
    scenario.saveWrites(b, writeWaits ? 1 : 0);
    scenario.world.runFor(Duration.ofSeconds(1));

    for (List<Long> times : List.of(headPutNanos, commitNanos)) {
      assertThat(times)
          .filteredOn(nanos -> nanos - times.get(0) < Duration.ofMillis(5).toNanos())
          .hasSize(writeWaits ? 2 : 1);
    }
    assertThat(scenario.readStoredVersion(Scenario.KEY)).isEqualTo(writeWaits ? 2 : 1);
  }
}
