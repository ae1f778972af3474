package io.orgledger.internal.stream;

/**
 * The load of one stream, or the sum of several. The three limits are apart, so that neither noise
 * nor a merge can cause a split: streams merge while their mean stays within the target, a writer
 * grants attachments up to 1.25 times the target, and closes some beyond 1.5 times.
 */
record GroupLoad(long writesPerSecond, int messageWeight) {
  static final GroupLoad EMPTY = new GroupLoad(0, 0);

  /**
   * The weight of a holder that has a batch for every put, which costs the writer two messages. A
   * holder with fewer writes per second than this weighs its rate.
   */
  static final int FULL_MESSAGE_WEIGHT = 100;

  private static final int MIN_MESSAGE_WEIGHT = 35;

  /** The messages of 18 holders take a third of one slow core. */
  private static final int TARGET_MESSAGE_WEIGHT = 18 * FULL_MESSAGE_WEIGHT;

  private static final double GRANT_FACTOR = 1.25;

  /** The seal of a log in its own stream needs a scan of the slots, so its move has priority. */
  private static final double WRITER_GRANT_FACTOR = 1.4;

  private static final double SHEDDING_FACTOR = 1.5;

  static GroupLoad ofHolder(long writesPerSecond) {
    return new GroupLoad(
        writesPerSecond,
        (int) Math.max(MIN_MESSAGE_WEIGHT, Math.min(FULL_MESSAGE_WEIGHT, writesPerSecond)));
  }

  GroupLoad add(GroupLoad other) {
    return new GroupLoad(
        writesPerSecond + other.writesPerSecond, messageWeight + other.messageWeight);
  }

  /** Returns the number of streams at their target that carry this load. */
  double computeUtilization(StreamSettings settings) {
    return settings.groupWritesPerSecond() <= 0
        ? Double.POSITIVE_INFINITY
        : Math.max(
            (double) writesPerSecond / settings.groupWritesPerSecond(),
            (double) messageWeight / TARGET_MESSAGE_WEIGHT);
  }

  boolean isWithinGrantLimit(StreamSettings settings, boolean leavesOwnStream) {
    return computeUtilization(settings) <= (leavesOwnStream ? WRITER_GRANT_FACTOR : GRANT_FACTOR);
  }

  boolean requiresShedding(StreamSettings settings) {
    return computeUtilization(settings) > SHEDDING_FACTOR;
  }
}
