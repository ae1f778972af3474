package io.orgledger.testkit.cluster;

import io.orgledger.harness.LinkProxies;
import java.util.Set;
import java.util.function.BiPredicate;

/** The sets of links that a {@link ProxyNetwork} can cut around one side of a cluster. */
public enum Partition {
  /** The side reaches neither the other replicas nor the store. */
  FULL,
  /** The side cannot send to the other replicas. */
  ONE_WAY,
  /** Like {@link #PEERS}, but one replica reaches both sides. */
  BRIDGE,
  PEERS,
  STORE;

  /** Returns whether the link from a source to a destination is cut. */
  public BiPredicate<String, String> selectLinks(Set<String> side, String bridge) {
    BiPredicate<String, String> crossing = (from, to) -> side.contains(from) != side.contains(to);
    BiPredicate<String, String> peers = crossing.and((from, to) -> !to.equals(LinkProxies.STORE));
    return switch (this) {
      case FULL -> crossing;
      case ONE_WAY -> peers.and((from, to) -> side.contains(from));
      case BRIDGE -> peers.and((from, to) -> !from.equals(bridge) && !to.equals(bridge));
      case PEERS -> peers;
      case STORE -> crossing.and(peers.negate());
    };
  }
}
