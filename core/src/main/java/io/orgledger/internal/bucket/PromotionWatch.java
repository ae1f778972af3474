package io.orgledger.internal.bucket;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.api.StoreLocation;
import io.orgledger.internal.base.Metrics;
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
 * promotion that could not fence it. An unreachable standby stops nothing.
 */
public final class PromotionWatch {
  private static final Logger LOG = LoggerFactory.getLogger(PromotionWatch.class);
  private static final long START_TIMEOUT_SECONDS = 5;
  private static final long RECORD_TIMEOUT_SECONDS = 2;

  private final EventLoop loop;
  private final StoreLocation location;
  private final Bucket bucket;
  private final WarningLog warningLog = new WarningLog(PromotionWatch.class);
  private final Map<ClusterLink, CompletableFuture<ObjectStore>> storesByLink =
      new ConcurrentHashMap<>();
  private final Set<Long> readingIds = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<ClusterLink> successor = new CompletableFuture<>();

  /** {@code bucket} is the primary's. */
  public PromotionWatch(EventLoop loop, StoreLocation location, Bucket bucket) {
    this.loop = loop;
    this.location = location;
    this.bucket = bucket;
  }

  /** Throws if a standby has been promoted, and records that in the primary. Blocks. */
  public void checkStandbys() {
    CompletableFuture.allOf(
            bucket.getRecord().getStandbysList().stream()
                .map(registration -> readStandby(registration.getStandby()))
                .toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, START_TIMEOUT_SECONDS, SECONDS)
        .join();
    if (successor.isDone()) {
      recordSuccessor(bucket, successor.join());
      bucket.checkWritable();
    }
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
        .computeIfAbsent(
            standby,
            unused ->
                CompletableFuture.supplyAsync(() -> openStore(standby), Callbacks.createPool()))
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

  /** Blocks for the credentials, but sends no request to the store. */
  private ObjectStore openStore(ClusterLink standby) {
    StoreLocation remote = ClusterLinks.toLocation(standby, location);
    return new ShardOpener(loop, remote)
        .openShard(loop, remote.getShards().get(0), new Metrics(), /* metricPrefix= */ "");
  }

  /** Returns why {@code result} says nothing about {@code standby}, or null. */
  private @Nullable String inspectRecord(ClusterLink standby, GetResult result) {
    if (!(result instanceof Found found)) {
      return result instanceof Failed failure ? failure.reason() : "it has no cluster";
    }
    try {
      ClusterRecord record =
          ObjectFormat.CLUSTER.decode(ObjectNames.CLUSTER, found.body(), ClusterRecord.parser());
      if (record.getClusterId() != standby.getClusterId()) {
        return "it has another cluster";
      }
      if (record.getOrigin().getRole() != StandbyOrigin.Role.ROLE_FOLLOWING) {
        LOG.warn("the standby {} has been promoted", Standbys.describeLink(standby));
        successor.complete(standby);
      }
      return null;
    } catch (CorruptObjectException e) {
      return e.getMessage();
    }
  }
}
