package io.orgledger.internal.execution;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.orgledger.api.Outbox;
import io.orgledger.internal.proto.StoredOutboxEntry;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.store.Standbys;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Keeps the first attempt of an external outbox entry back until every standby has the write that
 * enqueued it (safety rule 57). So a promotion loses no write that an external receiver has acted
 * on.
 */
final class StandbyBarrier {
  /** A bound that the cut has passed by this much is dropped. A key that needs it takes another. */
  private static final long RETENTION_MICROS = MINUTES.toMicros(1);

  private final ClusterStatus cluster;
  private final OutboxTransitions outboxes;

  /** Oldest first. An entry stores no causal time, and a busy key's time stays ahead of the cut. */
  private final Map<String, TimeBound> boundsByKey = new LinkedHashMap<>();

  /** In {@code round}, the writes up to {@code version} have causal times up to {@code time}. */
  private record TimeBound(long round, long version, long time) {}

  StandbyBarrier(ClusterStatus cluster, OutboxTransitions outboxes) {
    this.cluster = cluster;
    this.outboxes = outboxes;
  }

  boolean isBlocking(String key, long round, KeyState state, StoredOutboxEntry entry) {
    long cutTime = Standbys.getCutTime(cluster.clusterRecord().get());
    dropBoundsBefore(cutTime - RETENTION_MICROS);
    if (state.getChangeTime() <= cutTime || entry.getAttemptCount() > 0) {
      return false;
    }
    Outbox<?, ?> outbox = outboxes.findOutbox(entry);
    if (outbox == null || !outbox.hasExternalReceiver()) {
      return false;
    }
    TimeBound bound = boundsByKey.get(key);
    if (bound != null && bound.round() == round) {
      if (bound.time() > cutTime) {
        return true;
      }
      if (entry.getEnqueueVersion() <= bound.version()) {
        return false;
      }
    }
    boundsByKey.remove(key);
    boundsByKey.put(key, new TimeBound(round, state.getVersion(), state.getChangeTime()));
    return true;
  }

  private void dropBoundsBefore(long time) {
    Iterator<TimeBound> bounds = boundsByKey.values().iterator();
    while (bounds.hasNext() && bounds.next().time() < time) {
      bounds.remove();
    }
  }
}
