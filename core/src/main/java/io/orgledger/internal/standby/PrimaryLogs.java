package io.orgledger.internal.standby;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.history.ArchiveListing;
import io.orgledger.internal.history.SealedLogArchiver;
import io.orgledger.internal.log.ExternalSealer;
import io.orgledger.internal.log.LogImage;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.log.LogTrim;
import io.orgledger.internal.log.RootRegister.StoredRoot;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Inspects and ends the logs of a primary. */
final class PrimaryLogs {
  private static final Logger LOGGER = LoggerFactory.getLogger(PrimaryLogs.class);
  private static final int LOG_CONCURRENCY = 32;

  private final Replication replication;
  private final StoreClient primary;
  private final ExternalSealer sealer;
  private final SealedLogArchiver archiver;
  private final Set<Long> retiredLogIds = new HashSet<>();

  PrimaryLogs(Replication replication) {
    this.replication = replication;
    primary = replication.createPrimaryClient();
    sealer = new ExternalSealer(primary, "promotion");
    archiver =
        new SealedLogArchiver(
            replication.scheduler,
            primary,
            replication.settings.history(),
            new MemoryBudget(replication.settings.heapBytes())
                .getAccount("history", MemoryBudget.Priority.BACKGROUND),
            replication::failOnHistory);
  }

  void listLogs(Consumer<List<Long>> callback) {
    primary.listAll(
        ObjectNames.MEMBER_PREFIX,
        names ->
            callback.accept(
                names.stream()
                    .flatMapToLong(name -> ObjectNames.parseMemberLogId(name).stream())
                    .boxed()
                    .toList()));
  }

  /**
   * Passes on the members' logs, and the unretired logs whose member objects have been deleted from
   * outside. The roots are listed first, since a member object precedes its root (safety rule 62).
   */
  void listAllLogs(BiConsumer<List<Long>, List<Long>> callback) {
    primary.listAll(
        ObjectNames.LOG_PREFIX,
        names ->
            listLogs(
                memberLogIds -> {
                  Set<Long> logIds = new TreeSet<>();
                  names.forEach(name -> ObjectNames.parseRootLogId(name).ifPresent(logIds::add));
                  memberLogIds.forEach(logIds::remove);
                  logIds.removeAll(retiredLogIds);
                  findUnretiredLogs(
                      List.copyOf(logIds), orphanIds -> callback.accept(memberLogIds, orphanIds));
                }));
  }

  /** Omits a damaged root: no holder can replace it, and the comparison reports its keys. */
  private void findUnretiredLogs(List<Long> logIds, Consumer<List<Long>> callback) {
    List<Long> unretiredIds = new ArrayList<>();
    runForEach(
        logIds,
        (logId, onRead) ->
            sealer.readRoot(
                logId,
                stored -> {
                  if (stored.root().getState() == LogState.LOG_STATE_RETIRED) {
                    retiredLogIds.add(logId);
                  } else if (stored.root().getSequence() > 0) {
                    unretiredIds.add(logId);
                  }
                  onRead.run();
                },
                damage -> onRead.run()),
        () -> callback.accept(unretiredIds));
  }

  /** The archive and the inbox skip the records of a log that has no member object. */
  void failOnDeletedMember(long logId) {
    replication.failOnHistory(
        "the primary lacks the member object of log " + ObjectNames.formatLogId(logId));
  }

  /** Passes on those of {@code logIds} that can still save a write. */
  void findOpenLogs(List<Long> logIds, Consumer<Set<Long>> callback) {
    Set<Long> openLogIds = new HashSet<>();
    runForEach(
        logIds,
        (logId, onRead) ->
            sealer.readRoot(
                logId,
                stored -> {
                  if (stored.root().getState() == LogState.LOG_STATE_OPEN) {
                    openLogIds.add(logId);
                  }
                  onRead.run();
                },
                replication::fail),
        () -> callback.accept(openLogIds));
  }

  /**
   * Passes on the primary's logs once none can save a write, and none can open (safety rule 56). Of
   * this process and one that joins, each puts its object before it lists the other's.
   */
  void sealLogs(PromotionLosses losses, Consumer<List<Long>> callback) {
    primary.put(
        ObjectNames.JOIN_FENCE,
        ByteString.EMPTY,
        () ->
            listAllLogs(
                (memberLogIds, orphanIds) ->
                    runForEach(
                        Stream.concat(memberLogIds.stream(), orphanIds.stream()).toList(),
                        (logId, onDone) ->
                            sealer.sealLog(
                                logId, onDone, damage -> skipDamagedLog(damage, losses, onDone)),
                        () -> {
                          if (orphanIds.isEmpty() || losses.discardsHistory()) {
                            callback.accept(memberLogIds);
                          } else {
                            failOnDeletedMember(orphanIds.get(0));
                          }
                        })));
  }

  /** The log stays open, so the promotion is lossy even if all of its keys are readable later. */
  private void skipDamagedLog(String damage, PromotionLosses losses, Runnable onSkipped) {
    String problem = "cannot seal a log of the primary: " + damage;
    if (losses.allowsIncomplete() && losses.discardsHistory()) {
      LOGGER.warn("{}", problem);
      replication.updateProgress(
          progress -> progress.toBuilder().setMayLackImports(true).build(), onSkipped);
    } else {
      replication.fail(
          problem
              + "; restore the object, or give up that log's last writes with both"
              + " --allow-incomplete and --discard-history");
    }
  }

  /**
   * Archives the records that only the roots of sealed logs have (safety rule 50). Passes on, for
   * each log that has a root, the time up to which its holder has archived it.
   */
  void archiveLogs(List<Long> logIds, Consumer<Map<Long, Long>> callback) {
    Map<Long, Long> archivedTimesByLogId = new TreeMap<>();
    List<StoredRoot> trimmedRoots = new ArrayList<>();
    runForEach(
        logIds,
        (logId, onDone) ->
            readImage(
                logId,
                image -> {
                  Root root = image.getRoot();
                  archivedTimesByLogId.put(logId, root.getArchivedTime());
                  if (LogTrim.needsArchival(root)) {
                    archiver.archiveLog(root, image.getEtag(), image::hasSavedWrite, onDone);
                    return;
                  }
                  if (LogTrim.isTrimmed(root)) {
                    trimmedRoots.add(new StoredRoot(root, image.getEtag()));
                  }
                  onDone.run();
                },
                onDone),
        () -> endTrimmedLogs(trimmedRoots, () -> callback.accept(archivedTimesByLogId)));
  }

  private void readImage(long logId, Consumer<LogImage> onRead, Runnable onAbsent) {
    new LogReader(logId, primary)
        .readRecords(
            List.of(),
            result -> {
              if (!(result instanceof LogReader.Unreadable unreadable)) {
                onRead.accept(((LogReader.Records) result).image());
              } else if (unreadable.isRootAbsent()) {
                onAbsent.run();
              } else if (unreadable.isTransient()) {
                replication.fail(unreadable.reason());
              } else {
                replication.failOnHistory(unreadable.reason());
              }
            });
  }

  /** A log that was trimmed before the history began has no records, and no end marker. */
  private void endTrimmedLogs(List<StoredRoot> roots, Runnable onEnded) {
    if (roots.isEmpty()) {
      onEnded.run();
      return;
    }
    ArchiveListing.load(
        primary,
        listing ->
            runForEach(
                roots.stream()
                    .filter(stored -> !listing.hasSealedObject(stored.root().getLogId()))
                    .toList(),
                (stored, onDone) ->
                    archiver.archiveLog(
                        stored.root(), requireNonNull(stored.etag()), record -> true, onDone),
                onEnded));
  }

  private <T> void runForEach(List<T> logs, BiConsumer<T, Runnable> task, Runnable onDone) {
    ConcurrentTasks.runAll(replication.scheduler, logs, LOG_CONCURRENCY, task, onDone);
  }
}
