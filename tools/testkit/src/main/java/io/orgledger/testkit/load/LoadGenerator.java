package io.orgledger.testkit.load;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Runs phases of load, one at a time, on a set of single-threaded workers. */
public final class LoadGenerator implements AutoCloseable {
  private static final int MAX_SWEEP_WINDOW = 1_024;

  private static final int COLD_SWEEP_WINDOW_PER_SHARD = 128;
  private static final long SLOW_COLD_WRITE_NANOS = TimeUnit.MILLISECONDS.toNanos(700);
  private static final int TOTAL_SWEEP_WINDOW = 5_120;

  private final LoadSettings settings;
  private final KeyTable keyTable;
  private final EventLoopGroup eventLoops;
  private final List<AnswerRecorder> recorders = new ArrayList<>();
  private final List<LoadWorker> workers = new ArrayList<>();

  public LoadGenerator(
      LoadSettings settings, Transport.Factory transports, AttemptListener listener) {
    this.settings = settings;
    keyTable = new KeyTable(settings.keys());
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            settings.threadCount(),
            new DefaultThreadFactory("load", /* daemon= */ true),
            NioIoHandler.newFactory());
    for (int index = 0; index < settings.threadCount(); index++) {
      var recorder = new AnswerRecorder(settings, keyTable, listener);
      recorders.add(recorder);
      workers.add(new LoadWorker(eventLoops.next(), settings, recorder, transports));
    }
  }

  public LoadSettings getSettings() {
    return settings;
  }

  /** Writes once to every key, with the largest window. */
  public CompletableFuture<Void> writeEveryKey() {
    return writeEveryKey(getWindowShare(TOTAL_SWEEP_WINDOW));
  }

  /**
   * Writes once to the first {@code keyCount} keys of a store with {@code shardCount} shards, where
   * each write takes its key over. It pauses while many writes are slow: otherwise the window
   * collects at the slowest shard, commits time out there, and replicas are sealed.
   */
  public CompletableFuture<Void> writeEveryColdKey(int shardCount, int keyCount) {
    KeySpace keys = settings.keys();
    int totalWindow = Math.max(MAX_SWEEP_WINDOW, COLD_SWEEP_WINDOW_PER_SHARD * shardCount);
    return runSweep(
        new KeySpace(
            Math.min(keyCount, keys.keyCount()), keys.partitionIndex(), keys.partitionCount()),
        getWindowShare(Math.min(TOTAL_SWEEP_WINDOW, totalWindow)),
        SLOW_COLD_WRITE_NANOS);
  }

  /** Writes one event to each key of the partition, which makes every key held. */
  public CompletableFuture<Void> writeEveryKey(int outstandingWriteCount) {
    return runSweep(settings.keys(), outstandingWriteCount, /* maxAgeNanos= */ Long.MAX_VALUE);
  }

  /** Sends {@code workload} through {@code period}, and completes after the last answer. */
  public CompletableFuture<Void> runWorkload(Workload workload, MeasuredPeriod period) {
    KeySpace keys = settings.keys();
    var sampler = workload.distribution().createSampler(keys.keyCount(), workload.seed());
    var random = new SplittableRandom(workload.seed() + keys.partitionIndex());
    return runPhase(
        () -> new WorkloadSource(workload, settings, sampler, random.split(), period),
        workload.retriesRefusals(),
        workload.mix().backoffNanos());
  }

  /** Starts no further operation, so that the current phase ends after its last answer. */
  public void stopArrivals() {
    workers.forEach(LoadWorker::stopArrivals);
  }

  /** Returns the number of writes acknowledged so far. Callable during a phase. */
  public long getAcknowledgedCount() {
    return recorders.stream().mapToLong(AnswerRecorder::getAcknowledgedCount).sum();
  }

  /** Returns the measurements of all phases. Callable between phases. */
  public Measurements getMeasurements() {
    Measurements sum = new Measurements();
    recorders.forEach(recorder -> sum.add(recorder.getMeasurements()));
    return sum;
  }

  /** Callable between phases. */
  public ExpectedTotals getExpectedTotals() {
    return keyTable.getExpectedTotals(settings.meter());
  }

  @Override
  public void close() {
    workers.forEach(LoadWorker::closeTransport);
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  /** Returns this partition's share of a window that all partitions have together. */
  private int getWindowShare(int totalWindow) {
    return Math.max(1, Math.min(MAX_SWEEP_WINDOW, totalWindow / settings.keys().partitionCount()));
  }

  private CompletableFuture<Void> runSweep(KeySpace keys, int window, long maxAgeNanos) {
    int workerWindow = Math.max(1, window / workers.size());
    AtomicInteger nextOffset = new AtomicInteger();
    return runPhase(
        () -> new SweepSource(keys, nextOffset, workerWindow, maxAgeNanos),
        /* retriesRefusals= */ true,
        Workload.Mix.PLAIN.backoffNanos());
  }

  private CompletableFuture<Void> runPhase(
      Supplier<OperationSource> sources, boolean retriesRefusals, long backoffNanos) {
    return CompletableFuture.allOf(
        workers.stream()
            .map(worker -> worker.runPhase(sources.get(), retriesRefusals, backoffNanos))
            .toArray(CompletableFuture<?>[]::new));
  }
}
