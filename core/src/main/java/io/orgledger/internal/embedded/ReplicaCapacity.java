package io.orgledger.internal.embedded;

import io.orgledger.internal.base.MemoryBudget;

/** What a server in the same process needs to admit requests. {@code Replica.unwrap} returns it. */
public interface ReplicaCapacity {
  /** Returns the budget that a server in front of this replica shares, also before the start. */
  MemoryBudget getMemoryBudget();

  /**
   * Returns whether requests for most keys would now wait too long, so that a server should refuse
   * them before it parses them. One key's flood, cold keys or one slow peer do not cause this.
   */
  boolean isOverloaded();
}
