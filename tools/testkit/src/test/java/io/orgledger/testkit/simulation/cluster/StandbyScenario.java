package io.orgledger.testkit.simulation.cluster;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.fsck.BucketChecker;
import io.orgledger.internal.fsck.Finding;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.history.HistoryNames;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.proto.ClusterLink;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.HistoryManifest;
import io.orgledger.internal.proto.StandbyOrigin;
import io.orgledger.internal.standby.Progress;
import io.orgledger.internal.standby.Promotion;
import io.orgledger.internal.standby.PromotionLosses;
import io.orgledger.internal.standby.ReplicationSettings;
import io.orgledger.internal.standby.Replicator;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.FeatureLevelStore;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Assertions;

/** A primary with one replica, and a standby whose processes see chosen faults of its store. */
final class StandbyScenario {
  static final Duration TIMEOUT = Duration.ofMinutes(5);

  private static final ClusterLink STANDBY_LINK =
      ClusterLink.newBuilder().setClusterId(1).addUrls("s3://standby/").build();

  final Scenario primary =
      new Scenario(
          ClusterSettings.DEFAULT.withoutAttachments().withHistory(HistorySettings.DEFAULT));
  final SimulatedWorld world = primary.world;
  final SimulatedStore standby = world.createStore();
  final SimulatedReplica holder;

  /** Matches the primary's objects that the standby's processes read with a changed byte. */
  Predicate<String> isDamaged = name -> false;

  /** Matches the primary's objects that their listings omit. */
  Predicate<String> isUnlisted = name -> false;

  /** These bypass the primary's store, whose audit refuses such changes. */
  private final Map<String, ObjectStore.GetResult> replacedObjects = new HashMap<>();

  private int processCount;

  /** A promotion's process, which gets either a report or a failure. */
  record Attempt(SimulatedProcess process, List<Promotion.Report> reports, List<String> failures) {}

  /** A replicator and its process. */
  record RunningReplicator(SimulatedProcess process, Replicator replicator) {}

  StandbyScenario() {
    this(FeatureLevel.LATEST);
  }

  StandbyScenario(FeatureLevel level) {
    world.getFeatureLevels().setLevel(level);
    primary.cluster.setStartListener(this::pollClusterRecord);
    holder = primary.startReplica("a");
    holder.allowFatalError();
    primary.saveWrites(holder, 1);
    ClusterRecord record =
        getPrimaryRecord().toBuilder()
            .setClusterId(STANDBY_LINK.getClusterId())
            .setOrigin(
                StandbyOrigin.newBuilder()
                    .setPrimary(ClusterLink.newBuilder().addUrls("s3://primary/")))
            .build();
    standby
        .getObjects()
        .put(ObjectNames.CLUSTER, new Found(FeatureLevelStore.encodeRecord(record), "created"));
  }

  ClusterRecord getPrimaryRecord() {
    return world.getFeatureLevels().getClusterRecord();
  }

  private void pollClusterRecord(SimulatedReplica replica) {
    replica.setClusterRecord(getPrimaryRecord());
    world.schedule(Duration.ofSeconds(2).toNanos(), () -> pollClusterRecord(replica));
  }

  /** Returns once the standby has a copy of all keys. */
  RunningReplicator startReplicator(Duration applyInterval) {
    SimulatedProcess process = startProcess();
    var replicator =
        new Replicator(
            process,
            openPrimary(process),
            standby.createClient(process),
            STANDBY_LINK,
            createSettings(ReplicationSettings.ALL_PARTITIONS, applyInterval),
            new Metrics(),
            /* onFrozen= */ () -> {},
            Assertions::fail);
    process.execute(replicator::start);
    world.waitUntil(() -> Progress.isSeeded(replicator.getProgress()), TIMEOUT);
    return new RunningReplicator(process, replicator);
  }

  Attempt startPromotion(boolean hasPrimary, PromotionLosses losses) {
    return startPromotion(hasPrimary, losses, ReplicationSettings.ALL_PARTITIONS);
  }

  Attempt startPromotion(boolean hasPrimary, PromotionLosses losses, List<Integer> partitions) {
    SimulatedProcess process = startProcess();
    var attempt = new Attempt(process, new ArrayList<>(), new ArrayList<>());
    var promotion =
        new Promotion(
            process,
            hasPrimary ? openPrimary(process) : null,
            standby.createClient(process),
            STANDBY_LINK,
            createSettings(partitions, Duration.ZERO),
            losses,
            attempt.reports()::add,
            attempt.failures()::add);
    process.execute(promotion::start);
    return attempt;
  }

  Promotion.Report expectPromotion(boolean hasPrimary, PromotionLosses losses) {
    Attempt attempt = runPromotion(hasPrimary, losses);
    Assertions.assertEquals(List.of(), attempt.failures(), "rule 56: the promotion's failures");
    return attempt.reports().get(0);
  }

  String expectFailure(boolean hasPrimary, PromotionLosses losses) {
    Attempt attempt = runPromotion(hasPrimary, losses);
    Assertions.assertEquals(List.of(), attempt.reports(), "rule 56: the promotion's reports");
    return attempt.failures().get(0);
  }

  private Attempt runPromotion(boolean hasPrimary, PromotionLosses losses) {
    Attempt attempt = startPromotion(hasPrimary, losses);
    world.waitUntil(() -> !attempt.reports().isEmpty() || !attempt.failures().isEmpty(), TIMEOUT);
    return attempt;
  }

  /** Returns 0 if the standby has no head of {@code key}. */
  long readStandbyVersion(String key) {
    Found found = standby.getObjects().get(ObjectNames.getHeadName(key));
    try {
      return found == null ? 0 : StoredHead.decode(key, found).getBaseVersion();
    } catch (CorruptObjectException e) {
      throw new AssertionError(e);
    }
  }

  HistoryManifest readStandbyManifest(String key) throws CorruptObjectException {
    String name = HistoryNames.getManifestName(HistoryNames.getPartition(key));
    return ObjectFormat.HISTORY_MANIFEST.decode(
        name, standby.getObjects().get(name).body(), HistoryManifest.parser());
  }

  /** Returns the names of the standby's objects that fsck reports as damaged. */
  List<String> listDamagedNames() {
    SimulatedProcess process = startProcess();
    List<Finding> findings = new ArrayList<>();
    boolean[] isDone = {false};
    var checker =
        new BucketChecker(
            process,
            standby.createClient(process),
            8,
            64 << 20,
            /* collects= */ false,
            findings::add);
    process.execute(() -> checker.start(() -> isDone[0] = true));
    world.waitUntil(() -> isDone[0], TIMEOUT);
    return findings.stream()
        .filter(finding -> finding.kind().isDamage())
        .map(Finding::objectName)
        .distinct()
        .toList();
  }

  /** Changes a byte of the standby's first object that matches, and returns its name. */
  String damageStandbyObject(Predicate<String> filter) {
    String name = standby.getObjects().keySet().stream().filter(filter).findFirst().orElseThrow();
    standby.getObjects().put(name, changeByte(standby.getObjects().get(name)));
    return name;
  }

  /** Deletes an object of the primary, as the standby's processes see it. */
  void deletePrimaryObject(String name) {
    replacedObjects.put(name, new ObjectStore.Absent());
  }

  /** Replaces an object of the primary, as the standby's processes see it. */
  void replacePrimaryObject(String name, ByteString body) {
    replacedObjects.put(name, new Found(body, "replaced-" + body.hashCode()));
  }

  private SimulatedProcess startProcess() {
    return world.startProcess("standby-process-" + processCount++);
  }

  private ReplicationSettings createSettings(List<Integer> partitions, Duration applyInterval) {
    EngineSettings engine = primary.cluster.getSettings().engine();
    return new ReplicationSettings(
        partitions,
        applyInterval.toNanos(),
        /* heapBytes= */ 64 << 20,
        // A default that is shorter than the primary's retention.
        engine.history().withRetentionMillis(1),
        engine.state());
  }

  private ObjectStore openPrimary(SimulatedProcess process) {
    return new ForwardingObjectStore(process.getStore()) {
      @Override
      public void get(GetRequest request, Consumer<GetResult> callback) {
        GetResult replaced = replacedObjects.get(request.name());
        if (replaced != null) {
          process.execute(() -> callback.accept(replaced));
          return;
        }
        super.get(
            request,
            result ->
                callback.accept(
                    result instanceof Found found && isDamaged.test(request.name())
                        ? changeByte(found)
                        : result));
      }

      @Override
      public void put(
          String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
        if (replacedObjects.containsKey(name)) {
          replacePrimaryObject(name, body);
          process.execute(() -> callback.accept(new Accepted("replaced-" + body.hashCode())));
        } else {
          super.put(name, body, condition, callback);
        }
      }

      @Override
      public void list(String prefix, String token, Consumer<ListResult> callback) {
        super.list(
            prefix,
            token,
            result ->
                callback.accept(
                    result instanceof Listed page
                        ? new Listed(
                            page.names().stream().filter(isUnlisted.negate()).toList(),
                            page.continuationToken())
                        : result));
      }
    };
  }

  private static Found changeByte(Found found) {
    byte[] body = found.body().toByteArray();
    body[body.length / 2] ^= 0x40;
    return new Found(ByteString.copyFrom(body), found.etag());
  }
}
