package io.orgledger.internal.bucket;

import io.orgledger.api.StoreLocation;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.proto.ClusterLink;
import io.orgledger.internal.standby.PrimaryProbe;
import io.orgledger.internal.standby.Promotion;
import io.orgledger.internal.standby.PromotionLosses;
import io.orgledger.internal.standby.ReplicationSettings;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.Standbys;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Promotion} on real stores. Only its caller can declare the primary lost. */
public final class StandbyPromotion {
  /**
   * How to treat the primary, and what may be lost.
   *
   * @param primaryTimeout the time without a response of the primary after which the promotion
   *     fails; null if the primary is lost, and gets no request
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
