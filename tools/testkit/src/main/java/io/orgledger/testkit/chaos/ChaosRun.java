package io.orgledger.testkit.chaos;

import io.orgledger.api.StoreReader;
import io.orgledger.testkit.bench.Deployment;
import io.orgledger.testkit.history.HistoryReader;
import io.orgledger.testkit.history.HistoryWriter;
import io.orgledger.testkit.history.RunNames;
import io.orgledger.testkit.history.proto.Header;
import io.orgledger.testkit.history.proto.HistoryRecord;
import io.orgledger.testkit.history.proto.StablePeriod;
import io.orgledger.testkit.load.EpochClock;
import io.orgledger.testkit.load.LoadGenerator;
import io.orgledger.testkit.load.LoadSettings;
import io.orgledger.testkit.load.MeasuredPeriod;
import io.orgledger.testkit.load.StartTimeSource;
import io.orgledger.testkit.load.Transport;
import io.orgledger.testkit.load.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One recorder's run. It repeats load with faults, 10 seconds of load without, and a write to every
 * key. Then it waits for jobs and webhooks, kills the local replicas, and reads every key from the
 * store.
 *
 * @param ledgerRate invoices, transactions and jobs per second in this process
 * @param storeReadRate store reads per second in this process
 * @param isMonthEnd replaces those operations with two overlapping billing runs over all keys
 * @param usesWebhooks whether the replicas send their webhooks to a {@link PaymentProvider}
 * @param faults null if the faults come from outside
 */
public record ChaosRun(
    Workload workload,
    LoadSettings load,
    StartTimeSource startTimeSource,
    Duration duration,
    int ledgerRate,
    int storeReadRate,
    boolean isMonthEnd,
    boolean usesWebhooks,
    FaultSchedule.@Nullable Settings faults) {
  private static final Duration STABLE_DURATION = Duration.ofSeconds(10);

  /** Covers three webhook attempts that were each lost with a replica, at 30 s per attempt. */
  private static final Duration SETTLE_TIMEOUT = Duration.ofMinutes(2);

  private static final int SETTLE_POLL_MILLIS = 1_000;

  /** Writes {@code recorder-PARTITION.history} in {@code directory}. */
  public void execute(
      Deployment deployment,
      Transport.Factory transports,
      Path directory,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    String fileName = "recorder-" + load.keys().partitionIndex() + HistoryReader.FILE_SUFFIX;
    RunNames names = new RunNames(load.meter());
    try (HistoryWriter history = HistoryWriter.createFile(directory.resolve(fileName));
        StoreReader reader = FinalReads.openReader(deployment.getStore().location())) {
      var client = new LedgerClient(deployment, history, load.retryTimeout());
      var ledger = new LedgerLoad(client, load.keys(), names, usesWebhooks, workload.seed());
      var usage = new UsageRecorder(history, load);
      try (var generator = new LoadGenerator(load, transports, usage)) {
        progress.accept("Writing to every key, so that each is held");
        generator.writeEveryKey().join();
        MeasuredPeriod period =
            MeasuredPeriod.startAt(
                startTimeSource.getStartTime(progress),
                duration.toSeconds(),
                /* warmUpSeconds= */ 0);
        history.writeRecord(HistoryRecord.newBuilder().setHeader(createHeader(deployment, period)));
        progress.accept("Recording for " + duration.toSeconds() + " s, seed " + workload.seed());
        int storeReadCount = Math.toIntExact(storeReadRate * duration.toSeconds());
        CompletableFuture<?> operations =
            CompletableFuture.allOf(
                sendLedgerLoad(ledger, period),
                PacedTasks.runTasks(period, storeReadCount, i -> usage.recordStoreRead(reader)));
        FaultSchedule schedule =
            faults == null ? null : new FaultSchedule(faults, deployment, history, progress);
        do {
          runCycle(generator, schedule, period, history, progress);
        } while (EpochClock.getNanos() < period.getEndNanos());
        operations.join();
      }
      var finalReads = new FinalReads(reader, names);
      waitForJobsAndWebhooks(finalReads, ledger.getAsynchronousKeyIndexes(), history, progress);
      for (String crash : deployment.findCrashes()) {
        history.writeRecord(HistoryRecord.newBuilder().setProcessFailure(crash));
      }
      deployment.killReplicas();
      progress.accept("Reading every key from the store");
      Set<Integer> keyIndexes = new HashSet<>(ledger.getAsynchronousKeyIndexes());
      IntStream.range(0, load.keys().getPartitionSize())
          .forEach(offset -> keyIndexes.add(load.keys().getKeyIndex(offset)));
      finalReads.recordStates(keyIndexes, history);
    }
  }

  private Header.Builder createHeader(Deployment deployment, MeasuredPeriod period) {
    return Header.newBuilder()
        .setMeter(load.meter())
        .setKeyCount(load.keys().keyCount())
        .setPartitionIndex(load.keys().partitionIndex())
        .setPartitionCount(load.keys().partitionCount())
        .setStartMicros(TimeUnit.SECONDS.toMicros(period.startEpochSecond()))
        .setDurationSeconds(period.durationSeconds())
        .setSeed(workload.seed())
        .setStorePrefix(deployment.getStore().location().getShards().get(0).prefix())
        .setIsMonthEnd(isMonthEnd);
  }

  private CompletableFuture<Void> sendLedgerLoad(LedgerLoad ledger, MeasuredPeriod period) {
    if (isMonthEnd) {
      return PacedTasks.runTasks(
          period,
          load.keys().getPartitionSize(),
          offset -> ledger.sendInvoiceTwice(load.keys().getKeyIndex(offset), usesWebhooks));
    }
    Instant end = Instant.ofEpochSecond(period.getEndEpochSecond());
    int operationCount = Math.toIntExact(ledgerRate * duration.toSeconds());
    return PacedTasks.runTasks(period, operationCount, index -> ledger.sendOperation(end));
  }

  /** Availability is tested in every cycle, because a later fault can repair a stalled key. */
  private void runCycle(
      LoadGenerator generator,
      @Nullable FaultSchedule schedule,
      MeasuredPeriod period,
      HistoryWriter history,
      Consumer<String> progress)
      throws InterruptedException {
    // A fault can outlast the period, so the load has no end until that is repaired.
    var unbounded =
        new MeasuredPeriod(period.startEpochSecond(), Duration.ofDays(365).toSeconds(), 0);
    CompletableFuture<Void> usageLoad = generator.runWorkload(workload, unbounded);
    if (schedule == null) {
      EpochClock.sleepUntil(period.getEndNanos());
    } else {
      EpochClock.sleepUntil(period.getStartNanos());
      schedule.runFaults(period.getEndNanos());
    }
    Thread.sleep(STABLE_DURATION.toMillis());
    long stableMicros = HistoryWriter.getMicros();
    generator.stopArrivals();
    usageLoad.join();
    progress.accept("Writing to every key, 10 s after the last fault");
    generator.writeEveryKey().join();
    history.writeRecord(
        HistoryRecord.newBuilder()
            .setStablePeriod(
                StablePeriod.newBuilder()
                    .setStartMicros(stableMicros)
                    .setEndMicros(HistoryWriter.getMicros())));
  }

  /** Polls the store, because a request to a replica would wake an idle key. */
  private static void waitForJobsAndWebhooks(
      FinalReads reads, Set<Integer> keyIndexes, HistoryWriter history, Consumer<String> progress)
      throws InterruptedException {
    long startMicros = HistoryWriter.getMicros();
    long deadlineNanos = EpochClock.getNanos() + SETTLE_TIMEOUT.toNanos();
    long dueMillis = TimeUnit.MICROSECONDS.toMillis(startMicros);
    Set<Integer> pending = reads.findPendingKeys(keyIndexes, dueMillis);
    if (!pending.isEmpty()) {
      progress.accept("Waiting for the jobs and webhooks of " + pending.size() + " keys");
    }
    while (!pending.isEmpty() && EpochClock.getNanos() < deadlineNanos) {
      Thread.sleep(SETTLE_POLL_MILLIS);
      pending = reads.findPendingKeys(pending, dueMillis);
    }
    history.writeRecord(HistoryRecord.newBuilder().setSettledMicros(startMicros));
  }
}
