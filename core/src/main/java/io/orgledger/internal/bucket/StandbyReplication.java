package io.orgledger.internal.bucket;

import io.orgledger.api.StoreLocation;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.proto.ClusterLink;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.StandbyProgress;
import io.orgledger.internal.proto.StandbyRegistration;
import io.orgledger.internal.standby.Registrar;
import io.orgledger.internal.standby.ReplicationSettings;
import io.orgledger.internal.standby.Replicator;
import io.orgledger.internal.standby.StandbyNames;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.FeatureLevelStore;
import io.orgledger.internal.store.Standbys;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Runs a {@link Replicator} on two real stores. Opening blocks, and throws if a store is
 * unsuitable.
 */
public final class StandbyReplication implements AutoCloseable {
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final EventLoop loop = new EventLoop(ended::completeExceptionally);
  private final Metrics metrics = new Metrics();
  private final Replicator replicator;

  /** What a replicator knows at one time. {@code metrics} are those of this process. */
  public record Status(StandbyProgress progress, Map<String, Long> metrics) {}

  /** Starts to replicate. An empty {@code standbyLocation} becomes a standby. */
  public StandbyReplication(
      StoreLocation primaryLocation, StoreLocation standbyLocation, ReplicationSettings settings) {
    try {
      Bucket primary = Bucket.openReadOnly(loop, primaryLocation, metrics);
      checkPrimary(primary.getRecord(), primaryLocation);
      // The primary's replicas read the standby's cluster object, so its level follows theirs.
      Bucket standby =
          Bucket.initialize(loop, standbyLocation, FeatureLevelStore.getLevel(primary.getRecord()));
      linkClusters(primary, standby, standbyLocation);
      replicator =
          new Replicator(
              loop,
              primary.getStore(),
              standby.getStore(),
              standby.createLink(),
              settings,
              metrics,
              () -> ended.complete(null),
              reason -> ended.completeExceptionally(Futures.newFailure(reason)));
    } catch (RuntimeException e) {
      loop.close();
      throw e;
    }
    loop.execute(replicator::start);
  }

  /**
   * Makes the primary forget its standby in {@code standbyLocation}. Blocks.
   *
   * @param isStandbyLost whether to omit the mark that keeps the standby from being promoted
   */
  public static void detachStandby(
      StoreLocation primaryLocation, StoreLocation standbyLocation, boolean isStandbyLost) {
    try (var loop = new EventLoop(error -> {}, /* separateIoThreads= */ false)) {
      Bucket primary = Bucket.openReadOnly(loop, primaryLocation, new Metrics());
      List<ClusterLink> standbys =
          primary.getRecord().getStandbysList().stream()
              .map(StandbyRegistration::getStandby)
              .toList();
      List<ClusterLink> matches =
          standbys.stream()
              .filter(
                  link ->
                      ClusterLinks.toLocation(link, standbyLocation)
                          .getShards()
                          .equals(standbyLocation.getShards()))
              .toList();
      if (matches.isEmpty()) {
        throw Futures.newFailure(
            standbyLocation
                + " is not among the standbys of "
                + primaryLocation
                + ": "
                + standbys.stream().map(Standbys::describeLink).toList());
      }
      if (!isStandbyLost) {
        markDetached(primary, openDetachedStandby(loop, standbyLocation), matches);
      }
      var store = new BlockingShard(primary.getStore(), primaryLocation.toString());
      for (ClusterLink link : matches) {
        primary.updateRecord(record -> Registrar.removeRegistration(record, link.getClusterId()));
        store.deleteObjects(store.listNames(StandbyNames.getImportPrefix(link.getClusterId())));
      }
    }
  }

  private static Bucket openDetachedStandby(EventLoop loop, StoreLocation location) {
    try {
      return Bucket.openReadOnly(loop, location, new Metrics());
    } catch (UncheckedIOException e) {
      throw Futures.newFailure(
          "cannot mark the standby as detached: "
              + e.getMessage()
              + ". If it is lost or deleted, and has not been promoted, add --standby-lost");
    }
  }

  /** Throws if the promotion of {@code standby} has begun, and records that in the primary. */
  private static void markDetached(Bucket primary, Bucket standby, List<ClusterLink> links) {
    for (ClusterLink link : links) {
      if (link.getClusterId() == standby.getRecord().getClusterId()) {
        standby.updateRecord(Registrar::markDetached);
        if (!standby.getRecord().getOrigin().getIsDetached()) {
          PromotionWatch.recordSuccessor(primary, link);
          throw Futures.newFailure(
              "cannot detach "
                  + Standbys.describeLink(link)
                  + ": it has been promoted, and has replaced this cluster");
        }
      }
    }
  }

  private static void checkPrimary(ClusterRecord primary, StoreLocation location) {
    if (!FeatureLevelStore.getLevel(primary).isAtLeast(FeatureLevel.LEVEL_3)) {
      throw Futures.newFailure(
          location + " has no change history: raise its feature level with 'orgledger migrate'");
    }
    if (Standbys.isStandby(primary)) {
      throw Futures.newFailure(location + " is itself a standby: replicate from its primary");
    }
  }

  private static void linkClusters(Bucket primary, Bucket standby, StoreLocation location) {
    ClusterLink link = primary.createLink();
    if (link.getClusterId() == standby.getRecord().getClusterId()) {
      throw Futures.newFailure(location + " holds the primary itself");
    }
    boolean isEmpty =
        standby.getRecord().hasOrigin()
            || (FeatureLevelStore.getLevel(standby.getRecord()).isAtLeast(FeatureLevel.LEVEL_3)
                && !standby.hasHeads());
    standby.updateRecord(
        record -> {
          // A replica stores its command names before it joins.
          if (record.hasOrigin()
              // The primary's address may have changed.
              ? record.getOrigin().getPrimary().getClusterId() == link.getClusterId()
              : isEmpty && record.getCommandNamesCount() == 0) {
            record.getOriginBuilder().setPrimary(link);
          }
        });
    ClusterRecord record = standby.getRecord();
    if (!record.hasOrigin()
        || record.getOrigin().getPrimary().getClusterId() != link.getClusterId()) {
      throw Futures.newFailure(
          location + " holds another cluster: the location of a new standby must be empty");
    }
  }

  /** Completes when a promotion has begun, and exceptionally if replication cannot continue. */
  public CompletableFuture<Void> getEnd() {
    return ended;
  }

  public CompletableFuture<Status> readStatus() {
    return CompletableFuture.supplyAsync(
        () -> new Status(replicator.getProgress(), metrics.getValues()), loop);
  }

  @Override
  public void close() {
    loop.close();
  }
}
