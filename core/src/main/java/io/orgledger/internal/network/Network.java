package io.orgledger.internal.network;

import io.orgledger.internal.proto.MemberUpdates;
import io.orgledger.internal.proto.PeerMessage;
import java.util.function.BooleanSupplier;

/**
 * Authenticated one-way messages between replicas. A message may be lost, delayed, reordered or
 * duplicated. All calls and callbacks are on the protocol thread, and no callback runs inside a
 * call.
 */
public interface Network {
  /**
   * Returns whether {@code message} overtakes the queued work of its sender and its receiver. Pings
   * show that a replica is alive, and a whole group waits for the messages of a stream's writer.
   * The news of a seal passes through several replicas, whose queues would add up.
   */
  static boolean isUrgent(PeerMessage message) {
    return message.hasPing()
        || message.hasAck()
        || (message.hasUpdates() && message.getUpdates().getKind() == MemberUpdates.Kind.GOSSIP)
        || message.getOwnership().hasStream();
  }

  void setListener(Listener listener);

  /** Sends {@code message} to {@code address} (host:port), or drops it if that queue is full. */
  void send(String address, PeerMessage message);

  /** Returns whether messages to {@code address} wait for a handshake. */
  default boolean isConnecting(String address) {
    return false;
  }

  /**
   * Opens a connection that carries no message, and returns whether its handshake has succeeded.
   * Unlike the existing connections, it does not wait for TCP's backoff after lost packets.
   */
  default BooleanSupplier openTestConnection(String address) {
    return () -> false;
  }

  /** Returns whether a rotation of the peer keys may be interrupting the connections. */
  default boolean isRotatingKeys() {
    return false;
  }

  /** Receives messages and connection failures. */
  interface Listener {
    void onMessage(PeerMessage message);

    /** A connection closed or could not open; {@code refused} means that nothing listens there. */
    void onConnectionFailure(String address, boolean refused);
  }
}
