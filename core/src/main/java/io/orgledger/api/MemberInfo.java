package io.orgledger.api;

import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a replica, as another replica sees it.
 *
 * @param name the replica's name
 * @param generation orders the processes that have used the name
 * @param address its advertised peer address, as host:port
 * @param logId the id of its log, in hexadecimal
 * @param state the state of its log
 * @param release the version of its release, such as {@code 0.3.0}; null until it is known
 */
public record MemberInfo(
    String name,
    long generation,
    String address,
    String logId,
    State state,
    @Nullable String release) {
  /** A log only advances in this order. */
  public enum State {
    /** It has just started, and forwards requests while it compiles and connects. */
    STANDBY,
    /** Keys move to it, but their requests still go to their previous holders first. */
    JOINING,
    /** It holds the keys that are placed on it. */
    JOINED,
    /** It hands off its keys, and still gets their requests. */
    DRAINING,
    /** It gets no keys and no requests: its drain is complete, or its log is damaged. */
    LEAVING,
    /** It can save no more writes. */
    SEALED,
    /** All its keys have other holders. */
    RETIRED
  }
}
