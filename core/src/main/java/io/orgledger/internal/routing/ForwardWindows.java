package io.orgledger.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.OvertakingQueue;
import io.orgledger.internal.base.QueueLimit;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.SendWindow;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.routing.Call.Location;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Gives each peer a {@link SendWindow} for the forwards that are not in {@link BulkLanes}, and
 * queues the forwards beyond it. Unlike the queue of a link, this one has a known length, so its
 * limit can be as low as the peer's rate requires.
 *
 * <p>The forward of a key without a backlog overtakes those of keys with one, but at most one does
 * so for each of them. See journal/decisions/http/soak-latency.md.
 */
final class ForwardWindows {
  /** A queue refuses at twice this. It delays no other peer's keys, so it outlasts a stall. */
  static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(1000);

  /** The links to one peer share this, unless that leaves each less than {@link #MIN_WINDOW}. */
  private static final int MIN_TOTAL_WINDOW = 512;

  private static final int MIN_WINDOW = 16;
  private static final int MIN_QUEUE_LIMIT = 32;

  /** A full window asks for a receipt again after this long, since a message can be lost. */
  private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private final Scheduler scheduler;
  private final PeerOutbox outbox;
  private final Consumer<Call> sender;
  private final Consumer<Call> refuser;
  private final Map<Long, Peer> peersByLogId = new HashMap<>();
  private final Set<Peer> backloggedPeers = new LinkedHashSet<>();
  private int minWindow = MIN_TOTAL_WINDOW;

  /** A call that is answered or routed again leaves its item behind. */
  private record Item(Call call, int attempt) {
    boolean isCurrent() {
      return call.location == Location.QUEUED && call.attempt == attempt;
    }
  }

  private final class Peer {
    final long logId;
    final SendWindow window = new SendWindow(minWindow);
    final OvertakingQueue<Item> items = new OvertakingQueue<>();
    final QueueLimit limit = new QueueLimit(MAX_DELAY_NANOS, MIN_QUEUE_LIMIT, scheduler.getNanos());
    boolean isProbeScheduled;

    Peer(long logId) {
      this.logId = logId;
    }

    void sendCall(Call call) {
      long nowNanos = scheduler.getEventNanos();
      sender.accept(call);
      limit.recordDepartures(1, nowNanos - call.routedNanos, 0, nowNanos);
      call.windowSequence = window.addRequest(call.request.getInput().size());
      if (window.isReceiptDue()) {
        requestReceipt();
      }
    }

    void requestReceipt() {
      window.onReceiptRequested(outbox.requestReceipt(logId), scheduler.getEventNanos());
    }

    void sendItems() {
      while (!items.isEmpty() && !(window.isFull() && items.element().isCurrent())) {
        Item item = items.remove();
        limit.removeRequests(1, /* isHeavy= */ false);
        if (item.isCurrent() && isOverdue(item.call())) {
          refuser.accept(item.call());
        } else if (item.isCurrent()) {
          sendCall(item.call());
        }
      }
      if (items.isEmpty()) {
        backloggedPeers.remove(this);
      }
    }

    void scheduleProbe() {
      if (!isProbeScheduled) {
        isProbeScheduled = true;
        scheduler.schedule(PROBE_INTERVAL_NANOS, this::sendProbe);
      }
    }

    private void sendProbe() {
      isProbeScheduled = false;
      sendItems();
      if (!items.isEmpty()) {
        requestReceipt();
        scheduleProbe();
      }
    }
  }

  /** {@code sender} adds the forward of a call to the outbox, and {@code refuser} answers it. */
  ForwardWindows(
      Scheduler scheduler, PeerOutbox outbox, Consumer<Call> sender, Consumer<Call> refuser) {
    this.refuser = refuser;
    this.scheduler = scheduler;
    this.outbox = outbox;
    this.sender = sender;
  }

  /** Sends {@code call} to its target as soon as the window allows. */
  void addCall(Call call) {
    Peer peer = peersByLogId.computeIfAbsent(call.targetLogId, Peer::new);
    if (!peer.window.isFull()) {
      peer.sendCall(call);
      return;
    }
    call.location = Location.QUEUED;
    peer.items.add(new Item(call, call.attempt), /* isBulk= */ call.hasKeyBacklog);
    peer.limit.addRequests(1, /* isHeavy= */ false);
    backloggedPeers.add(peer);
    peer.scheduleProbe();
  }

  /** A forward that times out costs its holder as much as any, and leaves the outcome unknown. */
  private boolean isOverdue(Call call) {
    long nowNanos = scheduler.getEventNanos();
    return call.unresolvedCount == 0 && nowNanos - call.routedNanos > call.deadlineNanos - nowNanos;
  }

  boolean admitsCall(long logId) {
    Peer peer = backloggedPeers.isEmpty() ? null : peersByLogId.get(logId);
    return peer == null
        || peer.limit.admitsRequest(/* isHeavy= */ false, scheduler.getEventNanos());
  }

  boolean hasWindow(long logId) {
    return peersByLogId.containsKey(logId);
  }

  boolean isWindowFull(long logId) {
    Peer peer = peersByLogId.get(logId);
    return peer != null && peer.window.isFull();
  }

  /** Counts the waiting calls, but for each peer at most those that it reads in a second. */
  long countBacklog() {
    long count = 0;
    for (Peer peer : backloggedPeers) {
      count += Math.min(peer.items.size(), (long) peer.limit.getCapacity());
    }
    return count;
  }

  /** Notes the answer to the latest attempt of {@code call}. */
  void onAnswer(Call call) {
    Peer peer = peersByLogId.get(call.targetLogId);
    if (peer != null) {
      peer.window.onResponse(call.windowSequence);
      if (!peer.items.isEmpty()) {
        peer.sendItems();
      }
    }
  }

  void onReceipt(long logId, long receiptId) {
    Peer peer = peersByLogId.get(logId);
    if (peer != null) {
      peer.window.onReceipt(receiptId, minWindow, scheduler.getEventNanos());
      peer.sendItems();
    }
  }

  void onMessagesLost(long logId) {
    Peer peer = peersByLogId.get(logId);
    if (peer != null) {
      peer.window.reopen();
      peer.sendItems();
    }
  }

  /** Forgets the windows of ended logs, whose calls the router routes again. */
  void onViewChanged(View view) {
    minWindow =
        Math.max(MIN_WINDOW, MIN_TOTAL_WINDOW / Math.max(1, view.getCandidates().size() - 1));
    peersByLogId.keySet().removeIf(logId -> !view.isLive(logId));
    backloggedPeers.removeIf(peer -> !view.isLive(peer.logId));
  }
}
