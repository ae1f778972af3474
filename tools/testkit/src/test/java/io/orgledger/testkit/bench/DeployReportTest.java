package io.orgledger.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.testkit.bench.TotalsVerifier.Verification;
import io.orgledger.testkit.load.ExpectedTotals;
import io.orgledger.testkit.load.HandoffWrites.HandoffWrite;
import io.orgledger.testkit.load.KeySpace;
import io.orgledger.testkit.load.MeasuredPeriod;
import io.orgledger.testkit.load.Measurements;
import io.orgledger.testkit.load.Series;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reports a run of 10 keys from second 1,000 to 1,030, from a result file and a machine log. */
final class DeployReportTest {
  private static final long MILLISECOND = 1_000_000;

  /** Replica a restarts, and the drain of b overlaps its join. Replica c is killed. */
  private static final String DEPLOY =
      """
      900 start c
      903 ready c
      1005 term a
      1009 exit a
      1009 start a
      1011 term b
      1012 ready a
      1016.5 exit b
      1020 kill c
      1006 move 1 a c
      1015 move 1 c a
      1013 move 2 b a
      1021 move 3 c a
      """;

  @TempDir Path directory;
  private final Measurements measurements = new Measurements();

  @Test
  void attributesEachWriteToTheLatestMoveOfItsKey() throws IOException {
    addWrite(1, 1_006_500, 100, 1_006_600, /* isBracketed= */ true);
    addWrite(1, 1_015_500, 200, 1_015_700, /* isBracketed= */ true);
    // A drain's key that goes to a joiner, and a dead replica's key that does.
    addWrite(2, 1_018_000, 300, 1_018_300, /* isBracketed= */ false);
    addWrite(3, 1_020_900, 400, 1_021_300, /* isBracketed= */ false);

    JsonNode report = createReport(DEPLOY);

    assertLatency(report, "drain_bracketed_handoff", 1, 100);
    assertLatency(report, "drain_handoff", 2, 300);
    assertLatency(report, "join_bracketed_handoff", 1, 200);
    assertLatency(report, "join_handoff", 1, 200);
    assertLatency(report, "other_handoff", 1, 400);
    assertThat(report.at("/deploy/drain_moves").asInt()).isEqualTo(2);
    assertThat(report.at("/deploy/join_moves").asInt()).isEqualTo(1);
    assertThat(report.at("/deploy/other_moves").asInt()).isEqualTo(1);
    assertThat(report.at("/deploy/blocked_writes").asInt(-1)).isZero();
  }

  @Test
  void countsAsBlockedOnlyWritesSentBeforeTheTakeoverAndAnsweredAtTheNewRound() throws IOException {
    addWrite(1, 1_005_800, 100, 1_006_100, /* isBracketed= */ true);
    addWrite(1, 1_005_950, 150, 1_006_100, /* isBracketed= */ true);
    addWrite(1, 1_006_010, 170, 1_006_100, /* isBracketed= */ true);

    JsonNode report = createReport(DEPLOY);

    assertThat(report.at("/deploy/blocked_writes").asInt()).isEqualTo(1);
    assertLatency(report, "blocked_write", 1, 150);
  }

  @Test
  void reportsRestartsAndFaultsAndWarnsOfTooFewRestarts() throws IOException {
    JsonNode report = createReport(DEPLOY);

    assertThat(report.at("/replicas/replaced").asInt()).isEqualTo(2);
    assertThat(report.at("/replicas/max_drain_ms").asInt()).isEqualTo(5_500);
    assertThat(report.at("/replicas/max_start_ms").asInt()).isEqualTo(3_000);
    assertThat(report.path("faults").findValuesAsText("name")).containsExactly("kill", "deploy");
    assertThat(report.path("faults").findValuesAsText("at_s")).containsExactly("20.0", "5.0");
    assertThat(report.at("/warnings/0").asText()).contains("needs 30 restarts", "got 2 and 0");
  }

  @Test
  void reportsCpuOfEachMachineAndWarnsOfBusyEmulator() throws IOException {
    JsonNode report =
        createReport(
            """
            1000.002 cpu store/x cpu  500 0 500 500 0 0 0 0 0 0
            1001.002 cpu store/x cpu  560 0 520 500 0 0 10 10 0 0
            1002.002 cpu store/x cpu  630 0 530 515 5 0 10 10 0 0
            """);

    JsonNode machine = report.path("machines").path("store/x");
    assertThat(machine.path("busy_percent").asInt()).isEqualTo(90);
    assertThat(machine.path("steal_percent").asInt()).isEqualTo(5);
    assertThat(machine.path("busy_percent_by_second").toString()).startsWith("[100,80,null");
    assertThat(report.at("/machine_roles/store/max_busy_percent").asInt()).isEqualTo(90);
    assertThat(report.at("/warnings/0").asText()).contains("store/x", "90% busy");
  }

  @Test
  void reportsEachPhaseUntilItsLastReplica() throws IOException {
    JsonNode phases = createReport(DEPLOY + "1023.5 move 4 c b\n").path("phases");

    assertThat(phases.valueStream().map(DeployReportTest::describePhase))
        .containsExactly(
            "first_start 3000 3000 c",
            "start 3000 3000 a",
            "join 3000 3000 a",
            "drain 4000 5500 b",
            "kill_at_20s 1000 3500 b");
  }

  @Test
  void averagesStagesOfSameWritesAndNamesSlowReplica() throws IOException {
    JsonNode period =
        createReport(
                """
                990 start b
                1000 stages forward key_wait segment_put
                1001.1 write a a c org-1 198 1000 0 30000
                1001.2 write a b c org-2 1 300000 0 20000
                1001.3 write c b - org-3 1 100000 60000 40000
                1002 process b uptime_ms=1000 cpu_ms=900 saved_writes=50
                1001 cpu replica/x cpu 0 0 0 0 0 0 0 0
                1002 cpu replica/x cpu 30 0 10 15 0 0 5 40
                """)
            .at("/periods/0");

    assertThat(period.at("/stages_ms/typical/mean").asDouble()).isEqualTo(31);
    assertThat(period.at("/stages_ms/slowest").toString().replace("\"", ""))
        .isEqualTo("{writes:2,min:200.0,mean:260.0,forward:200.0,key_wait:30.0,segment_put:30.0}");
    assertThat(period.at("/stages_ms/key_wait_typical/key_wait").asDouble()).isEqualTo(60);
    assertThat(period.at("/slowest_by/holder").toString().replace("\"", ""))
        .isEqualTo(
            "[{name:b,percent:100,"
                + "machine:{user:30.0,system:10.0,softirq:5.0,io_wait:0.0,steal:40.0,idle:15.0},"
                + "process:{cpu_percent:90.0,saved_writes:50.0}}]");
  }

  private static String describePhase(JsonNode phase) {
    return Stream.of("/name", "/p50_ms", "/max_ms", "/last/0/name")
        .map(field -> phase.at(field).asText())
        .collect(Collectors.joining(" "));
  }

  @Test
  void passesOnlyIfMachinesVerifiedAllKeys() throws IOException {
    measurements.recordLatency(Series.ACKNOWLEDGED, 1_001_000 * MILLISECOND, MILLISECOND);

    assertThat(getResult("1 verified 6 0 0\n1 verified 4 0 1")).isEqualTo("passed");
    assertThat(getResult("1 verified 6 0 0")).isEqualTo("unverified");
    assertThat(getResult("1 verified 6 1 0\n1 verified 4 0 0")).isEqualTo("failed");
    assertThat(getResult("1 verified 10 0 0\n1 problem a exited by itself")).isEqualTo("failed");
  }

  @Test
  void namesInvalidLineOfMachineLog() {
    assertThatThrownBy(() -> createReport("1005 reboot a"))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("'1005 reboot a'");
  }

  private void addWrite(
      int keyIndex,
      long scheduledMillis,
      long latencyMillis,
      long changeMillis,
      boolean isBracketed) {
    long scheduledNanos = scheduledMillis * MILLISECOND;
    long answerNanos = scheduledNanos + latencyMillis * MILLISECOND;
    measurements
        .getHandoffWrites()
        .add(
            new HandoffWrite(
                keyIndex, scheduledNanos, answerNanos, changeMillis * MILLISECOND, isBracketed));
  }

  private String getResult(String machineLog) throws IOException {
    return createReport(machineLog).path("result").asText();
  }

  private JsonNode createReport(String machineLog) throws IOException {
    Path resultFile = directory.resolve("part.json");
    var totals = new ExpectedTotals(new KeySpace(10, 0, 1), "m", new long[10], new long[10]);
    new RunResult(
            1,
            new MeasuredPeriod(1_000, 30, 10),
            measurements,
            List.of(totals),
            new ResourceUsage(),
            Timeline.createEmpty(),
            new GcSummary(0, 0),
            List.of())
        .writeFile(resultFile);
    RunResult run = RunResult.mergeFiles(List.of(resultFile));
    Path logFile = Files.writeString(directory.resolve("machine.txt"), machineLog);
    Verification verification = MachineLog.readFiles(List.of(logFile), run);
    return Report.createReport(run, verification, null);
  }

  private static void assertLatency(JsonNode report, String name, int count, double maxMillis) {
    JsonNode latency = report.path("latency_ms").path(name);
    assertThat(latency.path("count").asInt()).as(name).isEqualTo(count);
    assertThat(latency.path("max").asDouble()).as(name).isCloseTo(maxMillis, withinPercentage(1));
  }
}
