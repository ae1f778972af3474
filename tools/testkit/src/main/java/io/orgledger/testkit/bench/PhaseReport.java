package io.orgledger.testkit.bench;

import static io.orgledger.testkit.load.EpochClock.NANOS_PER_SECOND;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.testkit.bench.Timeline.Fault;
import io.orgledger.testkit.bench.Timeline.ReplicaEvent;
import io.orgledger.testkit.bench.Timeline.ReplicaEvent.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Adds {@code phases} to a {@link Report}: when half, 90% and all of the replicas had finished a
 * start, a join, a drain, or the takeover of a failed replica's keys, and which were last.
 */
final class PhaseReport {
  private static final int LAST_REPLICA_COUNT = 3;

  /** After such a gap, further keys reach a joiner because weights have changed. */
  private static final long MAX_JOIN_GAP_NANOS = 5 * NANOS_PER_SECOND;

  private final RunResult run;
  private final ArrayNode phases;
  private final Map<String, List<ReplicaEvent>> eventsByName;
  private final Map<String, List<KeyMove>> movesByTarget;
  private final Map<String, List<KeyMove>> movesBySource;

  /** One replica's part of a phase, with the sorted times at which its keys moved. */
  private record Task(String replica, TimeSpan span, List<Long> moveNanos) {}

  private PhaseReport(RunResult run, ArrayNode phases) {
    this.run = run;
    this.phases = phases;
    eventsByName =
        run.timeline().events().stream()
            .sorted(comparingLong(ReplicaEvent::nanos))
            .collect(groupingBy(ReplicaEvent::name));
    movesByTarget = run.timeline().moves().stream().collect(groupingBy(KeyMove::target));
    movesBySource = run.timeline().moves().stream().collect(groupingBy(KeyMove::source));
  }

  static void addFigures(RunResult run, ObjectNode root, Predicate<KeyMove> isJoinMove) {
    var report = new PhaseReport(run, root.putArray("phases"));
    var period = new TimeSpan(run.period().getStartNanos(), run.period().getEndNanos());
    var beforeLoad = new TimeSpan(0, run.period().getWarmUpNanos());
    report.addPhase("first_start", report.findTasks(Kind.START, Kind.READY, beforeLoad));
    List<Task> starts = report.findTasks(Kind.START, Kind.READY, period);
    report.addPhase("start", starts);
    report.addPhase("join", report.findJoins(starts, isJoinMove));
    report.addPhase("drain", report.findTasks(Kind.TERM, Kind.EXIT, period));
    for (Fault fault : run.timeline().faults()) {
      long second = fault.startNanos() / NANOS_PER_SECOND - run.period().startEpochSecond();
      if (!fault.name().equals("deploy")) {
        report.addPhase(fault.name() + "_at_" + second + "s", report.findRecoveries(fault));
      }
    }
  }

  /** Returns the spans from each {@code first} event in {@code period} to a {@code second}. */
  private List<Task> findTasks(Kind first, Kind second, TimeSpan period) {
    List<Task> tasks = new ArrayList<>();
    for (List<ReplicaEvent> events : eventsByName.values()) {
      for (int index = 1; index < events.size(); index++) {
        ReplicaEvent start = events.get(index - 1);
        ReplicaEvent end = events.get(index);
        if (start.kind() == first && end.kind() == second && period.contains(start.nanos())) {
          var span = new TimeSpan(start.nanos(), end.nanos());
          List<KeyMove> moves = movesBySource.getOrDefault(start.name(), List.of());
          tasks.add(
              new Task(
                  start.name(), span, first == Kind.TERM ? listTimes(moves, span) : List.of()));
        }
      }
    }
    return tasks;
  }

  /** Returns the spans from a replica's readiness to the last key of its join. */
  private List<Task> findJoins(List<Task> starts, Predicate<KeyMove> isJoinMove) {
    List<Task> joins = new ArrayList<>();
    for (Task start : starts) {
      long readyNanos = start.span().endNanos();
      List<Long> times =
          listTimes(
              movesByTarget.getOrDefault(start.replica(), List.of()).stream()
                  .filter(isJoinMove)
                  .toList(),
              new TimeSpan(start.span().startNanos(), findNextEvent(start.replica(), readyNanos)));
      int lastIndex = times.size() / 2;
      while (lastIndex + 1 < times.size()
          && times.get(lastIndex + 1) - times.get(lastIndex) < MAX_JOIN_GAP_NANOS) {
        lastIndex++;
      }
      if (!times.isEmpty()) {
        var span = new TimeSpan(readyNanos, Math.max(readyNanos, times.get(lastIndex)));
        joins.add(new Task(start.replica(), span, times.subList(0, lastIndex + 1)));
      }
    }
    return joins;
  }

  /** Returns for each survivor the span from {@code fault} to its last key of a failed replica. */
  private List<Task> findRecoveries(Fault fault) {
    // The same rule as in MachineLog, whose faults can have signals from several machines.
    long endNanos = fault.startNanos();
    Map<String, List<Long>> timesByTarget = new TreeMap<>();
    for (ReplicaEvent event :
        run.timeline().events().stream().sorted(comparingLong(ReplicaEvent::nanos)).toList()) {
      if ((event.kind() == Kind.KILL || event.kind() == Kind.STOP)
          && event.nanos() >= fault.startNanos()
          && event.nanos() <= endNanos + NANOS_PER_SECOND) {
        endNanos = event.nanos();
        var absence = new TimeSpan(fault.startNanos(), findNextEvent(event.name(), event.nanos()));
        for (KeyMove move : movesBySource.getOrDefault(event.name(), List.of())) {
          if (absence.contains(move.nanos())) {
            timesByTarget
                .computeIfAbsent(move.target(), unused -> new ArrayList<>())
                .add(move.nanos());
          }
        }
      }
    }
    List<Task> tasks = new ArrayList<>();
    timesByTarget.forEach(
        (target, times) -> {
          times.sort(null);
          tasks.add(
              new Task(
                  target, new TimeSpan(fault.startNanos(), times.get(times.size() - 1)), times));
        });
    return tasks;
  }

  /**
   * Returns the time of the next signal to {@code replica}, or of its next readiness, until which a
   * new process has no keys.
   */
  private long findNextEvent(String replica, long afterNanos) {
    return eventsByName.getOrDefault(replica, List.of()).stream()
        .filter(event -> event.kind() != Kind.EXIT && event.kind() != Kind.START)
        .mapToLong(ReplicaEvent::nanos)
        .filter(nanos -> nanos > afterNanos)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static List<Long> listTimes(List<KeyMove> moves, TimeSpan span) {
    return moves.stream().map(KeyMove::nanos).filter(span::contains).sorted().toList();
  }

  private void addPhase(String name, List<Task> unsortedTasks) {
    if (unsortedTasks.isEmpty()) {
      return;
    }
    List<Task> tasks =
        unsortedTasks.stream().sorted(comparingLong(task -> task.span().getMillis())).toList();
    long p90Millis = selectPercentile(tasks, 90).span().getMillis();
    ObjectNode node = phases.addObject().put("name", name).put("replicas", tasks.size());
    node.put("p50_ms", selectPercentile(tasks, 50).span().getMillis())
        .put("p90_ms", p90Millis)
        .put("max_ms", selectPercentile(tasks, 100).span().getMillis());
    putKeys(node, tasks);
    var resources = new ResourceSummary(run.usage());
    for (Task task : tasks) {
      long startNanos = task.span().startNanos();
      long endNanos = Math.min(task.span().endNanos(), startNanos + p90Millis * 1_000_000);
      resources.addReplica(task.replica(), new TimeSpan(startNanos, endNanos));
    }
    resources.putFields(node.putObject("until_p90"));
    ArrayNode last = node.putArray("last");
    for (int index = tasks.size() - 1; index >= 0 && last.size() < LAST_REPLICA_COUNT; index--) {
      Task task = tasks.get(index);
      ObjectNode replica = last.addObject().put("name", task.replica());
      replica
          .put("host", run.usage().getTimings().getMachine(task.replica()))
          .put("at_s", task.span().getStartSecond() - run.period().startEpochSecond())
          .put("ms", task.span().getMillis());
      putKeys(replica, List.of(task));
      new ResourceSummary(run.usage()).addReplica(task.replica(), task.span()).putFields(replica);
    }
  }

  /** Adds the number of moved keys, and by when the first, half and 90% of them had moved. */
  private static void putKeys(ObjectNode node, List<Task> tasks) {
    List<Long> delaysMillis =
        tasks.stream()
            .flatMap(
                task ->
                    task.moveNanos().stream()
                        .map(nanos -> (nanos - task.span().startNanos()) / 1_000_000))
            .sorted()
            .toList();
    if (!delaysMillis.isEmpty()) {
      node.put("keys", delaysMillis.size())
          .put("first_key_ms", delaysMillis.get(0))
          .put("key_p50_ms", selectPercentile(delaysMillis, 50))
          .put("key_p90_ms", selectPercentile(delaysMillis, 90));
    }
  }

  private static <T> T selectPercentile(List<T> sorted, int percentile) {
    return sorted.get((int) ((sorted.size() * (long) percentile + 99) / 100 - 1));
  }
}
