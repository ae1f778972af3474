package io.orgledger.server.metrics;

import static io.orgledger.server.metrics.PrometheusText.formatLabel;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.orgledger.api.Replica;
import io.orgledger.api.StorePrices;
import io.orgledger.api.WriteResult;
import io.orgledger.server.http.Exchange;
import io.orgledger.server.http.HttpMemory;
import io.orgledger.server.http.HttpRouter;
import io.orgledger.server.http.LabelCounts;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Serves the library's metrics, together with the store's cost and those of HTTP and the JVM. */
public record MetricsPage(
    Replica replica,
    HttpRouter router,
    HttpMemory memory,
    LabelCounts<WriteResult.Status> eventCounts) {
  private static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";
  private static final int MAX_BUSIEST_COUNT = 10;

  private static final List<String> BILLED_METHODS = List.of("PUT", "LIST", "GET");

  public void sendMetrics(Exchange exchange) {
    exchange.awaitResult(
        replica.getMetrics().thenCombine(replica.getBusiestKeys(), Map::entry),
        snapshot ->
            exchange.sendResponse(
                200, CONTENT_TYPE, formatPage(snapshot.getKey(), snapshot.getValue())));
  }

  private byte[] formatPage(Map<String, Long> libraryMetrics, Map<String, Long> busiestKeys) {
    PrometheusText page = new PrometheusText();
    libraryMetrics.forEach(page::addSample);
    page.addSample("ready", replica.isReady() ? 1 : 0);
    page.addSample("store_cost_dollars_total", computeStoreCost(libraryMetrics));
    busiestKeys.entrySet().stream()
        .limit(MAX_BUSIEST_COUNT)
        .forEach(
            key ->
                page.addSample(
                    "busiest_org_requests{" + formatLabel("org", key.getKey()) + "}",
                    key.getValue()));
    page.addSample("http_in_flight_bytes", memory.getInFlightBytes());
    page.addSample("http_overload_refusals_total", memory.getRefusalCount());
    router
        .getLatencies()
        .forEach(
            (route, latency) ->
                page.addHistogram(
                    "http_request_duration_seconds", formatLabel("route", route), latency));
    addStatusCounts(page, "http_responses_total", router.getStatusCounts());
    addStatusCounts(page, "events_total", eventCounts);
    addJvmMetrics(page);
    return page.toString().getBytes(UTF_8);
  }

  /** Returns the dollars that the store requests in {@code metrics} cost. */
  public static double computeStoreCost(Map<String, Long> metrics) {
    double dollars =
        StorePrices.getZonalTransferDollars(
            metrics.getOrDefault("zonal_store_bytes_total{direction=\"sent\"}", 0L),
            metrics.getOrDefault("zonal_store_bytes_total{direction=\"received\"}", 0L));
    for (String method : BILLED_METHODS) {
      String series = "store_requests_total{" + formatLabel("method", method) + "}";
      dollars += metrics.getOrDefault(series, 0L) * StorePrices.getDollarsPerMillion(method) / 1e6;
      dollars +=
          metrics.getOrDefault("zonal_" + series, 0L)
              * StorePrices.getZonalDollarsPerMillion(method)
              / 1e6;
    }
    return dollars;
  }

  private static void addStatusCounts(PrometheusText page, String name, LabelCounts<?> counts) {
    counts.forEachCount(
        (status, count) ->
            page.addSample(
                name
                    + "{"
                    + formatLabel("status", status.toString().toLowerCase(Locale.ROOT))
                    + "}",
                count));
  }

  private static void addJvmMetrics(PrometheusText page) {
    ProcessHandle.current()
        .info()
        .totalCpuDuration()
        .ifPresent(
            cpuTime -> page.addSample("process_cpu_seconds_total", cpuTime.toMillis() / 1000.0));
    page.addSample(
        "process_uptime_seconds_total", ManagementFactory.getRuntimeMXBean().getUptime() / 1000.0);
    Runtime runtime = Runtime.getRuntime();
    page.addSample("jvm_heap_used_bytes", runtime.totalMemory() - runtime.freeMemory());
    page.addSample("jvm_heap_max_bytes", runtime.maxMemory());
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      page.addSample(
          "jvm_gc_seconds_total{" + formatLabel("collector", collector.getName()) + "}",
          collector.getCollectionTime() / 1000.0);
    }
  }
}
