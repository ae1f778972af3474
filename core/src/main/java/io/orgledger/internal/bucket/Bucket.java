package io.orgledger.internal.bucket;

import io.orgledger.api.StoreLocation;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.bucket.BlockingShard.StoredRecord;
import io.orgledger.internal.http.HttpObjectStore;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.proto.ClusterLink;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.s3.S3Dialects;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.FeatureLevelStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.Standbys;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * A store whose layout and cluster id have been verified. It stays open until its event loop
 * closes.
 *
 * <p>Opening blocks, and registers counters in {@code metrics}, so it must precede the protocol's
 * start and run on another thread. A failure is an {@link java.io.UncheckedIOException} whose
 * message names the cause.
 */
public final class Bucket {
  /** The size of a merged log with a heap of 512 MB. */
  private static final long REQUIRED_OBJECT_BYTES = 64 << 20;

  private final List<BlockingShard> shards = new ArrayList<>();
  private final StoreLocation location;

  private final ShardOpener opener;

  private final ObjectStore store;

  /** Shared by all engines, since only the primary one gets the level of a message (rule 38). */
  private final AtomicReference<FeatureLevel> knownLevel;

  private final boolean isNew;
  private StoredRecord stored;

  /** What opening may write. Each level includes those before it. */
  private enum Access {
    READ,
    PROBE,
    CREATE
  }

  private Bucket(EventLoop loop, StoreLocation location, Metrics metrics, Access access) {
    this(loop, location, metrics, access, FeatureLevel.LATEST, BlockingShard.DEFAULT_RETRY_TIMEOUT);
  }

  private Bucket(
      EventLoop loop,
      StoreLocation location,
      Metrics metrics,
      Access access,
      FeatureLevel initialLevel,
      Duration retryTimeout) {
    this.location = location;
    location.getShards().forEach(Bucket::checkRegional);
    checkDistinctZones(location.getZonalBuckets());
    opener = new ShardOpener(loop, location);
    List<HttpObjectStore> stores = new ArrayList<>();
    for (StoreLocation.Shard shard : location.getShards()) {
      HttpObjectStore shardStore = openShard(loop, shard, metrics);
      stores.add(shardStore);
      shards.add(new BlockingShard(shardStore, shard.toString(), retryTimeout));
    }

    // A mistyped location is refused before anything is written to it.
    ClusterLayout layout = new ClusterLayout(shards, initialLevel);
    StoredRecord existing = layout.findLayout();
    String expectedId = location.getClusterId();
    if (existing == null && (access != Access.CREATE || expectedId != null)) {
      throw Futures.newFailure(
          "no cluster exists in "
              + shards.get(0)
              + (expectedId == null
                  ? ": check the URL, or create one with 'orgledger init' or Cluster.initialize"
                  : ", expected cluster " + expectedId + ": check the URL"));
    }
    if (existing != null && expectedId != null && !expectedId.equals(formatId(existing))) {
      throw Futures.newFailure(
          shards.get(0) + " holds cluster " + formatId(existing) + ", expected " + expectedId);
    }
    if (access != Access.READ) {
      // The probe precedes any other put, since the cluster object relies on both conditions.
      Futures.runConcurrently(
          0, shards.size(), index -> probeShard(shards.get(index), stores.get(index)));
    }
    isNew = existing == null;
    stored = existing == null ? layout.createLayout() : existing;
    knownLevel = new AtomicReference<>(FeatureLevelStore.getLevel(stored.record()));
    store = combineShards(stores, loop, metrics);
  }

  private ObjectStore combineShards(List<HttpObjectStore> stores, EventLoop loop, Metrics metrics) {
    return new FeatureLevelStore(
        new ZonalBucketPool(
            stores.size() == 1 ? stores.get(0) : new ShardedObjectStore(List.copyOf(stores)),
            location.getZonalBuckets(),
            shard -> opener.openShard(loop, shard, metrics, "zonal_")),
        knownLevel);
  }

  /**
   * Opens a cluster for writing: proves that each shard enforces conditional puts, and upgrades an
   * earlier format. Creates a missing cluster only in a store on loopback.
   */
  public static Bucket open(EventLoop loop, StoreLocation location, Metrics metrics) {
    return open(loop, location, metrics, BlockingShard.DEFAULT_RETRY_TIMEOUT);
  }

  /** Opens a cluster for writing, and retries each request for up to {@code retryTimeout}. */
  public static Bucket open(
      EventLoop loop, StoreLocation location, Metrics metrics, Duration retryTimeout) {
    Access access = location.isLoopback() ? Access.CREATE : Access.PROBE;
    return new Bucket(loop, location, metrics, access, FeatureLevel.LATEST, retryTimeout)
        .checkWritable()
        .upgradeFormat(loop);
  }

  /** Like {@link #open}, but creates a missing cluster in any store. */
  public static Bucket openOrCreate(EventLoop loop, StoreLocation location, Metrics metrics) {
    return new Bucket(loop, location, metrics, Access.CREATE).checkWritable().upgradeFormat(loop);
  }

  /** Creates a missing cluster at {@code level}, and leaves an existing one as it is. */
  public static Bucket initialize(EventLoop loop, StoreLocation location, FeatureLevel level) {
    return new Bucket(
        loop, location, new Metrics(), Access.CREATE, level, BlockingShard.DEFAULT_RETRY_TIMEOUT);
  }

  /** Opens an existing cluster, and raises it to the latest feature level. */
  public static Bucket raiseFeatureLevel(EventLoop loop, StoreLocation location) {
    Bucket bucket = new Bucket(loop, location, new Metrics(), Access.PROBE).upgradeFormat(loop);
    bucket.stored = bucket.createUpgrade(loop).raiseLevel(bucket.stored);
    return bucket;
  }

  /** Opens an existing cluster in any role, and proves that each shard accepts conditional puts. */
  static Bucket openProbed(EventLoop loop, StoreLocation location, Duration retryTimeout) {
    return new Bucket(
        loop, location, new Metrics(), Access.PROBE, FeatureLevel.LATEST, retryTimeout);
  }

  /** Opens an existing cluster of any format with GET requests only. */
  public static Bucket openReadOnly(EventLoop loop, StoreLocation location, Metrics metrics) {
    return new Bucket(loop, location, metrics, Access.READ);
  }

  /** Returns the {@code cluster} object of the existing cluster in {@code location}. Blocks. */
  public static ClusterRecord readRecord(StoreLocation location) {
    try (EventLoop loop = new EventLoop(error -> {}, false)) {
      return openReadOnly(loop, location, new Metrics()).getRecord();
    }
  }

  public ObjectStore getStore() {
    return store;
  }

  /** Returns a client like {@link #getStore}, with connections of its own on {@code otherLoop}. */
  public ObjectStore openStore(EventLoop otherLoop, Metrics metrics) {
    List<HttpObjectStore> stores =
        location.getShards().stream().map(shard -> openShard(otherLoop, shard, metrics)).toList();
    return combineShards(stores, otherLoop, metrics);
  }

  /** Returns a client of the first shard that shares only the credentials with this bucket. */
  public ObjectStore openFirstShard(EventLoop otherLoop) {
    return openShard(otherLoop, location.getShards().get(0), new Metrics());
  }

  /** Returns the first shard's {@code cluster} object as this instance last read or wrote it. */
  public ClusterRecord getRecord() {
    return stored.record();
  }

  /** Reads that object again. Blocks. */
  public ClusterRecord reloadRecord() {
    stored = Objects.requireNonNullElse(shards.get(0).readRecord(), stored);
    return stored.record();
  }

  /** Returns the cluster id as 16 hexadecimal digits. */
  public String getClusterId() {
    return formatId(stored);
  }

  /** Returns whether the location had no cluster before this instance opened it. */
  public boolean isNew() {
    return isNew;
  }

  /** Returns whether any key has a head. Blocks. */
  public boolean hasHeads() {
    return shards.stream().anyMatch(BlockingShard::hasHeads);
  }

  /** Makes every published peer key invalid. Running replicas then publish new ones. Blocks. */
  public void rotatePeerKeys() {
    // Listed first, so that no key of the new epoch is deleted.
    List<String> keyNames = shards.get(0).listNames(ObjectNames.PEER_KEY_PREFIX);
    long epoch = new SecureRandom().nextLong();
    updateRecord(record -> record.setPeerKeyEpoch(epoch));
    shards.get(0).deleteObjects(keyNames);
  }

  /** Applies the idempotent {@code change} to the {@code cluster} object. Blocks. */
  public void updateRecord(Consumer<ClusterRecord.Builder> change) {
    if (stored.isFormat1()) {
      throw Futures.newFailure(
          shards.get(0)
              + " has storage format 1: start a replica of this release first, which upgrades it");
    }
    while (true) {
      ClusterRecord.Builder changed = stored.record().toBuilder();
      change.accept(changed);
      if (changed.build().equals(stored.record())) {
        return;
      }
      stored = shards.get(0).swapRecord(changed.build(), stored.etag());
      store.reportFeatureLevel(FeatureLevelStore.getLevel(stored.record()));
    }
  }

  private HttpObjectStore openShard(EventLoop loop, StoreLocation.Shard shard, Metrics metrics) {
    return opener.openShard(loop, shard, metrics, /* metricPrefix= */ "");
  }

  private static void checkRegional(StoreLocation.Shard shard) {
    if (S3Dialects.findZoneId(shard) != null) {
      throw Futures.newFailure(
          shard
              + " is a directory bucket, which loses its objects with its zone and has unsorted"
              + " listings: use a general purpose bucket as the store, and three directory buckets"
              + " as --zonal-store");
    }
  }

  private static void checkDistinctZones(List<StoreLocation.Shard> zonalBuckets) {
    Set<String> zoneIds = new HashSet<>();
    for (StoreLocation.Shard bucket : zonalBuckets) {
      String zoneId = S3Dialects.findZoneId(bucket);
      if (zoneId != null && !zoneIds.add(zoneId)) {
        throw Futures.newFailure(
            "two zonal buckets are in zone " + zoneId + ", whose loss would lose saved writes");
      }
    }
  }

  private static void probeShard(BlockingShard shard, HttpObjectStore store) {
    var refusal = store.announcePut(ObjectNames.PROBE_PREFIX + "size", REQUIRED_OBJECT_BYTES);
    // A server that ignores the announcement is not waited for beyond these seven round trips.
    shard.probeConditions();
    if (refusal.isDone()) {
      throw Futures.newFailure(
          "%s refuses an object of %d bytes (%s): raise the size limit of the store or its proxy"
              .formatted(shard, REQUIRED_OBJECT_BYTES, refusal.join().reason()));
    }
  }

  /** Throws if the cluster is a standby, or if one has replaced it. */
  Bucket checkWritable() {
    String refusal = Standbys.findWriteRefusal(stored.record());
    if (refusal != null) {
      throw Futures.newFailure("cannot write to " + shards.get(0) + ": " + refusal);
    }
    return this;
  }

  /** Throws if a standby has replaced the cluster, unless the location allows that. */
  public Bucket checkCurrent() {
    if (stored.record().hasSuccessor() && !location.isReplacedClusterAllowed()) {
      throw Futures.newFailure(
          "cannot read %s: %s; use that location, or read the outdated data with --allow-replaced or setReplacedClusterAllowed"
              .formatted(shards.get(0), Standbys.findWriteRefusal(stored.record())));
    }
    return this;
  }

  /** Returns what another cluster stores of this one. */
  ClusterLink createLink() {
    return ClusterLinks.createLink(stored.record().getClusterId(), location, opener.getRegion());
  }

  private Bucket upgradeFormat(EventLoop loop) {
    stored = createUpgrade(loop).run(stored);
    return this;
  }

  private FormatUpgrade createUpgrade(EventLoop loop) {
    return new FormatUpgrade(loop, store, shards.get(0).toString());
  }

  private static String formatId(StoredRecord stored) {
    return HexFormat.of().toHexDigits(stored.record().getClusterId());
  }
}
