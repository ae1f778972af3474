package io.orgledger.internal.membership;

import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.OwnershipMessage;

/** The view and the messaging that an engine uses. Confined to the protocol thread. */
public interface Membership {
  /**
   * Returns the current view. SEALED and RETIRED are facts about the store; the other states may be
   * out of date. A retired member is forgotten after some time.
   */
  View getView();

  /**
   * Returns whether, as of the last tick, the replica can neither commit nor forward. Cheap enough
   * to call for each request.
   */
  boolean isCutOff();

  /**
   * Sends {@code message} directly or through a relay. It reaches the process that writes or wrote
   * {@code logId} at most once, and the receiver's view has the sender's current state by then.
   */
  void send(long logId, OwnershipMessage message);

  /**
   * Reports that a message to {@code logId} got no answer, or that a head names it and the view
   * does not. Soon afterwards the log is reachable, or sealed in the view. Cheap to repeat.
   */
  void reportUnresponsive(long logId);

  /**
   * Returns whether this replica's pings indicate that the live log {@code logId} may be sealed
   * soon. An overloaded peer whose answers are late is suspected too. Always false during a store
   * outage that this replica has noticed.
   */
  boolean isSuspected(long logId);

  /**
   * Reports a root that was read or written as sealed. If it is its own, the replica rejoins with a
   * new log unless draining.
   */
  void reportSealed(long logId);

  /** Reports a retired root whose runs are deleted; this deletes its member object. */
  void reportRetired(long logId);

  /** Counts a request for a key that this replica holds, for its advertised load. */
  void countHeldRequest(long keyHash);

  /** Marks this replica as JOINED if it is JOINING, once its keys have arrived. */
  void finishJoin();
}
