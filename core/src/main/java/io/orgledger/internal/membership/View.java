package io.orgledger.internal.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An immutable set of members, and the placement of keys on them by rendezvous hashing. */
public final class View {

  private static final Comparator<Member> MEMBER_ORDER =
      Comparator.comparing(Member::name)
          .thenComparing(Comparator.comparingLong(Member::generation).reversed())
          .thenComparingLong(Member::logId);

  /** Above this many members, one replica cannot answer all others at once. */
  public static final int LARGE_FLEET_SIZE = 64;

  private static final int MEMBERS_PER_SEALED_LOG = 16;

  public static final View EMPTY = new View(List.of());

  private final List<Member> members;
  private final Map<Long, Member> membersByLogId = new HashMap<>();
  private final List<Member> candidates;
  private final long[] nameHashes;
  private final long sealedCount;

  public View(Collection<Member> members) {
    this.members = members.stream().sorted(MEMBER_ORDER).toList();
    members.forEach(member -> membersByLogId.put(member.logId(), member));
    candidates = this.members.stream().filter(m -> m.state() == Member.State.JOINED).toList();
    sealedCount = members.stream().filter(m -> m.state() == Member.State.SEALED).count();
    nameHashes = candidates.stream().mapToLong(member -> hashText(member.name())).toArray();
  }

  /** Returns the XXH3-64 hash of the UTF-8 bytes of a key or replica name. */
  public static long hashText(String text) {
    return Hashing.xxh3_64().hashBytesToLong(text.getBytes(UTF_8));
  }

  /** Returns all members, by name and then newest generation first. */
  public List<Member> getMembers() {
    return members;
  }

  /** Returns the joined members, which are the ones that keys are placed on. */
  public List<Member> getCandidates() {
    return candidates;
  }

  public static boolean isLargeFleet(int memberCount) {
    return memberCount > LARGE_FLEET_SIZE;
  }

  /** Returns whether the joined members are a large fleet. */
  public boolean isLarge() {
    return isLargeFleet(candidates.size());
  }

  /** Returns whether a large fleet has so many sealed logs that their keys may saturate it. */
  public boolean isInMassRecovery() {
    return isLarge() && sealedCount * MEMBERS_PER_SEALED_LOG > candidates.size();
  }

  public @Nullable Member findMember(long logId) {
    return membersByLogId.get(logId);
  }

  /** Returns whether {@code logId} is a member whose log is not known to be sealed. */
  public boolean isLive(long logId) {
    Member member = findMember(logId);
    return member != null && member.isLive();
  }

  /** Returns the joined member with the highest score; a tie goes to the first in member order. */
  public @Nullable Member findPreferredOwner(long keyHash) {
    int bestIndex = -1;
    long bestScore = 0;
    for (int index = 0; index < nameHashes.length; index++) {
      long score = computeScore(keyHash, nameHashes[index]);
      if (score > bestScore || bestIndex < 0) {
        bestScore = score;
        bestIndex = index;
      }
    }
    return bestIndex < 0 ? null : candidates.get(bestIndex);
  }

  /**
   * Returns the part of this view that decides whether a key that preferred {@code logId} in {@code
   * earlier} still does.
   */
  public View selectContenders(View earlier, long logId) {
    Member member = findMember(logId);
    if (member == null || member.state() != Member.State.JOINED || !earlier.hasMember(member)) {
      return this;
    }
    return new View(
        candidates.stream()
            .filter(other -> other.logId() == logId || !earlier.hasMember(other))
            .toList());
  }

  /** Returns the number of joined members that score higher than {@code name} for the hash. */
  public int getRank(long keyHash, String name) {
    long score = computeScore(keyHash, hashText(name));
    int rank = 0;
    for (long nameHash : nameHashes) {
      rank += computeScore(keyHash, nameHash) > score ? 1 : 0;
    }
    return rank;
  }

  private boolean hasMember(Member member) {
    return member.equals(findMember(member.logId()));
  }

  /** Applies the SplitMix64 finalizer; scores compare as signed integers. */
  private static long computeScore(long keyHash, long nameHash) {
    long mixed = keyHash ^ nameHash;
    mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
