package io.orgledger.internal.membership;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.network.Network;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.store.ObjectStore;

/** Membership by gossip, ring monitors and seals. Only the constructor is final so far. */
public final class GossipMembership implements Membership {
  public GossipMembership(
      Scheduler scheduler,
      Network network,
      ObjectStore store,
      Metrics metrics,
      MembershipSettings settings) {}

  @Override
  public void start(Host host) {}

  @Override
  public View getView() {
    return View.EMPTY;
  }

  @Override
  public void send(long logId, OwnershipMessage message) {}

  @Override
  public void reportUnresponsive(long logId) {}

  @Override
  public void reportSealed(long logId) {}

  @Override
  public void reportRetired(long logId) {}

  @Override
  public void reportFenced() {}

  @Override
  public void startDrain() {}

  @Override
  public void leave(Runnable onLeft) {}
}
