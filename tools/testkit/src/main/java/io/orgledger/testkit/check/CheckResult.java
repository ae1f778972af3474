package io.orgledger.testkit.check;

import io.orgledger.testkit.history.proto.Header;
import java.time.Instant;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/** The outcome of checking one run. */
public final class CheckResult {
  private static final double MICROS_PER_MILLI = 1_000;

  private final Header header;
  private final long attemptCount;
  private final long uncertainWriteCount;
  private final Findings findings;
  private final LatencyTimeline timeline;

  CheckResult(
      Header header,
      long attemptCount,
      long uncertainWriteCount,
      Findings findings,
      LatencyTimeline timeline) {
    this.header = header;
    this.attemptCount = attemptCount;
    this.uncertainWriteCount = uncertainWriteCount;
    this.findings = findings;
    this.timeline = timeline;
  }

  public Findings getFindings() {
    return findings;
  }

  /** Returns the report for a terminal. */
  public String formatText() {
    StringJoiner lines = new StringJoiner("\n", "", "\n");
    lines.add(describeRun()).add(describeLatency());
    for (Property property : Property.values()) {
      lines.add(
          "%-8s  %s (%s)"
              .formatted(
                  findings.formatVerdict(property), property.title, describeCount(property)));
      findings.getExamples(property).forEach(example -> lines.add("            " + example));
    }
    return lines.add(describeVerdict()).toString();
  }

  LatencyTimeline getTimeline() {
    return timeline;
  }

  String describeVerdict() {
    long count = findings.countViolations();
    return count == 0 ? "No violation" : count + (count == 1 ? " violation" : " violations");
  }

  String describeCount(Property property) {
    return String.format(Locale.ROOT, "%,d %s", findings.getCheckedCount(property), property.unit);
  }

  String describeRun() {
    return String.format(
        Locale.ROOT,
        "%,d s from %s, seed %d, %,d keys: %,d attempts, %,d writes whose outcome stayed unknown",
        header.getDurationSeconds(),
        Instant.ofEpochSecond(TimeUnit.MICROSECONDS.toSeconds(header.getStartMicros())),
        header.getSeed(),
        header.getKeyCount(),
        attemptCount,
        uncertainWriteCount);
  }

  String describeLatency() {
    Histogram latency = timeline.overall;
    return String.format(
        Locale.ROOT,
        "Acknowledged events, with retries: p50 %,.0f ms, p99 %,.0f ms, max %,.0f ms; %,d failed"
            + " attempts",
        latency.getValueAtPercentile(50) / MICROS_PER_MILLI,
        latency.getValueAtPercentile(99) / MICROS_PER_MILLI,
        latency.getMaxValue() / MICROS_PER_MILLI,
        LongStream.of(timeline.failureCounts).sum());
  }
}
