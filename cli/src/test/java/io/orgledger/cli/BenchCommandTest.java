package io.orgledger.cli;

import static io.orgledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.orgledger.cli.tools.BenchCommand;
import io.orgledger.emulator.Emulator;
import io.orgledger.emulator.EmulatorOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Runs {@code bench} with real replica processes. */
@Timeout(180)
@Tag("slow")
final class BenchCommandTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  @TempDir Path directory;

  @Test
  void reportsJobLatenessAndFailsForJobsThatHaveNotRun() throws IOException {
    // Only the job of the first key is due before the end.
    CommandResult result =
        runCommand(
            "bench --replicas 1 --keys 5 --key-size-scale 0.1 --rate 10 --latency none --warm-up 4"
                + " --fault-after 0 --duration 2 --job-window 5h --json");

    assertThat(result.exitCode()).as(result.toString()).isEqualTo(1);
    JsonNode report = JSON.readTree(result.out());
    assertThat(report.at("/latency_ms/job_lateness/count").asInt()).isEqualTo(1);
    assertThat(report.at("/problems/0").asText()).startsWith("4 jobs had not run");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void movesKeysOfReplicaThatIsCutOffFromPeers() throws IOException {
    CommandResult result =
        runCommand(
            "bench --keys 60 --key-size-scale 0.1 --rate 100 --distribution uniform --warm-up 2"
                + " --scenario partition-peers --fault-after 0 --fault-duration 5 --duration 6 --json");

    assertThat(result.exitCode()).as(result.toString()).isZero();
    JsonNode report = JSON.readTree(result.out());
    assertThat(report.at("/faults/0/name").asText()).isEqualTo("partition");
    assertThat(report.at("/counters/round_changes").asInt()).isPositive();
    assertThat(report.at("/membership_per_replica_second/bytes").asDouble()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "client"})
  void verifiesDebitsAndCountsTheirDuplicates(String interfaceName) throws IOException {
    CommandResult result =
        runCommand(
            "bench --replicas 1 --keys 5 --key-size-scale 0.1 --rate 100 --warm-up 0 --duration 1"
                + " --latency none --debits --duplicates 0.3 --json --interface "
                + interfaceName);

    assertThat(result.exitCode()).as(result.toString()).isZero();
    JsonNode report = JSON.readTree(result.out());
    assertThat(report.at("/counters/duplicate_answers").asInt()).isPositive();
    assertThat(report.at("/verification/keys").asInt()).isEqualTo(5);
  }

  @Test
  void savesWritesInZonalEmulatorsWhileOneIsDown() throws IOException {
    CommandResult result =
        runCommand(
            "bench --zonal --replicas 1 --keys 5 --key-size-scale 0.1 --rate 50 --warm-up 3"
                + " --scenario zonal-outage --fault-after 0 --fault-duration 2 --duration 3 --json");

    assertThat(result.exitCode()).as(result.toString()).isZero();
    JsonNode report = JSON.readTree(result.out());
    assertThat(report.at("/faults/0/name").asText()).isEqualTo("zonal-outage");
    assertThat(report.at("/zonal_store/PUT").asInt()).isGreaterThan(50);
    assertThat(
            report
                .path("replica_counters")
                .path("orgledger_zonal_store_requests_total{method=\"PUT\"}")
                .asInt())
        .isPositive();
    assertThat(report.at("/store_by_directory").has("logs/slot.PUT")).isFalse();
  }

  @Test
  void reachesEmulatorOverTlsWithS3Limits() throws IOException {
    CommandResult result =
        runCommand(
            "bench --replicas 1 --keys 5 --key-size-scale 0.1 --rate 20 --warm-up 0 --duration 1"
                + " --s3-limits --data-dir "
                + directory);

    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(directory.resolve("logs/replica-0.log")).content().contains("https://127.0.0.1:");
  }

  @Test
  void readsStartFileOnlyWhenStartTimeIsNeeded() throws IOException {
    var bench = new BenchCommand();
    Path startFile = directory.resolve("start");
    new CommandLine(bench)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .parseArgs("--start-file=" + startFile);
    var source = bench.workload.traffic.createStartTimeSource();

    Files.writeString(startFile, "2027-01-07T13:00:00+01:00\n");

    assertThat(source.getStartTime(message -> {})).isEqualTo("2027-01-07T12:00:00Z");
  }

  @Test
  void passesOnFlagsThatBenchAlsoHas() {
    var bench = new BenchCommand();

    new CommandLine(bench)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .parseArgs("--replica-flag=--warm-up", "--replica-flag", "--api-token=a", "--keys=7");

    assertThat(bench.cluster.replicaFlags).containsExactly("--warm-up", "--api-token=a");
    assertThat(bench.keys.keyCount).isEqualTo(7);
  }

  @Test
  void verifiesTotalsAfterKillAndFailsWhenOneTotalDiffers() throws IOException {
    try (var emulator = Emulator.start(new EmulatorOptions(directory.resolve("store"), "ledger"))) {
      String store = " --store s3://ledger/bench --endpoint " + emulator.getEndpoint();
      Path resultFile = directory.resolve("result.json");
      CommandResult load =
          runCommand(
              "bench --replicas 2 --keys 40 --key-size-scale 0.1 --rate 100 --batch 5 --warm-up 0"
                  + " --scenario kill --fault-after 1 --duration 3 --result-file "
                  + resultFile
                  + store);
      assertThat(load.exitCode()).as(load.toString()).isZero();

      CommandResult verified = runCommand("bench report --json " + resultFile + store);

      assertThat(verified.exitCode()).as(verified.toString()).isZero();
      JsonNode report = JSON.readTree(verified.out());
      assertThat(report.at("/verification/keys").asInt()).isEqualTo(40);
      assertThat(report.at("/counters/failed_writes").asInt(-1)).isZero();
      assertThat(report.at("/counters/round_changes").asInt()).isPositive();
      assertThat(report.at("/store/PUT").asInt()).isPositive();

      JsonNode result = JSON.readTree(resultFile.toFile());
      var totals = (ArrayNode) result.at("/expectedTotals/0/acknowledged");
      totals.set(7, totals.get(7).asLong() + 1);
      JSON.writeValue(resultFile.toFile(), result);

      CommandResult failed = runCommand("bench report " + resultFile + store);

      assertThat(failed.exitCode()).isEqualTo(1);
      assertThat(failed.out()).contains("wrong_keys=1", "org-7: expected");
    }
  }
}
