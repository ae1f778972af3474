package io.orgledger.testkit.bench;

import static io.orgledger.testkit.bench.ReportFields.getFieldName;
import static io.orgledger.testkit.bench.ReportFields.getMillis;
import static io.orgledger.testkit.bench.ReportFields.putPercentiles;
import static io.orgledger.testkit.bench.ReportFields.putRatio;
import static io.orgledger.testkit.load.EpochClock.NANOS_PER_SECOND;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.api.StorePrices;
import io.orgledger.testkit.bench.ResourceUsage.Group;
import io.orgledger.testkit.bench.Timeline.Fault;
import io.orgledger.testkit.bench.TotalsVerifier.Verification;
import io.orgledger.testkit.load.Counter;
import io.orgledger.testkit.load.Series;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Computes the figures of a run as a JSON document. {@code benchmarks/README.md} defines them. */
public final class Report {
  private static final List<String> REQUEST_KINDS = List.of("PUT", "GET", "HEAD", "LIST", "DELETE");
  private static final int RECOVERED_SECOND_COUNT = 3;
  private static final int RECOVERED_P99_FACTOR = 2;
  private static final double MAX_GENERATOR_LAG_MILLIS = 20;

  private final RunResult run;
  private final long startSecond;
  private final long endSecond;
  private final long writeCount;
  private final ObjectNode root = JsonNodeFactory.instance.objectNode();

  private Report(RunResult run) {
    this.run = run;
    startSecond = run.period().startEpochSecond();
    endSecond = run.period().getEndEpochSecond();
    writeCount = getHistogram(Series.ACKNOWLEDGED, startSecond, endSecond).getTotalCount();
  }

  /**
   * Returns the report. {@code verification} is null if the totals were not verified, and {@code
   * jobs} if the run had none.
   */
  public static ObjectNode createReport(
      RunResult run, @Nullable Verification verification, JobLoad.@Nullable Lateness jobs) {
    Report report = new Report(run);
    report.addThroughput();
    report.addLatencies();
    if (jobs != null) {
      report.addJobLatencies(jobs);
    }
    report.addCpu();
    report.addReplicas();
    report.addMembership();
    report.addStore();
    report.addFaults();
    report.addSeconds();
    report.addWarnings();
    DeployReport.addFigures(run, report.root);
    MachineCpu.addFigures(run.usage(), run.period(), report.root);
    GeneratorReport.addFigures(run, report.root);
    PeriodReport.addFigures(run, report.root);
    report.addVerdict(verification, jobs);
    return report.root;
  }

  private void addThroughput() {
    root.putObject("run")
        .put("start", Instant.ofEpochSecond(startSecond).toString())
        .put("duration_s", endSecond - startSecond)
        .put("seed", run.seed());
    root.putObject("writes")
        .put("acknowledged", writeCount)
        .put("per_second", writeCount / (endSecond - startSecond))
        .put("failed", getHistogram(Series.FAILED_WRITE, startSecond, endSecond).getTotalCount())
        .put(
            "failed_in_warm_up", getHistogram(Series.FAILED_WRITE, 0, startSecond).getTotalCount());
    ObjectNode counters = root.putObject("counters");
    for (Counter counter : Counter.values()) {
      counters.put(getFieldName(counter), run.measurements().getCount(counter));
    }
  }

  private void addLatencies() {
    ObjectNode latencies = root.putObject("latency_ms");
    for (Series series : Series.values()) {
      Histogram histogram = getHistogram(series, startSecond, endSecond);
      if (histogram.getTotalCount() > 0 && series != Series.ACKNOWLEDGED) {
        putPercentiles(latencies.putObject(getFieldName(series)), histogram);
      }
    }
    long faultSecond = getFirstFaultSecond();
    if (faultSecond > startSecond && faultSecond < endSecond) {
      putPercentiles(
          latencies.putObject("write_before_fault"),
          getHistogram(Series.WRITE, startSecond, faultSecond));
      putPercentiles(
          latencies.putObject("write_after_fault"),
          getHistogram(Series.WRITE, faultSecond, endSecond));
    }
  }

  private void addJobLatencies(JobLoad.Lateness jobs) {
    ObjectNode latencies = root.withObjectProperty("latency_ms");
    Histogram writes =
        run.measurements().getHistogram(Series.WRITE, jobs.firstDueNanos(), jobs.lastRunNanos());
    putPercentiles(latencies.putObject("write_during_jobs"), writes);
    // Whole seconds, like the intervals of Series.WRITE.
    Histogram handoffs =
        getHistogram(
            Series.HANDOFF,
            jobs.firstDueNanos() / NANOS_PER_SECOND,
            (jobs.lastRunNanos() - 1) / NANOS_PER_SECOND + 1);
    if (writes.getTotalCount() > 0 && handoffs.getTotalCount() > 0) {
      writes.subtract(handoffs);
      putPercentiles(latencies.putObject("non_handoff_during_jobs"), writes);
    }
    putPercentiles(latencies.putObject("job_lateness"), jobs.allKeys());
    if (jobs.movedKeys().getTotalCount() > 0) {
      putPercentiles(latencies.putObject("moved_job_lateness"), jobs.movedKeys());
    }
  }

  private void addCpu() {
    Map<String, Long> micros = run.usage().getSums(Group.CPU, startSecond, endSecond);
    // Given replicas are not child processes, and report their own CPU time.
    Long reportedSeconds =
        run.usage()
            .getSums(Group.REPLICA, startSecond, endSecond)
            .get("orgledger_process_cpu_seconds_total");
    if (reportedSeconds != null) {
      micros.putIfAbsent(ResourceMonitor.REPLICA_CPU, reportedSeconds * 1_000_000);
    }
    ObjectNode cpu = root.putObject("cpu");
    micros.forEach((name, amount) -> putRatio(cpu, name + "_us_per_write", amount, writeCount));
    if (micros.containsKey(ResourceMonitor.STORE_CPU)) {
      long serverMicros =
          micros.get(ResourceMonitor.STORE_CPU)
              + micros.getOrDefault(ResourceMonitor.REPLICA_CPU, 0L);
      putRatio(cpu, "server_cores", serverMicros / 1e6, endSecond - startSecond);
      putRatio(cpu, "writes_per_server_cpu_second", writeCount * 1e6, serverMicros);
    }
  }

  private void addReplicas() {
    ObjectNode replicas = root.putObject("replicas");
    if (run.gc().peakHeapMegabytes() > 0) {
      replicas.put("peak_heap_after_gc_mb", run.gc().peakHeapMegabytes());
      replicas.put("max_gc_pause_ms", run.gc().maxPauseMillis());
    }
    long sealCount = 0;
    Map<String, Long> counts = run.usage().getSums(Group.REPLICA, startSecond - 1, endSecond);
    for (var series : counts.entrySet()) {
      sealCount += series.getKey().startsWith("orgledger_seals_total") ? series.getValue() : 0;
    }
    if (!counts.isEmpty()) {
      replicas.put("seals", sealCount);
    }
    run.usage()
        .getSums(Group.REPLICA, startSecond, endSecond)
        .forEach(root.putObject("replica_counters")::put);
  }

  private void addMembership() {
    Map<String, Long> counts = run.usage().getSums(Group.REPLICA, startSecond, endSecond);
    long replicaSeconds = counts.getOrDefault("orgledger_process_uptime_seconds_total", 0L);
    ObjectNode rates = root.putObject("membership_per_replica_second");
    for (String unit : List.of("messages", "bytes")) {
      long count = counts.getOrDefault("orgledger_membership_" + unit + "_sent_total", 0L);
      putRatio(rates, unit, count, replicaSeconds);
    }
  }

  private void addStore() {
    Map<String, Long> counts = run.usage().getSums(Group.STORE, startSecond, endSecond);
    if (counts.isEmpty()) {
      return;
    }
    ObjectNode store = root.putObject("store");
    counts.forEach(store::put);
    Map<String, Long> byDirectory =
        run.usage().getSums(Group.STORE_DIRECTORY, startSecond, endSecond);
    byDirectory.values().removeIf(count -> count == 0);
    byDirectory.forEach(root.putObject("store_by_directory")::put);
    putCost(store, "dollars_per_million_writes", endSecond);
    addCostsByDirectory(byDirectory);
    Map<String, Long> zonalCounts = run.usage().getSums(Group.ZONAL_STORE, startSecond, endSecond);
    if (!zonalCounts.isEmpty()) {
      zonalCounts.forEach(root.putObject("zonal_store")::put);
      ObjectNode costs = root.withObjectProperty("dollars_per_million_writes");
      putRatio(costs, "zonal", computeZonalMicrodollars(endSecond), writeCount);
    }
    long faultSecond = getFirstFaultSecond();
    long steadySeconds = faultSecond - startSecond;
    if (faultSecond == endSecond || steadySeconds <= 0) {
      return;
    }
    long peakCount = 0;
    for (long second = faultSecond; second < endSecond; second++) {
      peakCount = Math.max(peakCount, countStoreRequests(second, second + 1));
    }
    ObjectNode afterFault = root.putObject("store_after_fault");
    long steadyCount = countStoreRequests(startSecond, faultSecond);
    putRatio(afterFault, "steady_per_second", steadyCount, steadySeconds);
    putCost(afterFault, "steady_dollars_per_million_writes", faultSecond);
    afterFault.put("peak_second", peakCount);
    putRatio(afterFault, "peak_to_steady", peakCount * steadySeconds, steadyCount);
    addRequestsPerMovedKey(Group.STORE, faultSecond);
    addRequestsPerMovedKey(Group.STORE_DIRECTORY, faultSecond);
  }

  /** {@code counts} has names such as {@code logs/root.PUT}. */
  private void addCostsByDirectory(Map<String, Long> counts) {
    Map<String, Double> microdollars = new TreeMap<>();
    counts.forEach(
        (series, count) -> {
          int dotIndex = series.lastIndexOf('.');
          microdollars.merge(
              dotIndex == 0 ? "top_level" : series.substring(0, dotIndex),
              count * StorePrices.getDollarsPerMillion(series.substring(dotIndex + 1)),
              Double::sum);
        });
    ObjectNode node = root.putObject("dollars_per_million_writes");
    long writeCount = getHistogram(Series.ACKNOWLEDGED, startSecond, endSecond).getTotalCount();
    microdollars.forEach((directory, amount) -> putRatio(node, directory, amount, writeCount));
  }

  /** Adds the cost from the start of the period to {@code toSecond}. */
  private void putCost(ObjectNode node, String name, long toSecond) {
    Map<String, Long> counts = run.usage().getSums(Group.STORE, startSecond, toSecond);
    double microdollars = computeZonalMicrodollars(toSecond);
    for (String kind : REQUEST_KINDS) {
      microdollars += StorePrices.getDollarsPerMillion(kind) * counts.getOrDefault(kind, 0L);
    }
    putRatio(
        node,
        name,
        microdollars,
        getHistogram(Series.ACKNOWLEDGED, startSecond, toSecond).getTotalCount());
  }

  private double computeZonalMicrodollars(long toSecond) {
    Map<String, Long> counts = run.usage().getSums(Group.ZONAL_STORE, startSecond, toSecond);
    double microdollars =
        1e6
            * StorePrices.getZonalTransferDollars(
                counts.getOrDefault("bytes_in", 0L), counts.getOrDefault("bytes_out", 0L));
    for (String kind : REQUEST_KINDS) {
      microdollars += StorePrices.getZonalDollarsPerMillion(kind) * counts.getOrDefault(kind, 0L);
    }
    return microdollars;
  }

  /** Adds the requests above the rate before the fault, divided by the number of moves. */
  private void addRequestsPerMovedKey(Group group, long faultSecond) {
    ObjectNode node = root.withObjectProperty("store_per_moved_key");
    long moveCount = run.measurements().getCount(Counter.ROUND_CHANGES);
    Map<String, Long> steadyCounts = run.usage().getSums(group, startSecond, faultSecond);
    for (var series : run.usage().getSums(group, faultSecond, endSecond).entrySet()) {
      double steadyRate =
          (double) steadyCounts.getOrDefault(series.getKey(), 0L) / (faultSecond - startSecond);
      double extraCount = series.getValue() - steadyRate * (endSecond - faultSecond);
      if (series.getValue() > 0) {
        putRatio(node, series.getKey(), extraCount, moveCount);
      }
    }
  }

  private void addFaults() {
    ArrayNode faults = root.putArray("faults");
    for (Fault fault : run.timeline().faults()) {
      ObjectNode node = faults.addObject().put("name", fault.name());
      putRatio(node, "at_s", fault.startNanos() - run.period().getStartNanos(), NANOS_PER_SECOND);
      long firstSecond = fault.startNanos() / NANOS_PER_SECOND;
      long lastSecond = Math.min(endSecond, fault.endNanos() / NANOS_PER_SECOND);
      long acknowledged =
          getHistogram(Series.ACKNOWLEDGED, firstSecond, lastSecond).getTotalCount();
      putRatio(node, "writes_per_second", acknowledged, lastSecond - firstSecond);
      long recoverySecond = findRecoverySecond(lastSecond);
      if (recoverySecond < endSecond) {
        long recoveryNanos = Math.max(0, recoverySecond * NANOS_PER_SECOND - fault.endNanos());
        putRatio(node, "recovery_s", recoveryNanos, NANOS_PER_SECOND);
      }
      putFirstSecond(node, "first_second_ms", Series.HANDOFF, fault);
      putFirstSecond(node, "other_keys_first_second_ms", Series.UNMOVED_KEY, fault);
    }
  }

  private void putFirstSecond(ObjectNode node, String name, Series series, Fault fault) {
    Histogram writes =
        run.measurements()
            .getHistogram(series, fault.startNanos(), fault.startNanos() + NANOS_PER_SECOND);
    if (writes.getTotalCount() > 0) {
      putPercentiles(node.putObject(name), writes);
    }
  }

  /**
   * Returns the first of several seconds in a row with no refusal and a p99 near the steady one.
   */
  private long findRecoverySecond(long firstSecond) {
    Histogram steady = getHistogram(Series.WRITE, startSecond, getFirstFaultSecond());
    long limitMicros = RECOVERED_P99_FACTOR * steady.getValueAtPercentile(99);
    int normalCount = 0;
    for (long second = firstSecond; second < endSecond; second++) {
      boolean isNormal =
          getHistogram(Series.WRITE, second, second + 1).getValueAtPercentile(99) <= limitMicros
              && getHistogram(Series.REFUSAL, second, second + 1).getTotalCount() == 0;
      normalCount = isNormal ? normalCount + 1 : 0;
      if (normalCount == RECOVERED_SECOND_COUNT) {
        return second + 1 - RECOVERED_SECOND_COUNT;
      }
    }
    return endSecond;
  }

  private void addSeconds() {
    ArrayNode seconds = root.putArray("seconds");
    for (long second = startSecond; second < endSecond; second++) {
      Histogram writes = getHistogram(Series.WRITE, second, second + 1);
      seconds
          .addObject()
          .put("second", second - startSecond)
          .put("sent", writes.getTotalCount())
          .put(
              "acknowledged", getHistogram(Series.ACKNOWLEDGED, second, second + 1).getTotalCount())
          .put("refused", getHistogram(Series.REFUSAL, second, second + 1).getTotalCount())
          .put("p50_ms", getMillis(writes, 50))
          .put("p99_ms", getMillis(writes, 99))
          .put("max_ms", getMillis(writes, 100))
          .put("refusal_p99_ms", getMillis(getHistogram(Series.REFUSAL, second, second + 1), 99))
          .put("store_requests", countStoreRequests(second, second + 1));
    }
  }

  private void addWarnings() {
    ArrayNode warnings = root.putArray("warnings");
    run.usage().getWarnings().forEach(warnings::add);
    double lagMillis = getMillis(getHistogram(Series.GENERATOR_LAG, startSecond, endSecond), 99);
    if (lagMillis > MAX_GENERATOR_LAG_MILLIS) {
      warnings.add(
          "the latencies include the generator's own delay: its p99 lag is " + lagMillis + " ms");
    }
  }

  private void addVerdict(@Nullable Verification verification, JobLoad.@Nullable Lateness jobs) {
    ArrayNode problems = root.putArray("problems");
    run.crashes().forEach(problems::add);
    long wrongAnswerCount = run.measurements().getCount(Counter.WRONG_ANSWERS);
    if (wrongAnswerCount > 0) {
      problems.add(wrongAnswerCount + " answers were wrong");
    }
    if (jobs != null && !jobs.wrongInvoices().isEmpty()) {
      problems.add(
          jobs.wrongInvoices().size()
              + " invoices are wrong, such as "
              + jobs.wrongInvoices().get(0));
    }
    if (jobs != null && jobs.missingCount() > 0) {
      problems.add(jobs.missingCount() + " jobs had not run by the end of --duration");
    }
    long failedCount = getHistogram(Series.FAILED_WRITE, startSecond, endSecond).getTotalCount();
    if (failedCount > 0 && !run.timeline().hasFault(Timeline.OVERLOAD)) {
      problems.add(failedCount + " writes of the measured period were never acknowledged");
    }
    if (writeCount == 0) {
      problems.add("no write was acknowledged in the measured period");
    }
    if (verification != null) {
      root.putObject("verification")
          .put("keys", verification.keys())
          .put("wrong_keys", verification.wrongKeys())
          .put("uncertain_keys", verification.uncertainKeys());
      verification.examples().forEach(problems::add);
    }
    String success = verification == null ? "unverified" : "passed";
    root.put("result", problems.isEmpty() ? success : "failed");
  }

  private long getFirstFaultSecond() {
    return run.timeline().faults().stream()
        .mapToLong(fault -> fault.startNanos() / NANOS_PER_SECOND)
        .reduce(endSecond, Math::min);
  }

  private long countStoreRequests(long fromSecond, long toSecond) {
    Map<String, Long> counts = run.usage().getSums(Group.STORE, fromSecond, toSecond);
    return REQUEST_KINDS.stream().mapToLong(kind -> counts.getOrDefault(kind, 0L)).sum();
  }

  private Histogram getHistogram(Series series, long fromSecond, long toSecond) {
    return run.measurements()
        .getHistogram(series, fromSecond * NANOS_PER_SECOND, toSecond * NANOS_PER_SECOND);
  }
}
