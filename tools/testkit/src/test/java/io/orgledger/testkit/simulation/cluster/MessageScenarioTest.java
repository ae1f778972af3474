package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.testkit.simulation.swarm.MessageSimulation;
import io.orgledger.testkit.simulation.swarm.MessageSimulation.Result;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Transfers under the faults of random seeds. {@code -DmessageTrace=true} prints their traces. */
@Tag("slow")
class MessageScenarioTest {
  private static final long FIRST_SEED = Long.getLong("messageSeed", 1);
  private static final long SEED_COUNT = Long.getLong("messageSeedCount", 30);

  @Test
  void conservesSumOfTransfers() {
    List<Result> results = new ArrayList<>();
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      try {
        results.add(
            MessageSimulation.run(
                seed, Boolean.getBoolean("messageTrace") ? System.out::println : null));
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed + ": " + e, e);
      }
    }

    assertThat(results)
        .anyMatch(result -> result.completedCount() > 0 && result.refundedCount() > 0)
        .anyMatch(result -> result.erasureCount() > 0)
        .anyMatch(result -> result.restoreCount() > 0)
        .anyMatch(result -> result.exportedPendingCount() > 0)
        .anyMatch(result -> result.promotedPendingCount() > 0);
  }
}
