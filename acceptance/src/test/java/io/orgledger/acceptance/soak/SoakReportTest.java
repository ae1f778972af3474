package io.orgledger.acceptance.soak;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.acceptance.history.Json;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SoakReportTest {
  private final SoakReport report = new SoakReport();

  @Test
  void reportsOnlyTotalThatDiffers() {
    report.checkTotal("the usage of a", 7, 7);
    report.checkTotal("the usage of b", 7, 8);

    assertThat(report.getViolations()).containsExactly("the usage of b is 8, expected 7");
  }

  @Test
  void reportsRoutesThatWereOnlyRefusedOrNeverSent() {
    report.countStatus("GET /a", 200);
    report.countStatus("POST /a", 429);

    report.checkRoutes(
        Json.parseText(
            "{\"paths\": {\"/a\": {\"get\": {}, \"post\": {}}, \"/b\": {\"put\": {}}}}"));

    assertThat(report.getViolations())
        .containsExactly("POST /a was never served", "PUT /b was never served");
  }

  @Test
  void reportsLatencyOnceOnePercentOfWritesExceedBound() {
    report.checkLatencies(createLatencies(9), 300);
    assertThat(report.getViolations()).isEmpty();

    report.checkLatencies(createLatencies(11), 300);
    assertThat(report.getViolations())
        .containsExactly("the p99 of small writes is 301 ms, above 300 ms");
  }

  private static long[] createLatencies(int slowCount) {
    return LongStream.range(0, 1000).map(index -> index < slowCount ? 301 : 50).toArray();
  }

  @Test
  void reportsReservationOfIdleReplica() {
    var idleReport = new SoakReport();
    String metrics =
        """
        orgledger_pending_requests 0
        orgledger_memory_reserved_bytes{account="http_connections"} 5
        orgledger_memory_reserved_bytes{account="http_parsing_large"} 7
        """;

    IdleCheck.checkReplica("a", () -> metrics, Duration.ofMillis(1), idleReport);

    assertThat(idleReport.getViolations())
        .singleElement()
        .asString()
        .contains("http_parsing_large")
        .doesNotContain("connections", "pending_requests");
  }
}
