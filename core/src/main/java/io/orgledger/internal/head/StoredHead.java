package io.orgledger.internal.head;

import io.orgledger.internal.log.LogImage;
import io.orgledger.internal.log.RecordQuery;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.StateStore;
import io.orgledger.internal.state.StateStore.ReplayCallback;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A head with the ETag that a compare-and-swap needs to replace it.
 *
 * @param skipsRound whether this is the result of {@link #toPredecessor}, so that the round after
 *     that of {@code head} is taken
 * @param knownDeltas saved records of the round from an earlier read of its log, which the next
 *     read need not fetch again
 */
public record StoredHead(Head head, String etag, boolean skipsRound, List<Delta> knownDeltas) {
  public StoredHead(Head head, String etag) {
    this(head, etag, /* skipsRound= */ false, List.of());
  }

  public static StoredHead decode(String key, Found found) throws CorruptObjectException {
    String name = ObjectNames.getHeadName(key);
    Head head = ObjectFormat.HEAD.decode(name, found.body(), Head.parser());
    if (!head.getKey().equals(key) || head.getRound() < 1) {
      throw new CorruptObjectException(name, "has another key, or round " + head.getRound());
    }
    return new StoredHead(head, found.etag());
  }

  /** Returns this head, once its key's creation marker is known to be stored. */
  public StoredHead withMarker() {
    return new StoredHead(
        head.toBuilder().setHasMarker(true).build(), etag, skipsRound, knownDeltas);
  }

  public StoredHead withKnownDeltas(List<Delta> deltas) {
    return new StoredHead(head, etag, skipsRound, deltas);
  }

  /** Returns the size of the head and of its known deltas. */
  public long getSizeBytes() {
    long sizeBytes = head.getSerializedSize();
    for (Delta delta : knownDeltas) {
      sizeBytes += delta.getSerializedSize();
    }
    return sizeBytes;
  }

  /** Returns whether the round starts only with its log's acquire (safety rule 33). */
  public boolean isReserved() {
    return head.getPredecessorLogId() != 0;
  }

  /** Returns whether {@code image}, of this head's log, lists this head's round. */
  public boolean isListedIn(LogImage image) {
    return image.getListings(List.of(head.getKey())).stream()
        .anyMatch(listing -> listing.round() == head.getRound());
  }

  /** Returns whether the round is reserved, and {@code image}, of its log, lacks its acquire. */
  public boolean isUnstartedIn(LogImage image) {
    return isReserved() && !isListedIn(image);
  }

  /** Returns this reserved head as a checkpoint of the round before it. */
  public StoredHead toPredecessor() {
    return new StoredHead(
        head.toBuilder()
            .setRound(head.getRound() - 1)
            .setLogId(head.getPredecessorLogId())
            .clearPredecessorLogId()
            .build(),
        etag,
        /* skipsRound= */ true,
        List.of());
  }

  /** Returns the last version of the snapshot. */
  public long getBaseVersion() {
    return getBaseVersion(head);
  }

  /** Returns whether {@code offer} is for the round of this head. */
  public boolean matchesOffer(Offer offer) {
    return offer.getKey().equals(head.getKey())
        && offer.getLogId() == head.getLogId()
        && offer.getRound() == head.getRound();
  }

  /** Returns the query for the records that follow this head's snapshot. */
  public RecordQuery getRecordQuery() {
    return new RecordQuery(head.getKey(), head.getRound(), getBaseVersion(head), knownDeltas);
  }

  static long getBaseVersion(Head head) {
    return head.getSnapshot().getBuffer().getLastVersion();
  }

  /**
   * Passes on the snapshot with {@code deltas} applied, which may overlap but must leave no gap.
   * See {@link StateStore#replayState}.
   */
  public void replayDeltas(StateStore stateStore, List<Delta> deltas, ReplayCallback callback) {
    try {
      stateStore.replayState(head.getKey(), head.getSnapshot(), orderDeltas(deltas), callback);
    } catch (CorruptObjectException e) {
      callback.onCorrupt().accept(String.valueOf(e.getMessage()));
    }
  }

  /**
   * Like {@link #replayDeltas}, but in one event, and the snapshot's version stays the base
   * version. The caller must bound the size of the head and of {@code deltas}.
   */
  public KeyState openState(StateStore stateStore, List<Delta> deltas)
      throws CorruptObjectException {
    KeyState state = stateStore.openState(head.getKey(), head.getSnapshot());
    for (Delta delta : orderDeltas(deltas)) {
      state.applyDelta(delta);
    }
    return state;
  }

  /** Returns the deltas that advance the version, in order. */
  private List<Delta> orderDeltas(List<Delta> deltas) throws CorruptObjectException {
    List<Delta> ordered = new ArrayList<>();
    long version = getBaseVersion(head);
    for (Delta delta :
        deltas.stream().sorted(Comparator.comparingLong(Delta::getAfterVersion)).toList()) {
      if (delta.getAfterVersion() > version) {
        throw new CorruptObjectException(
            ObjectNames.getHeadName(head.getKey()),
            "its log lacks versions " + (version + 1) + " to " + delta.getAfterVersion());
      }
      if (delta.getLastVersion() > version) {
        ordered.add(delta);
        version = delta.getLastVersion();
      }
    }
    return ordered;
  }
}
