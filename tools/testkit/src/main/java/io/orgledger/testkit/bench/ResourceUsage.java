package io.orgledger.testkit.bench;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Amounts per group, name and epoch second. Thread safe. */
public final class ResourceUsage {
  /** The kinds of amounts. */
  enum Group {
    /** Microseconds, by kind of process. */
    CPU,
    /** The emulators' counters. */
    STORE,
    /** The emulators' requests by top-level directory, such as heads or logs, and by kind. */
    STORE_DIRECTORY,
    /** Like {@link #STORE}, for the zonal buckets. */
    ZONAL_STORE,
    /** The replicas' Prometheus counters, which are read only a few times in a run. */
    REPLICA,
    /** Clock ticks of all cores, by machine. Busy ticks include the stolen ones. */
    MACHINE_TOTAL,
    MACHINE_BUSY,
    MACHINE_STEAL,
    MACHINE_USER,
    MACHINE_SYSTEM,
    MACHINE_INTERRUPTS,
    MACHINE_IO_WAIT,
    MACHINE_IDLE,
    /** On the machine's busiest network interface. */
    MACHINE_SENT_BYTES,
    /** By partition: its writes, and the p99 of their latency and of its lag in milliseconds. */
    GENERATOR_WRITES,
    GENERATOR_P99,
    GENERATOR_LAG
  }

  @JsonProperty
  private final Map<Group, Map<String, TreeMap<Long, Long>>> amounts = new TreeMap<>();

  @JsonProperty private final List<String> warnings = new ArrayList<>();

  private final TimingRecords timings = new TimingRecords();

  /** Returns the records of the logs that were read after the run. No result file has them. */
  TimingRecords getTimings() {
    return timings;
  }

  /** Records why some amounts are unreliable. */
  synchronized void addWarning(String warning) {
    warnings.add(warning);
  }

  synchronized List<String> getWarnings() {
    return List.copyOf(warnings);
  }

  synchronized void addAmount(Group group, String name, long epochSecond, long amount) {
    amounts
        .computeIfAbsent(group, unused -> new TreeMap<>())
        .computeIfAbsent(name, unused -> new TreeMap<>())
        .merge(epochSecond, amount, Long::sum);
  }

  void add(ResourceUsage other) {
    other.getWarnings().forEach(this::addWarning);
    for (var group : other.amounts.entrySet()) {
      for (var series : group.getValue().entrySet()) {
        series
            .getValue()
            .forEach(
                (second, amount) -> addAmount(group.getKey(), series.getKey(), second, amount));
      }
    }
  }

  ResourceUsage copyWithout(Group group) {
    ResourceUsage copy = new ResourceUsage();
    copy.add(this);
    copy.amounts.remove(group);
    return copy;
  }

  synchronized List<String> getNames(Group group) {
    return List.copyOf(amounts.getOrDefault(group, Map.of()).keySet());
  }

  /** Returns the sum of {@code name} over the seconds {@code [startSecond, endSecond)}. */
  synchronized long getSum(Group group, String name, long startSecond, long endSecond) {
    TreeMap<Long, Long> seconds = amounts.getOrDefault(group, Map.of()).get(name);
    long sum = 0;
    if (seconds != null) {
      for (long amount : seconds.subMap(startSecond, endSecond).values()) {
        sum += amount;
      }
    }
    return sum;
  }

  /** Returns each name's sum over the seconds {@code [startSecond, endSecond)}. */
  synchronized Map<String, Long> getSums(Group group, long startSecond, long endSecond) {
    Map<String, Long> sums = new TreeMap<>();
    getNames(group).forEach(name -> sums.put(name, getSum(group, name, startSecond, endSecond)));
    return sums;
  }
}
