package io.orgledger.testkit.bench;

import static io.orgledger.testkit.load.EpochClock.NANOS_PER_SECOND;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.emulator.admin.RequestHistory;
import io.orgledger.testkit.bench.ResourceUsage.Group;
import io.orgledger.testkit.load.EpochClock;
import io.orgledger.testkit.load.MeasuredPeriod;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the emulators' counts of each second of the measured period. The emulators assign requests
 * to seconds, so a late poll changes no figure. Polls before the end only limit the counts that are
 * lost with an emulator.
 */
final class StoreMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StoreMonitor.class);
  private static final int MAX_THREAD_COUNT = 8;
  private static final long POLL_INTERVAL_MILLIS_PER_EMULATOR = 250;
  private static final long MAX_CLOCK_OFFSET_SECONDS = 1;

  /** One emulator's admin API. */
  interface HistorySource {
    RequestHistory getHistory(long startSecond) throws IOException;
  }

  private final MeasuredPeriod period;
  private final ResourceUsage usage;
  private final Group group;
  private final List<Poller> pollers;
  private final ScheduledExecutorService executor;

  /** {@code group} is {@code STORE} or {@code ZONAL_STORE}. */
  StoreMonitor(
      List<HistorySource> emulators, Group group, MeasuredPeriod period, ResourceUsage usage) {
    this.group = group;
    this.period = period;
    this.usage = usage;
    pollers = emulators.stream().map(Poller::new).toList();
    executor = Executors.newScheduledThreadPool(Math.min(MAX_THREAD_COUNT, pollers.size()));
    for (int index = 0; index < pollers.size(); index++) {
      executor.scheduleWithFixedDelay(
          pollers.get(index)::pollHistory,
          POLL_INTERVAL_MILLIS_PER_EMULATOR * index,
          POLL_INTERVAL_MILLIS_PER_EMULATOR * pollers.size(),
          MILLISECONDS);
    }
  }

  /** Reads the remaining counts after the end of the period, and records any warnings. */
  void finish() throws InterruptedException {
    executor.invokeAll(
        pollers.stream().<Callable<Boolean>>map(poller -> poller::pollLastSeconds).toList());
    executor.shutdown();
    if (pollers.stream().noneMatch(poller -> poller.hasAnswered)) {
      // The store is not an emulator, and the report has no store figures.
      return;
    }
    long expectedSeconds = pollers.size() * period.durationSeconds();
    long missingSeconds =
        expectedSeconds - pollers.stream().mapToLong(poller -> poller.coveredSeconds).sum();
    if (missingSeconds > 0) {
      usage.addWarning(
          "the store figures are too low: %d of %d emulator-seconds have no counts"
              .formatted(missingSeconds, expectedSeconds));
    }
    long offsetCount = pollers.stream().filter(poller -> poller.hasClockOffset).count();
    if (offsetCount > 0) {
      usage.addWarning(
          "the store figures cover a shifted period: %d emulator clocks are off by more than %d s"
              .formatted(offsetCount, MAX_CLOCK_OFFSET_SECONDS));
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void recordCounts(long second, RequestHistory.Counts counts) {
    usage.addAmount(group, "bytes_in", second, counts.bytesIn());
    usage.addAmount(group, "bytes_out", second, counts.bytesOut());
    for (var directory : counts.requestsByDirectory().entrySet()) {
      for (var requests : directory.getValue().entrySet()) {
        String type = requests.getKey().name();
        usage.addAmount(group, type, second, requests.getValue());
        if (group == Group.STORE) {
          usage.addAmount(
              Group.STORE_DIRECTORY, directory.getKey() + "." + type, second, requests.getValue());
        }
      }
    }
  }

  private final class Poller {
    private final HistorySource emulator;
    private long nextSecond = period.startEpochSecond();
    private volatile long coveredSeconds;
    private volatile boolean hasAnswered;
    private volatile boolean hasClockOffset;

    Poller(HistorySource emulator) {
      this.emulator = emulator;
    }

    /** Polls a second time if the first poll fails, or the emulator's clock is behind. */
    boolean pollLastSeconds() throws InterruptedException {
      if (pollHistory()) {
        return true;
      }
      if (hasAnswered) {
        EpochClock.sleepUntil(period.getEndNanos() + MAX_CLOCK_OFFSET_SECONDS * NANOS_PER_SECOND);
      }
      return pollHistory();
    }

    /** Returns whether the history has been read to the end of the period. */
    synchronized boolean pollHistory() {
      if (nextSecond < period.getEndEpochSecond()) {
        try {
          long requestSecond = EpochClock.getSecond();
          RequestHistory history = emulator.getHistory(nextSecond);
          hasAnswered = true;
          if (history.endSecond() < requestSecond - MAX_CLOCK_OFFSET_SECONDS
              || history.endSecond() > EpochClock.getSecond() + MAX_CLOCK_OFFSET_SECONDS) {
            hasClockOffset = true;
          }
          recordHistory(history);
        } catch (IOException e) {
          // The emulator is down, or the store is not an emulator.
          LOG.debug("no store counters", e);
        }
      }
      return nextSecond >= period.getEndEpochSecond();
    }

    private synchronized void recordHistory(RequestHistory history) {
      long endSecond = Math.min(history.endSecond(), period.getEndEpochSecond());
      for (nextSecond = history.startSecond(); nextSecond < endSecond; nextSecond++) {
        coveredSeconds++;
        RequestHistory.Counts counts = history.seconds().get(nextSecond);
        if (counts != null) {
          recordCounts(nextSecond, counts);
        }
      }
    }
  }
}
