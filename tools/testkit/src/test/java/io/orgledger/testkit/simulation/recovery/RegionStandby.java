package io.orgledger.testkit.simulation.recovery;

import static io.orgledger.testkit.audit.Violation.check;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.proto.ClusterLink;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.StandbyOrigin;
import io.orgledger.internal.proto.StandbyProgress;
import io.orgledger.internal.standby.Progress;
import io.orgledger.internal.standby.Promotion;
import io.orgledger.internal.standby.PromotionLosses;
import io.orgledger.internal.standby.ReplicationSettings;
import io.orgledger.internal.standby.Replicator;
import io.orgledger.internal.standby.StandbyNames;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.FeatureLevelStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A standby that follows one region, and the promotions that make it the next region's bucket. */
final class RegionStandby {
  final SimulatedStore store;

  private final SimulatedRegion primary;
  private final ClusterLink link;
  private SimulatedProcess replicatorProcess;
  private Replicator replicator;

  /** {@code report} is null after a failure. */
  record Outcome(Promotion.@Nullable Report report, String failure) {}

  private record Attempt(SimulatedProcess process, CompletableFuture<Outcome> outcome) {}

  RegionStandby(SimulatedRegion primary, Duration applyInterval) {
    this.primary = primary;
    long primaryId = primary.getClusterRecord().getClusterId();
    link = createLink(primaryId + 1);
    store = primary.world.createStore();
    ClusterRecord record =
        createRecord(link.getClusterId()).toBuilder()
            .setOrigin(StandbyOrigin.newBuilder().setPrimary(createLink(primaryId)))
            .build();
    store
        .getObjects()
        .put(ObjectNames.CLUSTER, new Found(FeatureLevelStore.encodeRecord(record), "created"));
    startReplicator(applyInterval);
  }

  private ReplicationSettings createSettings(Duration applyInterval) {
    EngineSettings engine = primary.settings.engine();
    return new ReplicationSettings(
        ReplicationSettings.ALL_PARTITIONS,
        applyInterval.toNanos(),
        /* heapBytes= */ 256 << 20,
        engine.history(),
        engine.state());
  }

  void startReplicator(Duration applyInterval) {
    replicatorProcess = primary.startProcess("replicator");
    replicator =
        new Replicator(
            replicatorProcess,
            replicatorProcess.getStore(),
            store.createClient(replicatorProcess),
            link,
            createSettings(applyInterval),
            new Metrics(),
            /* onFrozen= */ () -> {},
            reason -> check(false, "the replicator fails: %s", reason));
    replicatorProcess.execute(replicator::start);
  }

  static ClusterRecord createRecord(long clusterId) {
    return ClusterRecord.newBuilder()
        .setClusterId(clusterId)
        .setShardCount(1)
        .setFeatureLevel(FeatureLevel.LATEST.getNumber())
        .setKeysMarked(true)
        .build();
  }

  private static ClusterLink createLink(long clusterId) {
    return ClusterLink.newBuilder()
        .setClusterId(clusterId)
        .addUrls("s3://region-" + clusterId + "/")
        .build();
  }

  /** Waits until the standby has all keys, and its cut has all writes so far. */
  void waitForCut() {
    long nowTime = primary.world.getWallMillis() * 1000;
    primary.waitUntil(
        () ->
            Progress.isSeeded(replicator.getProgress())
                && Progress.getCutTime(replicator.getProgress()) > nowTime,
        () -> "the cut at " + replicator.getProgress());
  }

  boolean isCopyingKeys() {
    return replicator.getProgress().getPhase() == StandbyProgress.Phase.PHASE_FOLLOWING;
  }

  void stopReplicator() {
    replicatorProcess.crash();
  }

  /** Leaves the standby without {@code key}, like an import that it has not copied. */
  void removeKey(String key) {
    store
        .getObjects()
        .keySet()
        .removeIf(
            name ->
                name.equals(ObjectNames.getHeadName(key))
                    || name.equals(ObjectNames.getCreationMarkerName(key))
                    || name.startsWith(ObjectNames.getPagePrefix(key)));
  }

  /**
   * Deletes or changes a manifest or an object of the inbox, and returns the action that repairs
   * it. A promotion reads no other object of the standby's history.
   */
  Runnable damageHistory(Sampler sampler) {
    Map<String, Found> objects = store.getObjects();
    String name =
        sampler.sampleElement(
            objects.keySet().stream()
                .filter(
                    candidate ->
                        candidate.endsWith("/manifest")
                            || candidate.startsWith(StandbyNames.PREFIX))
                .filter(candidate -> !candidate.equals(StandbyNames.PROGRESS))
                .toList());
    Found intact = requireNonNull(objects.remove(name));
    if (sampler.sampleBoolean(0.5) && !intact.body().isEmpty()) {
      byte[] body = intact.body().toByteArray();
      body[body.length / 2] ^= 0x40;
      objects.put(name, new Found(ByteString.copyFrom(body), intact.etag()));
    }
    return () -> objects.put(name, intact);
  }

  /** Kills a promotion without the primary once it has frozen the cut. No replicator may run. */
  void interruptLossyPromotion(PromotionLosses losses) {
    Found progress = requireNonNull(store.getObjects().get(StandbyNames.PROGRESS));
    Attempt attempt = startPromotion(/* hasPrimary= */ false, losses);
    primary.world.waitUntil(
        () -> !progress.equals(store.getObjects().get(StandbyNames.PROGRESS)),
        SimulatedRegion.TIMEOUT);
    attempt.process().crash();
  }

  Promotion.Report expectPromotion(boolean hasPrimary, PromotionLosses losses) {
    Outcome outcome = runPromotion(hasPrimary, losses);
    check(outcome.report() != null, "the promotion fails: %s", outcome.failure());
    return requireNonNull(outcome.report());
  }

  Outcome runPromotion(boolean hasPrimary, PromotionLosses losses) {
    Attempt attempt = startPromotion(hasPrimary, losses);
    Outcome outcome = primary.awaitResult(attempt.outcome());
    attempt.process().crash();
    return outcome;
  }

  private Attempt startPromotion(boolean hasPrimary, PromotionLosses losses) {
    primary.getLiveReplicas().forEach(SimulatedReplica::allowFatalError);
    SimulatedProcess process = primary.startProcess("promoter");
    var outcome = new CompletableFuture<Outcome>();
    var promotion =
        new Promotion(
            process,
            hasPrimary ? process.getStore() : null,
            store.createClient(process),
            link,
            createSettings(Duration.ZERO),
            losses,
            report -> outcome.complete(new Outcome(report, "")),
            reason -> outcome.complete(new Outcome(null, reason)));
    process.execute(promotion::start);
    return new Attempt(process, outcome);
  }
}
