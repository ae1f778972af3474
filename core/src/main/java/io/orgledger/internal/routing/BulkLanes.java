package io.orgledger.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.routing.Call.Location;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The forwards of heavy and hot keys, which wait here so that they neither fill a link nor cost a
 * packet each. A link and its receiver's queues are FIFO, so only the sender can let other keys
 * pass. Each peer has at most a window of these forwards for which it has sent no receipt, and a
 * hot key's forwards keep a minimum time between their packets.
 */
final class BulkLanes {
  /** A large input counts as one more call for each such amount, so 256 are 1 MB. */
  private static final int BYTES_PER_CALL = 4 << 10;

  /** Reopens a window whose receipts are lost unnoticed. A shorter time would feed an overload. */
  private static final long RECEIPT_TIMEOUT_NANOS = MILLISECONDS.toNanos(2000);

  private final Scheduler scheduler;
  private final PeerOutbox outbox;
  private final Consumer<Call> sender;
  private final Map<Long, Lane> lanesByLogId = new HashMap<>();

  /**
   * The limits of one key's forwards on a link.
   *
   * @param pacingNanos the minimum time between two packets
   * @param windowCount the most calls without a receipt
   */
  record Limits(long pacingNanos, int windowCount) {
    /** A peer on a reference core handles this window in about 15 ms. */
    static final Limits HEAVY_KEY = new Limits(0, 256);
  }

  /** A call that is routed again leaves its item behind. */
  private record Item(Call call, int attempt, Limits limits) {
    boolean isCurrent() {
      return call.location == Location.QUEUED && call.attempt == attempt;
    }
  }

  /** A request for a receipt, with the {@link Lane#sentCount} that it covers. */
  private record Mark(long receiptId, long sentCount) {}

  private final class Lane {
    final long logId;
    final Queue<Item> items = new ArrayDeque<>();

    final Queue<Mark> marks = new ArrayDeque<>();

    // Running totals of the calls, weighted by their size.
    long sentCount;
    long requestedCount;
    long receivedCount;

    /** That of the latest call. A receipt follows each half, so the link does not idle. */
    int windowCount = Limits.HEAVY_KEY.windowCount();

    long lastSendNanos;
    Scheduler.@Nullable Cancellable timer;
    long timerNanos;

    Lane(long logId) {
      this.logId = logId;
      lastSendNanos = scheduler.getEventNanos() - RECEIPT_TIMEOUT_NANOS;
    }

    boolean isWindowFull() {
      return sentCount - receivedCount >= windowCount;
    }

    /** Sends the items that are due, and sets the timer for the rest. */
    void advance(boolean skipsPacing) {
      long nowNanos = scheduler.getEventNanos();
      if (isWindowFull() && nowNanos - lastSendNanos >= RECEIPT_TIMEOUT_NANOS) {
        marks.clear();
        receivedCount = sentCount;
      }
      Item first = items.peek();
      if (first != null
          && (skipsPacing
              || items.size() >= windowCount / 2
              || nowNanos == lastSendNanos
              || nowNanos - lastSendNanos >= first.limits().pacingNanos())) {
        sendItems(nowNanos);
      }
      first = items.peek();
      if (first != null) {
        setTimer(
            lastSendNanos
                + (isWindowFull() ? RECEIPT_TIMEOUT_NANOS : first.limits().pacingNanos()));
      }
    }

    private void sendItems(long nowNanos) {
      while (!items.isEmpty() && !isWindowFull()) {
        Item item = items.remove();
        if (item.isCurrent()) {
          sender.accept(item.call());
          lastSendNanos = nowNanos;
          sentCount += 1 + item.call().request.getInput().size() / BYTES_PER_CALL;
        }
        requestReceiptIfDue();
      }
    }

    /** Also due without a send, if the window has shrunk. */
    void requestReceiptIfDue() {
      if (sentCount - requestedCount >= windowCount / 2) {
        requestedCount = sentCount;
        marks.add(new Mark(outbox.requestReceipt(logId), sentCount));
      }
    }

    private void setTimer(long dueNanos) {
      if (timer != null && timerNanos - dueNanos <= 0) {
        return;
      }
      if (timer != null) {
        timer.cancel();
      }
      timerNanos = dueNanos;
      timer =
          scheduler.schedule(
              Math.max(0, dueNanos - scheduler.getNanos()),
              () -> {
                timer = null;
                advance(/* skipsPacing= */ false);
              });
    }
  }

  /** {@code sender} adds the forward of a call to the outbox. */
  BulkLanes(Scheduler scheduler, PeerOutbox outbox, Consumer<Call> sender) {
    this.scheduler = scheduler;
    this.outbox = outbox;
    this.sender = sender;
  }

  /** Sends {@code call} to its target as soon as {@code limits} allow. */
  void addCall(Call call, Limits limits) {
    call.location = Location.QUEUED;
    Lane lane = lanesByLogId.computeIfAbsent(call.targetLogId, Lane::new);
    lane.items.add(new Item(call, call.attempt, limits));
    lane.windowCount = limits.windowCount();
    lane.requestReceiptIfDue();
    lane.advance(/* skipsPacing= */ false);
  }

  /** Lets the paced calls share a packet that leaves for {@code logId} anyway. */
  void joinPacket(long logId) {
    Lane lane = lanesByLogId.isEmpty() ? null : lanesByLogId.get(logId);
    if (lane != null && !lane.items.isEmpty()) {
      lane.advance(/* skipsPacing= */ true);
    }
  }

  boolean isWindowFull(long logId) {
    Lane lane = lanesByLogId.get(logId);
    return lane != null && lane.isWindowFull();
  }

  void onReceipt(long logId, long receiptId) {
    Lane lane = lanesByLogId.get(logId);
    if (lane != null) {
      while (!lane.marks.isEmpty() && lane.marks.element().receiptId() <= receiptId) {
        lane.receivedCount = lane.marks.remove().sentCount();
      }
      lane.advance(/* skipsPacing= */ false);
    }
  }

  /** Reopens the window, since its receipts may be among the lost messages. */
  void onMessagesLost(long logId) {
    Lane lane = lanesByLogId.get(logId);
    if (lane != null) {
      lane.marks.clear();
      lane.receivedCount = lane.sentCount;
      lane.advance(/* skipsPacing= */ false);
    }
  }

  /** Forgets the lanes of ended logs, whose calls the router has routed again. */
  void onViewChanged(View view) {
    lanesByLogId.keySet().removeIf(logId -> !view.isLive(logId));
  }
}
