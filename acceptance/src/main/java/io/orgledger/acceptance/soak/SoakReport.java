package io.orgledger.acceptance.soak;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;

/** What a run has observed, and the violations among it. Thread-safe. */
public final class SoakReport {
  private static final int MAX_PRINTED_VIOLATION_COUNT = 30;

  private final Map<String, Map<Integer, Integer>> statusCountsByRoute =
      new ConcurrentSkipListMap<>();
  private final Queue<String> summaries = new ConcurrentLinkedQueue<>();
  private final Queue<String> violations = new ConcurrentLinkedQueue<>();

  void countStatus(String route, int status) {
    statusCountsByRoute
        .computeIfAbsent(route, unused -> new ConcurrentSkipListMap<>())
        .merge(status, 1, Integer::sum);
  }

  void addSummary(String summary) {
    summaries.add(summary);
  }

  void addViolation(String violation) {
    violations.add(violation);
  }

  void checkTotal(String subject, long expectedTotal, long actualTotal) {
    if (actualTotal != expectedTotal) {
      addViolation("%s is %d, expected %d".formatted(subject, actualTotal, expectedTotal));
    }
  }

  /** Requires that every operation of the OpenAPI {@code document} was served at least once. */
  void checkRoutes(JsonNode document) {
    for (var path : document.required("paths").properties()) {
      for (String method : List.of("GET", "PUT", "POST", "DELETE")) {
        String route = method + " " + path.getKey();
        if (path.getValue().has(method.toLowerCase(Locale.ROOT))
            && statusCountsByRoute.getOrDefault(route, Map.of()).keySet().stream()
                .noneMatch(SoakClient::isDefinitive)) {
          addViolation(route + " was never served");
        }
      }
    }
  }

  /** Reports the small writes' latencies, and bounds their p99 unless {@code maxP99Millis} is 0. */
  void checkLatencies(long[] latenciesMillis, int maxP99Millis) {
    long[] sorted = Arrays.stream(latenciesMillis).sorted().toArray();
    int count = sorted.length;
    long p99Millis = sorted[(int) (count * 0.99)];
    addSummary(
        "small writes: %d, p50 %d ms, p99 %d ms, p99.9 %d ms, maximum %d ms"
            .formatted(
                count,
                sorted[count / 2],
                p99Millis,
                sorted[(int) (count * 0.999)],
                sorted[count - 1]));
    if (maxP99Millis > 0 && p99Millis > maxP99Millis) {
      addViolation(
          "the p99 of small writes is %d ms, above %d ms".formatted(p99Millis, maxP99Millis));
    }
  }

  public List<String> getViolations() {
    return List.copyOf(violations);
  }

  public String formatReport() {
    List<String> lines = new ArrayList<>();
    statusCountsByRoute.forEach((route, counts) -> lines.add("%-48s %s".formatted(route, counts)));
    lines.addAll(summaries);
    violations.stream()
        .limit(MAX_PRINTED_VIOLATION_COUNT)
        .forEach(violation -> lines.add("VIOLATION " + violation));
    lines.add(violations.size() + " violations\n");
    return String.join("\n", lines);
  }
}
