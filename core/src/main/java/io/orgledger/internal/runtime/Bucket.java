package io.orgledger.internal.runtime;

import com.google.protobuf.ByteString;
import io.orgledger.api.StoreLocation;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;

/**
 * A store whose layout has been verified. It stays open until its event loop closes.
 *
 * <p>Opening blocks, and registers counters in {@code metrics}, so it must precede the protocol's
 * start and run on another thread. A failure is an {@link java.io.UncheckedIOException} whose
 * message names the cause.
 */
public final class Bucket {
  private final ObjectStore store;
  private final ClusterRecord record;

  private Bucket(EventLoop loop, StoreLocation location, Metrics metrics, boolean writable) {
    S3Signer signer = new S3Signer(loop.getStoreContext(), location);
    List<ObjectStore> stores = new ArrayList<>();
    List<BlockingShard> shards = new ArrayList<>();
    for (StoreLocation.Shard shard : location.getShards()) {
      ObjectStore shardStore = new S3ObjectStore(loop, location, shard, signer, metrics);
      stores.add(shardStore);
      shards.add(new BlockingShard(shardStore, shard.toString()));
    }
    if (writable) {
      // The probe comes first, since the cluster object relies on both conditions.
      Futures.runConcurrently(0, shards.size(), index -> shards.get(index).probeConditions());
    }
    ClusterLayout layout = new ClusterLayout(shards);
    record = writable ? layout.createOrReadLayout() : layout.readLayout();
    store = stores.size() == 1 ? stores.get(0) : new ShardedObjectStore(stores);
  }

  /** Proves that each shard enforces conditional puts, and creates the cluster if it is new. */
  public static Bucket open(EventLoop loop, StoreLocation location, Metrics metrics) {
    return new Bucket(loop, location, metrics, true);
  }

  /** Opens an existing cluster with GET requests only. */
  public static Bucket openReadOnly(EventLoop loop, StoreLocation location, Metrics metrics) {
    return new Bucket(loop, location, metrics, false);
  }

  public ObjectStore getStore() {
    return store;
  }

  public long getClusterId() {
    return record.getClusterId();
  }

  public ByteString getPeerSecret() {
    return record.getPeerSecret();
  }
}
