package io.orgledger.api;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.store.FeatureLevel;
import java.io.UncheckedIOException;
import java.util.function.Function;

/**
 * The cluster in a store location, and the operations on it as a whole. They block, need no
 * replica, and throw {@link OrgledgerException} if the store is unreachable or unsuitable.
 *
 * @param id 16 hexadecimal digits, for {@link StoreLocation.Builder#setClusterId}
 * @param isNew whether the location had no cluster before the call
 */
public record Cluster(String id, boolean isNew) {
  /** The highest feature level that this release supports, which new clusters get. */
  public static final int LATEST_FEATURE_LEVEL = FeatureLevel.LATEST.getNumber();

  /**
   * Creates a cluster in {@code location}, or returns the one that is there without changing it.
   *
   * <p>Call it once, when the deployment is set up. A replica whose store is not on loopback starts
   * only in an existing cluster, so that a mistyped location cannot become a second ledger. A call
   * at every start would remove that protection.
   */
  public static Cluster initialize(StoreLocation location) {
    return initialize(location, LATEST_FEATURE_LEVEL);
  }

  /**
   * Like {@link #initialize(StoreLocation)}, but a new cluster gets {@code featureLevel}, so that
   * replicas of an earlier release can join it.
   */
  public static Cluster initialize(StoreLocation location, int featureLevel) {
    FeatureLevel level = FeatureLevel.of(featureLevel);
    return runOperation(loop -> Bucket.initialize(loop, location, level));
  }

  /**
   * Revokes the keys with which replicas authenticate each other. Running replicas publish new ones
   * within 10 seconds and reconnect, and keep serving. A process that can no longer write to the
   * store is then no longer a peer.
   */
  public static Cluster rotatePeerKeys(StoreLocation location) {
    return runOperation(
        loop -> {
          Bucket bucket = Bucket.openReadOnly(loop, location, new Metrics());
          bucket.rotatePeerKeys();
          return bucket;
        });
  }

  /**
   * Raises the cluster to {@link #LATEST_FEATURE_LEVEL} without the replicas' rise delay. No
   * earlier release can open it afterwards, and running replicas use the level within 10 seconds.
   * Throws while a replica of an earlier release runs, or one that holds the level.
   */
  public static Cluster raiseFeatureLevel(StoreLocation location) {
    return runOperation(loop -> Bucket.raiseFeatureLevel(loop, location));
  }

  private static Cluster runOperation(Function<EventLoop, Bucket> operation) {
    // The only events are completions of the requests that this thread waits for.
    try (EventLoop loop = new EventLoop(error -> {}, false)) {
      Bucket bucket = operation.apply(loop);
      return new Cluster(bucket.getClusterId(), bucket.isNew());
    } catch (UncheckedIOException e) {
      throw new OrgledgerException(
          OrgledgerException.Reason.STOPPED, String.valueOf(e.getMessage()), e);
    }
  }
}
