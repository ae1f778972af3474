package io.orgledger.server.metrics;

import io.orgledger.server.http.LatencyHistogram;
import java.math.BigDecimal;
import java.util.Map;
import java.util.ResourceBundle;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Builds a page in the Prometheus text format, with the samples of each family together. */
final class PrometheusText {
  private static final String PREFIX = "orgledger_";
  private static final Pattern HISTOGRAM_SUFFIX =
      Pattern.compile("(?<=_seconds)_(bucket|sum|count)$");
  private static final ResourceBundle HELP =
      ResourceBundle.getBundle("io.orgledger.server.metrics.help");

  private final Map<String, StringBuilder> families = new TreeMap<>();

  /** Returns {@code name="value"}, with {@code value} escaped. */
  static String formatLabel(String name, String value) {
    String escaped = value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
    return name + "=\"" + escaped + '"';
  }

  /**
   * Adds a counter, whose name ends in {@code _total}, a series of a histogram, or a gauge.
   * Nanoseconds are converted to seconds, the base unit.
   */
  void addSample(String series, Number value) {
    int labelStart = series.indexOf('{');
    String name = labelStart < 0 ? series : series.substring(0, labelStart);
    if (name.contains("_nanoseconds")) {
      addSample(
          series.replaceFirst("_nanoseconds", "_seconds"),
          BigDecimal.valueOf(value.longValue(), 9));
      return;
    }
    String familyName = HISTOGRAM_SUFFIX.matcher(name).replaceFirst("");
    String scalarType = name.endsWith("_total") ? "counter" : "gauge";
    StringBuilder family =
        getFamily(familyName, familyName.equals(name) ? scalarType : "histogram");
    if (name.equals(familyName + "_count")) {
      appendLine(family, familyName + "_bucket{le=\"+Inf\"}", value);
    }
    appendLine(family, series, value);
  }

  /** Adds a histogram in seconds. */
  void addHistogram(String name, String labels, LatencyHistogram histogram) {
    long[] counts = histogram.getCumulativeCounts();
    long totalCount = counts[counts.length - 1];
    if (totalCount == 0) {
      return;
    }
    StringBuilder family = getFamily(name, "histogram");
    for (int index = 0; index < counts.length; index++) {
      String bound =
          index == counts.length - 1
              ? "+Inf"
              : Double.toString(LatencyHistogram.BOUNDS_MILLIS.get(index) / 1000.0);
      appendLine(family, name + "_bucket{" + labels + ",le=\"" + bound + "\"}", counts[index]);
    }
    appendLine(
        family, name + "_sum{" + labels + "}", BigDecimal.valueOf(histogram.getSumNanos(), 9));
    appendLine(family, name + "_count{" + labels + "}", totalCount);
  }

  @Override
  public String toString() {
    return String.join("", families.values());
  }

  private StringBuilder getFamily(String name, String type) {
    return families.computeIfAbsent(name, unused -> new StringBuilder(formatHeader(name, type)));
  }

  private static String formatHeader(String name, String type) {
    String help = HELP.containsKey(name) ? HELP.getString(name) : name.replace('_', ' ');
    return "# HELP " + PREFIX + name + " " + help + "\n# TYPE " + PREFIX + name + " " + type + "\n";
  }

  private static void appendLine(StringBuilder family, String series, Number value) {
    family.append(PREFIX).append(series).append(' ').append(value).append('\n');
  }
}
