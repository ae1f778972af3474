package io.orgledger.internal.placement;

/**
 * When keys were placed on a member, in epoch milliseconds of several clocks. The times are only
 * hints for routing, and each is 0 while it is unknown.
 *
 * @param predecessorEndMillis the {@code endMillis} of the previous member with the same name
 * @param startMillis when the member became a target, and until then when it started
 * @param endMillis when it stopped being a target
 */
public record TargetPeriod(long predecessorEndMillis, long startMillis, long endMillis) {
  public static final TargetPeriod UNKNOWN = new TargetPeriod(0, 0, 0);

  public static TargetPeriod ofStart(long startMillis) {
    return new TargetPeriod(0, startMillis, 0);
  }

  /** Returns the later value of each time. */
  public TargetPeriod merge(TargetPeriod other) {
    return new TargetPeriod(
        Math.max(predecessorEndMillis, other.predecessorEndMillis),
        Math.max(startMillis, other.startMillis),
        Math.max(endMillis, other.endMillis));
  }
}
