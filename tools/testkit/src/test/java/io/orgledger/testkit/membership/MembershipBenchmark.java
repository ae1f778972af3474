package io.orgledger.testkit.membership;

import static io.orgledger.testkit.membership.PartitionKind.PEERS_AND_STORE;
import static io.orgledger.testkit.membership.PartitionKind.PEERS_ONLY;
import static io.orgledger.testkit.membership.PartitionKind.STORE_ONLY;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.testkit.simulation.StoreRequest.Method;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Prints the simulated figures of journal/measurements/features.md. It runs only when named with
 * -Dtest.
 */
class MembershipBenchmark {
  private static final int STEADY_SECONDS = 20;

  @ParameterizedTest
  @ValueSource(ints = {3, 16})
  void measureDetectionTimes(int replicaCount) {
    measureDetection(replicaCount, 1, "kill", fleet -> fleet.get(0).process.crash());
    measureDetection(replicaCount, 1, "pause", fleet -> fleet.get(0).process.pause());
    for (PartitionKind kind : List.of(PEERS_ONLY, STORE_ONLY, PEERS_AND_STORE)) {
      for (int faultyCount :
          IntStream.of(1, 2, (replicaCount - 1) / 2)
              .filter(count -> 2 * count < replicaCount)
              .distinct()
              .toArray()) {
        measureDetection(
            replicaCount,
            faultyCount,
            kind.name(),
            fleet ->
                kind.injectFault(fleet.world, fleet.getAddresses(0, replicaCount), faultyCount));
      }
    }
  }

  private static void measureDetection(
      int replicaCount, int faultyCount, String faultName, Consumer<Fleet> fault) {
    long[] millis = new long[500];
    long sealCount = 0;
    for (int index = 0; index < millis.length; index++) {
      Fleet fleet = Fleet.start(2L * index + 1, replicaCount);
      fault.accept(fleet);
      millis[index] = fleet.waitUntilFirstAreSealed(faultyCount);
      fleet.runForMillis(1000);
      sealCount += fleet.getSealCount();
    }
    Arrays.sort(millis);
    System.out.printf(
        "%d of %d replicas, %s: p50 %d ms, p99 %d ms, max %d ms, %d seals counted in 500 runs%n",
        faultyCount, replicaCount, faultName, millis[250], millis[495], millis[499], sealCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 1000})
  void measureLargeFleet(int replicaCount) {
    Fleet fleet = new Fleet(1);
    measureStep(fleet, "start of " + replicaCount, () -> fleet.startReplicas(replicaCount));
    fleet.warmUp();
    measureStep(fleet, STEADY_SECONDS + " s idle", () -> fleet.runForMillis(STEADY_SECONDS * 1000));
    measureStep(fleet, "join", () -> fleet.startReplicas(1));
    measureStep(fleet, "kill", () -> fleet.get(0).process.crash());
    measureStep(fleet, "power loss", () -> fleet.get(1).process.powerOff());
    measureStep(
        fleet,
        "power loss of a third",
        () -> fleet.replicas.subList(2, replicaCount / 3).forEach(r -> r.process.powerOff()));
    measureStep(
        fleet,
        "cold start under new names",
        () -> {
          fleet.replicas.forEach(replica -> replica.process.powerOff());
          fleet.startReplicas(replicaCount);
        });
    assertThat(fleet.sumMetrics("fences_total")).isZero();
  }

  private static void measureStep(Fleet fleet, String stepName, Runnable step) {
    long[] requestCounts = getRequestCounts(fleet);
    long[] messageTotals = new long[2];
    fleet
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              messageTotals[0]++;
              messageTotals[1] += message.getSerializedSize();
              return false;
            });
    long startNanos = fleet.world.getNanos();
    step.run();
    fleet.waitUntilConverged();
    long[] laterCounts = getRequestCounts(fleet);
    Arrays.setAll(requestCounts, index -> laterCounts[index] - requestCounts[index]);
    System.out.printf(
        "%s: converged after %d ms, %d messages, %d KB, %s = %s%n",
        stepName,
        (fleet.world.getNanos() - startNanos) / 1_000_000,
        messageTotals[0],
        messageTotals[1] / 1000,
        Arrays.toString(Method.values()),
        Arrays.toString(requestCounts));
    fleet.runForMillis(3000);
  }

  private static long[] getRequestCounts(Fleet fleet) {
    return Arrays.stream(Method.values())
        .mapToLong(fleet.world.getStore()::getRequestCount)
        .toArray();
  }
}
