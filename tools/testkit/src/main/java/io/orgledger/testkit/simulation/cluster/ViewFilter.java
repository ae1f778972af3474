package io.orgledger.testkit.simulation.cluster;

import io.orgledger.internal.placement.Member;
import org.jspecify.annotations.Nullable;

/** Falsifies one replica's view. Its own logs stay visible, in their true states. */
public interface ViewFilter {
  ViewFilter NONE = member -> member;

  /** Returns the member as the replica should see it, or null to hide it. */
  @Nullable Member falsifyMember(Member member);
}
