package io.orgledger.internal.history;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.StoreClient;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Reads every record of one partition of a standby's archive, and so verifies the checksums of its
 * files and large records. A replicator may update the partition meanwhile.
 */
public final class ArchiveScan {
  private static final IntervalListing NO_INTERVALS =
      new IntervalListing(List.of(), Set.of(), /* maxTime= */ 0);

  private final Scheduler scheduler;
  private final StoreClient store;
  private final ArchiveMemory memory;
  private final long pageBytes;
  private StoredManifest stored;
  private PartitionCursor cursor = PartitionCursor.OLDEST;

  public ArchiveScan(
      int partition, Scheduler scheduler, StoreClient store, ArchiveMemory memory, long pageBytes) {
    this.scheduler = scheduler;
    this.store = store;
    this.memory = memory;
    this.pageBytes = pageBytes;
    stored = StoredManifest.ofAbsent(partition);
  }

  /** Reads the records up to {@code maxTime}. Passes the first damage to {@code onDamage}. */
  public void readRecords(long maxTime, Runnable onIntact, Consumer<String> onDamage) {
    Runnable readNext = () -> readRecords(maxTime, onIntact, onDamage);
    stored.reload(
        new ArchiveTask(scheduler, store, failure -> onDamage.accept(failure.reason())),
        current -> {
          stored = current;
          long endTime = Math.min(maxTime, current.manifest().getEndTime());
          if (Math.max(cursor.time(), current.manifest().getStartTime()) >= endTime) {
            onIntact.run();
          } else {
            readPage(endTime, readNext, reason -> confirmDamage(reason, readNext, onDamage));
          }
        });
  }

  private void readPage(long endTime, Runnable onRead, Consumer<String> onFailure) {
    ArchiveTask task =
        CopyFailure.createTask(
            scheduler, store, memory, failure -> onFailure.accept(failure.reason()));
    // The primary has lost those ranges too.
    var remaining =
        new StoredManifest(
            stored.partition(),
            stored.manifest().toBuilder().clearLostRanges().build(),
            stored.etag());
    Consumer<PartitionCursor> finishPage =
        next -> {
          task.finish();
          cursor = next;
          onRead.run();
        };
    new PartitionRead(
            task,
            cursor,
            endTime,
            pageBytes,
            NO_INTERVALS,
            remaining,
            result -> {
              if (result instanceof ArchiveResult.PartitionRecords page) {
                LargeRecords.resolveReferences(
                    task, page.records(), unused -> finishPage.accept(page.cursor()));
              } else {
                // The retention has overtaken the cursor.
                finishPage.accept(PartitionCursor.OLDEST);
              }
            })
        .start();
  }

  /** A replicator deletes an object only after it has replaced the manifest. */
  private void confirmDamage(String reason, Runnable retry, Consumer<String> onDamage) {
    stored.reload(
        new ArchiveTask(scheduler, store, failure -> onDamage.accept(failure.reason())),
        current -> {
          if (Objects.equals(current.etag(), stored.etag())) {
            onDamage.accept(reason);
          } else {
            retry.run();
          }
        });
  }
}
