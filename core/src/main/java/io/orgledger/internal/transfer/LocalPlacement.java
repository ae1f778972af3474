package io.orgledger.internal.transfer;

import io.orgledger.internal.base.Text;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import java.util.function.Supplier;

/** Where keys belong, as one open log sees it. */
final class LocalPlacement {
  private final long localLogId;
  private final Supplier<View> view;
  private boolean draining;

  LocalPlacement(long localLogId, Supplier<View> view) {
    this.localLogId = localLogId;
    this.view = view;
  }

  long getLogId() {
    return localLogId;
  }

  View getView() {
    return view.get();
  }

  /** Returns the log that the key moves to, or 0 if the view has none. */
  long findTargetLogId(long keyHash) {
    Member target = getView().findTarget(keyHash);
    return target == null ? 0 : target.logId();
  }

  boolean isTarget(String key) {
    return findTargetLogId(Text.computeHash(key)) == getLogId();
  }

  /** Returns whether {@code logId} has pinned the key, so that it gets the key's requests now. */
  boolean isPinnedTo(long logId, long keyHash) {
    Member member = getView().findMember(logId);
    return member != null && member.advertisement().pinsKey(keyHash);
  }

  boolean isJoining(long logId) {
    Member member = getView().findMember(logId);
    return member != null && member.state() == Member.State.JOINING;
  }

  /** Returns whether this replica has lowered its own weight. */
  boolean isShedding() {
    Member self = getView().findMember(localLogId);
    return self != null && self.advertisement().isReduced();
  }

  void startDrain() {
    draining = true;
  }

  boolean isDraining() {
    return draining;
  }
}
