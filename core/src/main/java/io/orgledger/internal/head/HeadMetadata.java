package io.orgledger.internal.head;

import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.Snapshot;

/** What a holder keeps of its key's stored head: everything except the snapshot. */
public final class HeadMetadata {
  private final String key;
  private final long round;
  private final long logId;
  private final long nonce;
  private long putCount;
  private final PastRounds pastRounds;
  private final boolean idsHaveRounds;
  private String etag;
  private boolean hasMarker;

  public HeadMetadata(StoredHead stored) {
    Head head = stored.head();
    key = head.getKey();
    round = head.getRound();
    logId = head.getLogId();
    nonce = head.getNonce();
    putCount = head.getPutCount();
    pastRounds = PastRounds.fromHead(head);
    idsHaveRounds = head.getIdsHaveRounds();
    hasMarker = head.getHasMarker();
    etag = stored.etag();
  }

  /** Follows {@code stored}, a checkpoint of this head's round. */
  public void recordCheckpoint(StoredHead stored) {
    putCount = stored.head().getPutCount();
    etag = stored.etag();
  }

  /** Notes that the key's creation marker is stored, which the next head records. */
  public void recordMarker() {
    hasMarker = true;
  }

  /**
   * Returns whether the next round's head can be built before this round's last version is known.
   */
  public boolean allowsReservation() {
    return idsHaveRounds && hasMarker;
  }

  public String getEtag() {
    return etag;
  }

  /** See {@link PastRounds#findRound}, for a {@code version} whose id record has no round. */
  public long findRound(long version) {
    return pastRounds.findRound(version, round);
  }

  /** Returns the stored head with {@code snapshot} in place of its own. */
  public Head createHead(Snapshot snapshot) {
    return pastRounds
        .addToHead(Head.newBuilder())
        .setKey(key)
        .setRound(round)
        .setLogId(logId)
        .setNonce(nonce)
        .setPutCount(putCount)
        .setHasMarker(hasMarker)
        .setIdsHaveRounds(idsHaveRounds)
        .setSnapshot(snapshot)
        .build();
  }
}
