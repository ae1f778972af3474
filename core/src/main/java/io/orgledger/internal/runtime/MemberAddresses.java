package io.orgledger.internal.runtime;

import io.orgledger.api.StoreLocation;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.membership.MemberCodec;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import java.util.ArrayList;
import java.util.List;

/** Finds the replicas of a cluster through its bucket. */
public final class MemberAddresses {
  private MemberAddresses() {}

  /** Returns the peer addresses of all logs that are not retired, also of dead ones. Blocks. */
  public static List<String> listAddresses(StoreLocation location) {
    List<String> addresses = new ArrayList<>();
    try (EventLoop loop = new EventLoop(error -> {})) {
      var store = Bucket.openReadOnly(loop, location, new Metrics()).getStore();
      for (String name :
          new BlockingShard(store, location.toString()).listNames(ObjectNames.MEMBER_PREFIX)) {
        try {
          addresses.add(MemberCodec.parseObjectName(name).address());
        } catch (CorruptObjectException notMember) {
          // Replicas skip such an object too, and fsck reports it.
        }
      }
    }
    return addresses;
  }
}
