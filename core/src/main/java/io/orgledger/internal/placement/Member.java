package io.orgledger.internal.placement;

/** One log, and the incarnation of a replica that writes it. */
public record Member(long logId, String name, long generation, String address, State state) {
  /** A log only advances in this order, so views merge by taking the later state. */
  public enum State {
    /** It has just started, and forwards requests while it compiles and connects. */
    STANDBY,
    /** Keys move to it, but their requests still go to their previous holders first. */
    JOINING,
    /** It holds the keys that are placed on it. */
    JOINED,
    /** It hands off its keys, and gets the requests of those that have not moved. */
    DRAINING,
    /** It gets no keys and no requests: its drain is complete, or its log is damaged. */
    LEAVING,
    SEALED,
    RETIRED
  }

  /** Returns whether the log may still commit. */
  public boolean isLive() {
    return state.compareTo(State.SEALED) < 0;
  }

  /** Returns whether this state comes after that of {@code other}. */
  public boolean isLaterThan(Member other) {
    return state.compareTo(other.state) > 0;
  }

  public Member withState(State newState) {
    return new Member(logId, name, generation, address, newState);
  }
}
