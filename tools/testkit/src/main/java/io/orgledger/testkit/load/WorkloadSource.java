package io.orgledger.testkit.load;

import io.orgledger.testkit.load.Workload.OpenLoop;
import io.orgledger.testkit.load.Workload.Saturation;
import java.util.SplittableRandom;

/**
 * Generates a {@link Workload}. Every partition draws from the whole workload and discards the
 * other partitions' keys, so the processes together produce the exact rate and distribution.
 */
final class WorkloadSource implements OperationSource {
  private static final int RECENT_EVENT_COUNT = 4_096;

  /** Lets a worker that is behind its schedule read answers in between. */
  private static final int MAX_ARRIVALS_PER_CALL = 20_000;

  private final Workload workload;
  private final LoadSettings settings;
  private final KeyDistribution.Sampler sampler;
  private final SplittableRandom random;
  private final MeasuredPeriod period;
  private final Event[] recentEvents = new Event[RECENT_EVENT_COUNT];
  private long eventCount;
  private long nextArrivalNanos;

  WorkloadSource(
      Workload workload,
      LoadSettings settings,
      KeyDistribution.Sampler sampler,
      SplittableRandom random,
      MeasuredPeriod period) {
    this.workload = workload;
    this.settings = settings;
    this.sampler = sampler;
    this.random = random;
    this.period = period;
    nextArrivalNanos = Math.max(EpochClock.getNanos(), period.getWarmUpNanos());
  }

  @Override
  public boolean submitOperations(LoadWorker worker, long nowNanos) {
    if (workload.arrivals() instanceof OpenLoop openLoop) {
      submitOpenLoop(worker, openLoop, Math.min(nowNanos, period.getEndNanos()));
      return nextArrivalNanos < period.getEndNanos();
    }
    if (nowNanos >= nextArrivalNanos) {
      submitClosedLoop(worker, (Saturation) workload.arrivals(), nowNanos);
    }
    return nowNanos < period.getEndNanos();
  }

  private void submitOpenLoop(LoadWorker worker, OpenLoop openLoop, long limitNanos) {
    for (int count = 0; nextArrivalNanos < limitNanos && count < MAX_ARRIVALS_PER_CALL; count++) {
      double factor = openLoop.burst().getFactor(nextArrivalNanos - period.getStartNanos());
      double rate = openLoop.writesPerSecond() * factor + workload.hotKeyRate();
      boolean isHotKey = random.nextDouble() * rate < workload.hotKeyRate();
      int keyIndex = isHotKey ? Workload.HOT_KEY_INDEX : drawKeyIndex(factor, nextArrivalNanos);
      submitArrival(worker, keyIndex, nextArrivalNanos);
      double meanGapNanos = EpochClock.NANOS_PER_SECOND / rate * settings.threadCount();
      nextArrivalNanos += Math.round(random.nextExponential() * meanGapNanos);
    }
  }

  private void submitClosedLoop(LoadWorker worker, Saturation saturation, long nowNanos) {
    int limit = Math.max(1, saturation.outstandingWriteCount() / settings.threadCount());
    for (int count = 0;
        worker.getOutstandingCount() < limit && count < MAX_ARRIVALS_PER_CALL;
        count++) {
      submitArrival(worker, drawKeyIndex(/* burstFactor= */ 1, nowNanos), nowNanos);
    }
  }

  private int drawKeyIndex(double burstFactor, long nanos) {
    int keyCount = settings.keys().keyCount();
    int activeKeyCount = workload.mix().activeKeyCount();
    return activeKeyCount < keyCount && random.nextDouble() * burstFactor > 1
        ? random.nextInt(activeKeyCount, keyCount)
        : sampler.drawKeyIndex(random, nanos) % activeKeyCount;
  }

  private void submitArrival(LoadWorker worker, int keyIndex, long arrivalNanos) {
    double fraction = settings.keys().getLoadFraction(keyIndex);
    if (fraction == 0 || (fraction < 1 && random.nextDouble() >= fraction)) {
      return;
    }
    Event event;
    if (eventCount > 0 && random.nextDouble() < workload.duplicateFraction()) {
      event = recentEvents[random.nextInt((int) Math.min(eventCount, RECENT_EVENT_COUNT))];
    } else {
      event = worker.createEvent(keyIndex, arrivalNanos, workload.mix().propertyBytes());
      recentEvents[(int) (eventCount++ % RECENT_EVENT_COUNT)] = event;
    }
    worker.submitWrite(event, arrivalNanos);
    if (random.nextDouble() < workload.readFraction()) {
      worker.submitRead(keyIndex, /* isListing= */ false, arrivalNanos);
    }
    double listingFraction = workload.mix().listingFraction();
    if (listingFraction > 0 && random.nextDouble() < listingFraction) {
      worker.submitRead(keyIndex, /* isListing= */ true, arrivalNanos);
    }
  }
}
