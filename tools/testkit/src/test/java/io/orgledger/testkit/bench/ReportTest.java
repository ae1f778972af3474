package io.orgledger.testkit.bench;

import static io.orgledger.testkit.load.EpochClock.NANOS_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.testkit.bench.ResourceUsage.Group;
import io.orgledger.testkit.bench.Timeline.Fault;
import io.orgledger.testkit.load.Counter;
import io.orgledger.testkit.load.ExpectedTotals;
import io.orgledger.testkit.load.KeySpace;
import io.orgledger.testkit.load.MeasuredPeriod;
import io.orgledger.testkit.load.Measurements;
import io.orgledger.testkit.load.Series;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReportTest {
  private static final long START_SECOND = 1_000;
  private static final long FAULT_SECOND = 1_004;
  private static final long MILLISECOND = 1_000_000;

  @TempDir Path directory;

  @Test
  void computesFiguresFromMergedResultFiles() throws IOException {
    RunResult run = RunResult.mergeFiles(List.of(writePartition(0), writePartition(1)));

    JsonNode report = Report.createReport(run, null, null);

    assertThat(report.at("/writes/per_second").asLong()).isEqualTo(200);
    assertThat(report.at("/writes/failed").asLong()).isEqualTo(20);
    assertThat(report.at("/writes/failed_in_warm_up").asLong()).isEqualTo(4);
    assertThat(report.at("/latency_ms/write/p50").asDouble()).isCloseTo(50, withinPercentage(1));
    assertThat(report.at("/latency_ms/write/p99").asDouble()).isCloseTo(700, withinPercentage(1));
    assertThat(report.at("/faults/0/first_second_ms/count").asLong()).isEqualTo(200);
    assertThat(report.at("/faults/0/recovery_s").asDouble()).isEqualTo(1);
    // (120 PUT * $5 + 100 GET * $0.40) per million requests, for 2,000 writes.
    assertThat(report.at("/store/dollars_per_million_writes").asDouble()).isEqualTo(0.32);
    assertThat(report.at("/dollars_per_million_writes/heads").asDouble()).isEqualTo(0.06);
    assertThat(report.at("/store_per_moved_key/PUT").asDouble()).isEqualTo(1);
    assertThat(report.at("/store_per_moved_key/GET").asDouble()).isEqualTo(5);
    assertThat(report.at("/store_after_fault/peak_to_steady").asDouble()).isEqualTo(13);
  }

  @Test
  void addsZonalRequestsAndBytesToCost() throws IOException {
    RunResult run = RunResult.mergeFiles(List.of(writePartition(0), writePartition(1)));
    run.usage().addAmount(ResourceUsage.Group.ZONAL_STORE, "PUT", START_SECOND, 2_000);
    run.usage().addAmount(ResourceUsage.Group.ZONAL_STORE, "GET", START_SECOND, 2_000);
    run.usage().addAmount(ResourceUsage.Group.ZONAL_STORE, "bytes_in", START_SECOND, 1L << 30);

    JsonNode report = Report.createReport(run, null, null);

    // $1.13 + $0.03 for a put and a get for each write, and $0.0032 for 2,000 writes.
    assertThat(report.at("/dollars_per_million_writes/zonal").asDouble()).isEqualTo(2.76);
    assertThat(report.at("/store/dollars_per_million_writes").asDouble()).isEqualTo(3.08);
    assertThat(report.at("/zonal_store/PUT").asLong()).isEqualTo(2_000);
  }

  @Test
  void failsIfWritesFailedUnlessTheRunIsAnOverload() throws IOException {
    RunResult run = RunResult.mergeFiles(List.of(writePartition(0), writePartition(1)));

    JsonNode report = Report.createReport(run, null, null);
    long faultNanos = FAULT_SECOND * NANOS_PER_SECOND;
    run.timeline().faults().add(new Fault(Timeline.OVERLOAD, faultNanos, faultNanos));
    JsonNode overloadReport = Report.createReport(run, null, null);

    assertThat(report.path("result").asText()).isEqualTo("failed");
    assertThat(report.at("/problems/0").asText()).startsWith("20 writes");
    assertThat(overloadReport.path("result").asText()).isEqualTo("unverified");
  }

  @Test
  void reportsPartOfThePeriod() throws IOException {
    RunResult run = RunResult.mergeFiles(List.of(writePartition(0), writePartition(1)));

    JsonNode report = Report.createReport(run.selectPeriod(2, 4), null, null);

    assertThat(report.at("/writes/acknowledged").asLong()).isEqualTo(800);
    assertThat(report.path("seconds")).hasSize(4);
    assertThatThrownBy(() -> run.selectPeriod(8, 4)).hasMessageContaining("measured 10 s");
  }

  @Test
  void reportsSealCountOnlyWithReplicaCounters() throws IOException {
    RunResult run = RunResult.mergeFiles(List.of(writePartition(0), writePartition(1)));
    run.usage().addAmount(Group.REPLICA, "orgledger_corrupt_objects_total", START_SECOND, 0);

    JsonNode fullReport = Report.createReport(run, null, null);
    JsonNode periodReport = Report.createReport(run.selectPeriod(2, 4), null, null);

    assertThat(fullReport.at("/replicas/seals").asText()).isEqualTo("0");
    assertThat(periodReport.path("replicas").has("seals")).isFalse();
  }

  @Test
  void refusesToMergeWhenPartitionIsMissingOrRepeated() throws IOException {
    Path first = writePartition(0);
    Path second = writePartition(1);

    assertThatThrownBy(() -> RunResult.mergeFiles(List.of(first))).hasMessageContaining("1/2");
    assertThatThrownBy(() -> RunResult.mergeFiles(List.of(first, second, second)))
        .hasMessageContaining("expected 2 result files");
  }

  @Test
  void mixedKeySizesHaveTheStatedFractionsAndMean() {
    var sizes = new KeySizes(KeySizes.Distribution.MIXED, 1);

    long[] bytes = IntStream.range(0, 200_000).mapToLong(sizes::getSizeBytes).sorted().toArray();

    assertThat(bytes[0]).isGreaterThanOrEqualTo(50_000);
    assertThat(bytes[179_000]).isLessThan(150_000);
    assertThat(bytes[181_000]).isGreaterThan(150_000);
    assertThat(bytes[199_999]).isBetween(19_000_000L, 20_000_000L);
    assertThat(Arrays.stream(bytes).average().orElseThrow())
        .isCloseTo(196_000, withinPercentage(3));
  }

  /**
   * Writes ten seconds of 100 writes, with a fault that moves ten keys and is slow for a second.
   */
  private Path writePartition(int partitionIndex) throws IOException {
    var measurements = new Measurements();
    var usage = new ResourceUsage();
    for (long second = START_SECOND - 2; second < START_SECOND + 10; second++) {
      long latencyNanos = (second == FAULT_SECOND ? 700 : 50) * MILLISECOND;
      for (int index = 0; index < 100; index++) {
        long nanos = second * NANOS_PER_SECOND + index * MILLISECOND * 10;
        for (Series series : List.of(Series.WRITE, Series.ACKNOWLEDGED, Series.HANDOFF)) {
          measurements.recordLatency(series, nanos, latencyNanos);
        }
      }
      measurements.recordLatency(Series.FAILED_WRITE, second * NANOS_PER_SECOND, latencyNanos);
      usage.addAmount(Group.STORE, "PUT", second, second == FAULT_SECOND ? 15 : 5);
    }
    usage.addAmount(Group.STORE, "GET", FAULT_SECOND, 50);
    usage.addAmount(Group.STORE_DIRECTORY, "heads.PUT", FAULT_SECOND, 10);
    usage.addAmount(Group.STORE_DIRECTORY, "heads.GET", FAULT_SECOND, 25);
    measurements.addCount(Counter.ROUND_CHANGES, 10);
    Timeline timeline = Timeline.createEmpty();
    long faultNanos = FAULT_SECOND * NANOS_PER_SECOND;
    timeline.faults().add(new Fault("kill", faultNanos, faultNanos));
    var totals =
        new ExpectedTotals(new KeySpace(2, partitionIndex, 2), "m", new long[1], new long[1]);
    var period = new MeasuredPeriod(START_SECOND, 10, 2);
    Path file = directory.resolve(partitionIndex + ".json");
    new RunResult(
            1,
            period,
            measurements,
            List.of(totals),
            usage,
            timeline,
            new GcSummary(0, 0),
            List.of())
        .writeFile(file);
    return file;
  }
}
