package io.orgledger.internal.routing;

import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.PrefetchHint;
import java.util.List;

/** What the router needs from the keys of this replica's open log. */
public interface LocalKeys {
  long getLogId();

  boolean isDraining();

  /** Handles the parts of {@code message} that move keys. */
  void onMessage(long senderLogId, OwnershipMessage message);

  void receivePrefetchHint(PrefetchHint hint);

  /** Loads the states of a group of calls into the CPU cache. */
  void touchStates(List<Call> calls);

  /** Takes {@code call} if this replica holds its key, or will unless a head put is rejected. */
  boolean acceptIfHolding(Call call);

  /**
   * Returns the live peer that was offered the released key of {@code call} and has not
   * acknowledged it, or 0.
   */
  long findSuccessorLogId(Call call);

  /** Takes over the key of {@code call}, or forwards the call if the key has a live holder. */
  void resolveHolder(Call call);

  /**
   * Notes that {@code logId} refused a call; returns whether a takeover now looks for the holder.
   */
  boolean onHolderRefusal(String key, long logId);
}
