package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.membership.Member;
import io.orgledger.internal.membership.View;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The rules that apply only above {@link View#LARGE_FLEET_SIZE} replicas. */
class LargeFleetScenarioTest {
  private static final int REPLICA_COUNT = 74;
  private static final int CRASH_COUNT = 7;

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final List<SimulatedReplica> replicas =
      IntStream.range(0, REPLICA_COUNT)
          .mapToObj(index -> scenario.cluster.startReplica("r" + index, "r" + index))
          .toList();

  @BeforeEach
  void waitUntilReady() {
    scenario.waitUntil(() -> replicas.stream().allMatch(SimulatedReplica::isReady));
    scenario.world.runFor(Duration.ofSeconds(2));
  }

  @Test
  void sendsOffersAheadOfRequestsAfterMassFailure() {
    List<SimulatedReplica> crashed = replicas.subList(0, CRASH_COUNT);
    List<String> keys = findKeys(crashed, 700 * CRASH_COUNT);
    writeKeys(keys);

    crashed.forEach(replica -> replica.getProcess().crash());
    // Paced offers would need 1.4 s after the seals.
    scenario.world.runFor(Duration.ofSeconds(1));
    writeKeys(keys);

    assertThat(
            replicas.subList(CRASH_COUNT, REPLICA_COUNT).stream()
                .mapToLong(replica -> replica.getMetric("record_lookups_total"))
                .sum())
        .isLessThan(keys.size() / 100);
    assertThat(scenario.readStoredVersion(keys.get(0))).isEqualTo(2);
  }

  private List<String> findKeys(List<SimulatedReplica> owners, int count) {
    View view =
        new View(
            replicas.stream()
                .map(SimulatedReplica::getAddress)
                .map(name -> new Member(name.hashCode(), name, 1, name, Member.State.JOINED))
                .toList());
    Set<String> names =
        owners.stream().map(SimulatedReplica::getAddress).collect(Collectors.toSet());
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "key-" + index)
        .filter(key -> names.contains(view.findPreferredOwner(View.hashText(key)).name()))
        .limit(count)
        .toList();
  }

  private void writeKeys(List<String> keys) {
    SimulatedReplica entry = replicas.get(REPLICA_COUNT - 1);
    List<Call> calls =
        keys.stream()
            .map(key -> scenario.cluster.submitWrite(entry, scenario.createWrite(key), TIMEOUT))
            .toList();
    calls.forEach(scenario::waitForResponse);
    assertThat(calls).allMatch(Call::isAcknowledged);
  }
}
