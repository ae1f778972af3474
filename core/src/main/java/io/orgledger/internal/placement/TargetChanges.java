package io.orgledger.internal.placement;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Tells which keys have another target than in an earlier view. A key keeps an unchanged target
 * unless a changed member outranks it, so most keys need no ranking of the whole fleet.
 */
public final class TargetChanges {
  private final Placement placement;
  private final Placement changedMembers;
  private final Map<Long, Member> unchangedMembersByLogId = new HashMap<>();

  TargetChanges(Placement placement, Predicate<Member> isChanged) {
    this.placement = placement;
    changedMembers = placement.selectMembers(isChanged);
    placement.getMembers().stream()
        .filter(isChanged.negate())
        .forEach(member -> unchangedMembersByLogId.put(member.logId(), member));
  }

  /** {@code earlierLogId} is the key's target in the earlier view, or 0 if that had none. */
  public boolean hasOtherTarget(long keyHash, long earlierLogId) {
    Member unchanged = unchangedMembersByLogId.get(earlierLogId);
    if (unchanged != null) {
      Member contender = changedMembers.findPreferredOwner(keyHash);
      if (contender == null || Placement.outranks(keyHash, unchanged, contender)) {
        return false;
      }
    }
    Member target = placement.findPreferredOwner(keyHash);
    return (target == null ? 0 : target.logId()) != earlierLogId;
  }
}
