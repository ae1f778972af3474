package io.orgledger.acceptance.soak;

import io.orgledger.acceptance.workload.Tasks;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Checks that the slots, reservations and pending requests of an idle replica return to 0. */
final class IdleCheck {
  /** Omits the accounts that open connections and the request for the metrics use. */
  private static final Pattern WORK_SERIES =
      Pattern.compile(
          "(?m)^(\\w*(?:pending_requests|_slots_used|id_merges_running|store_queued_requests"
              + "|memory_reserved_bytes\\{account=\"(?!\\w*connections|http_requests)\\w+\"})) (\\S+)$");

  private IdleCheck() {}

  /** Each series must reach 0 once within {@code timeout}, since background work goes on. */
  static void checkReplica(
      String replica, Supplier<String> metricsReader, Duration timeout, SoakReport report) {
    Map<String, Double> minimumsBySeries = new TreeMap<>();
    boolean isIdle =
        Tasks.waitUntil(
            () -> {
              WORK_SERIES
                  .matcher(metricsReader.get())
                  .results()
                  .forEach(
                      match ->
                          minimumsBySeries.merge(
                              match.group(1), Double.valueOf(match.group(2)), Math::min));
              return !minimumsBySeries.isEmpty()
                  && minimumsBySeries.values().stream().allMatch(value -> value == 0);
            },
            timeout);
    if (isIdle) {
      report.addSummary(
          "%s: %d series of work returned to 0".formatted(replica, minimumsBySeries.size()));
    } else {
      minimumsBySeries.values().removeIf(value -> value == 0);
      report.addViolation(
          "%s did not report idle values within %d s: %s"
              .formatted(replica, timeout.toSeconds(), minimumsBySeries));
    }
  }
}
