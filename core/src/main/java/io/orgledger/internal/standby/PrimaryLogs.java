package io.orgledger.internal.standby;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.history.SealedLogArchiver;
import io.orgledger.internal.log.ExternalSealer;
import io.orgledger.internal.log.LogImage;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.log.LogTrim;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Inspects and ends the logs of a primary. */
final class PrimaryLogs {
  private static final int LOG_CONCURRENCY = 32;

  private final Replication replication;
  private final StoreClient primary;
  private final ExternalSealer sealer;

  PrimaryLogs(Replication replication) {
    this.replication = replication;
    primary = replication.createPrimaryClient();
    sealer = new ExternalSealer(primary, "promotion");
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
   * Archives the records that only the roots of the ended {@code logIds} have (safety rule 50), and
   * passes each log to {@code headWrites}.
   */
  void archiveLogs(List<Long> logIds, HeadWriteSearch headWrites, Runnable onArchived) {
    var archiver =
        new SealedLogArchiver(
            replication.scheduler,
            primary,
            replication.settings.history(),
            new MemoryBudget(replication.settings.heapBytes())
                .getAccount("history", MemoryBudget.Priority.BACKGROUND),
            replication::fail);
    runForEach(
        logIds,
        (logId, onDone) ->
            new LogReader(logId, primary)
                .readRecords(
                    List.of(),
                    result -> {
                      if (!(result instanceof LogReader.Records records)) {
                        replication.fail(((LogReader.Unreadable) result).reason());
                        return;
                      }
                      LogImage image = records.image();
                      Runnable search = () -> headWrites.searchLog(image, onDone);
                      if (LogTrim.needsArchival(image.getRoot())) {
                        archiver.archiveLog(
                            image.getRoot(), image.getEtag(), image::hasSavedWrite, search);
                      } else {
                        search.run();
                      }
                    }),
        onArchived);
  }

  private void runForEach(List<Long> logIds, BiConsumer<Long, Runnable> task, Runnable onDone) {
    ConcurrentTasks.runAll(replication.scheduler, logIds, LOG_CONCURRENCY, task, onDone);
  }
}
