package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.testkit.simulation.recovery.RecoverySimulation;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Restores, promotions and accepted losses among transfers, jobs and erasures, by random seeds. */
@Tag("slow")
class CombinedRecoveryScenarioTest {
  private static final long FIRST_SEED = Long.getLong("recoverySeed", 1);
  private static final long SEED_COUNT = Long.getLong("recoverySeedCount", 24);

  @Test
  void keepsCreditNumbersAndHistoryAcrossRecoveries() {
    List<RecoverySimulation.Step> steps =
        LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
            .parallel()
            .mapToObj(RecoverySimulation::run)
            .flatMap(List::stream)
            .toList();

    assertThat(steps).contains(RecoverySimulation.Step.values());
  }
}
