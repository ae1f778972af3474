package io.orgledger.internal.stream;

/**
 * The load of one stream, or the sum of several. The three limits are apart, so that neither noise
 * nor a merge can cause a split: streams merge while their mean stays within the target, a writer
 * grants attachments up to 1.25 times the target, and closes some beyond 1.5 times.
 */
record GroupLoad(long writesPerSecond, int attachmentCount) {
  static final GroupLoad EMPTY = new GroupLoad(0, 0);

  /** Each attachment costs the writer two messages per put. */
  private static final int TARGET_ATTACHMENT_COUNT = 52;

  private static final double GRANT_FACTOR = 1.25;
  private static final double SHEDDING_FACTOR = 1.5;

  static GroupLoad ofHolder(long writesPerSecond) {
    return new GroupLoad(writesPerSecond, 1);
  }

  GroupLoad add(GroupLoad other) {
    return new GroupLoad(
        writesPerSecond + other.writesPerSecond, attachmentCount + other.attachmentCount);
  }

  /** Returns the number of streams at their target that carry this load. */
  double computeUtilization(StreamSettings settings) {
    return settings.groupWritesPerSecond() <= 0
        ? Double.POSITIVE_INFINITY
        : Math.max(
            (double) writesPerSecond / settings.groupWritesPerSecond(),
            (double) attachmentCount / TARGET_ATTACHMENT_COUNT);
  }

  boolean isWithinGrantLimit(StreamSettings settings) {
    return computeUtilization(settings) <= GRANT_FACTOR;
  }

  boolean requiresShedding(StreamSettings settings) {
    return computeUtilization(settings) > SHEDDING_FACTOR;
  }
}
