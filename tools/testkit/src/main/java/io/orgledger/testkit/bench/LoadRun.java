package io.orgledger.testkit.bench;

import io.orgledger.testkit.load.EpochClock;
import io.orgledger.testkit.load.LoadGenerator;
import io.orgledger.testkit.load.MeasuredPeriod;
import io.orgledger.testkit.load.StartTimeSource;
import io.orgledger.testkit.load.Workload;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The load of one generator process on a running deployment: a write to every key, the warm-up, the
 * measured period with its faults, and a second write to every key.
 *
 * @param writesEveryKey false leaves the keys cold, and omits both passes over them
 */
public record LoadRun(
    Workload workload,
    FaultPlan faults,
    long warmUpSeconds,
    long durationSeconds,
    StartTimeSource startTimeSource,
    boolean writesEveryKey) {
  private static final int PROGRESS_INTERVAL_SECONDS = 5;

  /** Work that needs the times of the measured period, and runs beside the warm-up load. */
  public interface WarmUpTask {
    WarmUpTask NONE = period -> {};

    void run(MeasuredPeriod period) throws IOException, InterruptedException;
  }

  public RunResult execute(
      Deployment deployment,
      LoadGenerator generator,
      WarmUpTask warmUpTask,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    if (writesEveryKey) {
      progress.accept("Writing to every key, so that each is held");
      int shardCount = deployment.getStore().location().getShards().size();
      waitForWrites(
          generator.writeEveryColdKey(shardCount, workload.mix().activeKeyCount()),
          generator,
          progress);
    }
    MeasuredPeriod period =
        MeasuredPeriod.startAt(
            startTimeSource.getStartTime(progress), durationSeconds, warmUpSeconds);
    progress.accept(
        "Sending load: %d s of warm-up, then %d s from %s, seed %d"
            .formatted(
                warmUpSeconds,
                durationSeconds,
                Instant.ofEpochSecond(period.startEpochSecond()),
                workload.seed()));
    Timeline timeline;
    ResourceUsage usage;
    boolean isFirstPartition = generator.getSettings().keys().partitionIndex() == 0;
    ScheduledExecutorService printer =
        startProgressPrinter(generator, period.startEpochSecond(), progress);
    try (var monitor = new ResourceMonitor(deployment, period, isFirstPartition)) {
      CompletableFuture<Void> load = generator.runWorkload(workload, period);
      warmUpTask.run(period);
      timeline = new FaultDriver(faults, deployment, monitor, progress).runPlan(period);
      load.join();
      usage = monitor.finish();
    } finally {
      printer.shutdownNow();
    }
    // Finds the keys that moved without traffic. On a given cluster the faults are not known.
    if (writesEveryKey && (!timeline.faults().isEmpty() || deployment.getLocalCluster() == null)) {
      progress.accept("Writing to every key again");
      waitForWrites(generator.writeEveryKey(), generator, progress);
    }
    return new RunResult(
        workload.seed(),
        period,
        generator.getMeasurements(),
        List.of(generator.getExpectedTotals()),
        usage,
        timeline,
        GcSummary.readLogs(deployment.getReplicaProcesses(), period),
        deployment.findCrashes());
  }

  private static void waitForWrites(
      CompletableFuture<Void> writes, LoadGenerator generator, Consumer<String> progress) {
    ScheduledExecutorService printer =
        startProgressPrinter(generator, EpochClock.getSecond(), progress);
    try {
      writes.join();
    } finally {
      printer.shutdownNow();
    }
  }

  private static ScheduledExecutorService startProgressPrinter(
      LoadGenerator generator, long startEpochSecond, Consumer<String> progress) {
    AtomicLong previousCount = new AtomicLong(generator.getAcknowledgedCount());
    Runnable printLine =
        () -> {
          long count = generator.getAcknowledgedCount();
          long second = EpochClock.getSecond();
          long rate = (count - previousCount.getAndSet(count)) / PROGRESS_INTERVAL_SECONDS;
          progress.accept("  %4d s: %,d writes/s".formatted(second - startEpochSecond, rate));
        };
    ScheduledExecutorService printer = Executors.newSingleThreadScheduledExecutor();
    printer.scheduleAtFixedRate(
        printLine, PROGRESS_INTERVAL_SECONDS, PROGRESS_INTERVAL_SECONDS, TimeUnit.SECONDS);
    return printer;
  }
}
