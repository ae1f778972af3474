package io.orgledger.testkit.check;

import com.google.errorprone.annotations.FormatMethod;
import io.orgledger.testkit.history.FaultSpan;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/** Draws latency, failed attempts and one row per kind of fault on a shared time axis. */
final class TimelineChart {
  private static final int WIDTH = 1_100;
  private static final int LEFT = 130;
  private static final int PLOT_WIDTH = WIDTH - LEFT - 20;
  private static final int LATENCY_TOP = 24;
  private static final int DECADE_HEIGHT = 40;
  private static final List<String> DECADES =
      List.of("100 s", "10 s", "1 s", "100 ms", "10 ms", "1 ms");
  private static final double TOP_MICROS = 1e8;
  private static final int LATENCY_BOTTOM = LATENCY_TOP + (DECADES.size() - 1) * DECADE_HEIGHT;
  private static final int FAILURE_HEIGHT = 36;
  private static final int FAILURE_BOTTOM = LATENCY_BOTTOM + 10 + FAILURE_HEIGHT;
  private static final int ROW_HEIGHT = 13;
  private static final int MAX_TICK_COUNT = 12;
  private static final int[] TICK_SECONDS = {1, 5, 10, 30, 60, 300, 600, 1_800, 3_600, 21_600};

  private record Curve(String label, double percentile, String color) {}

  private static final List<Curve> CURVES =
      List.of(
          new Curve("max", 100, "#b1b9c2"),
          new Curve("p99", 99, "#bc4c00"),
          new Curve("p50", 50, "#0969da"));

  private final LatencyTimeline timeline;
  private final long spanMicros;
  private final StringBuilder svg = new StringBuilder();

  TimelineChart(LatencyTimeline timeline) {
    this.timeline = timeline;
    spanMicros = timeline.bucketMicros * timeline.latencies.length;
  }

  String renderSvg(List<FaultSpan> faults) {
    Map<String, List<FaultSpan>> faultsByKind =
        faults.stream()
            .collect(Collectors.groupingBy(FaultSpan::getKind, TreeMap::new, Collectors.toList()));
    int rowTop = FAILURE_BOTTOM + 8;
    int bottom = rowTop + faultsByKind.size() * ROW_HEIGHT;
    append(
        "<svg viewBox='0 0 %d %d' role='img' aria-label='Latency and faults'>", WIDTH, bottom + 18);
    drawAxes(bottom);
    CURVES.forEach(this::drawCurve);
    drawFailures();
    for (Map.Entry<String, List<FaultSpan>> row : faultsByKind.entrySet()) {
      drawLabel(HtmlReport.escapeText(row.getKey()), rowTop + ROW_HEIGHT / 2);
      for (FaultSpan fault : row.getValue()) {
        drawFault(fault, rowTop);
      }
      rowTop += ROW_HEIGHT;
    }
    return svg.append("</svg>").toString();
  }

  private void drawAxes(int bottom) {
    append("<text x='%d' y='12'>Event latency by time of sending:</text>", LEFT);
    for (int index = 0; index < DECADES.size(); index++) {
      int y = LATENCY_TOP + index * DECADE_HEIGHT;
      append("<path d='M%d %dh%d' stroke='#e5e8eb'/>", LEFT, y, PLOT_WIDTH);
      drawLabel(DECADES.get(index), y);
    }
    long seconds = TimeUnit.MICROSECONDS.toSeconds(spanMicros);
    long step =
        IntStream.of(TICK_SECONDS)
            .asLongStream()
            .filter(candidate -> candidate * MAX_TICK_COUNT >= seconds)
            .findFirst()
            .orElse(seconds);
    for (long second = 0; second <= seconds; second += step) {
      double x = toX(TimeUnit.SECONDS.toMicros(second));
      append("<path d='M%.1f %dV%d' stroke='#e5e8eb'/>", x, LATENCY_TOP, bottom);
      append(
          "<text x='%.1f' y='%d' text-anchor='middle'>%d:%02d</text>",
          x, bottom + 14, second / 60, second % 60);
    }
  }

  /** Interrupts the curve where no event was acknowledged. */
  private void drawCurve(Curve curve) {
    int legendX = LEFT + 200 + CURVES.indexOf(curve) * 60;
    append("<path d='M%d 8h16' stroke='%s' stroke-width='3'/>", legendX, curve.color());
    append("<text x='%d' y='12'>%s</text>", legendX + 20, curve.label());
    append("<path fill='none' stroke='%s' stroke-linecap='round' d='", curve.color());
    boolean isContinued = false;
    for (int index = 0; index < timeline.latencies.length; index++) {
      Histogram bucket = timeline.latencies[index];
      if (bucket.getTotalCount() > 0) {
        double decades = Math.log10(TOP_MICROS / bucket.getValueAtPercentile(curve.percentile()));
        double y = LATENCY_TOP + Math.max(0, decades) * DECADE_HEIGHT;
        double x = toX(index * timeline.bucketMicros + timeline.bucketMicros / 2);
        append("%s%.1f %.1fh0", isContinued ? "L" : "M", x, Math.min(y, LATENCY_BOTTOM));
      }
      isContinued = bucket.getTotalCount() > 0;
    }
    svg.append("'/>");
  }

  private void drawFailures() {
    long maximum = LongStream.of(timeline.failureCounts).max().orElse(0);
    long bucketSeconds = TimeUnit.MICROSECONDS.toSeconds(timeline.bucketMicros);
    drawLabel("failed attempts", FAILURE_BOTTOM - 20);
    drawLabel("0 to " + maximum / bucketSeconds + "/s", FAILURE_BOTTOM - 7);
    for (int index = 0; index < timeline.failureCounts.length; index++) {
      if (timeline.failureCounts[index] > 0) {
        double height = 1 + (FAILURE_HEIGHT - 1.0) * timeline.failureCounts[index] / maximum;
        append(
            "<rect x='%.1f' y='%.1f' width='%.1f' height='%.1f' fill='#cf222e'/>",
            toX(index * timeline.bucketMicros),
            FAILURE_BOTTOM - height,
            toX(timeline.bucketMicros) - LEFT,
            height);
      }
    }
  }

  private void drawFault(FaultSpan fault, int top) {
    double left = toX(fault.start());
    append(
        "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='#8250df'><title>%s: %s</title></rect>",
        left,
        top + 2,
        Math.max(2, toX(fault.end()) - left),
        ROW_HEIGHT - 4,
        fault.start(),
        HtmlReport.escapeText(fault.description()));
  }

  private void drawLabel(String html, int centerY) {
    append("<text x='%d' y='%d' text-anchor='end'>%s</text>", LEFT - 6, centerY + 4, html);
  }

  private double toX(Instant time) {
    return toX(TimeUnit.MILLISECONDS.toMicros(time.toEpochMilli()) - timeline.startMicros);
  }

  private double toX(long offsetMicros) {
    return LEFT + PLOT_WIDTH * Math.max(0, Math.min(1, offsetMicros / (double) spanMicros));
  }

  @FormatMethod
  private void append(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments));
  }
}
