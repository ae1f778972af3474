package io.orgledger.testkit.bench;

import static java.util.Comparator.comparingLong;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.testkit.bench.TimingRecords.Sample;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** The writes between two percentiles of latency. Their stages add up to their mean latency. */
final class StageSummary {
  private final List<Part> parts = new ArrayList<>();
  private double totalWeight;

  /** A sample with the part of its weight that is between the percentiles. */
  private record Part(Sample sample, double weight) {}

  /** {@code percent} of the writes have {@code name}. */
  record Share(String name, long percent) {}

  private StageSummary(List<Sample> samples, double fromPercentile, double toPercentile) {
    long writeCount = samples.stream().mapToLong(Sample::weight).sum();
    double fromRank = writeCount * fromPercentile / 100;
    double toRank = writeCount * toPercentile / 100;
    long rank = 0;
    for (Sample sample : samples.stream().sorted(comparingLong(Sample::totalMicros)).toList()) {
      double weight =
          Math.min(toRank, (double) (rank + sample.weight())) - Math.max(fromRank, (double) rank);
      if (weight > 0) {
        parts.add(new Part(sample, weight));
        totalWeight += weight;
      }
      rank += sample.weight();
    }
  }

  static StageSummary selectTypical(List<Sample> samples) {
    return new StageSummary(samples, 45, 55);
  }

  static StageSummary selectSlowest(List<Sample> samples) {
    return new StageSummary(samples, 99, 100);
  }

  /** Adds the number of writes, their least and their mean latency, and their mean stages. */
  void putStages(ObjectNode node, List<String> stageNames) {
    if (parts.isEmpty()) {
      return;
    }
    double[] stageMicros = new double[stageNames.size()];
    double totalMicros = 0;
    for (Part part : parts) {
      totalMicros += part.weight() * part.sample().totalMicros();
      for (int index = 0; index < part.sample().stageMicros().length; index++) {
        stageMicros[index] += part.weight() * part.sample().stageMicros()[index];
      }
    }
    node.put("writes", Math.round(totalWeight))
        .put("min", toMillis((double) parts.get(0).sample().totalMicros()))
        .put("mean", toMillis(totalMicros / totalWeight));
    for (int index = 0; index < stageMicros.length; index++) {
      node.put(stageNames.get(index), toMillis(stageMicros[index] / totalWeight));
    }
  }

  /** Returns up to {@code maxCount} values of {@code property}, the most frequent first. */
  List<Share> findFrequent(Function<Sample, String> property, int maxCount) {
    Map<String, Double> weights = new TreeMap<>();
    parts.forEach(part -> weights.merge(property.apply(part.sample()), part.weight(), Double::sum));
    return weights.entrySet().stream()
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(maxCount)
        .map(entry -> new Share(entry.getKey(), Math.round(100 * entry.getValue() / totalWeight)))
        .toList();
  }

  private static double toMillis(double micros) {
    return Math.round(micros / 100) / 10.0;
  }
}
