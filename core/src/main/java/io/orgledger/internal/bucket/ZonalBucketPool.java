package io.orgledger.internal.bucket;

import io.orgledger.api.StoreLocation.Shard;
import io.orgledger.internal.proto.ZonalBucket;
import io.orgledger.internal.proto.ZonalSet;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.ObjectStore;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Adds zonal buckets to the regional store, and opens each of them once. */
final class ZonalBucketPool extends ForwardingObjectStore {
  private final List<Shard> givenBuckets;
  private final @Nullable ZonalSet givenSet;
  private final Function<Shard, ObjectStore> opener;
  private final Map<Shard, ObjectStore> stores = new ConcurrentHashMap<>();

  /** Opens {@code givenBuckets} at once, so that their sessions are ready for the first write. */
  ZonalBucketPool(
      ObjectStore regional, List<Shard> givenBuckets, Function<Shard, ObjectStore> opener) {
    super(regional);
    this.givenBuckets = givenBuckets;
    this.opener = opener;
    ZonalSet.Builder set = ZonalSet.newBuilder();
    for (Shard bucket : givenBuckets) {
      stores.put(bucket, opener.apply(bucket));
      set.addBuckets(
          ZonalBucket.newBuilder()
              .setName(bucket.bucket())
              .setPrefix(bucket.prefix())
              .setEndpoint(Objects.toString(bucket.endpoint(), "")));
    }
    givenSet = givenBuckets.isEmpty() ? null : set.build();
  }

  @Override
  public @Nullable ZonalSet getZonalSet() {
    return givenSet;
  }

  @Override
  public ObjectStore openZonalBucket(ZonalSet set, int index) {
    ZonalBucket bucket = set.getBuckets(index);
    Shard given = givenBuckets.isEmpty() ? null : givenBuckets.get(index);
    if (given != null
        && given.bucket().equals(bucket.getName())
        && given.prefix().equals(bucket.getPrefix())) {
      return stores.computeIfAbsent(given, opener);
    }
    URI endpoint = bucket.getEndpoint().isEmpty() ? null : URI.create(bucket.getEndpoint());
    return stores.computeIfAbsent(
        new Shard(bucket.getName(), bucket.getPrefix(), endpoint), opener);
  }
}
