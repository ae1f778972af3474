package io.orgledger.internal.placement;

/**
 * One incarnation of a replica. Placement and succession depend on it, whereas a log id only names
 * stored objects and the rounds in them.
 *
 * @param generation orders the incarnations that have used {@code name}
 */
public record MemberId(String name, long generation) {
  /** Returns whether this is a later incarnation of the replica {@code other}. */
  public boolean supersedes(MemberId other) {
    return generation > other.generation && name.equals(other.name);
  }
}
