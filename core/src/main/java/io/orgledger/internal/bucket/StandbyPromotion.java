package io.orgledger.internal.bucket;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.api.StoreLocation;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.loop.Callbacks;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.standby.Promotion;
import io.orgledger.internal.standby.ReplicationSettings;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.Standbys;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Promotion} on real stores, with the primary for as long as it responds. */
public final class StandbyPromotion {
  private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private final StoreLocation location;
  private final Options options;
  private final Consumer<String> onWarning;
  private final CompletableFuture<Promotion.Report> result = new CompletableFuture<>();
  private final EventLoop loop = new EventLoop(result::completeExceptionally);

  // Confined to the event loop.
  private @Nullable Promotion attempt;
  private boolean isPrimaryLost;
  private long responseNanos;
  private String lastProblem = "no response";

  /**
   * How to treat the primary, and what may be lost.
   *
   * @param primaryTimeout the time without a response after which the primary counts as lost; zero
   *     sends it no request
   * @param requiresPrimary whether a lost primary fails the promotion
   */
  public record Options(
      ReplicationSettings settings,
      Duration primaryTimeout,
      boolean requiresPrimary,
      boolean allowsIncomplete) {}

  private StandbyPromotion(StoreLocation location, Options options, Consumer<String> onWarning) {
    this.location = location;
    this.options = options;
    this.onWarning = onWarning;
  }

  /** Promotes the standby in {@code location}, or finishes an earlier promotion. Blocks. */
  public static Promotion.Report promoteStandby(
      StoreLocation location, Options options, Consumer<String> onWarning) {
    var promotion = new StandbyPromotion(location, options, onWarning);
    try (EventLoop loop = promotion.loop) {
      Bucket standby = Bucket.openReadOnly(loop, location, new Metrics());
      if (!standby.getRecord().hasOrigin()) {
        throw Futures.newFailure(
            location
                + " is not a standby: pass the location that 'orgledger replicate' had as --to");
      }
      loop.execute(() -> promotion.openPrimary(standby));
      return Futures.awaitResult(promotion.result, "promote " + location);
    }
  }

  private void openPrimary(Bucket standby) {
    if (options.primaryTimeout().isZero()) {
      continueWithoutPrimary(standby);
      return;
    }
    responseNanos = loop.getNanos();
    watchPrimary(standby);
    StoreLocation primary =
        ClusterLinks.toLocation(standby.getRecord().getOrigin().getPrimary(), location);
    var unused =
        CompletableFuture.supplyAsync(
                () -> Bucket.openReadOnly(loop, primary, new Metrics()), Callbacks.createPool())
            .whenCompleteAsync(
                (bucket, error) -> {
                  if (error != null) {
                    lastProblem =
                        Futures.describeError(requireNonNullElse(error.getCause(), error));
                  } else if (!isPrimaryLost) {
                    probePrimary(bucket.getStore());
                    startAttempt(standby, bucket.getStore());
                  }
                },
                loop);
  }

  private void probePrimary(ObjectStore primary) {
    primary.get(
        GetRequest.of(ObjectNames.CLUSTER),
        response -> {
          if (response instanceof Found) {
            responseNanos = loop.getNanos();
          } else {
            lastProblem =
                response instanceof Failed failure ? failure.reason() : "it has no cluster";
          }
          loop.schedule(PROBE_INTERVAL_NANOS, () -> probePrimary(primary));
        });
  }

  private void watchPrimary(Bucket standby) {
    long remainingNanos = responseNanos + options.primaryTimeout().toNanos() - loop.getNanos();
    if (remainingNanos > 0) {
      loop.schedule(remainingNanos, () -> watchPrimary(standby));
      return;
    }
    String problem =
        "the primary %s is unreachable for %d s: %s"
            .formatted(
                Standbys.describeLink(standby.getRecord().getOrigin().getPrimary()),
                options.primaryTimeout().toSeconds(),
                lastProblem);
    if (options.requiresPrimary()) {
      result.completeExceptionally(Futures.newFailure(problem));
    } else if (!result.isDone()) {
      onWarning.accept(problem);
      continueWithoutPrimary(standby);
    }
  }

  private void continueWithoutPrimary(Bucket standby) {
    isPrimaryLost = true;
    if (attempt != null) {
      attempt.stop();
    }
    startAttempt(standby, null);
  }

  private void startAttempt(Bucket standby, @Nullable ObjectStore primary) {
    attempt =
        new Promotion(
            loop,
            primary,
            standby.getStore(),
            standby.createLink(),
            options.settings(),
            options.allowsIncomplete(),
            result::complete,
            reason -> result.completeExceptionally(Futures.newFailure(reason)));
    attempt.start();
  }
}
