package io.orgledger.testkit.bench;

import static io.orgledger.testkit.bench.ReportFields.putMedianAndMax;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.testkit.bench.ResourceUsage.Group;
import io.orgledger.testkit.load.Series;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/**
 * Keeps the generators of a merged run apart. Each sends all writes of its keys, so one that is
 * slow, or has the hottest key, can set the p99 of the fleet alone.
 */
final class GeneratorReport {
  private GeneratorReport() {}

  /** Adds each second of the single partition {@code part} to its usage, which a merge keeps. */
  static void recordSeconds(RunResult part) {
    if (part.expectedTotals().size() != 1) {
      return;
    }
    String name = "%03d".formatted(part.expectedTotals().get(0).keys().partitionIndex());
    for (long second = part.period().startEpochSecond();
        second < part.period().getEndEpochSecond();
        second++) {
      Histogram writes = getHistogram(part, Series.WRITE, second);
      Histogram lags = getHistogram(part, Series.GENERATOR_LAG, second);
      ResourceUsage usage = part.usage();
      usage.addAmount(Group.GENERATOR_WRITES, name, second, writes.getTotalCount());
      usage.addAmount(Group.GENERATOR_P99, name, second, writes.getValueAtPercentile(99) / 1000);
      usage.addAmount(Group.GENERATOR_LAG, name, second, lags.getValueAtPercentile(99) / 1000);
    }
  }

  /** Adds {@code generators}, with the median and the maximum of each one's seconds. */
  static void addFigures(RunResult run, ObjectNode root) {
    for (String name : run.usage().getNames(Group.GENERATOR_WRITES)) {
      ObjectNode node = root.withObjectProperty("generators").putObject(name);
      putMedianAndMax(node, "writes", listSeconds(run, Group.GENERATOR_WRITES, name));
      putMedianAndMax(node, "p99_ms", listSeconds(run, Group.GENERATOR_P99, name));
      putMedianAndMax(node, "lag_p99_ms", listSeconds(run, Group.GENERATOR_LAG, name));
    }
  }

  static void putSlowestGenerator(ResourceUsage usage, long second, ObjectNode node) {
    Map<String, Long> p99Millis = usage.getSums(Group.GENERATOR_P99, second, second + 1);
    putMedianAndMax(node, "generator_p99_ms", List.copyOf(p99Millis.values()));
    p99Millis.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .ifPresent(
            name ->
                node.put("slowest_generator", name)
                    .put(
                        "its_lag_p99_ms",
                        usage.getSum(Group.GENERATOR_LAG, name, second, second + 1)));
  }

  private static List<Long> listSeconds(RunResult run, Group group, String name) {
    return LongStream.range(run.period().startEpochSecond(), run.period().getEndEpochSecond())
        .mapToObj(second -> run.usage().getSum(group, name, second, second + 1))
        .toList();
  }

  private static Histogram getHistogram(RunResult part, Series series, long second) {
    TimeSpan span = TimeSpan.ofSecond(second);
    return part.measurements().getHistogram(series, span.startNanos(), span.endNanos());
  }
}
