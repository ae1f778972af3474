package io.orgledger.testkit.bench;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.orgledger.api.WriteResult;
import io.orgledger.client.OrgledgerClient;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.testkit.load.EpochClock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;

/** An open loop of usage events with Poisson arrivals, which keeps the outcome of each. */
final class TimedWrites {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final OrgledgerClient client;
  private final double writesPerSecond;
  private final LongFunction<String> keySelector;
  private final Thread thread;
  private final List<Sample> samples = new ArrayList<>();
  private long sentCount;
  private volatile boolean isStopped;

  /** {@code startNanos} is the scheduled send time, by {@link EpochClock}. */
  record Sample(String key, long startNanos, long latencyNanos, boolean isSaved, long round) {}

  /** Starts to send up to {@code maxCount} writes. {@code keySelector} gets each write's number. */
  TimedWrites(
      OrgledgerClient client,
      double writesPerSecond,
      long maxCount,
      LongFunction<String> keySelector) {
    this.client = client;
    this.writesPerSecond = writesPerSecond;
    this.keySelector = keySelector;
    thread = new Thread(() -> sendWrites(maxCount), "timed-writes");
    thread.setDaemon(true);
    thread.start();
  }

  void stopSending() {
    isStopped = true;
  }

  /** Waits for the end of the sending and for all answers. */
  void waitForAnswers() throws InterruptedException {
    thread.join();
    synchronized (this) {
      while (samples.size() < sentCount) {
        wait();
      }
    }
  }

  synchronized List<Sample> getSamples() {
    return List.copyOf(samples);
  }

  /** Returns the latencies in milliseconds of the answered writes that match {@code filter}. */
  Histogram getLatencies(Predicate<Sample> filter) {
    Histogram histogram = new Histogram(3);
    getSamples().stream()
        .filter(filter)
        .forEach(sample -> histogram.recordValue(NANOSECONDS.toMillis(sample.latencyNanos)));
    return histogram;
  }

  private void sendWrites(long maxCount) {
    SplittableRandom random = new SplittableRandom();
    long startNanos = EpochClock.getNanos();
    for (; sentCount < maxCount && !isStopped; sentCount++) {
      startNanos +=
          (long) (random.nextExponential() * EpochClock.NANOS_PER_SECOND / writesPerSecond);
      while (EpochClock.getNanos() < startNanos) {
        LockSupport.parkNanos(startNanos - EpochClock.getNanos());
      }
      sendWrite(keySelector.apply(sentCount), startNanos);
    }
  }

  private void sendWrite(String key, long startNanos) {
    UsageEvent event = UsageEvent.of(IdleKeyBenchmark.METER, 1, Instant.now());
    var unused =
        client
            .submit(Usage.newWrite(key, UUID.randomUUID().toString(), event), TIMEOUT)
            .whenComplete(
                (result, failure) -> {
                  boolean isSaved =
                      failure == null
                          && (result.status() == WriteResult.Status.SAVED
                              || result.status() == WriteResult.Status.DUPLICATE);
                  addSample(
                      new Sample(
                          key,
                          startNanos,
                          EpochClock.getNanos() - startNanos,
                          isSaved,
                          isSaved ? result.round() : 0));
                });
  }

  private synchronized void addSample(Sample sample) {
    samples.add(sample);
    notifyAll();
  }
}
