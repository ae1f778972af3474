package io.orgledger.internal.key;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.proto.HandoffEvent;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** Reports the starts and ends of this replica's rounds, and keeps the latest takeovers. */
public final class RoundHistory {
  public static final int MAX_EVENT_COUNT = 100;

  private final Metrics metrics;
  private final ObjLongConsumer<String> onAcquired;
  private final ObjLongConsumer<String> onLost;
  private final ArrayDeque<HandoffEvent> events = new ArrayDeque<>();

  public RoundHistory(
      Metrics metrics, ObjLongConsumer<String> onAcquired, ObjLongConsumer<String> onLost) {
    this.metrics = metrics;
    this.onAcquired = onAcquired;
    this.onLost = onLost;
  }

  /** Returns the latest takeovers, newest first. */
  public List<HandoffEvent> getEvents() {
    return List.copyOf(events);
  }

  void recordTakeover(HandoffEvent event) {
    metrics.getCounter("takeovers_total{cause=\"" + event.getCause() + "\"}").increment();
    events.addFirst(event);
    if (events.size() > MAX_EVENT_COUNT) {
      events.removeLast();
    }
    onAcquired.accept(event.getKey(), event.getRound());
  }

  void recordLoss(String key, long round) {
    onLost.accept(key, round);
  }
}
