package io.orgledger.testkit.bench;

import static io.orgledger.testkit.bench.ReportFields.getFieldName;
import static io.orgledger.testkit.bench.ReportFields.putMedianAndMax;
import static io.orgledger.testkit.bench.ReportFields.putPercentiles;
import static io.orgledger.testkit.load.EpochClock.NANOS_PER_SECOND;
import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.testkit.bench.Timeline.ReplicaEvent;
import io.orgledger.testkit.bench.Timeline.ReplicaEvent.Kind;
import io.orgledger.testkit.load.HandoffWrites.HandoffWrite;
import io.orgledger.testkit.load.Measurements;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Adds a deploy's figures to a {@link Report}: its restarts, and its handoffs by their cause. */
final class DeployReport {
  // With eight restarts, the handoff p99 of one build varies from 223 to 354 ms.
  private static final int MIN_RESTART_COUNT = 30;
  private static final int MIN_BRACKETED_WRITE_COUNT = 2_000;

  /** Events, moves and answers have their times from different machines. */
  private static final long MAX_CLOCK_OFFSET_NANOS = MILLISECONDS.toNanos(100);

  private enum Cause {
    DRAIN,
    JOIN,
    OTHER
  }

  private final RunResult run;
  private final ObjectNode root;
  private final Map<String, List<ReplicaEvent>> eventsByName;
  private final Map<Integer, List<KeyMove>> movesByKey;
  private final Map<String, Histogram> histograms = new TreeMap<>();

  private DeployReport(RunResult run, ObjectNode root) {
    this.run = run;
    this.root = root;
    eventsByName =
        run.timeline().events().stream()
            .sorted(comparingLong(ReplicaEvent::nanos))
            .collect(groupingBy(ReplicaEvent::name));
    movesByKey = run.timeline().moves().stream().collect(groupingBy(KeyMove::keyIndex));
  }

  /** Needs the section {@code latency_ms} in {@code root}. Adds only phases without a deploy. */
  static void addFigures(RunResult run, ObjectNode root) {
    var report = new DeployReport(run, root);
    List<Long> drainMillis = report.getDurationsMillis(Kind.TERM, Kind.EXIT);
    if (!drainMillis.isEmpty()) {
      ObjectNode replicas = root.withObjectProperty("replicas").put("replaced", drainMillis.size());
      putMedianAndMax(replicas, "start_ms", report.getDurationsMillis(Kind.START, Kind.READY));
      putMedianAndMax(replicas, "drain_ms", drainMillis);
      report.addHandoffP99(drainMillis.size());
      report.addCauses();
    }
    PhaseReport.addFigures(run, root, move -> report.findCause(move) == Cause.JOIN);
  }

  /** Returns the time from each {@code first} event in the period to a {@code second} after it. */
  private List<Long> getDurationsMillis(Kind first, Kind second) {
    List<Long> durations = new ArrayList<>();
    for (List<ReplicaEvent> events : eventsByName.values()) {
      for (int index = 1; index < events.size(); index++) {
        ReplicaEvent start = events.get(index - 1);
        ReplicaEvent end = events.get(index);
        if (start.kind() == first && end.kind() == second && isInPeriod(start.nanos())) {
          durations.add(NANOSECONDS.toMillis(end.nanos() - start.nanos()));
        }
      }
    }
    return durations;
  }

  private void addHandoffP99(int restartCount) {
    double p99Millis =
        Math.max(
            root.at("/latency_ms/handoff/p99").asDouble(),
            root.at("/latency_ms/bracketed_handoff/p99").asDouble());
    root.withObjectProperty("deploy").put("handoff_p99_ms", p99Millis);
    long bracketedCount = root.at("/latency_ms/bracketed_handoff/count").asLong();
    if (restartCount < MIN_RESTART_COUNT || bracketedCount < MIN_BRACKETED_WRITE_COUNT) {
      addWarning(
          "handoff_p99_ms is imprecise: it needs %d restarts and %d bracketed writes, got %d and %d"
              .formatted(
                  MIN_RESTART_COUNT, MIN_BRACKETED_WRITE_COUNT, restartCount, bracketedCount));
    }
  }

  private void addCauses() {
    if (movesByKey.isEmpty()) {
      addWarning("handoffs are not split by cause, since no audit trail of the store has a move");
      return;
    }
    long[] moveCounts = new long[Cause.values().length];
    for (KeyMove move : run.timeline().moves()) {
      moveCounts[findCause(move).ordinal()] += isInPeriod(move.nanos()) ? 1 : 0;
    }
    ObjectNode deploy = root.withObjectProperty("deploy");
    for (Cause cause : Cause.values()) {
      deploy.put(getFieldName(cause) + "_moves", moveCounts[cause.ordinal()]);
    }
    run.measurements().getHandoffWrites().stream()
        .filter(write -> isInPeriod(write.scheduledNanos()))
        .forEach(this::recordWrite);
    ObjectNode latencies = root.withObjectProperty("latency_ms");
    histograms.forEach((name, histogram) -> putPercentiles(latencies.putObject(name), histogram));
    deploy.put("blocked_writes", latencies.at("/blocked_write/count").asLong());
  }

  private void recordWrite(HandoffWrite write) {
    Optional<KeyMove> move =
        movesByKey.getOrDefault(write.keyIndex(), List.of()).stream()
            .filter(candidate -> candidate.nanos() <= write.changeNanos() + MAX_CLOCK_OFFSET_NANOS)
            .max(comparingLong(KeyMove::nanos));
    Cause cause = move.map(this::findCause).orElse(Cause.OTHER);
    recordLatency(getFieldName(cause) + "_handoff", write);
    if (write.isBracketed()) {
      recordLatency(getFieldName(cause) + "_bracketed_handoff", write);
    }
    // Sent before the new holder had the key, yet not saved by the old one.
    if (cause != Cause.OTHER
        && write.scheduledNanos() < move.orElseThrow().nanos()
        && write.answerNanos() >= write.changeNanos()) {
      recordLatency("blocked_write", write);
    }
  }

  private Cause findCause(KeyMove move) {
    Kind sourceState = findLatestKind(move.source(), move.nanos());
    if (sourceState == Kind.TERM) {
      return Cause.DRAIN;
    }
    boolean isSourceFaulty = sourceState == Kind.KILL || sourceState == Kind.STOP;
    boolean isTargetNew = findLatestKind(move.target(), move.nanos()) == Kind.START;
    return isTargetNew && !isSourceFaulty ? Cause.JOIN : Cause.OTHER;
  }

  /** Returns the latest start or signal of {@code name} since the beginning of the warm-up. */
  private @Nullable Kind findLatestKind(String name, long nanos) {
    Kind latest = null;
    for (ReplicaEvent event : eventsByName.getOrDefault(name, List.of())) {
      if (event.nanos() >= run.period().getWarmUpNanos()
          && event.nanos() <= nanos + MAX_CLOCK_OFFSET_NANOS
          && event.kind() != Kind.READY
          && event.kind() != Kind.EXIT) {
        latest = event.kind();
      }
    }
    return latest;
  }

  private void recordLatency(String name, HandoffWrite write) {
    histograms
        .computeIfAbsent(name, unused -> new Histogram(Measurements.SIGNIFICANT_DIGITS))
        .recordValue(NANOSECONDS.toMicros(write.answerNanos() - write.scheduledNanos()));
  }

  private boolean isInPeriod(long nanos) {
    return run.period().containsSecond(nanos / NANOS_PER_SECOND);
  }

  private void addWarning(String warning) {
    root.withArrayProperty("warnings").add(warning);
  }
}
