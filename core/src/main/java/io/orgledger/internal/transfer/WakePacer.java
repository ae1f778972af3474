package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.Offer;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Limits the rate of the takeovers that the due index starts on this replica. At a month end all
 * replicas wake keys at once, so the limit is a rate that the store can bear for a whole fleet, and
 * not the free CPU.
 */
final class WakePacer {
  private static final int KEYS_PER_SECOND = 150;
  private static final long INTERVAL_NANOS = SECONDS.toNanos(1) / KEYS_PER_SECOND;

  /** The index repeats the offers that are dropped. */
  private static final int MAX_QUEUED_COUNT = 8192;

  private final Scheduler scheduler;
  private final Consumer<Offer> receiver;
  private final Map<String, Offer> offersByKey = new LinkedHashMap<>();
  private long nextStartNanos;
  private boolean isRunning;

  WakePacer(Scheduler scheduler, Consumer<Offer> receiver, Metrics metrics) {
    this.scheduler = scheduler;
    this.receiver = receiver;
    metrics.setGauge("wake_backlog_keys", offersByKey::size);
  }

  void addOffer(Offer offer) {
    if (offersByKey.size() < MAX_QUEUED_COUNT) {
      offersByKey.put(offer.getKey(), offer);
    }
    if (!isRunning) {
      isRunning = true;
      nextStartNanos = scheduler.getNanos();
      passNextOffer();
    }
  }

  private void passNextOffer() {
    Iterator<Offer> offers = offersByKey.values().iterator();
    if (!offers.hasNext()) {
      isRunning = false;
      return;
    }
    Offer offer = offers.next();
    offers.remove();
    // A late timer is made up for by one interval at most, so a busy thread slows the pace.
    long nowNanos = scheduler.getNanos();
    nextStartNanos = nowNanos + Math.max(0, nextStartNanos + INTERVAL_NANOS - nowNanos);
    scheduler.schedule(nextStartNanos - nowNanos, this::passNextOffer);
    receiver.accept(offer);
  }
}
