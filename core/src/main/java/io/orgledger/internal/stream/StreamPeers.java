package io.orgledger.internal.stream;

import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.StreamMessage;

/** The other replicas, as the commit stream sees them. */
public interface StreamPeers {
  View getView();

  /** Returns whether the process of {@code logId} refuses connections, or answers no ping. */
  boolean isSuspected(long logId);

  /** Delivers {@code message} at most once to the process that writes or wrote {@code logId}. */
  void sendMessage(long logId, StreamMessage.Builder message);
}
