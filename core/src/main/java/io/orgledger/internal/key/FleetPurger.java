package io.orgledger.internal.key;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.log.LogTrim;
import io.orgledger.internal.log.LogWriter;
import io.orgledger.internal.log.SealedLogContents;
import io.orgledger.internal.peer.MemberCodec;
import io.orgledger.internal.proto.Acquired;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.PurgeRequest;
import io.orgledger.internal.proto.RunReference;
import io.orgledger.internal.routing.PeerOutbox;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.stream.SegmentCollector;
import java.util.HashMap;
import java.util.HashSet;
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
 * object is gone, which happens after its runs are deleted, or when it has only other keys.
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

  /** Spares the repeated search of a damaged run for the keys whose erasures wait for it. */
  private final Map<Long, Set<String>> keysByDamagedLogId = new HashMap<>();

  /** The sealed logs that are being read. */
  private final Set<Long> readingLogIds = new TreeSet<>();

  private @Nullable Purge purge;

  private record Purge(
      PurgeRequest request,
      Supplier<List<Acquired>> savedAcquires,
      Set<Long> remainingLogIds,
      Set<String> unpurgedKeys,
      Consumer<Set<String>> onPurged) {}

  FleetPurger(Scheduler scheduler, LogWriter log, StoreClient store, PeerOutbox outbox) {
    this.scheduler = scheduler;
    this.log = log;
    this.store = store;
    this.outbox = outbox;
    collector = new SegmentCollector(store);
  }

  /**
   * Runs {@code onPurged} once no log has a write below the versions, except of the keys that it
   * gets, which a damaged log may have. One call at a time. {@code savedAcquires} lets a sealed log
   * drop the keys before its recoverer has offered them.
   */
  void purgeLogs(
      List<PurgeRequest.Key> keys,
      Supplier<List<Acquired>> savedAcquires,
      Consumer<Set<String>> onPurged) {
    PurgeRequest request =
        PurgeRequest.newBuilder()
            .setPurgeId(scheduler.getRandom().nextLong())
            .addAllKeys(keys)
            .build();
    listLogs(
        logIds -> {
          purge = new Purge(request, savedAcquires, logIds, new HashSet<>(), onPurged);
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
          purgeIfSealed(logId, running);
        }
      }
    }
    scheduler.schedule(RETRY_NANOS, log.getLifetime().bindTask(() -> retry(running, attempt + 1)));
  }

  private void purgeIfSealed(long logId, Purge running) {
    if (readingLogIds.add(logId)) {
      SealedLogContents.readLog(
          store,
          logId,
          contents -> {
            if (contents == null) {
              readingLogIds.remove(logId);
            } else {
              searchSealedLog(contents, running);
            }
          });
    }
  }

  /** An intact log with one of the keys is trimmed or retired soon, but a damaged one never. */
  private void searchSealedLog(SealedLogContents contents, Purge running) {
    long logId = contents.getRoot().getLogId();
    Set<String> known =
        contents.isDamaged()
            ? keysByDamagedLogId.computeIfAbsent(logId, unused -> new HashSet<>())
            : new HashSet<>();
    contents.findKeys(
        scheduler,
        running.request().getKeysList().stream()
            .map(PurgeRequest.Key::getKey)
            .filter(key -> !known.contains(key))
            .toList(),
        found -> {
          readingLogIds.remove(logId);
          known.addAll(found);
          if (known.isEmpty() || contents.isDamaged()) {
            running.unpurgedKeys().addAll(known);
            List<RunReference> runs = contents.getRoot().getRunsList();
            new SegmentCollector(store)
                .deleteRetiredObjects(
                    logId,
                    runId -> LogTrim.isGarbage(runId, runs),
                    () -> receiveCompletion(logId, running.request().getPurgeId()),
                    () -> {});
          }
        });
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
      running.onPurged().accept(running.unpurgedKeys());
    }
  }
}
