package io.orgledger.testkit.simulation.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.testkit.check.Property;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class SimulationTest {
  private static final int SEED_COUNT = 200;

  @Test
  void keepsEveryPromiseOnFixedSeeds() throws Exception {
    List<Simulation.Result> results = new ArrayList<>();

    SeedRunner.runSeeds(1, SEED_COUNT, 2, results::add);

    assertThat(results)
        .hasSize(SEED_COUNT)
        .filteredOn(result -> result.failure() != null)
        .isEmpty();
    // A cluster that refused everything, or never moved a key, would break no safety promise.
    assertThat(results.stream().mapToLong(Simulation.Result::acknowledgedWriteCount).sum())
        .isGreaterThan(50L * SEED_COUNT);
    assertThat(results.stream().mapToLong(Simulation.Result::roundCount).sum())
        .isGreaterThan(10L * SEED_COUNT);
    for (Property property :
        List.of(Property.BILLING, Property.CHARGES, Property.CREDIT_LIMITS, Property.JOBS)) {
      assertThat(
              results.stream()
                  .mapToLong(result -> result.ledgerCheckCounts().getOrDefault(property, 0L))
                  .sum())
          .as("checks of %s", property)
          .isGreaterThan(SEED_COUNT / 2);
    }
  }

  /** After its faults, this seed draws a latency that would be a one-way partition. */
  @Test
  void injectsNoPartitionAfterFaultsEnd() {
    assertThat(Simulation.run(42008087, null).failure()).isNull();
  }

  /** Under a false view, this seed ends a round early for another engine of the same replica. */
  @Test
  void acceptsEarlyEndBetweenEnginesOfOneReplica() {
    assertThat(Simulation.run(730008152, null).failure()).isNull();
  }

  @Test
  void replaysSeedsExactlyOnOtherThreads() throws Exception {
    List<Simulation.Result> results = new ArrayList<>();
    SeedRunner.runSeeds(1, 20, 2, results::add);

    assertThat(results)
        .allSatisfy(result -> assertThat(Simulation.run(result.seed(), null)).isEqualTo(result))
        .extracting(Simulation.Result::digest)
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 4})
  void tracesSeedWithoutChangingIt(long seed) {
    List<String> trace = new ArrayList<>();

    Simulation.Result traced = Simulation.run(seed, trace::add);

    assertThat(traced).isEqualTo(Simulation.run(seed, null));
    assertThat(trace).anyMatch(line -> line.contains("client receives"));
  }
}
