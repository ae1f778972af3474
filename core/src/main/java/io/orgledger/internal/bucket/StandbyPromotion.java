package io.orgledger.internal.bucket;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.api.StoreLocation;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.proto.ClusterLink;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.StandbyOrigin;
import io.orgledger.internal.standby.PrimaryProbe;
import io.orgledger.internal.standby.Promotion;
import io.orgledger.internal.standby.PromotionLosses;
import io.orgledger.internal.standby.ReplicationSettings;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.Standbys;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Promotion} on real stores. Only its caller can declare the primary lost. */
public final class StandbyPromotion {
  private static final long DETACHMENT_TIMEOUT_SECONDS = 5;

  /**
   * How to treat the primary, and what may be lost.
   *
   * @param primaryTimeout the time without a response of the primary after which the promotion
   *     fails; null if the primary is lost
   */
  public record Options(
      ReplicationSettings settings, @Nullable Duration primaryTimeout, PromotionLosses losses) {}

  private StandbyPromotion() {}

  /** Promotes the standby in {@code location}, or finishes an earlier promotion. Blocks. */
  public static Promotion.Report promoteStandby(StoreLocation location, Options options) {
    var result = new CompletableFuture<Promotion.Report>();
    try (var loop = new EventLoop(result::completeExceptionally)) {
      if (!Bucket.openReadOnly(loop, location, new Metrics()).getRecord().hasOrigin()) {
        throw Futures.newFailure(
            location
                + " is not a standby: pass the location that 'orgledger replicate' had as --to");
      }
      Bucket standby = Bucket.openProbed(loop, location, BlockingShard.DEFAULT_RETRY_TIMEOUT);
      ClusterLink link = standby.getRecord().getOrigin().getPrimary();
      Duration timeout = options.primaryTimeout();
      if (timeout == null) {
        checkEarlierDetachment(loop, standby.getRecord(), location);
      }
      PrimaryProbe primary =
          timeout == null
              ? null
              : new PrimaryProbe(
                  loop,
                  openPrimary(loop, link, location, timeout),
                  timeout.toNanos(),
                  problem -> result.completeExceptionally(createUnreachableFailure(link, problem)));
      var promotion =
          new Promotion(
              loop,
              primary,
              standby.getStore(),
              standby.createLink(),
              options.settings(),
              options.losses(),
              result::complete,
              reason -> result.completeExceptionally(Futures.newFailure(reason)));
      loop.execute(promotion::start);
      if (primary != null) {
        loop.execute(primary::start);
      }
      return Futures.awaitResult(result, "promote " + location);
    }
  }

  /**
   * Release 0.3.0, which runs only below feature level 4, records a detachment only in the primary.
   * Throws if a primary that is declared lost still shows one.
   */
  private static void checkEarlierDetachment(
      EventLoop loop, ClusterRecord standby, StoreLocation location) {
    if (standby.getFeatureLevel() >= FeatureLevel.LEVEL_4.getNumber()
        || standby.getOrigin().getRole() != StandbyOrigin.Role.ROLE_FOLLOWING) {
      return;
    }
    ClusterLink link = standby.getOrigin().getPrimary();
    boolean isDetached =
        ClusterLinks.openFirstShard(loop, link, location)
            .thenCompose(
                store -> {
                  var result = new CompletableFuture<GetResult>();
                  store.get(GetRequest.of(ObjectNames.CLUSTER), result::complete);
                  return result;
                })
            .orTimeout(DETACHMENT_TIMEOUT_SECONDS, SECONDS)
            .handle(
                (result, error) -> result instanceof Found found && omitsStandby(found, standby))
            .join();
    if (isDetached) {
      throw Futures.newFailure(
          "the primary %s does not list this standby, which was detached or has not registered yet, and may lack writes"
              .formatted(Standbys.describeLink(link)));
    }
  }

  private static boolean omitsStandby(Found primaryObject, ClusterRecord standby) {
    try {
      ClusterRecord primary =
          ObjectFormat.CLUSTER.decode(
              ObjectNames.CLUSTER, primaryObject.body(), ClusterRecord.parser());
      return primary.getClusterId() == standby.getOrigin().getPrimary().getClusterId()
          && !Standbys.listIds(primary).contains(standby.getClusterId());
    } catch (CorruptObjectException primaryIsLost) {
      return false;
    }
  }

  private static ObjectStore openPrimary(
      EventLoop loop, ClusterLink link, StoreLocation standbyLocation, Duration timeout) {
    try {
      return Bucket.openProbed(loop, ClusterLinks.toLocation(link, standbyLocation), timeout)
          .getStore();
    } catch (UncheckedIOException e) {
      throw createUnreachableFailure(link, String.valueOf(e.getMessage()));
    }
  }

  private static UncheckedIOException createUnreachableFailure(ClusterLink link, String problem) {
    return Futures.newFailure(
        ("the primary %s is unreachable: %s. Repeat the command once it can read and write that"
                + " store; 'orgledger replicate' records a new address. If the primary is lost, add"
                + " --primary-lost, which loses the writes after the cut")
            .formatted(Standbys.describeLink(link), problem));
  }
}
