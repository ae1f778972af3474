package io.orgledger.internal.membership;

/**
 * The phases of a replica's current log. The transitions are:
 *
 * <ul>
 *   <li>{@link Inactive} to {@link Joining}: the start.
 *   <li>{@link Joining} to {@link Serving}: the host has opened the log.
 *   <li>{@link Serving} to {@link SelfSealing}: the health check finds a fault, the replica loses a
 *       partition, or the host abandons the log.
 *   <li>{@link Joining} or {@link Serving} to {@link SelfSealing}: peers cannot read the root.
 *   <li>{@link Joining}, {@link Serving} or {@link SelfSealing} to {@link Fenced}: the log is
 *       sealed. Peers do that to a log that takes too long to open.
 *   <li>{@link Fenced} to {@link Joining}: the {@link RejoinPolicy} permits a new log.
 *   <li>Any phase to {@link Inactive}: a leave, a fatal error, or a fence while draining.
 * </ul>
 */
sealed interface Phase {
  record Inactive() implements Phase {}

  record Joining(long logId, long startTick) implements Phase {}

  record Serving(ServingLog log) implements Phase {}

  /** {@code winnerLogId} is a member of the side that has won a partition, or 0. */
  record SelfSealing(String cause, long winnerLogId, long startTick) implements Phase {}

  record Fenced(RejoinPolicy policy) implements Phase {}

  default boolean mayPrecede(Phase next) {
    if (next instanceof Inactive) {
      return true;
    }
    if (this instanceof Inactive || this instanceof Fenced) {
      return next instanceof Joining;
    }
    return next instanceof Fenced
        || (next instanceof SelfSealing && !(this instanceof SelfSealing))
        || (next instanceof Serving && this instanceof Joining);
  }

  /** Returns the name of this phase, without its data. */
  default String getName() {
    return getClass().getSimpleName();
  }
}
