package io.orgledger.testkit.chaos;

import io.orgledger.testkit.bench.Deployment;
import io.orgledger.testkit.history.FaultSpan;
import io.orgledger.testkit.history.HistoryWriter;
import io.orgledger.testkit.history.proto.HistoryRecord;
import io.orgledger.testkit.load.EpochClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Runs two seeded sequences of faults concurrently: replica faults, and store and network faults.
 * Each sequence goes through its kinds in a random order, and then again in another.
 *
 * @param maxDuration bounds the random duration of a fault, and of the gap before it
 * @param file receives each fault when it ends
 */
public record FaultSchedule(
    List<FaultKind> kinds,
    long seed,
    Duration maxDuration,
    Duration pauseDuration,
    ProxyNetwork network,
    Path file) {
  private static final int MIN_DURATION_MILLIS = 500;

  /** Starts no fault after {@code endNanos}, and returns when the last one is repaired. */
  void runFaults(
      Deployment deployment, long endNanos, HistoryWriter history, Consumer<String> progress)
      throws InterruptedException {
    Map<Boolean, List<FaultKind>> kindsByTarget =
        kinds.stream().collect(Collectors.partitioningBy(FaultKind::isReplicaFault));
    Random seeds = new Random(seed);
    List<Thread> threads = new ArrayList<>();
    kindsByTarget.forEach(
        (isReplicaFault, sequence) -> {
          FaultInjector injector =
              isReplicaFault
                  ? new ReplicaFaults(deployment, pauseDuration)
                  : new InfrastructureFaults(deployment, network);
          Random random = new Random(seeds.nextLong());
          Runnable task =
              () -> {
                try {
                  runSequence(
                      new ArrayList<>(sequence), injector, random, endNanos, history, progress);
                } catch (InterruptedException e) {
                  Thread.currentThread().interrupt();
                }
              };
          threads.add(new Thread(task, "faults"));
        });
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private void runSequence(
      List<FaultKind> sequence,
      FaultInjector injector,
      Random random,
      long endNanos,
      HistoryWriter history,
      Consumer<String> progress)
      throws InterruptedException {
    while (!sequence.isEmpty()) {
      Collections.shuffle(sequence, random);
      for (FaultKind kind : sequence) {
        long startNanos = EpochClock.getNanos() + drawDuration(random).toNanos();
        if (startNanos >= endNanos) {
          return;
        }
        EpochClock.sleepUntil(startNanos);
        Instant start = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        try {
          String targets = injector.injectFault(kind, drawDuration(random), random);
          var fault =
              new FaultSpan(
                  start, Instant.now().truncatedTo(ChronoUnit.MILLIS), kind + " " + targets);
          fault.appendToFile(file);
          long seconds = Duration.between(start, fault.end()).toSeconds();
          progress.accept("  " + start + " for " + seconds + " s: " + fault.description());
        } catch (IOException | RuntimeException e) {
          String failure = kind + " at " + start + " failed: " + e;
          progress.accept(failure);
          history.writeRecord(HistoryRecord.newBuilder().setProcessFailure(failure));
        }
      }
    }
  }

  private Duration drawDuration(Random random) {
    return Duration.ofMillis(random.nextLong(MIN_DURATION_MILLIS, maxDuration.toMillis()));
  }
}
