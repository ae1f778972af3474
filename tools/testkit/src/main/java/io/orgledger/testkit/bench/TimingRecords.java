package io.orgledger.testkit.bench;

import static io.orgledger.testkit.load.EpochClock.NANOS_PER_SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The lines of the replicas' timing logs ({@code --timing-log}), and each replica's machine. */
final class TimingRecords {
  private static final List<String> KEY_WAIT_STAGES = List.of("key_wait", "head_put");
  private static final int FIRST_STAGE_INDEX = 5;

  private final TreeMap<Long, List<Sample>> samplesBySecond = new TreeMap<>();
  private final Map<String, TreeMap<Long, Map<String, Long>>> countersByReplica = new TreeMap<>();
  private final Map<String, String> machineByReplica = new HashMap<>();

  /** A million lines repeat a few names. */
  private final Map<String, String> sharedNames = new HashMap<>();

  private List<String> stageNames = List.of();

  /** One write that represents {@code weight} writes. {@code writer} is "-" without a stream. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared, and boxes would triple the memory.
  record Sample(
      long startNanos,
      String entry,
      String holder,
      String writer,
      String key,
      long weight,
      long totalMicros,
      boolean hasWaitedForKey,
      int[] stageMicros) {}

  void setStageNames(List<String> names) {
    stageNames = names.size() > stageNames.size() ? names : stageNames;
  }

  List<String> getStageNames() {
    return stageNames;
  }

  /** Adds the line {@code ENTRY HOLDER WRITER KEY WEIGHT MICROSECONDS...}. */
  void addWrite(long startNanos, String[] fields) {
    int[] stageMicros = new int[fields.length - FIRST_STAGE_INDEX];
    boolean hasWaitedForKey = false;
    for (int index = 0; index < stageMicros.length; index++) {
      stageMicros[index] = Integer.parseInt(fields[FIRST_STAGE_INDEX + index]);
      hasWaitedForKey |= stageMicros[index] > 0 && KEY_WAIT_STAGES.contains(stageNames.get(index));
    }
    samplesBySecond
        .computeIfAbsent(startNanos / NANOS_PER_SECOND, unused -> new ArrayList<>())
        .add(
            new Sample(
                startNanos,
                shareName(fields[0]),
                shareName(fields[1]),
                shareName(fields[2]),
                fields[3],
                Long.parseLong(fields[4]),
                Arrays.stream(stageMicros).asLongStream().sum(),
                hasWaitedForKey,
                stageMicros));
  }

  /** Adds the line {@code REPLICA COUNTER=INCREASE...} to {@code epochSecond}. */
  void addCounters(long epochSecond, String[] fields) {
    Map<String, Long> counters =
        countersByReplica
            .computeIfAbsent(fields[0], unused -> new TreeMap<>())
            .computeIfAbsent(epochSecond, unused -> new HashMap<>());
    for (int index = 1; index < fields.length; index++) {
      String[] parts = fields[index].split("=", 2);
      counters.merge(shareName(parts[0]), Long.parseLong(parts[1]), Long::sum);
    }
  }

  void setMachine(String replica, String machine) {
    machineByReplica.put(replica, machine);
  }

  String getMachine(String replica) {
    return machineByReplica.getOrDefault(replica, ResourceMonitor.LOCAL_MACHINE);
  }

  Set<String> getReplicas() {
    return countersByReplica.keySet();
  }

  /** Returns the writes that started in {@code span}. */
  List<Sample> getSamples(TimeSpan span) {
    return samplesBySecond.subMap(span.getStartSecond(), span.getEndSecond()).values().stream()
        .flatMap(List::stream)
        .filter(sample -> span.contains(sample.startNanos()))
        .toList();
  }

  /** Adds the counters of {@code replica} in the seconds of {@code span} to {@code sums}. */
  void sumCounters(String replica, TimeSpan span, Map<String, Long> sums) {
    countersByReplica
        .getOrDefault(replica, new TreeMap<>())
        .subMap(span.getStartSecond(), span.getEndSecond())
        .values()
        .forEach(counters -> counters.forEach((name, value) -> sums.merge(name, value, Long::sum)));
  }

  private String shareName(String name) {
    return sharedNames.computeIfAbsent(name, unused -> name);
  }
}
