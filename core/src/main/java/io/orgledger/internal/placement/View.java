package io.orgledger.internal.placement;

import static java.util.Objects.requireNonNull;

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

  /**
   * When most of a fleet is replaced at once, the few joined members would otherwise get the first
   * attempts of all keys. With this bound, a member gets three times its share at most.
   */
  private static final int MAX_ROUTE_RANK = 2;

  /** Covers the differences of clocks and of views, and the handoffs that are granted already. */
  private static final long TARGET_PERIOD_TOLERANCE_MILLIS = 1000;

  public static final View EMPTY = new View(List.of());

  private final List<Member> members;
  private final Map<Long, Member> membersByLogId = new HashMap<>();
  private final Placement placement;
  private final Placement holders;

  /** The newest member of each name, in any state. */
  private final Placement newestMembers;

  private final Set<Long> sealedLogIds = new TreeSet<>();
  private final List<Member> candidateReplicas;
  private final long fingerprint;

  /** A live primary log stands for its secondary logs too, unless they have a later state. */
  public View(Collection<Member> knownMembers) {
    for (Member member : knownMembers) {
      membersByLogId.merge(member.logId(), member, Member::merge);
      for (long logId :
          member.isLive() ? LogIds.listSecondaryIds(member.logId()) : List.<Long>of()) {
        membersByLogId.merge(logId, member.withLogId(logId), Member::merge);
      }
    }
    applyAssignments();
    members = membersByLogId.values().stream().sorted(MEMBER_ORDER).toList();
    holders = placeOn(View::mayHoldKeys);
    Map<String, Long> newestLogIds = new HashMap<>();
    members.forEach(member -> newestLogIds.putIfAbsent(member.name(), member.logId()));
    newestMembers =
        placeOn(
            member ->
                LogIds.haveSameReplica(
                    member.logId(), requireNonNull(newestLogIds.get(member.name()))));
    Placement targets = holders.selectMembers(member -> member.state() != Member.State.DRAINING);
    placement =
        targets.getMembers().isEmpty()
            ? placeOn(member -> member.state() == Member.State.STANDBY)
            : targets;
    members.stream()
        .filter(member -> member.state() == Member.State.SEALED)
        .forEach(member -> sealedLogIds.add(member.logId()));
    candidateReplicas = placement.getMembers().stream().filter(Member::isPrimary).toList();
    fingerprint = hashMembers(placement) + 31 * hashMembers(holders) + sealedLogIds.size();
  }

  /** Pins each assigned key to its successor, until that has pinned the key itself. */
  private void applyAssignments() {
    List<KeyAssignment> assignments =
        membersByLogId.values().stream()
            .filter(member -> member.isPrimary() && member.state() != Member.State.RETIRED)
            .flatMap(member -> member.advertisement().assignments().stream())
            .sorted(Comparator.comparingLong(KeyAssignment::keyHash))
            .toList();
    for (KeyAssignment assignment : assignments) {
      membersByLogId.replaceAll(
          (logId, member) ->
              LogIds.haveSameReplica(logId, assignment.logId())
                  ? member.withAdvertisement(
                      member.advertisement().withPinnedKey(assignment.keyHash()))
                  : member);
    }
  }

  private Placement placeOn(Predicate<Member> filter) {
    return new Placement(members.stream().filter(filter).toList());
  }

  private static boolean mayHoldKeys(Member member) {
    return member.state() == Member.State.JOINING
        || member.state() == Member.State.JOINED
        || member.state() == Member.State.DRAINING;
  }

  private static long hashMembers(Placement placement) {
    return placement.getMembers().stream()
        .mapToLong(
            member ->
                member.logId()
                    * (2L
                            * (member.state().name().hashCode()
                                + member.advertisement().hashPlacement())
                        + 1))
        .sum();
  }

  /** Returns the member that a key moves to, and that takes it over if it has no holder. */
  public @Nullable Member findTarget(long keyHash) {
    return placement.findPreferredOwner(keyHash);
  }

  /**
   * Returns the member that gets a request's first attempt: the best joined one that may have
   * received the key. Joining and draining members, whose cores are the busiest, then get only the
   * requests that it cannot serve.
   */
  public @Nullable Member findRoute(long keyHash) {
    Member route = holders.findPreferredOwner(keyHash);
    if (route == null) {
      return findTarget(keyHash);
    }
    Member lower = route;
    for (int rank = 0; rank < MAX_ROUTE_RANK && route.state() != Member.State.JOINED; rank++) {
      lower = holders.findNextLower(keyHash, lower);
      if (lower == null) {
        break;
      }
      route = hasNeverBeenTarget(keyHash, lower) ? route : lower;
    }
    return route;
  }

  /**
   * Returns whether, throughout the target period of {@code member}, keys were placed on some
   * member with a higher score or on its predecessor. In a quick deploy most members are joining,
   * and this saves about one hop for each request
   * (journal/decisions/ownership/quick-deploy-routing.md).
   */
  private boolean hasNeverBeenTarget(long keyHash, Member member) {
    TargetPeriod period = member.targetPeriod();
    // The interval in which none of the higher members that were visited so far was a target.
    long startMillis = period.startMillis();
    long endMillis = period.endMillis() == 0 ? Long.MAX_VALUE : period.endMillis();
    for (Member higher = newestMembers.findNextHigher(keyHash, member);
        higher != null && period.startMillis() != 0;
        higher = newestMembers.findNextHigher(keyHash, higher)) {
      TargetPeriod higherPeriod = higher.targetPeriod();
      if (higherPeriod.startMillis() == 0) {
        continue;
      }
      if (higher.state().compareTo(Member.State.DRAINING) < 0) {
        startMillis = Math.max(startMillis, higherPeriod.predecessorEndMillis());
        if (higher.state() != Member.State.STANDBY) {
          endMillis = Math.min(endMillis, higherPeriod.startMillis());
        }
      } else if (higherPeriod.startMillis() <= startMillis + TARGET_PERIOD_TOLERANCE_MILLIS) {
        startMillis = Math.max(startMillis, higherPeriod.endMillis());
      }
    }
    return startMillis - TARGET_PERIOD_TOLERANCE_MILLIS >= endMillis;
  }

  /** Returns the next member above {@code member} that may have received the key. */
  private @Nullable Member findHigherHolder(long keyHash, Member member) {
    Member higher = holders.findNextHigher(keyHash, member);
    return higher != null && hasNeverBeenTarget(keyHash, higher)
        ? findHigherHolder(keyHash, higher)
        : higher;
  }

  /**
   * Returns where the member {@code logId} sends a first attempt for a key that neither it nor
   * {@code senderLogId} holds. From the route, the attempt visits the members with higher scores,
   * lowest first, and ends at the target, which looks the holder up.
   */
  public @Nullable Member findNextHop(long keyHash, long logId, long senderLogId) {
    Member self = findMember(logId);
    Member next = findRoute(keyHash);
    if (self == null || next == null) {
      return findTarget(keyHash);
    }
    if (mayHoldKeys(self) && !Placement.outranks(keyHash, next, self)) {
      next = findHigherHolder(keyHash, self);
    }
    if (next != null && next.logId() == senderLogId) {
      next = findHigherHolder(keyHash, next);
    }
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

  /** Returns one of {@link #getCandidates} for each replica. */
  public List<Member> getCandidateReplicas() {
    return candidateReplicas;
  }

  /** Returns the placement on {@link #getCandidates}. */
  public Placement getPlacement() {
    return placement;
  }

  /** Returns whether a member is joining or draining. */
  public boolean hasPlannedMoves() {
    return holders.getMembers().stream().anyMatch(member -> member.state() != Member.State.JOINED);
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
    Predicate<Member> isNew = createNewCandidateTest(earlier);
    if (getCandidates().stream()
        .noneMatch(member -> member.logId() == logId && !isNew.test(member))) {
      return placement;
    }
    return placement.selectMembers(isNew.or(member -> member.logId() == logId));
  }

  /** Returns the changes of the targets since {@code earlier}. */
  public TargetChanges compareTargets(View earlier) {
    return new TargetChanges(placement, createNewCandidateTest(earlier));
  }

  /** Matches the members that were no candidates in {@code earlier}, or had other scores. */
  private static Predicate<Member> createNewCandidateTest(View earlier) {
    Map<Long, Member> earlierCandidates = new HashMap<>();
    earlier.getCandidates().forEach(member -> earlierCandidates.put(member.logId(), member));
    return member -> {
      Member previous = earlierCandidates.get(member.logId());
      return previous == null
          || !previous.name().equals(member.name())
          || !previous.advertisement().hasSamePlacement(member.advertisement());
    };
  }
}
