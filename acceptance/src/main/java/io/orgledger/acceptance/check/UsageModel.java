package io.orgledger.acceptance.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The meters of one organization, without those of jobs, which {@link JobCheck} covers. */
final class UsageModel {
  private static final long QUARTER_HOUR_SECONDS = 900;

  /** Unbilled events that are billed together: a quarter hour, or a line of a void invoice. */
  record Sum(Instant start, Instant latest, BigDecimal quantity, boolean isReturned) {
    Sum add(Sum other) {
      return new Sum(
          start.isBefore(other.start) ? start : other.start,
          latest.isAfter(other.latest) ? latest : other.latest,
          quantity.add(other.quantity),
          isReturned || other.isReturned);
    }
  }

  private static final class Meter {
    BigDecimal total = BigDecimal.ZERO;
    final Map<Instant, Sum> sumsByQuarter = new HashMap<>();
    final List<Sum> returnedSums = new ArrayList<>();

    Stream<Sum> streamSums() {
      return Stream.concat(sumsByQuarter.values().stream(), returnedSums.stream());
    }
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
    Instant time = Json.getTime(event, "timestamp");
    Instant quarter = roundDownToQuarter(time);
    meter.sumsByQuarter.merge(quarter, new Sum(quarter, time, quantity, false), Sum::add);
  }

  void eraseMeters() {
    meters.clear();
  }

  Set<String> getMeterNames() {
    return meters.keySet();
  }

  boolean isJobMeter(String name) {
    return jobMeters.contains(name);
  }

  /** Returns the total of the unbilled sums that start before {@code before}. */
  Optional<Sum> findUnbilled(String name, Instant before) {
    return getMeter(name).streamSums().filter(sum -> sum.start().isBefore(before)).reduce(Sum::add);
  }

  /** Removes the sums whose events are all before {@code before}, and returns their total. */
  Optional<Sum> billUsage(String name, Instant before) {
    Meter meter = getMeter(name);
    Predicate<Sum> isBillable = sum -> sum.latest().isBefore(before);
    Optional<Sum> billed = meter.streamSums().filter(isBillable).reduce(Sum::add);
    meter.sumsByQuarter.values().removeIf(isBillable);
    meter.returnedSums.removeIf(isBillable);
    return billed;
  }

  void returnUsage(String name, Sum line) {
    getMeter(name).returnedSums.add(new Sum(line.start(), line.latest(), line.quantity(), true));
  }

  void checkRead(Call read) {
    ObjectNode expected = Json.newObject();
    meters.forEach(
        (name, meter) ->
            expected
                .putObject(name)
                .put("total", Json.formatDecimal(meter.total))
                .put("unbilled", Json.formatDecimal(sumUnbilled(meter))));
    JsonNode actual = read.response().path("meters").deepCopy();
    if (actual instanceof ObjectNode actualMeters) {
      actualMeters.remove(jobMeters);
    }
    findings.checkEqual(Guarantee.USAGE, "meters", expected, actual, read);
  }

  private Meter getMeter(String name) {
    return meters.getOrDefault(name, new Meter());
  }

  private static BigDecimal sumUnbilled(Meter meter) {
    return meter.streamSums().map(Sum::quantity).reduce(BigDecimal.ZERO, BigDecimal::add);
  }
}
