package io.orgledger.api;

/**
 * One incarnation of a replica, as another replica sees it.
 *
 * @param name the replica's name
 * @param generation orders the processes that have used the name
 * @param address its advertised peer address, as host:port
 * @param logId the id of its log, in hexadecimal
 * @param state the state of its log
 */
public record MemberInfo(String name, long generation, String address, String logId, State state) {
  /** A log only advances in this order. */
  public enum State {
    /** Keys are placed on it. */
    JOINED,
    /** It is handing off its keys. */
    DRAINING,
    /** It can save no more writes. */
    SEALED,
    /** All its keys have other holders. */
    RETIRED
  }
}
