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
  /** A peer on a reference core handles this in about 15 ms. */
  private static final int WINDOW_CALL_COUNT = 256;

  /** A large input counts as one more call for each such amount, so a window has 1 MB. */
  private static final int BYTES_PER_CALL = 4 << 10;

  /** The sender asks for a receipt after each half, so the link does not idle while it waits. */
  private static final int RECEIPT_CALL_COUNT = WINDOW_CALL_COUNT / 2;

  /** Reopens a window whose receipts are lost. */
  private static final long RECEIPT_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  private final Scheduler scheduler;
  private final PeerOutbox outbox;
  private final Consumer<Call> sender;
  private final Map<Long, Lane> lanesByLogId = new HashMap<>();

  /** A call that is routed again leaves its item behind. */
  private record Item(Call call, int attempt, long pacingNanos) {
    boolean isCurrent() {
      return call.location == Location.QUEUED && call.attempt == attempt;
    }
  }

  private final class Lane {
    final long logId;
    final Queue<Item> items = new ArrayDeque<>();

    // Running totals of the calls, weighted by their size.
    long sentCount;
    long requestedCount;
    long receivedCount;

    long lastSendNanos;
    Scheduler.@Nullable Cancellable timer;
    long timerNanos;

    Lane(long logId) {
      this.logId = logId;
      lastSendNanos = scheduler.getEventNanos() - RECEIPT_TIMEOUT_NANOS;
    }

    boolean isWindowFull() {
      return sentCount - receivedCount >= WINDOW_CALL_COUNT;
    }

    /** Sends the items that are due, and sets the timer for the rest. */
    void advance(boolean skipsPacing) {
      long nowNanos = scheduler.getEventNanos();
      if (isWindowFull() && nowNanos - lastSendNanos >= RECEIPT_TIMEOUT_NANOS) {
        receivedCount = sentCount;
      }
      Item first = items.peek();
      if (first != null
          && (skipsPacing
              || items.size() >= RECEIPT_CALL_COUNT
              || nowNanos == lastSendNanos
              || nowNanos - lastSendNanos >= first.pacingNanos())) {
        sendItems(nowNanos);
      }
      first = items.peek();
      if (first != null) {
        setTimer(lastSendNanos + (isWindowFull() ? RECEIPT_TIMEOUT_NANOS : first.pacingNanos()));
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
        if (sentCount - requestedCount >= RECEIPT_CALL_COUNT) {
          requestedCount = sentCount;
          outbox.getMessage(logId, 0).setReceiptRequest(sentCount);
        }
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

  /** Sends {@code call} to its target, at least {@code pacingNanos} after the previous packet. */
  void addCall(Call call, long pacingNanos) {
    call.location = Location.QUEUED;
    Lane lane = lanesByLogId.computeIfAbsent(call.targetLogId, Lane::new);
    lane.items.add(new Item(call, call.attempt, pacingNanos));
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

  void onReceipt(long logId, long receivedCount) {
    Lane lane = lanesByLogId.get(logId);
    if (lane != null) {
      lane.receivedCount = Math.max(lane.receivedCount, Math.min(lane.sentCount, receivedCount));
      lane.advance(/* skipsPacing= */ false);
    }
  }

  /** Forgets the lanes of ended logs, whose calls the router has routed again. */
  void onViewChanged(View view) {
    lanesByLogId.keySet().removeIf(logId -> !view.isLive(logId));
  }
}
