package io.orgledger.testkit.chaos;

import static java.util.Objects.requireNonNull;

import io.orgledger.testkit.bench.Deployment;
import io.orgledger.testkit.cluster.ProxyNetwork;
import io.orgledger.testkit.history.FaultSpan;
import io.orgledger.testkit.history.HistoryWriter;
import io.orgledger.testkit.history.proto.HistoryRecord;
import io.orgledger.testkit.load.EpochClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;

/**
 * Runs seeded sequences of faults concurrently: of replicas, of the store and network, and zonal.
 * Each sequence goes through its kinds in a random order, and then again in another.
 */
public final class FaultSchedule {
  private static final int MIN_DURATION_MILLIS = 500;

  private final Settings settings;
  private final HistoryWriter history;
  private final Consumer<String> progress;
  private final List<Sequence> sequences = new ArrayList<>();

  /**
   * The faults of a run.
   *
   * @param maxDuration bounds the random duration of a fault, and of the gap before it
   * @param stableInterval the time for which faults start before availability is tested
   * @param file receives each fault when it ends
   */
  public record Settings(
      List<FaultKind> kinds,
      long seed,
      Duration maxDuration,
      Duration pauseDuration,
      Duration stableInterval,
      ProxyNetwork network,
      Path file) {}

  FaultSchedule(
      Settings settings, Deployment deployment, HistoryWriter history, Consumer<String> progress) {
    this.settings = settings;
    this.history = history;
    this.progress = progress;
    var replicaFaults = new ReplicaFaults(deployment, settings.pauseDuration());
    Random seeds = new Random(settings.seed());
    for (FaultKind.Group group : FaultKind.Group.values()) {
      List<FaultKind> kinds =
          settings.kinds().stream().filter(kind -> kind.getGroup() == group).toList();
      if (!kinds.isEmpty()) {
        Random random = new Random(seeds.nextLong());
        FaultInjector injector =
            switch (group) {
              case INFRASTRUCTURE -> new InfrastructureFaults(deployment, settings.network());
              case REPLICA -> replicaFaults;
              case ZONAL ->
                  new ZonalFaults(
                      requireNonNull(deployment.getLocalStore()).getZones(), replicaFaults, random);
            };
        sequences.add(new Sequence(kinds, injector, random));
      }
    }
  }

  /**
   * Continues the sequences for one stable interval, but starts no fault after {@code endNanos}.
   * Returns when the last fault is repaired.
   */
  void runFaults(long endNanos) throws InterruptedException {
    long stopNanos =
        Math.min(endNanos, EpochClock.getNanos() + settings.stableInterval().toNanos());
    List<Thread> threads =
        sequences.stream()
            .map(item -> new Thread(() -> item.runUntil(stopNanos), "faults"))
            .toList();
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private record PlannedFault(FaultKind kind, Duration gap, Duration duration, long seed) {}

  /** Plans ahead, so that timing changes when a fault happens but not what it is. */
  private final class Sequence {
    private final List<FaultKind> kinds;
    private final FaultInjector injector;
    private final Random random;
    private final Queue<PlannedFault> plan = new ArrayDeque<>();

    Sequence(List<FaultKind> kinds, FaultInjector injector, Random random) {
      this.kinds = new ArrayList<>(kinds);
      this.injector = injector;
      this.random = random;
    }

    void runUntil(long stopNanos) {
      try {
        while (true) {
          if (plan.isEmpty()) {
            Collections.shuffle(kinds, random);
            for (FaultKind kind : kinds) {
              plan.add(new PlannedFault(kind, drawDuration(), drawDuration(), random.nextLong()));
            }
          }
          long startNanos = EpochClock.getNanos() + plan.element().gap().toNanos();
          if (startNanos >= stopNanos) {
            return;
          }
          EpochClock.sleepUntil(startNanos);
          runFault(plan.remove());
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }

    private void runFault(PlannedFault fault) throws InterruptedException {
      Instant start = Instant.now().truncatedTo(ChronoUnit.MILLIS);
      try {
        String description =
            fault.kind()
                + " "
                + injector.injectFault(fault.kind(), fault.duration(), new Random(fault.seed()));
        Instant end = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        new FaultSpan(start, end, description).appendToFile(settings.file());
        progress.accept(
            "  "
                + start
                + " for "
                + Duration.between(start, end).toSeconds()
                + " s: "
                + description);
      } catch (IOException | RuntimeException e) {
        String failure = fault.kind() + " at " + start + " failed: " + e;
        progress.accept(failure);
        history.writeRecord(HistoryRecord.newBuilder().setProcessFailure(failure));
      }
    }

    private Duration drawDuration() {
      return Duration.ofMillis(
          random.nextLong(MIN_DURATION_MILLIS, settings.maxDuration().toMillis()));
    }
  }
}
