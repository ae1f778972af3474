package io.orgledger.internal.history;

import io.orgledger.internal.proto.ChangeBounds;
import io.orgledger.internal.proto.ChangeCatalog;
import io.orgledger.internal.proto.ChangeFile;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.ChangeRun;
import io.orgledger.internal.proto.HistoryManifest;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.ObjectStore.NotModified;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A partition's manifest with its ETag.
 *
 * @param etag null if the partition has no manifest, and so is empty
 */
record StoredManifest(int partition, HistoryManifest manifest, @Nullable String etag) {
  private static final Pattern FILE_NAME = Pattern.compile("([0-9]{1,18})/[0-9a-f]{16}");

  static StoredManifest ofAbsent(int partition) {
    return new StoredManifest(partition, HistoryManifest.getDefaultInstance(), null);
  }

  /** Passes on the current version of this manifest. */
  void reload(ArchiveTask task, ArchiveTask.Callback<StoredManifest> callback) {
    String name = HistoryNames.getManifestName(partition);
    task.store.get(
        new GetRequest(name, 0, 0, etag),
        result -> task.invoke(current -> callback.accept(decodeResult(name, current)), result));
  }

  /** Like {@link #reload}, but first replaces a deleted, damaged or rolled back manifest. */
  void reloadOrRestore(ArchiveTask task, ArchiveTask.Callback<StoredManifest> callback) {
    Runnable restore =
        () -> new ManifestCopy(task.store, partition).restoreManifest(() -> reload(task, callback));
    reload(
        new ArchiveTask(task.scheduler, task.store, failure -> restore.run()),
        current -> {
          if (current.etag == null || current.manifest.getSequence() < manifest.getSequence()) {
            restore.run();
          } else {
            task.invoke(callback, current);
          }
        });
  }

  /**
   * Runs {@code next} unless this manifest is absent although the partition shows that it has had
   * one. The first update may also have followed the read, so that failure is stale.
   */
  void checkNotDeleted(ArchiveTask task, Runnable next) {
    if (etag != null) {
      next.run();
      return;
    }
    Consumer<String> fail =
        reason ->
            task.fail(
                /* isStale= */ true,
                "object " + HistoryNames.getManifestName(partition) + ": " + reason);
    // The files of later versions are on the first page.
    task.store.listPage(
        HistoryNames.getPartitionPrefix(partition),
        /* token= */ null,
        page -> {
          String rollback = findRollback(page.names());
          if (rollback != null) {
            fail.accept(rollback);
          } else if (page.names().isEmpty() && page.continuationToken() == null) {
            next.run();
          } else {
            new ManifestCopy(task.store, partition)
                .readSequence(
                    sequence -> {
                      if (sequence > 0) {
                        fail.accept("deleted, since its copy has version " + sequence);
                      } else {
                        next.run();
                      }
                    });
          }
        });
  }

  private StoredManifest decodeResult(String name, GetResult result) throws CorruptObjectException {
    if (result instanceof Found found) {
      return new StoredManifest(
          partition,
          ObjectFormat.HISTORY_MANIFEST.decode(name, found.body(), HistoryManifest.parser()),
          found.etag());
    }
    return result instanceof NotModified ? this : ofAbsent(partition);
  }

  static List<StoredManifest> listAbsent() {
    return IntStream.range(0, HistoryNames.PARTITION_COUNT)
        .mapToObj(StoredManifest::ofAbsent)
        .toList();
  }

  static void reloadAll(
      ArchiveTask task,
      List<StoredManifest> manifests,
      ArchiveTask.Callback<List<StoredManifest>> callback) {
    task.<StoredManifest, StoredManifest>mapAll(
        manifests, (stored, onRead) -> stored.reload(task, onRead::accept), callback);
  }

  /** Throws if this manifest, whose end time only rises, has had the later {@code knownTime}. */
  void checkEndTime(String owner, long knownTime) throws CorruptObjectException {
    if (manifest.getEndTime() < knownTime) {
      throw new CorruptObjectException(
          HistoryNames.getManifestName(partition) + " of " + owner,
          etag == null ? "deleted" : "replaced by an earlier version");
    }
  }

  List<ChangeBounds> listLostRanges(ChangeFilter filter) {
    return manifest.getLostRangesList().stream().filter(filter::overlapsBounds).toList();
  }

  String getObjectName(String relativeName) {
    return HistoryNames.getPartitionPrefix(partition) + relativeName;
  }

  /** Passes on the files of {@code run}. */
  void readFiles(ArchiveTask task, ChangeRun run, ArchiveTask.Callback<List<ChangeFile>> callback) {
    if (run.getCatalogName().isEmpty()) {
      task.invoke(callback, run.getFilesList());
      return;
    }
    if (run.getCatalogCopyName().isEmpty()) {
      readCatalog(task, run.getCatalogName(), callback);
      return;
    }
    readCatalog(
        new ArchiveTask(
            task.scheduler,
            task.store,
            failure -> readCatalog(task, run.getCatalogCopyName(), callback)),
        run.getCatalogName(),
        files -> task.invoke(callback, files));
  }

  void readCatalog(
      ArchiveTask task, String relativeName, ArchiveTask.Callback<List<ChangeFile>> callback) {
    String name = getObjectName(relativeName);
    task.readContent(
        GetRequest.of(name),
        body ->
            callback.accept(
                ObjectFormat.CHANGE_CATALOG
                    .decode(name, body, ChangeCatalog.parser())
                    .getFilesList()));
  }

  /** Returns the relative names of the catalog of {@code run} and of its copy, if it has them. */
  static List<String> listCatalogNames(ChangeRun run) {
    return Stream.of(run.getCatalogName(), run.getCatalogCopyName())
        .filter(name -> !name.isEmpty())
        .toList();
  }

  /** Describes a file of {@code listedNames} that shows a later version than this, if any. */
  @Nullable String findRollback(List<String> listedNames) {
    long sequence = manifest.getSequence();
    return listedNames.stream()
        .filter(name -> parseGeneration(name) > sequence + 1)
        .findFirst()
        .map(
            name -> "deleted or rolled back to version " + sequence + ", since " + name + " exists")
        .orElse(null);
  }

  /**
   * Passes on the files that neither this version, its copy nor a later one can reference.
   *
   * @param listedNames the partition's objects, listed before this version was read
   */
  void findGarbage(
      ArchiveTask task, List<String> listedNames, ArchiveTask.Callback<List<String>> callback) {
    String rollback = findRollback(listedNames);
    if (rollback != null) {
      task.fail(/* isStale= */ false, HistoryNames.getManifestName(partition) + ": " + rollback);
      return;
    }
    Set<String> garbage = new LinkedHashSet<>(listedNames);
    garbage.removeIf(name -> parseGeneration(name) > manifest.getSequence());
    List<ChangeRun> runs = new ArrayList<>(manifest.getRunsList());
    runs.add(manifest.getMerge().getOutput());
    task.<ChangeRun, Boolean>mapAll(
        runs,
        (run, onRead) ->
            readFiles(
                task,
                run,
                files -> {
                  listCatalogNames(run).forEach(name -> garbage.remove(getObjectName(name)));
                  files.forEach(file -> garbage.remove(getObjectName(file.getName())));
                  onRead.accept(true);
                }),
        unused -> excludeFilesOfCopy(task, List.copyOf(garbage), callback));
  }

  /** The copy references what this version has dropped until it has this version (rule 51). */
  private void excludeFilesOfCopy(
      ArchiveTask task, List<String> garbage, ArchiveTask.Callback<List<String>> callback) {
    Set<String> droppedNames =
        Set.copyOf(manifest.getDroppedNamesList().stream().map(this::getObjectName).toList());
    List<String> otherNames =
        garbage.stream().filter(name -> !droppedNames.contains(name)).toList();
    if (!manifest.getHasCopy() || otherNames.size() == garbage.size()) {
      task.invoke(callback, garbage);
      return;
    }
    new ManifestCopy(task.store, partition)
        .readSequence(
            sequence -> {
              // An absent or damaged copy references nothing.
              boolean isCopyBehind = sequence >= 0 && sequence < manifest.getSequence();
              task.invoke(callback, isCopyBehind ? otherNames : garbage);
            });
  }

  /** An object that is no file or catalog counts as an upload of the next version. */
  private long parseGeneration(String name) {
    Matcher matcher = FILE_NAME.matcher(name.substring(getObjectName("").length()));
    return matcher.matches() ? Long.parseLong(matcher.group(1)) : manifest.getSequence() + 1;
  }

  /**
   * Deletes what this version has dropped, and what its competitors have uploaded. That precedes
   * the next version, so an erasure needs only the sweep of the latest one (safety rule 51).
   */
  void sweepGarbage(ArchiveTask task, Runnable onSwept) {
    if (etag == null) {
      onSwept.run();
    } else {
      new ManifestCopy(task.store, partition)
          .storeVersion(manifest, () -> deleteDroppedObjects(task, onSwept));
    }
  }

  private void deleteDroppedObjects(ArchiveTask task, Runnable onSwept) {
    task.store.listAll(
        getObjectName(HistoryNames.getGenerationPrefix(manifest.getSequence())),
        names -> {
          Set<String> garbage = new LinkedHashSet<>(names);
          manifest.getAddedNamesList().forEach(name -> garbage.remove(getObjectName(name)));
          manifest.getDroppedNamesList().forEach(name -> garbage.add(getObjectName(name)));
          task.store.deleteAll(List.copyOf(garbage), () -> sweepExpiredRecords(task, onSwept));
        });
  }

  private void sweepExpiredRecords(ArchiveTask task, Runnable onSwept) {
    if (manifest.getHasExpiredRuns()) {
      deleteLargeRecords(
          task,
          HistoryNames.getLargeRecordPrefix(partition),
          record -> record.getTime() <= manifest.getStartTime(),
          onSwept);
    } else {
      onSwept.run();
    }
  }

  /** Deletes the large records under {@code prefix} whose round, version and time match. */
  static void deleteLargeRecords(
      ArchiveTask task, String prefix, Predicate<ChangeRecord> filter, Runnable onDeleted) {
    Predicate<String> isGarbage =
        name -> {
          ChangeRecord record = HistoryNames.parseLargeRecordName(name);
          return record != null && filter.test(record);
        };
    task.store.listAll(
        prefix,
        names -> task.store.deleteAll(names.stream().filter(isGarbage).toList(), onDeleted));
  }

  String describeRetention() {
    return "the retention has deleted the records up to "
        + Instant.EPOCH.plus(manifest.getStartTime(), ChronoUnit.MICROS);
  }
}
