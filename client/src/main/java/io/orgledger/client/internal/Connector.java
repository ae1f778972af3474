package io.orgledger.client.internal;

import io.orgledger.internal.proto.ReplicaFrame;
import io.orgledger.internal.tcp.Connection;
import io.orgledger.internal.tcp.FrameChannel;

/** Opens the connections of a client. */
public interface Connector {
  /** Starts to connect. The channel queues frames until it is authenticated. */
  FrameChannel connect(String address, Connection.Listener<ReplicaFrame> listener);
}
