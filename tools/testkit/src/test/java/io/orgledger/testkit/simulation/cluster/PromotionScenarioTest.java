package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.testkit.simulation.swarm.StandbySimulation;
import io.orgledger.testkit.simulation.swarm.StandbySimulation.Result;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Promotions under the faults of random seeds. {@code -DstandbyTrace=true} prints their traces. */
@Tag("slow")
class PromotionScenarioTest {
  private static final long FIRST_SEED = Long.getLong("standbySeed", 1);
  private static final long SEED_COUNT = Long.getLong("standbySeedCount", 16);

  @Test
  void promotesAtConsistentCut() {
    Map<Long, String> failuresBySeed = new ConcurrentSkipListMap<>();
    List<Result> results =
        LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
            .parallel()
            .boxed()
            .<Result>mapMulti(
                (seed, sink) -> {
                  try {
                    sink.accept(
                        StandbySimulation.run(
                            seed, Boolean.getBoolean("standbyTrace") ? System.out::println : null));
                  } catch (RuntimeException | AssertionError e) {
                    failuresBySeed.put(
                        seed, e + " at " + Arrays.stream(e.getStackTrace()).limit(6).toList());
                  }
                })
            .toList();

    assertThat(failuresBySeed).isEmpty();
    assertThat(results)
        .anyMatch(Result::isLossless)
        .anyMatch(result -> result.lostWriteCount() > 0);
  }
}
