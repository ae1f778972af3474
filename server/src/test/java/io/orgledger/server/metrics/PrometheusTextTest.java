package io.orgledger.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.DurationHistogram;
import io.orgledger.internal.base.Metrics;
import io.orgledger.server.http.LatencyHistogram;
import org.junit.jupiter.api.Test;

class PrometheusTextTest {
  private final PrometheusText page = new PrometheusText();

  @Test
  void escapesLabelsAndKeepsEachFamilyTogether() {
    page.addSample("a{" + PrometheusText.formatLabel("org", "x\n\"}\\") + "}", 1);
    page.addSample("a_total", 2);
    page.addSample("a{org=\"y\"}", 3);
    assertThat(page.toString().lines())
        .containsExactly(
            "# HELP orgledger_a a",
            "# TYPE orgledger_a gauge",
            "orgledger_a{org=\"x\\n\\\"}\\\\\"} 1",
            "orgledger_a{org=\"y\"} 3",
            "# HELP orgledger_a_total a total",
            "# TYPE orgledger_a_total counter",
            "orgledger_a_total 2");
  }

  @Test
  void joinsTheSeriesOfALibraryHistogramInSeconds() {
    Metrics metrics = new Metrics();
    DurationHistogram histogram = new DurationHistogram(metrics, "h");
    histogram.recordNanos(25_000_000);
    histogram.recordNanos(6_000_000_000L);
    metrics.getValues().forEach(page::addSample);
    assertThat(page.toString()).containsOnlyOnce("# TYPE");
    assertThat(page.toString().lines())
        .containsSubsequence(
            "# TYPE orgledger_h_seconds histogram",
            "orgledger_h_seconds_sum 6.025000000",
            "orgledger_h_seconds_bucket{le=\"0.01\"} 0",
            "orgledger_h_seconds_bucket{le=\"0.025\"} 1",
            "orgledger_h_seconds_bucket{le=\"5.0\"} 1",
            "orgledger_h_seconds_bucket{le=\"+Inf\"} 2",
            "orgledger_h_seconds_count 2");
  }

  @Test
  void writesCumulativeBucketsWithInclusiveBounds() {
    LatencyHistogram histogram = new LatencyHistogram();
    histogram.recordNanos(2_000_000);
    histogram.recordNanos(61_000_000_000L);
    page.addHistogram("h", "k=\"v\"", histogram);
    assertThat(page.toString().lines())
        .contains(
            "orgledger_h_bucket{k=\"v\",le=\"0.001\"} 0",
            "orgledger_h_bucket{k=\"v\",le=\"0.002\"} 1",
            "orgledger_h_bucket{k=\"v\",le=\"60.0\"} 1",
            "orgledger_h_bucket{k=\"v\",le=\"+Inf\"} 2",
            "orgledger_h_sum{k=\"v\"} 61.002000000");
  }
}
