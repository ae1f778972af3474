package io.orgledger.internal.history;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.Interval;
import io.orgledger.internal.store.StoreClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Reads every record of the archive, and finds its damaged, missing and unreferenced objects. */
public final class ArchiveChecker {
  private static final int PAGE_BYTES = 4 << 20;

  private final Scheduler scheduler;
  private final StoreClient store;
  private final Listener listener;

  /** Receives the findings. */
  public interface Listener {
    /** {@code reason} names the object, unless that is {@code manifestName}. */
    void onDamage(String manifestName, String reason);

    /** No later manifest can reference {@code names}. */
    void onGarbage(List<String> names, Runnable onDone);
  }

  public ArchiveChecker(Scheduler scheduler, StoreClient store, Listener listener) {
    this.scheduler = scheduler;
    this.store = store;
    this.listener = listener;
  }

  public void checkPartition(int partition, Runnable onDone) {
    IntervalListing.listIntervals(
        store,
        intervals ->
            store.listAll(
                HistoryNames.getPartitionPrefix(partition),
                names -> {
                  if (names.isEmpty() && intervals.isEmpty()) {
                    onDone.run();
                    return;
                  }
                  long maxTime =
                      intervals.isEmpty()
                          ? Long.MAX_VALUE
                          : IntervalListing.findLatestTime(intervals);
                  Runnable onIntact =
                      () ->
                          IntervalListing.load(
                              store,
                              intervals,
                              listing ->
                                  checkManifest(partition, names, intervals, listing, onDone));
                  new Scan(partition, maxTime, onIntact, onDone).readPage(PartitionCursor.OLDEST);
                }));
  }

  private final class Scan {
    private final int partition;
    private final long maxTime;
    private final Runnable onIntact;
    private final Runnable onDamaged;
    private final Map<String, Long> versionsByKey = new HashMap<>();

    Scan(int partition, long maxTime, Runnable onIntact, Runnable onDamaged) {
      this.partition = partition;
      this.maxTime = maxTime;
      this.onIntact = onIntact;
      this.onDamaged = onDamaged;
    }

    void readPage(PartitionCursor cursor) {
      new ArchiveReader(scheduler, store)
          .readPartition(partition, cursor, maxTime, PAGE_BYTES, this::checkResult);
    }

    private void checkResult(ArchiveResult result) {
      if (result instanceof ArchiveResult.Corrupt corrupt) {
        reportDamage(corrupt.reason());
      } else if (!(result instanceof ArchiveResult.PartitionRecords page)) {
        // The retention has overtaken the scan.
        versionsByKey.clear();
        readPage(PartitionCursor.OLDEST);
      } else if (page.records().stream().allMatch(this::checkOrder)) {
        if (page.hasMore()) {
          readPage(page.cursor());
        } else {
          onIntact.run();
        }
      }
    }

    private boolean checkOrder(ChangeRecord record) {
      Long previous = versionsByKey.put(record.getKey(), record.getVersion());
      boolean isOrdered = previous == null || previous < record.getVersion();
      if (!isOrdered) {
        reportDamage(
            "version %d of key \"%s\" follows version %d"
                .formatted(record.getVersion(), Text.escapeForLog(record.getKey()), previous));
      }
      return isOrdered;
    }

    private void reportDamage(String reason) {
      listener.onDamage(HistoryNames.getManifestName(partition), reason);
      onDamaged.run();
    }
  }

  /** Takes the listings in their order, all from before the manifest is read. */
  private void checkManifest(
      int partition,
      List<String> names,
      List<Interval> earlier,
      IntervalListing listing,
      Runnable onDone) {
    // The scan has reported damage, and a concurrent update leaves the garbage to the next check.
    var task = new ArchiveTask(scheduler, store, failure -> onDone.run());
    StoredManifest.ofAbsent(partition)
        .reload(
            task,
            stored -> {
              String damage = stored.findRollback(names);
              Interval afterGap =
                  listing.findObjectAfterGap(earlier, stored.manifest().getEndTime());
              if (damage == null && afterGap != null) {
                damage =
                    "it lacks the records before %s: it was deleted or rolled back, or an earlier object of that log was deleted"
                        .formatted(HistoryNames.getIntervalName(afterGap));
              }
              if (damage == null) {
                checkCatalogs(
                    stored,
                    () ->
                        stored.findGarbage(
                            task, names, garbage -> listener.onGarbage(garbage, onDone)),
                    onDone);
              } else {
                listener.onDamage(HistoryNames.getManifestName(partition), damage);
                onDone.run();
              }
            });
  }

  /** The scan has read only one of each run's two catalogs. */
  private void checkCatalogs(StoredManifest stored, Runnable onIntact, Runnable onFailed) {
    var manifestTask = new ArchiveTask(scheduler, store, failure -> onFailed.run());
    Consumer<ArchiveTask.Failure> onFailure =
        failure ->
            stored.reload(
                manifestTask,
                current -> {
                  // A later version may have dropped the catalog.
                  if (Objects.equals(current.etag(), stored.etag())) {
                    listener.onDamage(
                        HistoryNames.getManifestName(stored.partition()), failure.reason());
                  }
                  onFailed.run();
                });
    var task = new ArchiveTask(scheduler, store, onFailure);
    task.<String, Boolean>mapAll(
        stored.manifest().getRunsList().stream()
            .flatMap(run -> StoredManifest.listCatalogNames(run).stream())
            .toList(),
        (name, onRead) -> stored.readCatalog(task, name, files -> onRead.accept(true)),
        unused -> onIntact.run());
  }
}
