package io.orgledger.testkit.bench;

import static io.orgledger.testkit.bench.ReportFields.getMillis;
import static io.orgledger.testkit.bench.ReportFields.putRatio;
import static io.orgledger.testkit.load.EpochClock.NANOS_PER_SECOND;
import static java.util.Comparator.comparingLong;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.testkit.bench.ResourceUsage.Group;
import io.orgledger.testkit.bench.StageSummary.Share;
import io.orgledger.testkit.bench.Timeline.Fault;
import io.orgledger.testkit.bench.TimingRecords.Sample;
import io.orgledger.testkit.load.Measurements;
import io.orgledger.testkit.load.Series;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.HdrHistogram.Histogram;

/**
 * Adds {@code periods} to a {@link Report}: where the writes and the machines spent their time
 * before the first fault, in the deploy, and after each other fault.
 */
final class PeriodReport {
  /** A fault also delays the writes that were sent shortly before it. */
  private static final long LEAD_NANOS = NANOS_PER_SECOND / 4;

  private static final int FAULT_SECONDS = 10;
  private static final int WORST_SECOND_COUNT = 3;
  private static final int LISTED_NAME_COUNT = 3;

  private final RunResult run;
  private final TimingRecords timings;
  private final ArrayNode periods;

  private PeriodReport(RunResult run, ArrayNode periods) {
    this.run = run;
    this.periods = periods;
    timings = run.usage().getTimings();
  }

  static void addFigures(RunResult run, ObjectNode root) {
    var report = new PeriodReport(run, root.putArray("periods"));
    List<Fault> faults =
        run.timeline().faults().stream().sorted(comparingLong(Fault::startNanos)).toList();
    // Each second belongs to the latest fault that affects it.
    Map<Fault, List<TimeSpan>> secondsByFault = new TreeMap<>(comparingLong(Fault::startNanos));
    List<TimeSpan> steadySeconds = new ArrayList<>();
    List<TimeSpan> otherSeconds = new ArrayList<>();
    for (long second = run.period().startEpochSecond();
        second < run.period().getEndEpochSecond();
        second++) {
      TimeSpan span = TimeSpan.ofSecond(second);
      if (faults.isEmpty() || span.endNanos() <= faults.get(0).startNanos() - LEAD_NANOS) {
        steadySeconds.add(span);
      } else if (faults.stream().noneMatch(fault -> affectsSecond(fault, span))) {
        otherSeconds.add(span);
      }
      faults.stream()
          .filter(fault -> affectsSecond(fault, span))
          .reduce((earlier, later) -> later)
          .ifPresent(
              fault ->
                  secondsByFault.computeIfAbsent(fault, unused -> new ArrayList<>()).add(span));
    }
    if (!steadySeconds.isEmpty()) {
      report.addPeriod("steady", steadySeconds);
    }
    secondsByFault.forEach(
        (fault, seconds) -> {
          ObjectNode node = report.addPeriod(fault.name(), seconds);
          if (!fault.name().equals("deploy")) {
            var firstSecond =
                new TimeSpan(fault.startNanos(), fault.startNanos() + NANOS_PER_SECOND);
            report.putKeyWaitStages(node, "first_second_", report.timings.getSamples(firstSecond));
          }
        });
    if (!otherSeconds.isEmpty()) {
      report.addPeriod("other", otherSeconds);
    }
  }

  private static boolean affectsSecond(Fault fault, TimeSpan second) {
    return fault.startNanos() - LEAD_NANOS < second.endNanos()
        && second.endNanos() <= fault.endNanos() + FAULT_SECONDS * NANOS_PER_SECOND;
  }

  private ObjectNode addPeriod(String name, List<TimeSpan> seconds) {
    ObjectNode node = periods.addObject().put("name", name);
    node.put("at_s", getOffset(seconds.get(0))).put("duration_s", seconds.size());
    Histogram latencies = getLatencies(Series.WRITE, seconds);
    node.put("p50_ms", getMillis(latencies, 50));
    putGeneratorP99s(node, seconds);
    List<Sample> samples = seconds.stream().map(timings::getSamples).flatMap(List::stream).toList();
    putRatio(
        node,
        "timed_share",
        samples.stream().mapToLong(Sample::weight).sum(),
        latencies.getTotalCount());
    StageSummary slowest = StageSummary.selectSlowest(samples);
    putStages(node, "typical", StageSummary.selectTypical(samples));
    putStages(node, "slowest", slowest);
    putKeyWaitStages(node, "", samples);
    putSlowest(node, slowest, seconds);
    putResources(node.putObject("resources"), seconds);
    ArrayNode worstSeconds = node.putArray("worst_seconds");
    seconds.stream()
        .sorted(
            comparingLong(
                second -> -getLatencies(Series.WRITE, List.of(second)).getValueAtPercentile(99)))
        .limit(WORST_SECOND_COUNT)
        .forEach(second -> putSecond(worstSeconds.addObject(), second));
    return node;
  }

  private void putKeyWaitStages(ObjectNode node, String prefix, List<Sample> samples) {
    List<Sample> waiting = samples.stream().filter(Sample::hasWaitedForKey).toList();
    putStages(node, prefix + "key_wait_typical", StageSummary.selectTypical(waiting));
    putStages(node, prefix + "key_wait_slowest", StageSummary.selectSlowest(waiting));
  }

  private void putStages(ObjectNode node, String name, StageSummary summary) {
    ObjectNode row = node.objectNode();
    summary.putStages(row, timings.getStageNames());
    if (!row.isEmpty()) {
      node.withObjectProperty("stages_ms").set(name, row);
    }
  }

  private void putSecond(ObjectNode node, TimeSpan second) {
    node.put("second", getOffset(second));
    putGeneratorP99s(node, List.of(second));
    GeneratorReport.putSlowestGenerator(run.usage(), second.getStartSecond(), node);
    StageSummary slowest = StageSummary.selectSlowest(timings.getSamples(second));
    putStages(node, "slowest", slowest);
    putSlowest(node, slowest, List.of(second));
    putResources(node.putObject("resources"), List.of(second));
  }

  /** Adds the replicas and keys that the slowest writes have in common. */
  private void putSlowest(ObjectNode node, StageSummary slowest, List<TimeSpan> seconds) {
    ObjectNode groups = node.putObject("slowest_by");
    putReplicas(groups.putArray("entry"), slowest, Sample::entry, seconds);
    putReplicas(groups.putArray("holder"), slowest, Sample::holder, seconds);
    putReplicas(groups.putArray("writer"), slowest, Sample::writer, seconds);
    ArrayNode keys = groups.putArray("key");
    slowest.findFrequent(Sample::key, LISTED_NAME_COUNT).forEach(share -> addShare(keys, share));
  }

  private void putReplicas(
      ArrayNode list,
      StageSummary slowest,
      Function<Sample, String> property,
      List<TimeSpan> seconds) {
    for (Share share : slowest.findFrequent(property, LISTED_NAME_COUNT)) {
      ObjectNode node = addShare(list, share);
      if (timings.getReplicas().contains(share.name())) {
        var resources = new ResourceSummary(run.usage());
        seconds.forEach(second -> resources.addReplica(share.name(), second));
        resources.putFields(node);
      }
    }
  }

  private static ObjectNode addShare(ArrayNode list, Share share) {
    return list.addObject().put("name", share.name()).put("percent", share.percent());
  }

  /** Adds the mean machine and the busiest one of each role, and the mean replica process. */
  private void putResources(ObjectNode node, List<TimeSpan> seconds) {
    Map<String, ResourceSummary> roles = new TreeMap<>();
    Map<String, Map.Entry<String, ResourceSummary>> busiestByRole = new TreeMap<>();
    for (String machine : run.usage().getNames(Group.MACHINE_TOTAL)) {
      String role = MachineCpu.getRole(machine);
      ResourceSummary mean =
          roles.computeIfAbsent(role, unused -> new ResourceSummary(run.usage()));
      var own = new ResourceSummary(run.usage());
      for (TimeSpan second : seconds) {
        mean.addMachine(machine, second);
        own.addMachine(machine, second);
      }
      busiestByRole.merge(
          role,
          Map.entry(machine, own),
          (first, next) ->
              next.getValue().getBusyPermille() > first.getValue().getBusyPermille()
                  ? next
                  : first);
    }
    ResourceSummary replicas =
        roles.computeIfAbsent("replica", unused -> new ResourceSummary(run.usage()));
    for (String replica : timings.getReplicas()) {
      seconds.forEach(second -> replicas.addProcess(replica, second));
    }
    roles.forEach((role, summary) -> summary.putFields(node.putObject("mean " + role)));
    busiestByRole.values().stream()
        .filter(busiest -> !busiest.getKey().equals(ResourceMonitor.LOCAL_MACHINE))
        .forEach(
            busiest -> busiest.getValue().putFields(node.putObject("busiest " + busiest.getKey())));
  }

  /** The differences between these and the replicas' p99 show the time outside the stages. */
  private void putGeneratorP99s(ObjectNode node, List<TimeSpan> seconds) {
    node.put("p99_ms", getMillis(getLatencies(Series.WRITE, seconds), 99));
    for (Series series : List.of(Series.LAST_ATTEMPT, Series.GENERATOR_LAG)) {
      Histogram latencies = getLatencies(series, seconds);
      if (latencies.getTotalCount() > 0) {
        node.put(ReportFields.getFieldName(series) + "_p99_ms", getMillis(latencies, 99));
      }
    }
  }

  private Histogram getLatencies(Series series, List<TimeSpan> spans) {
    var sum = new Histogram(Measurements.SIGNIFICANT_DIGITS);
    for (TimeSpan span : spans) {
      sum.add(run.measurements().getHistogram(series, span.startNanos(), span.endNanos()));
    }
    return sum;
  }

  private long getOffset(TimeSpan span) {
    return span.getStartSecond() - run.period().startEpochSecond();
  }
}
