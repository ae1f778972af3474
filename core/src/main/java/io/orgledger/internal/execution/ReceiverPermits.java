package io.orgledger.internal.execution;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the attempts of messages to each receiver, so that one without responses cannot take all
 * {@link DeliveryPermits}. Senders wait in order for a receiver that responds. The messages to any
 * other are postponed, since they would delay their senders' messages to other receivers.
 */
final class ReceiverPermits {
  /** A receiver is unresponsive after attempts have been in flight this long without a response. */
  private static final long RESPONSE_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** Outlasts the longest delay of a message, after which it finds its receiver still stalled. */
  private static final long STALL_RETENTION_NANOS = SECONDS.toNanos(60);

  /** Until its first response, so that many stalled receivers fit in the permits of one sender. */
  private static final int INITIAL_LIMIT = 16;

  private final Scheduler scheduler;
  private final int maxCount;

  /** The receivers that have an attempt in flight, or have recently had one. */
  private final Map<String, Receiver> receiversById = new HashMap<>();

  private final Map<String, Set<String>> waitingSendersById = new LinkedHashMap<>();

  private static final class Receiver {
    int usedCount;

    /** Grows with each response. */
    int limit = INITIAL_LIMIT;

    /** Its latest attempt has failed slowly, so its limit is 1. */
    boolean isStalled;

    /** The latest response, or else the first attempt. */
    long responseNanos;

    /** The same, or the latest attempt that started while no other was in flight. */
    long waitStartNanos;

    Scheduler.@Nullable Cancellable removal;
  }

  /** Gives each receiver up to half of {@code outboxPermitCount}, within a sender's window. */
  ReceiverPermits(Scheduler scheduler, int outboxPermitCount) {
    this.scheduler = scheduler;
    maxCount = Math.max(1, Math.min(outboxPermitCount, MessageWindow.SIZE) / 2);
  }

  /** Returns for how long an unresponsive receiver has not responded, and 0 for any other. */
  long getUnresponsiveMillis(String receiverId) {
    Receiver receiver = receiversById.get(receiverId);
    long nowNanos = scheduler.getNanos();
    return receiver != null
            && receiver.usedCount > 0
            && nowNanos - receiver.waitStartNanos >= RESPONSE_TIMEOUT_NANOS
        ? NANOSECONDS.toMillis(nowNanos - receiver.responseNanos)
        : 0;
  }

  /** Returns whether a message to the receiver can be neither attempted nor postponed now. */
  boolean isBlocking(String receiverId) {
    Receiver receiver = receiversById.get(receiverId);
    return receiver != null
        && receiver.usedCount >= Math.min(receiver.limit, maxCount)
        && getUnresponsiveMillis(receiverId) == 0;
  }

  /** Has {@code senderKey} wait for {@link #pollSender}. */
  void addWaitingSender(String receiverId, String senderKey) {
    waitingSendersById.computeIfAbsent(receiverId, unused -> new LinkedHashSet<>()).add(senderKey);
  }

  /**
   * Returns a waiting sender that can now attempt or postpone its message, or null. Drops those
   * that no longer wait.
   */
  @Nullable String pollSender(Predicate<String> isWaiting) {
    for (var entries = waitingSendersById.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<String, Set<String>> entry = entries.next();
      if (isBlocking(entry.getKey())) {
        continue;
      }
      for (Iterator<String> senders = entry.getValue().iterator(); senders.hasNext(); ) {
        String senderKey = senders.next();
        senders.remove();
        if (isWaiting.test(senderKey)) {
          return senderKey;
        }
      }
      entries.remove();
    }
    return null;
  }

  /** The receiver must not be {@linkplain #isBlocking blocking}. */
  Permit takePermit(String receiverId) {
    return new Permit(receiverId);
  }

  /** The permit of one attempt. */
  final class Permit {
    private final String receiverId;
    private final Receiver receiver;
    private final long startNanos = scheduler.getNanos();

    private Permit(String receiverId) {
      this.receiverId = receiverId;
      receiver = receiversById.computeIfAbsent(receiverId, unused -> new Receiver());
      if (receiver.removal != null) {
        receiver.removal.cancel();
        receiver.removal = null;
      }
      if (receiver.usedCount++ == 0) {
        receiver.waitStartNanos = startNanos;
        if (!receiver.isStalled) {
          receiver.responseNanos = startNanos;
        }
      }
    }

    /** Notes the end of the attempt. A quick failure is a response, and holds no permit long. */
    void recordAttempt(boolean hasFailed) {
      long nowNanos = scheduler.getNanos();
      if (!hasFailed || nowNanos - startNanos < RESPONSE_TIMEOUT_NANOS) {
        receiver.isStalled = false;
        receiver.limit = Math.min(maxCount, receiver.limit + 1);
        receiver.responseNanos = nowNanos;
        receiver.waitStartNanos = nowNanos;
      } else if (receiver.responseNanos - startNanos <= 0) {
        receiver.isStalled = true;
        receiver.limit = 1;
      }
    }

    /** Must be called once, after any {@link #recordAttempt} that is not late. */
    void release() {
      if (--receiver.usedCount == 0) {
        // One commit can end all attempts of a busy receiver, which then keeps its limit.
        receiver.removal =
            scheduler.schedule(
                receiver.isStalled ? STALL_RETENTION_NANOS : RESPONSE_TIMEOUT_NANOS,
                () -> receiversById.remove(receiverId));
      }
    }
  }
}
