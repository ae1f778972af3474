package io.orgledger.internal.head;

import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.Snapshot;

/** What a holder keeps of its key's stored head: everything except the snapshot. */
public final class HeadMetadata {
  private final String key;
  private final long round;
  private final long logId;
  private final long nonce;
  private final long putCount;
  private final PastRounds pastRounds;
  private final boolean idsHaveRounds;
  private final String etag;

  public HeadMetadata(StoredHead stored) {
    Head head = stored.head();
    key = head.getKey();
    round = head.getRound();
    logId = head.getLogId();
    nonce = head.getNonce();
    putCount = head.getPutCount();
    pastRounds = PastRounds.fromHead(head);
    idsHaveRounds = head.getIdsHaveRounds();
    etag = stored.etag();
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
        .setIdsHaveRounds(idsHaveRounds)
        .setSnapshot(snapshot)
        .build();
  }
}
