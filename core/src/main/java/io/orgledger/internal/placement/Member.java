package io.orgledger.internal.placement;

/** One incarnation of a replica, and the log that it writes. */
public record Member(
    MemberId id,
    long logId,
    String address,
    State state,
    TargetPeriod targetPeriod,
    Advertisement advertisement) {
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

  /** Takes the fields in the order of a stored member record. */
  public Member(long logId, String name, long generation, String address, State state) {
    this(
        new MemberId(name, generation),
        logId,
        address,
        state,
        TargetPeriod.UNKNOWN,
        Advertisement.DEFAULT);
  }

  public String name() {
    return id.name();
  }

  public long generation() {
    return id.generation();
  }

  /** Returns whether the log may still commit. */
  public boolean isLive() {
    return state.compareTo(State.SEALED) < 0;
  }

  /** Returns whether this has a later state or a later advertisement than {@code other}. */
  public boolean isLaterThan(Member other) {
    return state.compareTo(other.state) > 0
        || advertisement.revision() > other.advertisement.revision();
  }

  /** Returns this member with the later of the two states, and of the two advertisements. */
  public Member merge(Member other) {
    return new Member(
        id,
        logId,
        address,
        state.compareTo(other.state) >= 0 ? state : other.state,
        targetPeriod,
        advertisement.selectLater(other.advertisement));
  }

  public boolean isPrimary() {
    return LogIds.isPrimary(logId);
  }

  /** Returns another log of this replica, in the same state. */
  public Member withLogId(long newLogId) {
    return new Member(id, newLogId, address, state, targetPeriod, advertisement);
  }

  public Member withAdvertisement(Advertisement newAdvertisement) {
    return new Member(id, logId, address, state, targetPeriod, newAdvertisement);
  }

  public Member withState(State newState) {
    return new Member(id, logId, address, newState, targetPeriod, advertisement);
  }

  public Member withTargetPeriod(TargetPeriod newPeriod) {
    return new Member(id, logId, address, state, newPeriod, advertisement);
  }
}
