package io.orgledger.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Map;
import org.junit.jupiter.api.Test;

class StoreCostTest {
  @Test
  void addsZonalRequestsAndBytesAtTheirOwnPrices() {
    Map<String, Long> metrics =
        Map.of(
            "store_requests_total{method=\"PUT\"}", 1_000_000L,
            "zonal_store_requests_total{method=\"PUT\"}", 1_000_000L,
            "zonal_store_bytes_total{direction=\"sent\"}", 100L << 30);

    assertThat(MetricsPage.computeStoreCost(metrics)).isCloseTo(5 + 1.13 + 0.32, within(1e-9));
  }
}
