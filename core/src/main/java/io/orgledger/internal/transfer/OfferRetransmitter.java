package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Backoff;
import io.orgledger.internal.base.Scheduler;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Repeats the offers of a key's custodian until they are acknowledged (safety rules 9 and 41). The
 * custodian is a running log, the recoverer of a sealed one, or a partition of the due index.
 */
final class OfferRetransmitter<T extends OfferRetransmitter.TrackedOffer> {
  /** The successor queues an offer for which no call waits, so a repeat only covers its loss. */
  static final Backoff QUEUED_OFFER_TIMEOUT_NANOS =
      new Backoff(SECONDS.toNanos(3), SECONDS.toNanos(12));

  /** The key of an offer with this many repeats is past its deadline, and may be damaged. */
  private static final int OVERDUE_REPEAT_COUNT = 7;

  private final Scheduler scheduler;
  private final Backoff timeoutNanos;
  private final Predicate<T> skipsBackoff;
  private final Consumer<T> sender;

  /** The base class of a custodian's entries, which saves an object for each key. */
  static class TrackedOffer {
    private boolean isOutstanding;
    private boolean wasSent;

    /** The time of the first offer or its last repeat. */
    private long sentNanos;

    private int repeatCount;

    TrackedOffer(int repeatCount) {
      this.repeatCount = repeatCount;
    }

    boolean isOutstanding() {
      return isOutstanding;
    }

    int getRepeatCount() {
      return repeatCount;
    }
  }

  OfferRetransmitter(Scheduler scheduler, Backoff timeoutNanos, Consumer<T> sender) {
    this(scheduler, timeoutNanos, offer -> false, sender);
  }

  /** An offer that matches {@code skipsBackoff} keeps the initial timeout. */
  OfferRetransmitter(
      Scheduler scheduler, Backoff timeoutNanos, Predicate<T> skipsBackoff, Consumer<T> sender) {
    this.scheduler = scheduler;
    this.timeoutNanos = timeoutNanos;
    this.skipsBackoff = skipsBackoff;
    this.sender = sender;
  }

  /** Notes that the custodian sends {@code offer}. One that was stopped keeps its timeout. */
  void startRepeats(TrackedOffer offer) {
    offer.isOutstanding = true;
    if (!offer.wasSent) {
      offer.wasSent = true;
      offer.sentNanos = scheduler.getNanos();
    }
  }

  void stopRepeats(TrackedOffer offer) {
    offer.isOutstanding = false;
  }

  /** Repeats the outstanding offers that have timed out, and returns how many are overdue. */
  int repeatOffers(Iterable<T> offers) {
    long nowNanos = scheduler.getNanos();
    int overdueCount = 0;
    for (T offer : offers) {
      TrackedOffer tracked = offer;
      if (!tracked.isOutstanding) {
        continue;
      }
      int backoffCount = skipsBackoff.test(offer) ? 0 : tracked.repeatCount;
      if (nowNanos - tracked.sentNanos >= timeoutNanos.getDelay(backoffCount)) {
        tracked.repeatCount++;
        tracked.sentNanos = nowNanos;
        sender.accept(offer);
      }
      overdueCount += tracked.repeatCount >= OVERDUE_REPEAT_COUNT ? 1 : 0;
    }
    return overdueCount;
  }
}
