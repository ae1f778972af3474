package io.orgledger.internal.placement;

/** One log, and the incarnation of a replica that writes it. */
public record Member(long logId, String name, long generation, String address, State state) {
  /** A log only advances in this order, so views merge by taking the later state. */
  public enum State {
    JOINED,
    DRAINING,
    SEALED,
    RETIRED
  }

  /** Returns whether the log may still commit. */
  public boolean isLive() {
    return state == State.JOINED || state == State.DRAINING;
  }

  /** Returns whether this state comes after that of {@code other}. */
  public boolean isLaterThan(Member other) {
    return state.compareTo(other.state) > 0;
  }

  public Member withState(State newState) {
    return new Member(logId, name, generation, address, newState);
  }
}
