package io.orgledger.internal.placement;

import io.orgledger.internal.base.Text;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An immutable assignment of keys to members by rendezvous hashing. */
public final class Placement {
  private final List<Member> members;
  private final long[] nameHashes;

  /** Creates a placement in which a tie goes to the first of {@code members}. */
  Placement(List<Member> members) {
    this.members = members;
    nameHashes = members.stream().mapToLong(member -> Text.computeHash(member.name())).toArray();
  }

  public List<Member> getMembers() {
    return members;
  }

  /** Returns the member with the highest score, or null if there are no members. */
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
    return bestIndex < 0 ? null : members.get(bestIndex);
  }

  /** Returns the number of members that score higher than {@code name} for the hash. */
  public int getRank(long keyHash, String name) {
    long score = computeScore(keyHash, Text.computeHash(name));
    int rank = 0;
    for (long nameHash : nameHashes) {
      rank += computeScore(keyHash, nameHash) > score ? 1 : 0;
    }
    return rank;
  }

  /**
   * Returns the member with the lowest score above that of {@code name}, or null if there is none.
   */
  @Nullable Member findNextHigher(long keyHash, String name) {
    return findNext(keyHash, name, 0);
  }

  /** Returns the member with the highest score below that of {@code name}, or null. */
  @Nullable Member findNextLower(long keyHash, String name) {
    return findNext(keyHash, name, -1);
  }

  /** A {@code mask} of -1 complements the scores, which reverses their order. */
  private @Nullable Member findNext(long keyHash, String name, long mask) {
    long floor = computeScore(keyHash, Text.computeHash(name)) ^ mask;
    Member next = null;
    long nextScore = Long.MAX_VALUE;
    for (int index = 0; index < nameHashes.length; index++) {
      long score = computeScore(keyHash, nameHashes[index]) ^ mask;
      if (score > floor && score <= nextScore) {
        nextScore = score;
        next = members.get(index);
      }
    }
    return next;
  }

  /** Returns the placement on the matching members. Only the keys of the others move. */
  public Placement selectMembers(Predicate<Member> filter) {
    return new Placement(members.stream().filter(filter).toList());
  }

  static boolean outranks(long keyHash, String name, String otherName) {
    return computeScore(keyHash, Text.computeHash(name))
        > computeScore(keyHash, Text.computeHash(otherName));
  }

  /** Applies the SplitMix64 finalizer; scores compare as signed integers. */
  private static long computeScore(long keyHash, long nameHash) {
    long mixed = keyHash ^ nameHash;
    mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
