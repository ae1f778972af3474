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
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Inspects and ends the logs of a primary. */
final class PrimaryLogs {
  private static final int LOG_CONCURRENCY = 32;

  private final Replication replication;
  private final StoreClient primary;
  private final ExternalSealer sealer;
  private final SealedLogArchiver archiver;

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
  void sealLogs(Consumer<List<Long>> callback) {
    primary.put(
        ObjectNames.JOIN_FENCE,
        ByteString.EMPTY,
        () ->
            listLogs(
                logIds ->
                    runForEach(
                        logIds,
                        (logId, onSealed) -> sealer.sealLog(logId, onSealed, replication::fail),
                        () -> callback.accept(logIds))));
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
