package io.orgledger.internal.key;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.log.LogTrim;
import io.orgledger.internal.log.LogWriter;
import io.orgledger.internal.peer.MemberCodec;
import io.orgledger.internal.proto.Acquired;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.PurgeRequest;
import io.orgledger.internal.proto.RunReference;
import io.orgledger.internal.routing.PeerOutbox;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.stream.SegmentCollector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has every log delete its records of erased writes, and does so for other replicas. Any log that
 * ever held a key may have such records, and views can be incomplete, so the logs come from a
 * listing of the members. An open log confirms its purge. A sealed log is done when its member
 * object is gone, which happens after its runs are deleted, or when it has been trimmed to other
 * keys.
 */
final class FleetPurger {
  private static final Logger LOGGER = LoggerFactory.getLogger(FleetPurger.class);
  private static final long RETRY_NANOS = SECONDS.toNanos(2);
  private static final int RETRIES_PER_WARNING = 30;
  private static final int RETRIES_PER_ROOT_READ = 3;

  private final Scheduler scheduler;
  private final LogWriter log;
  private final StoreClient store;
  private final PeerOutbox outbox;
  private final SegmentCollector collector;

  /** The id of the request that this log is working on, for each requesting log. */
  private final Map<Long, Long> servedPurgeIds = new HashMap<>();

  /** The trimmed logs whose indexes are being read. */
  private final Set<Long> readingLogIds = new TreeSet<>();

  private @Nullable Purge purge;

  private record Purge(
      PurgeRequest request,
      Supplier<List<Acquired>> savedAcquires,
      Set<Long> remainingLogIds,
      Runnable onPurged) {}

  FleetPurger(Scheduler scheduler, LogWriter log, StoreClient store, PeerOutbox outbox) {
    this.scheduler = scheduler;
    this.log = log;
    this.store = store;
    this.outbox = outbox;
    collector = new SegmentCollector(store);
  }

  /**
   * Runs {@code onPurged} once no log has a write below the versions. One call at a time. {@code
   * savedAcquires} lets a sealed log drop the keys before its recoverer has offered them.
   */
  void purgeLogs(
      List<PurgeRequest.Key> keys, Supplier<List<Acquired>> savedAcquires, Runnable onPurged) {
    PurgeRequest request =
        PurgeRequest.newBuilder()
            .setPurgeId(scheduler.getRandom().nextLong())
            .addAllKeys(keys)
            .build();
    listLogs(
        logIds -> {
          purge = new Purge(request, savedAcquires, logIds, onPurged);
          sendRequests(purge, 1);
          purgeOwnLog(request, () -> receiveCompletion(log.getLogId(), request.getPurgeId()));
        });
  }

  private void listLogs(Consumer<Set<Long>> callback) {
    store.listAll(
        ObjectNames.MEMBER_PREFIX,
        names -> {
          Set<Long> logIds = new TreeSet<>(Set.of(log.getLogId()));
          for (String name : names) {
            try {
              logIds.add(MemberCodec.parseObjectName(name).logId());
            } catch (CorruptObjectException e) {
              LOGGER.debug("not a member object: {}", e.getMessage());
            }
          }
          collector.collectDeferredLogs(
              deferredLogIds -> {
                logIds.addAll(deferredLogIds);
                callback.accept(logIds);
              });
        });
  }

  private void sendRequests(Purge running, int attempt) {
    Set<Long> remainingLogIds = running.remainingLogIds();
    if (attempt % RETRIES_PER_WARNING == 0) {
      LOGGER.warn(
          "the erasure of {} keys is waiting for the logs {}",
          running.request().getKeysCount(),
          remainingLogIds.stream().map(ObjectNames::formatLogId).toList());
    }
    for (long logId : remainingLogIds) {
      if (logId != log.getLogId()) {
        outbox
            .getMessage(logId, running.request().getSerializedSize())
            .addPurgeRequests(running.request());
        if (attempt % RETRIES_PER_ROOT_READ == 0) {
          purgeIfTrimmed(logId, running.request());
        }
      }
    }
    scheduler.schedule(RETRY_NANOS, log.getLifetime().bindTask(() -> retry(running, attempt + 1)));
  }

  private void purgeIfTrimmed(long logId, PurgeRequest request) {
    store.getWhile(
        () -> false,
        GetRequest.of(ObjectNames.getRootName(logId)),
        result -> {
          if (result instanceof Found root
              && LogTrim.isTrimmed(logId, root)
              && readingLogIds.add(logId)) {
            new LogReader(logId, store)
                .readRecords(List.of(), read -> purgeTrimmedLog(logId, read, request));
          }
        });
  }

  private void purgeTrimmedLog(long logId, LogReader.Result read, PurgeRequest request) {
    readingLogIds.remove(logId);
    // A root that has been retired meanwhile does not tell the generation of its last runs.
    if (read instanceof LogReader.Records records
        && records.image().getRoot().getState() == LogState.LOG_STATE_SEALED
        && request.getKeysList().stream()
            .allMatch(key -> records.image().findListing(key.getKey()) == null)) {
      List<RunReference> runs = records.image().getRoot().getRunsList();
      new SegmentCollector(store)
          .deleteRetiredObjects(
              logId,
              runId -> LogTrim.isGarbage(runId, runs),
              () -> receiveCompletion(logId, request.getPurgeId()),
              () -> {});
    }
  }

  private void retry(Purge running, int attempt) {
    if (running.remainingLogIds().isEmpty()) {
      return;
    }
    listLogs(
        logIds -> {
          if (running.remainingLogIds().retainAll(logIds)) {
            finishIfComplete(running);
          }
          if (!running.remainingLogIds().isEmpty()) {
            sendRequests(running, attempt);
            if (attempt % RETRIES_PER_ROOT_READ == 0) {
              requestTrims(running, logIds);
            }
          }
        });
  }

  /** Any log that has answered, this one too, may be the recoverer of one that has not. */
  private void requestTrims(Purge running, Set<Long> listedLogIds) {
    Set<Long> awaitedLogIds = running.remainingLogIds();
    List<Acquired> savedAcquires = running.savedAcquires().get();
    int sizeBytes = Long.BYTES * awaitedLogIds.size() + running.request().getSerializedSize();
    for (long logId : listedLogIds) {
      if (!awaitedLogIds.contains(logId)) {
        outbox
            .getMessage(logId, sizeBytes)
            .addAllAwaitedLogIds(awaitedLogIds)
            .addAllAcquired(savedAcquires);
      }
    }
  }

  void onMessage(long senderLogId, OwnershipMessage message) {
    message.getPurgeRequestsList().forEach(request -> receiveRequest(senderLogId, request));
    message.getCompletedPurgeIdsList().forEach(id -> receiveCompletion(senderLogId, id));
  }

  private void receiveRequest(long senderLogId, PurgeRequest request) {
    Long purgeId = request.getPurgeId();
    if (!purgeId.equals(servedPurgeIds.put(senderLogId, purgeId))) {
      purgeOwnLog(
          request,
          () -> {
            servedPurgeIds.remove(senderLogId, purgeId);
            outbox.getMessage(senderLogId, 0).addCompletedPurgeIds(purgeId);
          });
    }
  }

  private void purgeOwnLog(PurgeRequest request, Runnable onPurged) {
    Map<String, Long> versionsByKey = new HashMap<>();
    request.getKeysList().forEach(key -> versionsByKey.put(key.getKey(), key.getVersion()));
    log.purgeRecords(
        versionsByKey,
        () -> {
          // A bucket with versioning still has the deleted records.
          if (!store.getHealth().hasCreatedVersion()) {
            onPurged.run();
          }
        });
  }

  private void receiveCompletion(long logId, long purgeId) {
    Purge running = purge;
    if (running != null
        && running.request().getPurgeId() == purgeId
        && running.remainingLogIds().remove(logId)) {
      finishIfComplete(running);
    }
  }

  private void finishIfComplete(Purge running) {
    if (running.remainingLogIds().isEmpty()) {
      purge = null;
      running.onPurged().run();
    }
  }
}
