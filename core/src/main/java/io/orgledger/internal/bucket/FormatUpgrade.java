package io.orgledger.internal.bucket;

import io.orgledger.internal.bucket.BlockingShard.StoredRecord;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.peer.MemberCodec;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.ReleaseInfo;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.FeatureLevelStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.Release;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.upgrade.FeatureLevelRise;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares the cluster of an earlier release for a process that writes. No data is rewritten.
 *
 * <p>A release before 0.2.0 cannot run beside this one. Its cluster is refused while such a replica
 * runs, and otherwise rises to the latest feature level at once. A later cluster keeps its level.
 */
final class FormatUpgrade {
  private static final Logger LOG = LoggerFactory.getLogger(FormatUpgrade.class);
  private static final long RISE_TIMEOUT_SECONDS = 300;

  private final EventLoop loop;
  private final ObjectStore objects;
  private final BlockingShard store;

  /** Creates the upgrade of {@code objects}, which spans all shards. */
  FormatUpgrade(EventLoop loop, ObjectStore objects, String description) {
    this.loop = loop;
    this.objects = objects;
    store = new BlockingShard(objects, description);
  }

  /** Returns the {@code cluster} object once it has a supported format and no pending rise. */
  StoredRecord run(StoredRecord stored) {
    if (stored.record().getUpgradePending()) {
      // At level 2 the mark is that of an upgrade from format 1. A rise to level 3 ends there.
      boolean hasRisen =
          FeatureLevelStore.getLevel(stored.record()).isAtLeast(FeatureLevel.LEVEL_3);
      return updateRecord(hasRisen ? UnaryOperator.identity() : FeatureLevelRise::raiseLevel);
    }
    if (FeatureLevelStore.getLevel(stored.record()) == FeatureLevel.LATEST) {
      return stored;
    }
    Map<Member, ReleaseInfo> releases = readReleases();
    List<Member> unsupported =
        selectMembers(releases, release -> !Release.supportsLevel(release, FeatureLevel.LEVEL_2));
    checkNoReplicaRuns(
        unsupported,
        "cannot upgrade %s while replicas of a release before 0.2.0 are running, such as %s: stop all of them first");
    if (stored.isFormat1() || (!releases.isEmpty() && unsupported.size() == releases.size())) {
      // After a rollback from 0.2.0 the object lags, and would revive the ids that expired since.
      store.deleteObjects(List.of(ObjectNames.CLOCK));
      return updateRecord(FeatureLevelRise::raiseLevel);
    }
    if (stored.record().getRiseAllowedSinceMillis() != 0
        && releases.values().stream()
            .noneMatch(release -> Release.supportsLevel(release, FeatureLevel.LATEST))) {
      // A rollback has replaced every replica that could have ended the rise delay.
      return updateRecord(record -> record.toBuilder().clearRiseAllowedSinceMillis().build());
    }
    return stored;
  }

  /** Returns the {@code cluster} object once it has the latest feature level. */
  StoredRecord raiseLevel(StoredRecord stored) {
    if (FeatureLevelStore.getLevel(stored.record()) == FeatureLevel.LATEST) {
      return stored;
    }
    checkNoReplicaRuns(
        selectMembers(readReleases(), release -> !Release.allowsRise(release)),
        "cannot raise the feature level of %s while replicas run that have an earlier release or"
            + " hold the level, such as %s: replace all of them first");
    return updateRecord(FeatureLevelRise::raiseLevel);
  }

  /** {@code refusalFormat} gets the store and a running replica. */
  @SuppressWarnings("AnnotateFormatMethod")
  private void checkNoReplicaRuns(List<Member> members, String refusalFormat) {
    new RunningReplicaCheck(
            store, members, replica -> Futures.newFailure(refusalFormat.formatted(store, replica)))
        .checkNoReplicaRuns();
  }

  private StoredRecord updateRecord(UnaryOperator<ClusterRecord> change) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    var rise = new FeatureLevelRise(new StoreClient(objects, loop, () -> !done.isDone()));
    loop.execute(() -> rise.updateRecord(change, () -> done.complete(true)));
    Futures.awaitResult(done.orTimeout(RISE_TIMEOUT_SECONDS, TimeUnit.SECONDS), "upgrade " + store);
    StoredRecord stored = store.readRecord();
    if (stored == null) {
      throw Futures.newFailure("the cluster object of " + store + " was deleted");
    }
    return stored;
  }

  private Map<Member, ReleaseInfo> readReleases() {
    Map<Member, ReleaseInfo> releases = new ConcurrentHashMap<>();
    BlockingShard.runForEach(
        store.listNames(ObjectNames.MEMBER_PREFIX),
        name -> {
          try {
            if (store.getObject(name) instanceof Found found) {
              releases.put(
                  MemberCodec.parseObjectName(name), Release.decodeInfo(name, found.body()));
            }
          } catch (CorruptObjectException e) {
            LOG.warn("the upgrade skips a damaged object: {}", e.getMessage());
          }
        });
    return releases;
  }

  private static List<Member> selectMembers(
      Map<Member, ReleaseInfo> releases, Predicate<ReleaseInfo> filter) {
    return releases.entrySet().stream()
        .filter(entry -> filter.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
