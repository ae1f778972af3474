package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.MemoryBudget;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** More logs are sealed at once than a successor reads directly. */
class MassFailureScenarioTest {
  private static final int REPLICA_COUNT = 20;
  private static final int SURVIVOR_COUNT = 6;
  private static final int KEY_COUNT = 200;

  private final Scenario scenario = new Scenario(ClusterSettings.TINY);
  private final List<SimulatedReplica> replicas =
      IntStream.range(0, REPLICA_COUNT).mapToObj(i -> scenario.startReplica("r" + i)).toList();
  private final List<SimulatedReplica> survivors = replicas.subList(0, SURVIVOR_COUNT);

  @Test
  void getsRecordsFromRecoverers() {
    crashUnderLoad();

    assertThat(sumMetric("late_offers_total")).isZero();
  }

  @Test
  void readsLogItselfIfRecovererIsSilent() {
    scenario
        .world
        .getNetwork()
        .setDropFilter((source, target, message) -> message.getOwnership().getOffersCount() > 0);

    crashUnderLoad();

    assertThat(sumMetric("late_offers_total")).isPositive();
  }

  @Test
  void readsLogItselfWithoutMemoryForOfferedRecords() {
    for (SimulatedReplica survivor : survivors) {
      MemoryBudget memory = survivor.getMemoryBudget();
      memory
          .getAccount("takeovers", MemoryBudget.Priority.LOAD)
          .createReservation()
          .resize(memory.getWorkLimitBytes() / 2);
    }

    crashUnderLoad();

    assertThat(sumMetric("late_offers_total")).isPositive();
  }

  private void crashUnderLoad() {
    for (int pass = 0; pass < 3; pass++) {
      writeEveryKey();
    }
    replicas.subList(SURVIVOR_COUNT, REPLICA_COUNT).forEach(dead -> dead.getProcess().crash());
    writeEveryKey();

    assertThat(callEveryKey(scenario.cluster::submitStoreRead))
        .allMatch(read -> read.getResponse().getVersion() == 4);
  }

  private void writeEveryKey() {
    assertThat(
            callEveryKey(
                key ->
                    scenario.cluster.submitWrite(
                        survivors.get(0), scenario.createWrite(key), TIMEOUT)))
        .allMatch(Call::isAcknowledged);
  }

  private List<Call> callEveryKey(Function<String, Call> submitCall) {
    List<Call> calls =
        IntStream.range(0, KEY_COUNT).mapToObj(index -> submitCall.apply("key-" + index)).toList();
    calls.forEach(scenario::waitForResponse);
    return calls;
  }

  private long sumMetric(String name) {
    return survivors.stream().mapToLong(replica -> replica.getMetric(name)).sum();
  }
}
