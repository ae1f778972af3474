package io.orgledger.internal.head;

import io.orgledger.internal.log.LogImage;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.IdleMark;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.state.StateStore;
import io.orgledger.internal.state.StateStore.ReplayCallback;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A head whose round has ended, with the round's writes that its snapshot lacks. It can be built
 * only from evidence, and {@link HeadStore#startRound} needs one, so no takeover can skip a step of
 * safety rule 3.
 */
public final class EndedRound {
  /** How the round ended. */
  public enum Cause {
    /** The key has no head, and so no round. */
    CREATED,
    /** An import wrote the head, which names no log. */
    IMPORTED,
    /** The last holder has released the key as idle, and the head names no log. */
    IDLE,
    RELEASED,
    SEALED
  }

  private final Head head;
  private final @Nullable String etag;
  private final List<Delta> deltas;
  private final Cause cause;
  private final boolean isListed;
  private final boolean precedesRelease;

  private EndedRound(
      Head head,
      @Nullable String etag,
      List<Delta> deltas,
      Cause cause,
      boolean isListed,
      boolean precedesRelease) {
    this.precedesRelease = precedesRelease;
    this.head = head;
    this.etag = etag;
    this.deltas = deltas;
    this.cause = cause;
    this.isListed = isListed;
  }

  private EndedRound(
      StoredHead stored,
      List<Delta> deltas,
      Cause cause,
      boolean isListed,
      boolean precedesRelease) {
    this(
        stored.skipsRound()
            ? stored.head().toBuilder().setRound(stored.head().getRound() + 1).build()
            : stored.head(),
        stored.etag(),
        deltas,
        cause,
        isListed,
        precedesRelease);
  }

  /** The evidence is the put itself, which the store accepts only if the key has no head. */
  public static EndedRound ofAbsentHead(String key) {
    return new EndedRound(
        Head.newBuilder().setKey(key).build(),
        null,
        List.of(),
        Cause.CREATED,
        /* isListed= */ false,
        /* precedesRelease= */ false);
  }

  /** Returns null unless {@code stored} names no log. */
  public static @Nullable EndedRound findInHead(StoredHead stored) {
    if (stored.head().getLogId() != 0) {
      return null;
    }
    return new EndedRound(
        stored,
        List.of(),
        findCauseWithoutLog(stored.head()),
        /* isListed= */ false,
        /* precedesRelease= */ false);
  }

  private static Cause findCauseWithoutLog(Head head) {
    if (isImported(head)) {
      return Cause.IMPORTED;
    }
    return head.hasIdle() ? Cause.IDLE : Cause.RELEASED;
  }

  /**
   * An import has versions but records no round for them, unlike a holder that gives its key up.
   */
  private static boolean isImported(Head head) {
    return StoredHead.getBaseVersion(head) > 0
        && head.getPastRoundsCount() == 0
        && !head.getIdsHaveRounds();
  }

  /**
   * Returns null unless {@code records} show the round's release or its log's seal. They were read
   * from the same root, so they include the round's last write. A reserved round without an acquire
   * has no records, and those of {@link StoredHead#toPredecessor} count (safety rule 36).
   */
  public static @Nullable EndedRound findInLog(StoredHead stored, LogReader.Records records) {
    Head head = stored.head();
    LogImage image = records.image();
    if (image.getRoot().getLogId() != head.getLogId()
        || !image.hasRoundEnded(head.getKey(), head.getRound())
        || stored.isUnstartedIn(image)) {
      return null;
    }
    boolean isListed = stored.isListedIn(image);
    return new EndedRound(
        stored,
        records.getDeltas(head.getKey()),
        image.isOpen() ? Cause.RELEASED : Cause.SEALED,
        isListed,
        /* precedesRelease= */ false);
  }

  /**
   * Returns null unless {@code offer}, which follows the end of its round, has the head of its
   * round.
   */
  public static @Nullable EndedRound findInOffer(Offer offer) {
    StoredHead stored = new StoredHead(offer.getHead(), offer.getHeadEtag());
    return offer.hasHead() && stored.matchesOffer(offer)
        ? new EndedRound(
            stored, List.of(), Cause.RELEASED, /* isListed= */ true, offer.getPrecedesRelease())
        : null;
  }

  /**
   * Returns null unless {@code offer}, which follows the end of its round, has the records of the
   * round of {@code stored}.
   */
  public static @Nullable EndedRound findInOffer(StoredHead stored, Offer offer, boolean sealed) {
    return offer.getHasRecords() && stored.matchesOffer(offer)
        ? new EndedRound(
            stored,
            offer.getDeltasList(),
            sealed ? Cause.SEALED : Cause.RELEASED,
            /* isListed= */ true,
            offer.getPrecedesRelease())
        : null;
  }

  /** Returns whether the key has a head, whose creation marker is not known to be stored. */
  public boolean mayLackMarker() {
    return etag != null && !head.getHasMarker();
  }

  /** Returns this round, once its key's creation marker is known to be stored. */
  EndedRound withMarker() {
    return new EndedRound(
        head.toBuilder().setHasMarker(true).build(),
        etag,
        deltas,
        cause,
        isListed,
        precedesRelease);
  }

  public String getKey() {
    return head.getKey();
  }

  /** Returns whether a standby has put the head, so that the primary may have had higher rounds. */
  public boolean isReplicated() {
    return head.getIsReplicated();
  }

  public Cause getCause() {
    return cause;
  }

  /** Returns whether the round's log lists it, and so has custody of the key (safety rule 9). */
  public boolean isListed() {
    return isListed;
  }

  /** Returns whether the evidence is an offer that its holder sent early (safety rule 65). */
  boolean precedesRelease() {
    return precedesRelease;
  }

  /** Returns null unless the key is idle, and so in the custody of the due index if it has work. */
  public @Nullable IdleMark findIdleMark() {
    return head.hasIdle() ? head.getIdle() : null;
  }

  /** Returns the stored head's round, even an unstarted one, or 0 if the key has no head. */
  public long getRound() {
    return head.getRound();
  }

  /** Returns the log of the round, or 0 if the round had no holder. */
  public long getLogId() {
    return head.getLogId();
  }

  /** Returns the ETag of the head, or null if the key has none. */
  public @Nullable String getEtag() {
    return etag;
  }

  /** Returns the size of the head and the records. */
  public long getSizeBytes() {
    long sizeBytes = head.getSerializedSize();
    for (Delta delta : deltas) {
      sizeBytes += delta.getSerializedSize();
    }
    return sizeBytes;
  }

  Head getHead() {
    return head;
  }

  /** Returns the last version that the head or a record has. */
  long getLastVersion() {
    long version = StoredHead.getBaseVersion(head);
    for (Delta delta : deltas) {
      version = Math.max(version, delta.getLastVersion());
    }
    return version;
  }

  /** Passes on the state after the round's last write, which is its base version. */
  public void replayRecords(StateStore stateStore, ReplayCallback callback) {
    if (etag == null) {
      callback.onReplayed().accept(stateStore.openEmptyState(head.getKey()));
    } else {
      new StoredHead(head, etag).replayDeltas(stateStore, deltas, callback);
    }
  }
}
