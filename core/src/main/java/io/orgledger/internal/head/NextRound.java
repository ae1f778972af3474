package io.orgledger.internal.head;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.IdleMark;
import io.orgledger.internal.state.KeyState;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A round whose first head is not put yet. It is fixed before any write runs at that round, since
 * those writes depend on its number and its feature level.
 */
public final class NextRound {
  /** The head without its snapshot. */
  Head head;

  final @Nullable String previousEtag;
  final long startVersion;
  private final long startDueMillis;
  private final boolean isListed;
  private final @Nullable IdleMark idleMark;

  NextRound(Head head, EndedRound ended, KeyState finalState) {
    this.head = head;
    previousEtag = ended.getEtag();
    startVersion = finalState.getVersion();
    startDueMillis = finalState.getNextDueMillis();
    isListed = ended.isListed();
    idleMark = ended.findIdleMark();
  }

  /** Returns whether a log offers the key until a later round's acquire is saved. */
  public boolean hasCustodian() {
    return isListed;
  }

  /** Replaces the head's change records by the result of {@code packer}, just before the put. */
  public void packChanges(BiFunction<Head, @Nullable String, ByteString> packer) {
    head = head.toBuilder().setChanges(packer.apply(head, previousEtag)).build();
  }

  public String getKey() {
    return head.getKey();
  }

  public long getRound() {
    return head.getRound();
  }

  /**
   * Returns whether the head may save writes that lead to {@code state} (safety rule 22). Should
   * the new holder fail before its acquire, only the ended round's listing gets the key another
   * holder, and does so by the due time in that listing. An idle key has only its entry in the due
   * index, which knows of no erasure (rule 42). A new request id expires only if that entry wakes
   * the key for its earlier ones.
   */
  public boolean allowsWrites(KeyState state) {
    boolean isIndexed =
        idleMark != null
            && idleMark.getIdExpiryMillis() != 0
            && !state.isErasurePending()
            && state.getDelayStartMillis() == idleMark.getDelayStartMillis();
    return (isListed || isIndexed) && state.getNextDueMillis() == startDueMillis;
  }
}
