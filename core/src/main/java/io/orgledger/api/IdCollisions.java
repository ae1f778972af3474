package io.orgledger.api;

import java.util.List;

/**
 * The writes of one key that reused the id of an earlier write with another timestamp, more than 24
 * hours after it. Both writes were applied. Checkpoints find them in the background.
 *
 * @param count how many have been found
 * @param searchedVersion the version up to which all writes have been searched
 * @param latest the 100 with the highest versions, in ascending order
 */
public record IdCollisions(long count, long searchedVersion, List<Collision> latest) {
  public IdCollisions {
    latest = List.copyOf(latest);
  }

  /** Two writes whose ids have the same fingerprint. */
  public record Collision(RequestId firstId, long firstVersion, RequestId id, long version) {}
}
