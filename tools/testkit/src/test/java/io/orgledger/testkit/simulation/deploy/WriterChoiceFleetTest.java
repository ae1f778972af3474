package io.orgledger.testkit.simulation.deploy;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import io.orgledger.testkit.simulation.deploy.FleetSimulation.Phase;
import io.orgledger.testkit.simulation.deploy.FleetSimulation.WriterFault;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The number of streams, and what a change of their writers costs the other replicas. */
@Tag("slow")
class WriterChoiceFleetTest {
  private static final String ROOT_COUNT = "log_commits_total";

  @Test
  void followsLoadWithinSecondsWithoutOscillation() {
    FleetSimulation simulation = startFleet(/* replicaCount= */ 12, /* writesPerSecond= */ 1200);
    assertStreamCountSettles(simulation, 2);

    simulation.setWritesPerReplicaSecond(100);
    assertStreamCountSettles(simulation, 1);

    simulation.setWritesPerReplicaSecond(1200);
    assertStreamCountSettles(simulation, 2);
    simulation.finish();
  }

  @ParameterizedTest
  @CsvSource({"CRASH, 170, 4", "PAUSE, 250, 25", "PARTITION, 250, 25"})
  void boundsDelayOfOtherReplicasWhenWriterIsLost(
      WriterFault fault, int maxP99Millis, int maxRootsPerReplica) {
    FleetSimulation simulation = startFleet(/* replicaCount= */ 8, /* writesPerSecond= */ 200);
    simulation.runSteadyLoad(Duration.ofSeconds(3));
    long startRootCount = simulation.sumMetric(ROOT_COUNT);

    Phase phase = simulation.runWriterFault(fault);

    assertThat((simulation.sumMetric(ROOT_COUNT) - startRootCount) / 8)
        .as("root commits per replica")
        .isLessThanOrEqualTo(maxRootsPerReplica);
    simulation.finish();
    assertThat(phase.writes().getOtherKeyWrites().getPercentileMillis(99)).isLessThan(maxP99Millis);
  }

  /**
   * A move takes two roots. The 3 s also have up to two periodic ones, or seven for the log of the
   * new writer.
   */
  @Test
  void movesGroupOfDrainingWriterWithoutFallback() {
    FleetSimulation simulation = startFleet(/* replicaCount= */ 8, /* writesPerSecond= */ 200);
    simulation.runSteadyLoad(Duration.ofSeconds(3));
    Map<SimulatedReplica, Long> startRootCounts =
        simulation.getLiveReplicas().stream()
            .collect(toMap(replica -> replica, replica -> replica.getMetric(ROOT_COUNT)));
    long startFallbackCount = simulation.sumMetric("stream_fallbacks_total");

    Phase phase = simulation.runWriterFault(WriterFault.DRAIN);

    List<Long> rootCounts =
        startRootCounts.entrySet().stream()
            .map(entry -> entry.getKey().getMetric(ROOT_COUNT) - entry.getValue())
            .sorted()
            .toList();
    assertThat(rootCounts.subList(0, 7)).allMatch(count -> count <= 2 + 2);
    assertThat(rootCounts.get(7)).isLessThanOrEqualTo(2 + 7);
    assertThat(simulation.sumMetric("stream_fallbacks_total")).isEqualTo(startFallbackCount);
    simulation.finish();
    assertThat(phase.writes().getOtherKeyWrites().getPercentileMillis(99)).isLessThan(130);
  }

  /** With full roots that are not hedged, the mean is about 120 ms. */
  @Test
  void leavesDrainingWriterWithLittleDelay() {
    var settings =
        new FleetSettings(
            6, 500, 1300, Duration.ZERO, /* commitStreamEnabled= */ true, HistorySettings.DEFAULT);
    int seedCount = 4;
    long totalMillis = 0;
    for (int seed = 1; seed <= seedCount; seed++) {
      var simulation = new FleetSimulation(seed, settings, 1);
      simulation.setSlowdown(0.1);
      simulation.runSteadyLoad(Duration.ofSeconds(2 + seed));

      Phase phase = simulation.runWriterFault(WriterFault.DRAIN);
      simulation.finish();
      totalMillis += phase.writes().getOtherKeyWrites().getPercentileMillis(99);
    }

    assertThat(totalMillis / seedCount).as("mean p99 in ms").isLessThan(102);
  }

  /** A read of its root before a put would leave a gap about twice a second. */
  @Test
  void putsSegmentsEvenlyWithoutWritesOfItsOwn() {
    FleetSimulation simulation = startFleet(/* replicaCount= */ 4, /* writesPerSecond= */ 100);
    simulation.setTraffic(new Traffic(Traffic.Entry.HTTP, Traffic.Keys.ONE));
    simulation.runSteadyLoad(Duration.ofSeconds(5));
    SimulatedReplica writer =
        simulation.getLiveReplicas().stream()
            .filter(replica -> replica.getMetric("stream_attachments") > 0)
            .findFirst()
            .orElseThrow();
    long startWriteCount = writer.getMetric("saved_writes_total");
    Map<String, Long> putNanosBySlot = new LinkedHashMap<>();
    simulation
        .getStore()
        .setFaultSelector(
            request -> {
              if (request.isPut("") && ObjectNames.isSlotName(request.name())) {
                putNanosBySlot.putIfAbsent(request.name(), writer.getProcess().getNanos());
              }
              return StoreFault.NONE;
            });

    simulation.runSteadyLoad(Duration.ofSeconds(20));

    List<Long> putNanos = List.copyOf(putNanosBySlot.values());
    long gapCount =
        IntStream.range(1, putNanos.size())
            .filter(index -> putNanos.get(index) - putNanos.get(index - 1) > 32_000_000)
            .count();
    assertThat(writer.getMetric("saved_writes_total")).isEqualTo(startWriteCount);
    assertThat(putNanos).hasSizeGreaterThan(900);
    assertThat(gapCount).as("intervals over 32 ms").isLessThan(10);
    simulation.finish();
  }

  @Test
  void shortensSlotsWhenLoadPaysForThem() {
    FleetSimulation simulation = startFleet(/* replicaCount= */ 8, /* writesPerSecond= */ 900);
    simulation.runSteadyLoad(Duration.ofSeconds(3));

    Phase busy = simulation.runSteadyLoad(Duration.ofSeconds(5));
    simulation.setWritesPerReplicaSecond(200);
    simulation.runSteadyLoad(Duration.ofSeconds(2));
    long startSegmentCount = simulation.sumMetric("stream_segments_total");
    simulation.runSteadyLoad(Duration.ofSeconds(2));

    assertThat(simulation.sumMetric("stream_segments_total") - startSegmentCount)
        .isBetween(95L, 105L);
    simulation.finish();
    assertThat(busy.writes().getAllWrites().getPercentileMillis(99)).isLessThan(85);
  }

  @Test
  void movesGroupAwayFromWriterThatItSaturates() {
    FleetSimulation simulation = startFleet(/* replicaCount= */ 16, /* writesPerSecond= */ 100);
    simulation.runSteadyLoad(Duration.ofSeconds(3));

    simulation.setWriterContention(10);
    simulation.runSteadyLoad(Duration.ofSeconds(6));
    Phase moved = simulation.runSteadyLoad(Duration.ofSeconds(5));

    assertThat(simulation.countStreams()).isEqualTo(1);
    simulation.finish();
    assertThat(moved.writes().getAllWrites().getPercentileMillis(99)).isLessThan(110);
  }

  /** As in a cold start, each replica has a backlog while it writes the stream. */
  @Test
  void mergesStreamsAfterTransientBacklogOfEveryReplica() {
    FleetSimulation simulation = startFleet(/* replicaCount= */ 3, /* writesPerSecond= */ 200);
    simulation.runSteadyLoad(Duration.ofSeconds(3));
    for (int index = 0; index < 3; index++) {
      simulation.setWriterContention(25);
      simulation.runSteadyLoad(Duration.ofSeconds(6));
      simulation.setContention(1);
      simulation.runSteadyLoad(Duration.ofSeconds(1));
    }
    simulation.setWritesPerReplicaSecond(5500);
    simulation.runSteadyLoad(Duration.ofSeconds(3));
    assertThat(simulation.countStreams()).isEqualTo(2);

    simulation.setWritesPerReplicaSecond(200);
    simulation.runSteadyLoad(Duration.ofSeconds(15));

    assertThat(simulation.countStreams()).isEqualTo(1);
    simulation.finish();
  }

  private static void assertStreamCountSettles(FleetSimulation simulation, int expectedCount) {
    simulation.runSteadyLoad(Duration.ofSeconds(4));
    assertThat(simulation.countStreams()).isEqualTo(expectedCount);
    long grantCount = simulation.sumMetric("stream_grants_total");
    long startRootCount = simulation.sumMetric(ROOT_COUNT);

    simulation.runSteadyLoad(Duration.ofSeconds(4));

    assertThat(simulation.countStreams()).isEqualTo(expectedCount);
    assertThat(simulation.sumMetric("stream_grants_total")).isPositive().isEqualTo(grantCount);
    // A log commits a root every 2 s, or every 0.5 s if it is in its own stream.
    assertThat(simulation.sumMetric(ROOT_COUNT) - startRootCount).isLessThanOrEqualTo(2 * 12 + 8);
  }

  private static FleetSimulation startFleet(int replicaCount, int writesPerSecond) {
    var simulation =
        new FleetSimulation(
            1, new FleetSettings(replicaCount, 100, writesPerSecond, Duration.ZERO), 1);
    simulation.setSlowdown(0.25);
    return simulation;
  }
}
