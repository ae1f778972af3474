package io.orgledger.internal.history;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.ChangeRun;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads every record of the archive, and finds its damaged, missing and unreferenced objects. */
public final class ArchiveChecker {
  private static final int PAGE_BYTES = 4 << 20;
  private static final Pattern FILE_NAME = Pattern.compile("([0-9]{1,18})/[0-9a-f]{16}");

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
                  new Scan(partition, maxTime, () -> findGarbage(partition, names, onDone), onDone)
                      .readPage(PartitionCursor.OLDEST);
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

  /** {@code names} were listed before the manifest is read. */
  private void findGarbage(int partition, List<String> names, Runnable onDone) {
    // The scan has reported damage, and a concurrent update leaves the garbage to the next check.
    var task = new ArchiveTask(scheduler, store, failure -> onDone.run());
    StoredManifest.ofAbsent(partition)
        .reload(
            task,
            stored -> {
              List<ChangeRun> runs = new ArrayList<>(stored.manifest().getRunsList());
              runs.add(stored.manifest().getMerge().getOutput());
              Set<String> unreferenced = new TreeSet<>(names);
              task.<ChangeRun, Boolean>mapAll(
                  runs,
                  (run, onRead) ->
                      stored.readFiles(
                          task,
                          run,
                          files -> {
                            unreferenced.remove(stored.getObjectName(run.getCatalogName()));
                            files.forEach(
                                file -> unreferenced.remove(stored.getObjectName(file.getName())));
                            onRead.accept(true);
                          }),
                  unused -> classifyUnreferenced(stored, unreferenced, onDone));
            });
  }

  private void classifyUnreferenced(StoredManifest stored, Set<String> names, Runnable onDone) {
    long sequence = stored.manifest().getSequence();
    List<String> garbage = new ArrayList<>();
    for (String name : names) {
      Matcher matcher = FILE_NAME.matcher(name.substring(stored.getObjectName("").length()));
      long generation = matcher.matches() ? Long.parseLong(matcher.group(1)) : sequence + 1;
      if (generation > sequence + 1) {
        listener.onDamage(
            HistoryNames.getManifestName(stored.partition()),
            "deleted or rolled back to version " + sequence + ", since " + name + " exists");
        onDone.run();
        return;
      } else if (generation <= sequence) {
        garbage.add(name);
      }
    }
    listener.onGarbage(garbage, onDone);
  }
}
