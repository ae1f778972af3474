package io.orgledger.testkit.simulation.cluster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.testkit.simulation.swarm.ExportSimulation;
import io.orgledger.testkit.simulation.swarm.ExportSimulation.Export;
import io.orgledger.testkit.simulation.swarm.ExportSimulation.Verdict;
import java.time.Duration;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Exports during transfers between keys, under the faults of random seeds. */
@Tag("slow")
class ExportScenarioTest {
  private static final long SEED_COUNT = Long.getLong("exportSeedCount", 150);

  @Test
  void acceptsOnlyConsistentCuts() {
    Map<Export, Long> counts =
        LongStream.rangeClosed(1, SEED_COUNT)
            .mapToObj(ExportSimulation::run)
            .flatMap(exports -> exports.stream())
            .collect(groupingBy(export -> export, counting()));
    System.out.println(counts);

    assertThat(counts).containsKey(new Export(0, Verdict.REFUSED_INCONSISTENT));
    long refusedCount =
        counts.getOrDefault(new Export(1, Verdict.REFUSED_CONSISTENT), 0L)
            + counts.getOrDefault(new Export(1, Verdict.REFUSED_INCONSISTENT), 0L);
    assertThat(counts.get(new Export(1, Verdict.ACCEPTED)))
        .as("accepted exports behind a barrier")
        .isGreaterThan(4 * refusedCount);
  }

  /** No attempt starts during the export, so only the saved answer shows the transfer. */
  @Test
  void refusesExportWithCompletionButNoCredit() {
    assertThat(LongStream.rangeClosed(1, 5).mapToObj(ExportSimulation::runAcrossCompletion))
        .containsOnly(Verdict.REFUSED_INCONSISTENT);
  }

  /** No answer arrives during a seed, so only the starts of attempts show a transfer. */
  @Test
  void acceptsOnlyConsistentCutsWhileAnswersAreLate() {
    assertThat(
            LongStream.rangeClosed(1, 60)
                .mapToObj(seed -> ExportSimulation.run(seed, Duration.ofMinutes(10)))
                .flatMap(exports -> exports.stream())
                .map(Export::verdict)
                .toList())
        .contains(Verdict.ACCEPTED, Verdict.REFUSED_INCONSISTENT);
  }
}
