package io.orgledger.internal.placement;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An immutable set of members, as one replica or client knows them. */
public final class View {

  private static final Comparator<Member> MEMBER_ORDER =
      Comparator.comparing(Member::name)
          .thenComparing(Comparator.comparingLong(Member::generation).reversed())
          .thenComparingLong(Member::logId);

  public static final View EMPTY = new View(List.of());

  private final List<Member> members;
  private final Map<Long, Member> membersByLogId = new HashMap<>();
  private final Placement placement;
  private final FleetThresholds thresholds;
  private final long sealedCount;
  private final long fingerprint;

  public View(Collection<Member> members) {
    this(members, FleetThresholds.DEFAULT);
  }

  public View(Collection<Member> members, FleetThresholds thresholds) {
    this.thresholds = thresholds;
    this.members = members.stream().sorted(MEMBER_ORDER).toList();
    members.forEach(member -> membersByLogId.put(member.logId(), member));
    placement =
        new Placement(this.members.stream().filter(m -> m.state() == Member.State.JOINED).toList());
    sealedCount = members.stream().filter(m -> m.state() == Member.State.SEALED).count();
    fingerprint =
        getCandidates().stream().mapToLong(Member::logId).sum() + (isInMassRecovery() ? 1 : 0);
  }

  public FleetThresholds getThresholds() {
    return thresholds;
  }

  /**
   * Returns a value that is equal for two views with the same joined members, unless only one of
   * them is in a mass recovery.
   */
  public long getFingerprint() {
    return fingerprint;
  }

  /** Returns all members, by name and then newest generation first. */
  public List<Member> getMembers() {
    return members;
  }

  /** Returns the joined members, which are the ones that keys are placed on. */
  public List<Member> getCandidates() {
    return placement.getMembers();
  }

  /** Returns the placement on the joined members. */
  public Placement getPlacement() {
    return placement;
  }

  public static boolean isLargeFleet(int memberCount) {
    return FleetThresholds.DEFAULT.isLargeFleet(memberCount);
  }

  /** Returns whether the joined members are a large fleet. */
  public boolean isLarge() {
    return thresholds.isLargeFleet(getCandidates().size());
  }

  /** Returns whether a large fleet has so many sealed logs that their keys may saturate it. */
  public boolean isInMassRecovery() {
    return isLarge() && sealedCount * thresholds.membersPerSealedLog() > getCandidates().size();
  }

  public @Nullable Member findMember(long logId) {
    return membersByLogId.get(logId);
  }

  /** Returns whether {@code logId} is a member whose log is not known to be sealed. */
  public boolean isLive(long logId) {
    Member member = findMember(logId);
    return member != null && member.isLive();
  }

  /**
   * Returns the part of the placement that decides whether a key that preferred {@code logId} in
   * {@code earlier} still does.
   */
  public Placement selectContenders(View earlier, long logId) {
    Member member = findMember(logId);
    if (member == null || member.state() != Member.State.JOINED || !earlier.hasMember(member)) {
      return placement;
    }
    return placement.selectMembers(other -> other.logId() == logId || !earlier.hasMember(other));
  }

  private boolean hasMember(Member member) {
    return member.equals(findMember(member.logId()));
  }
}
