package io.orgledger.internal.history;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.ChangeRun;
import io.orgledger.internal.proto.StandbyProgress;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The next records of one partition of a standby's inbox, up to the cut. They are applied to the
 * keys, and then added to the standby's archive, which thus never has a record after the cut.
 */
public final class InboxWindow {
  static final String INBOX_DESCRIPTION = "the standby's inbox";
  private static final String ARCHIVE_DESCRIPTION = "the standby";
  private static final int READ_AHEAD_BYTES = 8 << 20;

  private final ArchiveTask task;
  private final ArchiveTask inboxTask;
  private final HistorySettings settings;
  private final ArchiveMemory memory;
  private final StoredManifest inbox;
  private final ChangeRun window;
  private final long appliedTime;

  /** Unless {@code isLast}, the key of the last record may have further ones in the next page. */
  public record Page(List<ChangeRecord> records, boolean isLast) {}

  /** Opens the windows of one standby. */
  public static final class Reader {
    private final Scheduler scheduler;
    private final StoreClient store;
    private final StoreClient inboxStore;
    private final HistorySettings settings;
    private final ArchiveMemory memory;

    public Reader(
        Scheduler scheduler,
        StoreClient store,
        StoreClient inboxStore,
        HistorySettings settings,
        ArchiveMemory memory) {
      this.memory = memory;
      this.scheduler = scheduler;
      this.store = store;
      this.inboxStore = inboxStore;
      this.settings = settings;
    }

    /** Fails if the manifest of the inbox or of the archive ends before {@code progress} says. */
    public void checkManifests(
        int partition,
        StandbyProgress.Partition progress,
        Runnable onIntact,
        Consumer<CopyFailure> onFailure) {
      ArchiveTask task = CopyFailure.createTask(scheduler, store, memory, onFailure);
      if (progress.getInboxEndTime() == 0
          && progress.getAppliedTime() < progress.getShippedTime()) {
        // Release 0.3.0 does not store that time, so only the files show the manifest's version.
        inboxStore.listAll(
            HistoryNames.getPartitionPrefix(partition),
            names -> checkManifests(task, partition, progress, names, onIntact));
      } else {
        checkManifests(task, partition, progress, List.of(), onIntact);
      }
    }

    private void checkManifests(
        ArchiveTask task,
        int partition,
        StandbyProgress.Partition progress,
        List<String> inboxNames,
        Runnable onIntact) {
      StoredManifest absent = StoredManifest.ofAbsent(partition);
      ArchiveTask inboxTask = task.createSourceTask(inboxStore);
      absent.reload(
          inboxTask,
          inbox -> {
            inbox.checkEndTime(INBOX_DESCRIPTION, progress.getInboxEndTime());
            String rollback = inbox.findRollback(inboxNames);
            if (rollback != null) {
              throw new CorruptObjectException(
                  HistoryNames.getManifestName(partition) + " of " + INBOX_DESCRIPTION, rollback);
            }
            checkFirstFiles(
                inboxTask,
                inbox,
                inboxNames,
                progress.getShippedTime(),
                () ->
                    absent.reload(
                        task,
                        archive -> {
                          archive.checkEndTime(ARCHIVE_DESCRIPTION, progress.getAppliedTime());
                          task.finish();
                          onIntact.run();
                        }));
          });
    }

    /**
     * Fails if the manifest is absent although a file has a record up to {@code shippedTime}. The
     * file of an interrupted upload has only later ones.
     */
    private static void checkFirstFiles(
        ArchiveTask task,
        StoredManifest inbox,
        List<String> inboxNames,
        long shippedTime,
        Runnable onIntact) {
      String prefix = inbox.getObjectName(HistoryNames.getGenerationPrefix(1));
      task.<String, Boolean>mapAll(
          inboxNames.stream()
              .filter(name -> inbox.etag() == null && name.startsWith(prefix))
              .toList(),
          /* maxConcurrency= */ 1,
          (name, onChecked) ->
              task.readContent(
                  GetRequest.of(name),
                  body -> {
                    if (readFirstTime(name, body) <= shippedTime) {
                      throw new CorruptObjectException(
                          HistoryNames.getManifestName(inbox.partition())
                              + " of "
                              + INBOX_DESCRIPTION,
                          "deleted, since " + name + " has a shipped record");
                    }
                    onChecked.accept(true);
                  }),
          unused -> onIntact.run());
    }

    private static long readFirstTime(String name, ByteString file) {
      try {
        return PackedChanges.getTime(ChangeBlocks.decodeFirstBlock(name, file), 0);
      } catch (CorruptObjectException catalogWithoutBlocks) {
        return Long.MAX_VALUE;
      }
    }

    public ArchiveScan createArchiveScan(int partition, long pageBytes) {
      return new ArchiveScan(partition, scheduler, store, memory, pageBytes);
    }

    /**
     * Opens the window after the applied time of {@code progress}, or passes on null if it is
     * empty.
     *
     * @param onFailure also replaces the callback of each later call on the window
     */
    public void openWindow(
        int partition,
        StandbyProgress.Partition progress,
        long cutTime,
        Consumer<@Nullable InboxWindow> callback,
        Consumer<CopyFailure> onFailure) {
      ArchiveTask task = CopyFailure.createTask(scheduler, store, memory, onFailure);
      ArchiveTask inboxTask = task.createSourceTask(inboxStore);
      StoredManifest.ofAbsent(partition)
          .reload(
              inboxTask,
              inbox -> {
                inbox.checkEndTime(INBOX_DESCRIPTION, progress.getInboxEndTime());
                long appliedTime = progress.getAppliedTime();
                long startTime = inbox.manifest().getStartTime();
                if (appliedTime != 0 && appliedTime < startTime) {
                  task.fail(
                      /* isStale= */ true, "another process has applied partition " + partition);
                  return;
                }
                ChangeRun window =
                    RunCopy.selectWindow(inbox.manifest(), Math.max(appliedTime, startTime));
                long endTime = Math.min(window.getEndTime(), cutTime);
                if (endTime <= window.getAfterTime()) {
                  task.finish();
                  callback.accept(null);
                } else {
                  callback.accept(
                      new InboxWindow(
                          task,
                          inboxTask,
                          settings,
                          memory,
                          inbox,
                          window.toBuilder().setEndTime(endTime).build(),
                          appliedTime));
                }
              });
    }
  }

  private InboxWindow(
      ArchiveTask task,
      ArchiveTask inboxTask,
      HistorySettings settings,
      ArchiveMemory memory,
      StoredManifest inbox,
      ChangeRun window,
      long appliedTime) {
    this.appliedTime = appliedTime;
    this.task = task;
    this.inboxTask = inboxTask;
    this.settings = settings;
    this.memory = memory;
    this.inbox = inbox;
    this.window = window;
  }

  /** Releases the window's memory. No other method may follow. */
  public void close() {
    task.finish();
  }

  public long getEndTime() {
    return window.getEndTime();
  }

  /**
   * Passes pages of about {@code pageBytes} to {@code consumer}, with the task that reads the next.
   * The records are in the order of key hash and time, so few keys are in several pages.
   */
  public void readPages(long pageBytes, BiConsumer<Page, Runnable> consumer, Runnable onRead) {
    ChangeSource.openRuns(
        inboxTask,
        inbox,
        inbox.manifest().getRunsList(),
        createFilter(window),
        READ_AHEAD_BYTES,
        sources ->
            task.reserveStep(
                RecordCollector.HEAP_FACTOR * pageBytes,
                new PageReader(sources, pageBytes, consumer, onRead)::startPage));
  }

  /**
   * Each page costs each of its keys a checkpoint. A reference without a length ends a merge, so a
   * page grows in steps until it is full.
   */
  private final class PageReader {
    private final List<ChangeSource> sources;
    private final long pageBytes;
    private final BiConsumer<Page, Runnable> consumer;
    private final Runnable onRead;

    PageReader(
        List<ChangeSource> sources,
        long pageBytes,
        BiConsumer<Page, Runnable> consumer,
        Runnable onRead) {
      this.sources = sources;
      this.pageBytes = pageBytes;
      this.consumer = consumer;
      this.onRead = onRead;
    }

    void startPage() {
      task.releaseLargeRecords();
      fillPage(new ArrayList<>(), pageBytes);
    }

    private void fillPage(List<ChangeRecord> page, long remainingBytes) {
      var collector = new RecordCollector(remainingBytes, record -> true, record -> false);
      ChangeMerge.mergeSources(
          inboxTask,
          sources,
          collector,
          result ->
              LargeRecords.measureReferences(
                  inboxTask,
                  collector.records,
                  records -> {
                    page.addAll(records);
                    long sizeBytes = records.stream().mapToLong(LargeRecords::getSizeBytes).sum();
                    if (result.isComplete() || sizeBytes >= remainingBytes) {
                      passPage(page, result.isComplete());
                    } else {
                      fillPage(page, remainingBytes - sizeBytes);
                    }
                  }));
    }

    private void passPage(List<ChangeRecord> records, boolean isLast) {
      LargeRecords.resolveReferences(
          inboxTask,
          records,
          resolved ->
              consumer.accept(new Page(resolved, isLast), isLast ? onRead : this::startPage));
    }
  }

  /** Adds the records that the standby's archive lacks. Passes on its pending erasures. */
  public void archiveRecords(Consumer<List<ChangeRecord>> onArchived) {
    task.releaseLargeRecords();
    task.releaseStep();
    StoredManifest.ofAbsent(inbox.partition())
        .reload(
            task,
            archive -> {
              archive.checkEndTime(ARCHIVE_DESCRIPTION, appliedTime);
              if (archive.manifest().getEndTime() >= window.getEndTime()) {
                onArchived.accept(archive.manifest().getPendingErasuresList());
              } else {
                archive.sweepGarbage(task, () -> addRun(archive, onArchived));
              }
            });
  }

  private void addRun(StoredManifest archive, Consumer<List<ChangeRecord>> onAdded) {
    var update = new ManifestUpdate(task, archive, settings);
    if (archive.etag() == null) {
      update.next.setStartTime(inbox.manifest().getStartTime());
    }
    ChangeRun missing =
        window.toBuilder()
            .setAfterTime(Math.max(window.getAfterTime(), archive.manifest().getEndTime()))
            .build();
    ChangeSource.openRemainingRecords(
        inboxTask,
        inbox,
        inbox.manifest().getRunsList(),
        createFilter(missing),
        READ_AHEAD_BYTES,
        sources ->
            new RunCopy(inboxTask, update, settings)
                .copyWindow(
                    inbox,
                    missing,
                    sources,
                    () ->
                        update.commit(
                            added -> onAdded.accept(added.manifest().getPendingErasuresList()))));
  }

  /** Applies the archive's pending erasures, and deletes the files that they have replaced. */
  public void applyErasures(Runnable onApplied) {
    task.releaseStep();
    StoredManifest.ofAbsent(inbox.partition())
        .reload(
            task,
            archive ->
                archive.sweepGarbage(
                    task,
                    () -> {
                      if (archive.manifest().getPendingErasuresCount() == 0) {
                        onApplied.run();
                        return;
                      }
                      var update = new ManifestUpdate(task, archive, settings);
                      PartitionEraser.applyErasures(
                          update,
                          settings,
                          /* maxTime= */ Long.MAX_VALUE,
                          /* maySplit= */ false,
                          () -> update.commit(unused -> onApplied.run()));
                    }));
  }

  /**
   * Applies the archive's erasures, drops its expired runs and advances its merges. Fails unless
   * the erasures of this window are complete.
   *
   * @param expiryMillis the epoch time from which the retention counts back, or 0 if unknown
   */
  public void maintainArchive(long expiryMillis, Metrics metrics, Runnable onMaintained) {
    task.releaseStep();
    var maintainer =
        new PartitionMaintainer(
            inbox.partition(), task.scheduler, task.store, settings, memory, metrics);
    maintainer.runPass(
        new IntervalListing(List.of(), Set.of(), /* maxTime= */ 0),
        expiryMillis,
        /* maxErasureTime= */ Long.MAX_VALUE,
        hasChanged -> {
          if (maintainer.hasCompletedErasures(window.getEndTime())) {
            onMaintained.run();
          } else {
            task.fail(
                /* isStale= */ true,
                "partition "
                    + inbox.partition()
                    + " of the standby's history has pending erasures");
          }
        });
  }

  private static ChangeFilter createFilter(ChangeRun range) {
    return ChangeFilter.ofTimes(range.getAfterTime(), range.getEndTime());
  }
}
