package io.orgledger.cli;

import static io.orgledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.orgledger.emulator.Emulator;
import io.orgledger.emulator.EmulatorOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code bench} on keys with a history, with real replica processes. */
@Timeout(180)
@Tag("slow")
final class BenchDeployTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  @TempDir Path directory;

  @Test
  void overlapsRestartsAndFindsTheirMovesInTheAuditTrail() throws IOException {
    Path resultFile = directory.resolve("result.json");

    JsonNode report =
        runBench(
            "--replicas 4 --keys 100 --key-size-scale 0 --rate 200 --distribution uniform"
                + " --warm-up 0 --scenario rolling-restart --fault-after 0 --fault-duration 0"
                + " --duration 5 --result-file "
                + resultFile);

    List<String> events =
        JSON.readTree(resultFile.toFile()).at("/timeline/events").findValuesAsText("kind");
    // The host decides which replacement is faster. RollingDeployOverlapTest forces the overlap.
    assertThat(events).filteredOn("TERM"::equals).hasSizeGreaterThanOrEqualTo(2);
    int stoppedCount = 0;
    for (String kind : events) {
      stoppedCount += kind.equals("TERM") ? 1 : kind.equals("READY") ? -1 : 0;
      assertThat(stoppedCount).as("replicas being replaced in %s", events).isBetween(0, 2);
    }
    assertThat(stoppedCount).isZero();
    assertThat(report.at("/deploy/drain_moves").asInt()).isPositive();
    assertThat(report.at("/latency_ms/drain_handoff/count").asInt()).isPositive();
    // The filter of a day's request ids has 15 KB, and every move reads it.
    assertThat(report.at("/store_by_directory/pages.GET").asInt()).isPositive();
  }

  @Test
  void verifiesTotalsOfPreloadedMetersInSuccessiveRuns() throws IOException {
    try (var emulator = Emulator.start(new EmulatorOptions(directory, "ledger"))) {
      String flags =
          "--replicas 1 --keys 5 --key-size-scale 0 --request-ids 10 --meters 3 --unbilled-days 2"
              + " --rate 100 --warm-up 0 --duration 1 --store s3://ledger --endpoint "
              + emulator.getEndpoint();

      for (String loadInterface : new String[] {"http", "client"}) {
        JsonNode report = runBench(flags + " --interface " + loadInterface);

        assertThat(report.at("/verification/keys").asInt()).isEqualTo(5);
        assertThat(report.path("result").asText()).isEqualTo("passed");
      }
    }
  }

  @Test
  void reconnectsTheJavaClientAfterAllReplicasAreReplaced() throws IOException {
    JsonNode report =
        runBench(
            "--interface client --replicas 1 --keys 5 --key-size-scale 0 --rate 20 --warm-up 0"
                + " --scenario cold-start --fault-after 1 --duration 3 --retry-timeout 30");

    assertThat(report.at("/counters/failed_writes").asInt(-1)).isZero();
    assertThat(report.at("/counters/round_changes").asInt()).isPositive();
  }

  private static JsonNode runBench(String flags) throws IOException {
    CommandResult result = runCommand("bench --json " + flags);
    assertThat(result.exitCode()).as(result.toString()).isZero();
    return JSON.readTree(result.out());
  }
}
