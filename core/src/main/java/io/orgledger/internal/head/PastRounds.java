package io.orgledger.internal.head;

import io.orgledger.internal.proto.Head;

/**
 * The last version of each recent round whose id records may lack the round, since it started below
 * feature level 3 or is an import. From that level on, takeovers add nothing to it.
 *
 * @param pairs a round, then its last version; newest first
 */
record PastRounds(long[] pairs) {
  /** At 400 membership changes an hour among 400 replicas, this covers more than two days. */
  static final int MAX_COUNT = 128;

  private static final PastRounds NONE = new PastRounds(new long[0]);

  static PastRounds fromHead(Head head) {
    long[] pairs = new long[head.getPastRoundsCount() & ~1];
    for (int index = 0; index < pairs.length; index++) {
      pairs[index] = head.getPastRounds(index);
    }
    return pairs.length == 0 ? NONE : new PastRounds(pairs);
  }

  /** Returns the rounds once that of {@code head} has ended at {@code lastVersion}. */
  static PastRounds afterRound(Head head, long lastVersion) {
    PastRounds earlier = fromHead(head);
    return head.getIdsHaveRounds() ? earlier : earlier.withRound(head.getRound(), lastVersion);
  }

  /** Returns the rounds after {@code round} has ended at {@code lastVersion}. */
  PastRounds withRound(long round, long lastVersion) {
    if (lastVersion <= (pairs.length == 0 ? 0 : pairs[1])) {
      return this;
    }
    long[] extended = new long[Math.min(pairs.length + 2, 2 * MAX_COUNT)];
    extended[0] = round;
    extended[1] = lastVersion;
    System.arraycopy(pairs, 0, extended, 2, extended.length - 2);
    return new PastRounds(extended);
  }

  /** Returns the round that saved {@code version} or, if that was dropped, the oldest one kept. */
  long findRound(long version, long currentRound) {
    long round = currentRound;
    for (int index = 0; index < pairs.length && version <= pairs[index + 1]; index += 2) {
      round = pairs[index];
    }
    return round;
  }

  Head.Builder addToHead(Head.Builder head) {
    for (long value : pairs) {
      head.addPastRounds(value);
    }
    return head;
  }
}
