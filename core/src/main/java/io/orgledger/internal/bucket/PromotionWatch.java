package io.orgledger.internal.bucket;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.api.StoreLocation;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.history.RunningLogWatch;
import io.orgledger.internal.loop.Callbacks;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.loop.WarningLog;
import io.orgledger.internal.proto.ClusterLink;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.StandbyOrigin;
import io.orgledger.internal.proto.StandbyRegistration;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.Standbys;
import io.orgledger.internal.store.StoreClient;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the {@code cluster} objects of a primary's standbys, so that a replica stops after a
 * promotion that could not fence it. An unreachable standby stops no running fleet.
 */
public final class PromotionWatch {
  private static final Logger LOG = LoggerFactory.getLogger(PromotionWatch.class);

  /** Twice the time in which a running replica stores two interval objects. */
  private static final long START_TIMEOUT_SECONDS = 20;

  private static final long START_POLL_MILLIS = 500;
  private static final long RECORD_TIMEOUT_SECONDS = 2;

  private final EventLoop loop;
  private final StoreLocation location;
  private final Bucket bucket;
  private final WarningLog warningLog = new WarningLog(PromotionWatch.class);
  private final Map<ClusterLink, CompletableFuture<ObjectStore>> storesByLink =
      new ConcurrentHashMap<>();
  private final Set<Long> readingIds = ConcurrentHashMap.newKeySet();
  private final Map<Long, CompletableFuture<Boolean>> answersById = new ConcurrentHashMap<>();
  private final CompletableFuture<ClusterLink> successor = new CompletableFuture<>();

  /** {@code bucket} is the primary's. */
  public PromotionWatch(EventLoop loop, StoreLocation location, Bucket bucket) {
    this.loop = loop;
    this.location = location;
    this.bucket = bucket;
  }

  /**
   * Throws if a standby has been promoted, and records that in the primary. Also throws if a
   * standby is unreachable and no replica runs: it may have replaced a fleet that was down. Blocks.
   */
  public void checkStandbys() {
    List<ClusterLink> unanswered = readUnansweredStandbys();
    if (!unanswered.isEmpty()) {
      waitForStandbysOrFleet(unanswered);
    }
    if (successor.isDone()) {
      recordSuccessor(bucket, successor.join());
      bucket.checkWritable();
    }
  }

  private void waitForStandbysOrFleet(List<ClusterLink> standbys) {
    var lifetime = new Lifetime();
    var fleetProgress = new CompletableFuture<Boolean>();
    loop.execute(
        () -> {
          var store = new StoreClient(bucket.getStore(), loop, lifetime::isActive);
          new RunningLogWatch(loop, store, () -> fleetProgress.complete(true)).start();
        });
    try {
      List<ClusterLink> unanswered = standbys;
      // Counts polls, so that a pause of this process does not end the wait.
      for (long count = 0; !unanswered.isEmpty() && !successor.isDone(); count++) {
        if (fleetProgress.isDone()) {
          return;
        } else if (count * START_POLL_MILLIS >= SECONDS.toMillis(START_TIMEOUT_SECONDS)) {
          throw Futures.newFailure(
              "no replica is running, and the standby %s is unreachable, so it may have replaced this cluster: restore the access to it. If it has not been promoted, 'orgledger replicate --detach --standby-lost' gives it up"
                  .formatted(Standbys.describeLink(unanswered.get(0))));
        }
        unanswered = readUnansweredStandbys();
      }
    } finally {
      loop.execute(lifetime::close);
    }
  }

  /** Returns the standbys that have never answered. Takes one poll interval if there is any. */
  private List<ClusterLink> readUnansweredStandbys() {
    List<ClusterLink> standbys =
        bucket.getRecord().getStandbysList().stream().map(StandbyRegistration::getStandby).toList();
    for (ClusterLink standby : standbys) {
      if (!getAnswer(standby).isDone() && !readingIds.contains(standby.getClusterId())) {
        var unused = readStandby(standby);
      }
    }
    CompletableFuture.allOf(
            standbys.stream().map(this::getAnswer).toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, START_POLL_MILLIS, MILLISECONDS)
        .join();
    return standbys.stream().filter(standby -> !getAnswer(standby).isDone()).toList();
  }

  /** The result completes once a read has shown whether {@code standby} is promoted. */
  private CompletableFuture<Boolean> getAnswer(ClusterLink standby) {
    return answersById.computeIfAbsent(standby.getClusterId(), id -> new CompletableFuture<>());
  }

  /** Keeps replicas from starting in {@code primary}, also without the standby. Blocks. */
  static void recordSuccessor(Bucket primary, ClusterLink promoted) {
    primary.updateRecord(
        record -> record.setSuccessor(record.hasSuccessor() ? record.getSuccessor() : promoted));
  }

  /**
   * Returns {@code records}, with a successor once a poll has found one and has recorded it in the
   * primary. A store that does not accept that put delays it only briefly.
   */
  public Supplier<ClusterRecord> startPolling(Supplier<ClusterRecord> records) {
    loop.execute(() -> schedulePoll(records));
    CompletableFuture<ClusterLink> recorded =
        successor.thenCompose(
            promoted ->
                CompletableFuture.runAsync(
                        () -> recordSuccessor(bucket, promoted), Callbacks.createPool())
                    .orTimeout(RECORD_TIMEOUT_SECONDS, SECONDS)
                    .handle(
                        (unused, error) -> {
                          if (error != null) {
                            LOG.warn(
                                "cannot record the promotion; repeat 'orgledger promote': {}",
                                Futures.describeError(error));
                          }
                          return promoted;
                        }));
    return () ->
        recorded.isDone()
            ? records.get().toBuilder().setSuccessor(recorded.join()).build()
            : records.get();
  }

  private void schedulePoll(Supplier<ClusterRecord> records) {
    loop.schedule(
        Standbys.POLL_INTERVAL_NANOS,
        () -> {
          for (StandbyRegistration registration : records.get().getStandbysList()) {
            if (!readingIds.contains(registration.getStandby().getClusterId())) {
              var unused = readStandby(registration.getStandby());
            }
          }
          schedulePoll(records);
        });
  }

  /** The result completes normally after one request. */
  private CompletableFuture<?> readStandby(ClusterLink standby) {
    long id = standby.getClusterId();
    readingIds.add(id);
    return storesByLink
        .computeIfAbsent(standby, unused -> ClusterLinks.openFirstShard(loop, standby, location))
        .thenCompose(
            store -> {
              var result = new CompletableFuture<GetResult>();
              store.get(GetRequest.of(ObjectNames.CLUSTER), result::complete);
              return result;
            })
        .handle(
            (result, error) -> {
              String problem =
                  error == null ? inspectRecord(standby, result) : Futures.describeError(error);
              if (error != null) {
                storesByLink.remove(standby);
              }
              if (problem != null) {
                loop.execute(
                    () ->
                        warningLog.logWarning(
                            "cannot check for a promotion: {}",
                            Standbys.describeLink(standby) + ": " + problem));
              }
              return readingIds.remove(id);
            });
  }

  /** Returns why {@code result} says nothing about {@code standby}, or null. */
  private @Nullable String inspectRecord(ClusterLink standby, GetResult result) {
    if (result instanceof Failed failure) {
      return failure.reason();
    }
    String problem = null;
    try {
      ClusterRecord record =
          result instanceof Found found
              ? ObjectFormat.CLUSTER.decode(
                  ObjectNames.CLUSTER, found.body(), ClusterRecord.parser())
              : null;
      if (record == null || record.getClusterId() != standby.getClusterId()) {
        problem = record == null ? "it has no cluster" : "it has another cluster";
      } else if (record.getOrigin().getRole() != StandbyOrigin.Role.ROLE_FOLLOWING) {
        LOG.warn("the standby {} has been promoted", Standbys.describeLink(standby));
        successor.complete(standby);
      }
    } catch (CorruptObjectException e) {
      return e.getMessage();
    }
    getAnswer(standby).complete(true);
    return problem;
  }
}
