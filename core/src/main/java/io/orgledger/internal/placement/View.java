package io.orgledger.internal.placement;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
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
  private final Placement routes;
  private final Placement joined;
  private final Set<Long> sealedLogIds = new TreeSet<>();
  private final long fingerprint;

  public View(Collection<Member> members) {
    this.members = members.stream().sorted(MEMBER_ORDER).toList();
    members.forEach(member -> membersByLogId.put(member.logId(), member));
    Placement targets = placeOn(Member.State.JOINING, Member.State.JOINED);
    placement =
        targets.getMembers().isEmpty()
            ? placeOn(Member.State.STANDBY, Member.State.STANDBY)
            : targets;
    Placement holders = placeOn(Member.State.JOINED, Member.State.DRAINING);
    routes =
        holders.getMembers().isEmpty() || holders.getMembers().equals(placement.getMembers())
            ? placement
            : holders;
    joined = routes == placement ? placement : placeOn(Member.State.JOINED, Member.State.JOINED);
    members.stream()
        .filter(member -> member.state() == Member.State.SEALED)
        .forEach(member -> sealedLogIds.add(member.logId()));
    fingerprint = sumLogIds(placement) + 31 * sumLogIds(routes) + sealedLogIds.size();
  }

  private Placement placeOn(Member.State first, Member.State second) {
    return new Placement(
        members.stream()
            .filter(member -> member.state() == first || member.state() == second)
            .toList());
  }

  private static long sumLogIds(Placement placement) {
    return placement.getMembers().stream().mapToLong(Member::logId).sum();
  }

  /** Returns the member that a key moves to, and that takes it over if it has no holder. */
  public @Nullable Member findTarget(long keyHash) {
    return placement.findPreferredOwner(keyHash);
  }

  /**
   * Returns the member that gets a request's first attempt: the winner among those that hold their
   * keys. It forwards the request if the key has moved, so a joiner sees only requests for the keys
   * that it holds.
   */
  public @Nullable Member findRoute(long keyHash) {
    return routes.findPreferredOwner(keyHash);
  }

  /**
   * Returns where the member {@code logId} sends a first attempt for a key that it does not hold. A
   * key leaves a draining member for the best other one, and then only moves to members with higher
   * scores, so the attempt follows that path. The target may be a joiner that does not have the key
   * yet.
   */
  public @Nullable Member findNextHop(long keyHash, long logId) {
    Member self = findMember(logId);
    Member firstHolder = joined.findPreferredOwner(keyHash);
    if (joined == placement || self == null || firstHolder == null) {
      return findTarget(keyHash);
    }
    boolean isOnPath =
        self.equals(firstHolder)
            || (self.state() == Member.State.JOINING && joined.getRank(keyHash, self.name()) == 0);
    if (!isOnPath) {
      return firstHolder;
    }
    Member next = placement.findNextHigher(keyHash, self.name());
    return next != null ? next : findTarget(keyHash);
  }

  /** Returns a value that is equal for views with equal targets, routes and sealed counts. */
  public long getFingerprint() {
    return fingerprint;
  }

  /** Returns all members, by name and then newest generation first. */
  public List<Member> getMembers() {
    return members;
  }

  /**
   * Returns the members that keys are placed on: the joining and joined ones or, without any, the
   * standbys.
   */
  public List<Member> getCandidates() {
    return placement.getMembers();
  }

  /** Returns the placement on {@link #getCandidates}. */
  public Placement getPlacement() {
    return placement;
  }

  /** Returns the logs that are sealed and not retired, in ascending order. */
  public Set<Long> getSealedLogIds() {
    return Collections.unmodifiableSet(sealedLogIds);
  }

  public @Nullable Member findMember(long logId) {
    return membersByLogId.get(logId);
  }

  /** Returns whether a log that was live in {@code earlier} has ended without a complete drain. */
  public boolean hasFailureSince(View earlier) {
    return earlier.members.stream()
        .anyMatch(
            member ->
                member.isLive()
                    && member.state() != Member.State.LEAVING
                    && !isLive(member.logId()));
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
    Map<Long, String> earlierNames = new HashMap<>();
    earlier.getCandidates().forEach(member -> earlierNames.put(member.logId(), member.name()));
    Predicate<Member> isNew = member -> !member.name().equals(earlierNames.get(member.logId()));
    if (getCandidates().stream()
        .noneMatch(member -> member.logId() == logId && !isNew.test(member))) {
      return placement;
    }
    return placement.selectMembers(isNew.or(member -> member.logId() == logId));
  }
}
