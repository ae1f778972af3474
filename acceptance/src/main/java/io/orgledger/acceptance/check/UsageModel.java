package io.orgledger.acceptance.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The meters of one organization, without those of jobs, which {@link JobCheck} covers. */
final class UsageModel {
  private static final long QUARTER_HOUR_SECONDS = 900;

  private static final class Meter {
    BigDecimal total = BigDecimal.ZERO;
    final NavigableMap<Instant, BigDecimal> unbilledByQuarter = new TreeMap<>();
  }

  private final Findings findings;
  private final List<String> jobMeters;
  private final Map<String, Meter> meters = new TreeMap<>();

  UsageModel(Findings findings, List<String> jobMeters) {
    this.findings = findings;
    this.jobMeters = jobMeters;
  }

  static Instant roundDownToQuarter(Instant time) {
    return Instant.ofEpochSecond(
        Math.floorDiv(time.getEpochSecond(), QUARTER_HOUR_SECONDS) * QUARTER_HOUR_SECONDS);
  }

  void addEvent(JsonNode event) {
    Meter meter = meters.computeIfAbsent(Json.getText(event, "meter"), name -> new Meter());
    BigDecimal quantity = Json.getDecimal(event, "quantity");
    meter.total = meter.total.add(quantity);
    meter.unbilledByQuarter.merge(
        roundDownToQuarter(Json.getTime(event, "timestamp")), quantity, BigDecimal::add);
  }

  Set<String> getMeterNames() {
    return meters.keySet();
  }

  boolean isJobMeter(String name) {
    return jobMeters.contains(name);
  }

  BigDecimal getUnbilled(String name, Instant before) {
    return sumQuantities(getQuartersBefore(name, before));
  }

  void markBilled(String name, Instant before) {
    getQuartersBefore(name, before).clear();
  }

  void checkRead(Call read) {
    ObjectNode expected = Json.newObject();
    meters.forEach(
        (name, meter) ->
            expected
                .putObject(name)
                .put("total", Json.formatDecimal(meter.total))
                .put("unbilled", Json.formatDecimal(sumQuantities(meter.unbilledByQuarter))));
    JsonNode actual = read.response().path("meters").deepCopy();
    if (actual instanceof ObjectNode actualMeters) {
      actualMeters.remove(jobMeters);
    }
    findings.checkEqual(Guarantee.USAGE, "meters", expected, actual, read);
  }

  private Map<Instant, BigDecimal> getQuartersBefore(String name, Instant before) {
    return meters.getOrDefault(name, new Meter()).unbilledByQuarter.headMap(before);
  }

  private static BigDecimal sumQuantities(Map<Instant, BigDecimal> quantities) {
    return quantities.values().stream().reduce(BigDecimal.ZERO, BigDecimal::add);
  }
}
