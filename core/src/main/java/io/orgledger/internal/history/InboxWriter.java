package io.orgledger.internal.history;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.ChangeRun;
import io.orgledger.internal.proto.StandbyProgress;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Copies one partition's closed records from a primary to a standby's inbox, and drops them once
 * they are applied. The inbox has the format of an archive, but may end after the standby's cut.
 */
public final class InboxWriter {
  /** The start and end of an inbox to which nothing can be added. */
  public static final long CLOSED_TIME = Long.MAX_VALUE;

  private static final int READ_AHEAD_BYTES = 2 << 20;

  private final Scheduler scheduler;
  private final StoreClient inboxStore;
  private final HistorySettings settings;
  private final ArchiveMemory memory;
  private StoredManifest source;
  private StoredManifest inbox;
  private long sweptSequence;

  /**
   * The state of the inbox after a step.
   *
   * @param shippedTime the records up to this time have reached the inbox
   * @param erasedTime the erasures up to this time have been applied, and have left the inbox
   * @param inboxEndTime the end time of the inbox's manifest
   * @param hasMore whether the next step can copy further records at once
   */
  public record Position(long shippedTime, long erasedTime, long inboxEndTime, boolean hasMore) {}

  public InboxWriter(
      int partition,
      Scheduler scheduler,
      StoreClient inboxStore,
      HistorySettings settings,
      ArchiveMemory memory) {
    this.memory = memory;
    this.scheduler = scheduler;
    this.inboxStore = inboxStore;
    this.settings = settings;
    source = StoredManifest.ofAbsent(partition);
    inbox = StoredManifest.ofAbsent(partition);
  }

  /** Copies the next window after the {@code progress} of this partition. */
  public void shipRecords(
      StoreClient primary,
      ArchiveListing listing,
      StandbyProgress.Partition progress,
      Consumer<Position> callback,
      Consumer<CopyFailure> onFailure) {
    ArchiveTask task = CopyFailure.createTask(scheduler, inboxStore, memory, onFailure);
    Consumer<Position> onShipped =
        position -> {
          task.finish();
          callback.accept(position);
        };
    var step = new Step(task, task.createSourceTask(primary), listing.listing, onShipped);
    loadInbox(
        task,
        progress.getInboxEndTime(),
        () ->
            dropRuns(task, progress.getAppliedTime(), () -> step.start(progress.getShippedTime())));
  }

  /** Deletes all records, and makes every later or running step add none (safety rule 56). */
  public void closeInbox(Runnable onClosed, Consumer<CopyFailure> onFailure) {
    ArchiveTask task = CopyFailure.createTask(scheduler, inboxStore, memory, onFailure);
    loadInbox(
        task,
        /* knownEndTime= */ 0,
        () -> {
          var update = new ManifestUpdate(task, inbox, settings);
          update
              .next
              .setStartTime(CLOSED_TIME)
              .setEndTime(CLOSED_TIME)
              .setHasExpiredRuns(true)
              .clearRuns()
              .clearPendingErasures();
          update.dropObjects(
              inbox.manifest().getRunsList(),
              () ->
                  commitUpdate(
                      update,
                      () -> {
                        task.finish();
                        onClosed.run();
                      }));
        });
  }

  private void loadInbox(ArchiveTask task, long knownEndTime, Runnable onLoaded) {
    inbox.reload(
        task,
        current -> {
          current.checkEndTime(InboxWindow.INBOX_DESCRIPTION, knownEndTime);
          inbox = current;
          if (current.manifest().getSequence() == sweptSequence) {
            onLoaded.run();
          } else {
            current.sweepGarbage(task, () -> adoptSwept(current, onLoaded));
          }
        });
  }

  private void dropRuns(ArchiveTask task, long appliedTime, Runnable onDropped) {
    List<ChangeRun> applied = PartitionCompactor.findExpiredRuns(inbox.manifest(), appliedTime);
    if (applied.isEmpty()) {
      onDropped.run();
      return;
    }
    var update = new ManifestUpdate(task, inbox, settings);
    long droppedTime = applied.get(applied.size() - 1).getEndTime();
    update
        .next
        .clearPendingErasures()
        .addAllPendingErasures(
            inbox.manifest().getPendingErasuresList().stream()
                .filter(erasure -> erasure.getTime() > droppedTime)
                .toList());
    PartitionCompactor.dropRuns(update, applied, () -> commitUpdate(update, onDropped));
  }

  private void commitUpdate(ManifestUpdate update, Runnable onCommitted) {
    update.commit(committed -> adoptSwept(committed, onCommitted));
  }

  private void adoptSwept(StoredManifest swept, Runnable next) {
    inbox = swept;
    sweptSequence = swept.manifest().getSequence();
    next.run();
  }

  private final class Step {
    private final ArchiveTask task;
    private final ArchiveTask sourceTask;
    private final IntervalListing listing;
    private final Consumer<Position> callback;

    Step(
        ArchiveTask task,
        ArchiveTask sourceTask,
        IntervalListing listing,
        Consumer<Position> callback) {
      this.task = task;
      this.sourceTask = sourceTask;
      this.listing = listing;
      this.callback = callback;
    }

    /** An empty window is not recorded in the inbox, so {@code knownTime} may be after its end. */
    void start(long knownTime) {
      if (inbox.manifest().getEndTime() == CLOSED_TIME) {
        callback.accept(
            new Position(
                knownTime, /* erasedTime= */ 0, /* inboxEndTime= */ 0, /* hasMore= */ false));
        return;
      }
      long shippedTime = Math.max(knownTime, inbox.manifest().getEndTime());
      source.reload(
          sourceTask,
          current -> {
            source = current;
            long startTime = current.manifest().getStartTime();
            if (shippedTime != 0 && shippedTime < startTime) {
              task.fail(
                  /* isStale= */ false, current.describeRetention() + ", which this standby lacks");
            } else {
              loadTail(
                  shippedTime,
                  RunCopy.selectWindow(current.manifest(), Math.max(shippedTime, startTime)));
            }
          });
    }

    private void loadTail(long shippedTime, ChangeRun maxWindow) {
      long tailAfterTime = Math.max(maxWindow.getAfterTime(), source.manifest().getEndTime());
      PartitionTail.load(
          sourceTask,
          listing,
          source,
          new PartitionTail.Range(
              tailAfterTime, maxWindow.getEndTime(), PartitionTail.MAX_TAIL_BYTES),
          tail -> {
            if (tail.endTime() <= maxWindow.getAfterTime()) {
              finish(shippedTime, /* hasMore= */ false);
              return;
            }
            ChangeRun window = maxWindow.toBuilder().setEndTime(tail.endTime()).build();
            ChangeFilter filter = ChangeFilter.ofTimes(window.getAfterTime(), window.getEndTime());
            // Unlike a partition read, this returns the records before a pending erasure.
            ChangeSource.openRemainingRecords(
                sourceTask,
                source,
                source.manifest().getRunsList(),
                filter,
                READ_AHEAD_BYTES,
                runSources -> {
                  List<ChangeSource> sources = new ArrayList<>(runSources);
                  sources.addAll(
                      tail.openSources(filter.withTimes(tailAfterTime, window.getEndTime())));
                  copyWindow(shippedTime, window, sources, tail.endTime() < tail.closedTime());
                });
          });
    }

    private void copyWindow(
        long shippedTime, ChangeRun window, List<ChangeSource> sources, boolean hasMore) {
      var update = new ManifestUpdate(task, inbox, settings);
      boolean skipsExpired = window.getAfterTime() > shippedTime;
      if (skipsExpired) {
        update.next.setStartTime(window.getAfterTime());
      }
      var copy = new RunCopy(sourceTask, update, settings);
      Runnable finish = () -> finish(window.getEndTime(), hasMore);
      copy.copyWindow(
          source,
          window,
          sources,
          () -> {
            if (copy.hasChanges() || skipsExpired) {
              commitUpdate(update, finish);
            } else {
              finish.run();
            }
          });
    }

    private void finish(long shippedTime, boolean hasMore) {
      long erasedTime =
          inbox.manifest().getPendingErasuresList().stream()
              .mapToLong(erasure -> erasure.getTime() - 1)
              .reduce(shippedTime, Math::min);
      callback.accept(
          new Position(shippedTime, erasedTime, inbox.manifest().getEndTime(), hasMore));
    }
  }
}
