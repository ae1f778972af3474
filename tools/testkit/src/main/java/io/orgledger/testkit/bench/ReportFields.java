package io.orgledger.testkit.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Locale;
import org.HdrHistogram.Histogram;

/** The number formats that the sections of a {@link Report} share. */
final class ReportFields {
  private ReportFields() {}

  /** Adds the count and the percentiles, in milliseconds, of a histogram of microseconds. */
  static void putPercentiles(ObjectNode node, Histogram histogram) {
    node.put("count", histogram.getTotalCount())
        .put("p50", getMillis(histogram, 50))
        .put("p90", getMillis(histogram, 90))
        .put("p99", getMillis(histogram, 99))
        .put("p99_9", getMillis(histogram, 99.9))
        .put("p99_99", getMillis(histogram, 99.99))
        .put("max", getMillis(histogram, 100));
  }

  static double getMillis(Histogram histogram, double percentile) {
    return Math.round(histogram.getValueAtPercentile(percentile) / 100.0) / 10.0;
  }

  /** Adds the ratio with three decimals, or nothing if it is undefined. */
  static void putRatio(ObjectNode node, String name, Number dividend, long divisor) {
    if (divisor > 0) {
      node.put(name, Math.round(dividend.doubleValue() / divisor * 1_000) / 1_000.0);
    }
  }

  /** Adds {@code median_NAME} and {@code max_NAME}, or nothing if there is no value. */
  static void putMedianAndMax(ObjectNode node, String name, List<Long> values) {
    List<Long> sorted = values.stream().sorted().toList();
    if (!sorted.isEmpty()) {
      node.put("median_" + name, sorted.get(sorted.size() / 2));
      node.put("max_" + name, sorted.get(sorted.size() - 1));
    }
  }

  static String getFieldName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
