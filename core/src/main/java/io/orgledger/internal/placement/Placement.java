package io.orgledger.internal.placement;

import io.orgledger.internal.base.Text;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An immutable assignment of keys to members by weighted rendezvous hashing. Members of equal
 * weight compare by their hashed scores alone, so a lookup needs one logarithm for each distinct
 * weight, and none in a uniform fleet (journal/decisions/ownership/weights.md). Of the logs of one
 * replica, only the one that {@link LogIds covers} a key has a score for it.
 */
public final class Placement {
  private final List<Member> members;
  private final long[] nameHashes;
  private final Advertisement[] advertisements;

  /**
   * The members with equal weights, pinned keys and covered keys, which the hashed score orders.
   */
  private final List<Group> groups;

  private record GroupKey(double weight, List<Long> pinnedKeyHashes, int layout) {}

  private record Group(long firstLogId, int[] memberIndexes, long[] nameHashes) {
    int findBestMemberIndex(long keyHash) {
      int bestIndex = 0;
      long bestScore = Long.MIN_VALUE;
      for (int index = 0; index < nameHashes.length; index++) {
        long score = computeScore(keyHash, nameHashes[index]);
        if (score > bestScore) {
          bestScore = score;
          bestIndex = index;
        }
      }
      return memberIndexes[bestIndex];
    }
  }

  /** Creates a placement in which a tie goes to the first of {@code members}. */
  Placement(List<Member> members) {
    this.members = members;
    nameHashes = members.stream().mapToLong(member -> Text.computeHash(member.name())).toArray();
    advertisements = members.stream().map(Member::advertisement).toArray(Advertisement[]::new);
    Map<GroupKey, List<Integer>> indexesByWeight = new LinkedHashMap<>();
    for (int index = 0; index < members.size(); index++) {
      Advertisement advertisement = advertisements[index];
      indexesByWeight
          .computeIfAbsent(
              new GroupKey(
                  advertisement.weight(),
                  advertisement.pinnedKeyHashes(),
                  LogIds.getLayout(members.get(index).logId())),
              unused -> new ArrayList<>())
          .add(index);
    }
    groups = indexesByWeight.values().stream().map(this::createGroup).toList();
  }

  private Group createGroup(List<Integer> indexes) {
    return new Group(
        members.get(indexes.get(0)).logId(),
        indexes.stream().mapToInt(index -> index).toArray(),
        indexes.stream().mapToLong(index -> nameHashes[index]).toArray());
  }

  public List<Member> getMembers() {
    return members;
  }

  /** Returns the member with the highest score, or null if none covers the key. */
  public @Nullable Member findPreferredOwner(long keyHash) {
    int bestIndex = -1;
    for (int groupIndex = 0; groupIndex < groups.size(); groupIndex++) {
      Group group = groups.get(groupIndex);
      if (!LogIds.coversKey(group.firstLogId(), keyHash)) {
        continue;
      }
      int index = group.findBestMemberIndex(keyHash);
      if (bestIndex < 0 || compareMembers(keyHash, index, bestIndex) > 0) {
        bestIndex = index;
      }
    }
    return bestIndex < 0 ? null : members.get(bestIndex);
  }

  /**
   * Like {@link #findPreferredOwner(long)} on {@link #selectMembers}, for a single key. It tests
   * only the few members that outrank all earlier matches.
   */
  public @Nullable Member findPreferredOwner(long keyHash, Predicate<Member> filter) {
    int bestIndex = -1;
    for (int index = 0; index < nameHashes.length; index++) {
      if (coversKey(index, keyHash)
          && (bestIndex < 0 || compareMembers(keyHash, index, bestIndex) > 0)
          && filter.test(members.get(index))) {
        bestIndex = index;
      }
    }
    return bestIndex < 0 ? null : members.get(bestIndex);
  }

  /** Returns the number of members that score higher than {@code name} for the hash. */
  public int getRank(long keyHash, String name) {
    long score = computeScore(keyHash, Text.computeHash(name));
    double weight =
        members.stream()
            .filter(member -> member.name().equals(name))
            .mapToDouble(member -> member.advertisement().getWeight(keyHash))
            .findFirst()
            .orElse(Advertisement.DEFAULT_WEIGHT);
    int rank = 0;
    for (int index = 0; index < nameHashes.length; index++) {
      rank += coversKey(index, keyHash) && compareMember(keyHash, index, score, weight) > 0 ? 1 : 0;
    }
    return rank;
  }

  /** Returns the member with the lowest score above that of {@code member}, or null. */
  @Nullable Member findNextHigher(long keyHash, Member member) {
    return findNext(keyHash, member, 1);
  }

  /** Returns the member with the highest score below that of {@code member}, or null. */
  @Nullable Member findNextLower(long keyHash, Member member) {
    return findNext(keyHash, member, -1);
  }

  /** A {@code sign} of -1 reverses the order of the scores. */
  private @Nullable Member findNext(long keyHash, Member member, int sign) {
    long score = computeScore(keyHash, Text.computeHash(member.name()));
    double weight = member.advertisement().getWeight(keyHash);
    int nextIndex = -1;
    for (int index = 0; index < nameHashes.length; index++) {
      if (sign * compareMember(keyHash, index, score, weight) > 0
          && coversKey(index, keyHash)
          && (nextIndex < 0 || sign * compareMembers(keyHash, index, nextIndex) <= 0)) {
        nextIndex = index;
      }
    }
    return nextIndex < 0 ? null : members.get(nextIndex);
  }

  private boolean coversKey(int index, long keyHash) {
    return LogIds.coversKey(members.get(index).logId(), keyHash);
  }

  /** Returns the placement on the matching members. Only the keys of the others move. */
  public Placement selectMembers(Predicate<Member> filter) {
    return new Placement(members.stream().filter(filter).toList());
  }

  static boolean outranks(long keyHash, Member member, Member other) {
    return compareScores(
            computeScore(keyHash, Text.computeHash(member.name())),
            member.advertisement().getWeight(keyHash),
            computeScore(keyHash, Text.computeHash(other.name())),
            other.advertisement().getWeight(keyHash))
        > 0;
  }

  private int compareMembers(long keyHash, int index, int otherIndex) {
    return compareMember(
        keyHash,
        index,
        computeScore(keyHash, nameHashes[otherIndex]),
        advertisements[otherIndex].getWeight(keyHash));
  }

  private int compareMember(long keyHash, int index, long otherScore, double otherWeight) {
    double weight = advertisements[index].getWeight(keyHash);
    return compareScores(computeScore(keyHash, nameHashes[index]), weight, otherScore, otherWeight);
  }

  private static int compareScores(long score, double weight, long otherScore, double otherWeight) {
    if (weight == otherWeight) {
      return Long.compare(score, otherScore);
    }
    // Only a higher score with a lower weight needs the logarithms.
    return (score > otherScore) == (weight > otherWeight)
        ? Double.compare(weight, otherWeight)
        : Double.compare(weighScore(score, weight), weighScore(otherScore, otherWeight));
  }

  /** Maps {@code score} to a fraction u between 0 and 1, and returns weight / -ln(u). */
  private static double weighScore(long score, double weight) {
    double fraction = (((score ^ Long.MIN_VALUE) >>> 12) + 0.5) * 0x1p-52;
    return weight / -StrictMath.log(fraction);
  }

  /** Applies the SplitMix64 finalizer; scores compare as signed integers. */
  private static long computeScore(long keyHash, long nameHash) {
    long mixed = keyHash ^ nameHash;
    mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
