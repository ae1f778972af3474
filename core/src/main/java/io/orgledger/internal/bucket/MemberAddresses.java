package io.orgledger.internal.bucket;

import io.orgledger.api.StoreLocation;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.peer.MemberCodec;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import java.util.ArrayList;
import java.util.List;

/** Finds the replicas of a cluster through its bucket. */
public final class MemberAddresses {
  /**
   * The id of a cluster, and the peer addresses of all its logs that are not retired, also of dead
   * ones.
   *
   * @param commandNames those of all replicas since release 0.2.0
   */
  public record Listing(String clusterId, List<String> addresses, List<String> commandNames) {}

  private MemberAddresses() {}

  /** Blocks. */
  public static Listing listAddresses(StoreLocation location) {
    List<String> addresses = new ArrayList<>();
    try (EventLoop loop = new EventLoop(error -> {})) {
      Bucket bucket = Bucket.openReadOnly(loop, location, new Metrics());
      for (String name :
          new BlockingShard(bucket.getStore(), location.toString())
              .listNames(ObjectNames.MEMBER_PREFIX)) {
        try {
          addresses.add(MemberCodec.parseObjectName(name).address());
        } catch (CorruptObjectException notMember) {
          // Replicas skip such an object too, and fsck reports it.
        }
      }
      return new Listing(
          bucket.getClusterId(), addresses, bucket.getRecord().getCommandNamesList());
    }
  }
}
