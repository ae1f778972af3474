package io.orgledger.internal.standby;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.HashRange;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.head.KeyListing;
import io.orgledger.internal.history.HistoryNames;
import io.orgledger.internal.proto.StandbyProgress;
import io.orgledger.internal.proto.StandbyProgress.MissingErasure;
import io.orgledger.internal.standby.KeyComparison.Versions;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that need a copy: all keys once, imported keys, and those that an earlier attempt
 * could not complete. No other work on the standby's keys may run during one of its steps.
 */
final class CopyQueue {
  private static final int REQUEST_CONCURRENCY = 32;

  private final Replication replication;
  private final StoreClient standby;
  private final @Nullable KeyCopier copier;
  private final Queue<CopyRequest> importRequests = new ArrayDeque<>();
  private final List<String> repairedKeys = new ArrayList<>();
  private final Set<String> irreparableKeys = new HashSet<>();
  private long missingCount;

  /** Unless {@code copiesKeys}, the primary is lost or ahead of a frozen cut, and is not read. */
  CopyQueue(Replication replication, StandbyKeys keys, boolean copiesKeys, Metrics metrics) {
    this.replication = replication;
    standby = replication.createStandbyClient();
    copier = copiesKeys ? new KeyCopier(replication, keys, metrics) : null;
    metrics.setGauge("pending_copies", () -> importRequests.size() + missingCount);
  }

  /**
   * Copies the keys of {@code requests}. Those that it cannot are stored as missing (rule 54), and
   * passed on.
   */
  void copyKeys(List<CopyRequest> requests, Consumer<List<CopyRequest>> callback) {
    Consumer<List<CopyRequest>> storeMissing =
        failed ->
            ConcurrentTasks.runAll(
                replication.scheduler,
                failed,
                REQUEST_CONCURRENCY,
                (request, onStored) ->
                    standby.put(
                        request.getObjectName(StandbyNames.MISSING_PREFIX),
                        ByteString.EMPTY,
                        onStored),
                () -> callback.accept(failed));
    if (copier == null) {
      storeMissing.accept(requests);
    } else {
      copier.copyKeys(requests, storeMissing);
    }
  }

  /** Copies one page of the primary's keys, and reports whether one was left. */
  void seedNextPage(Consumer<Boolean> callback) {
    StandbyProgress progress = replication.getProgress();
    List<Integer> unseeded =
        replication.settings.partitions().stream()
            .filter(partition -> !progress.getPartitions(partition).getIsSeeded())
            .toList();
    if (unseeded.isEmpty()) {
      callback.accept(false);
      return;
    }
    // The cursors differ if the partitions were divided in another way before.
    String cursor = progress.getPartitions(unseeded.get(0)).getSeedCursor();
    List<Integer> partitions =
        unseeded.stream()
            .filter(partition -> progress.getPartitions(partition).getSeedCursor().equals(cursor))
            .toList();
    new KeyListing(HashRange.ALL, cursor.isEmpty() ? null : cursor)
        .readPage(
            replication.createPrimaryClient(),
            replication.settings.getCopyBatchSize()
                * HistoryNames.PARTITION_COUNT
                / partitions.size(),
            () -> {},
            page ->
                copyKeys(
                    page.entries().stream()
                        .filter(
                            entry -> partitions.contains(HistoryNames.getPartition(entry.key())))
                        .map(entry -> new CopyRequest(entry.key(), /* version= */ 0))
                        .toList(),
                    failed ->
                        saveCursor(partitions, page.nextCursor(), () -> callback.accept(true))));
  }

  private void saveCursor(List<Integer> partitions, @Nullable String cursor, Runnable onSaved) {
    replication.updateProgress(
        progress ->
            Progress.changePartitions(
                progress,
                partitions,
                next -> {
                  if (cursor == null || next.getIsSeeded()) {
                    next.clearSeedCursor().setIsSeeded(true);
                  } else {
                    next.setSeedCursor(cursor);
                  }
                }),
        onSaved);
  }

  /** Lists the imported keys for {@link #copyNextImports}. */
  void listImports(Runnable onListed) {
    CopyRequest.listRequests(
        replication.createPrimaryClient(),
        getImportPrefix(),
        requests -> {
          importRequests.clear();
          importRequests.addAll(selectOwn(requests));
          onListed.run();
        });
  }

  /**
   * Copies some of the listed imports, and reports whether any was left.
   *
   * @param beforeLastDeletion runs while only one listed request remains, for which an importer
   *     still waits
   */
  void copyNextImports(Consumer<Runnable> beforeLastDeletion, Consumer<Boolean> callback) {
    List<CopyRequest> batch = new ArrayList<>();
    while (batch.size() < replication.settings.getCopyBatchSize() && !importRequests.isEmpty()) {
      batch.add(importRequests.remove());
    }
    Runnable onDeleted = () -> callback.accept(!batch.isEmpty());
    copyKeys(
        batch,
        failed -> {
          if (batch.isEmpty() || !importRequests.isEmpty()) {
            deleteImportRequests(batch, onDeleted);
          } else {
            Runnable deleteLast = () -> deleteImportRequests(batch.subList(0, 1), onDeleted);
            deleteImportRequests(
                batch.subList(1, batch.size()), () -> beforeLastDeletion.accept(deleteLast));
          }
        });
  }

  private void deleteImportRequests(List<CopyRequest> requests, Runnable onDeleted) {
    deleteRequests(replication.createPrimaryClient(), getImportPrefix(), requests, onDeleted);
  }

  /** Repeats the copies of the keys that are stored as missing. */
  void copyMissingKeys(Runnable onDone) {
    CopyRequest.listRequests(
        standby,
        StandbyNames.MISSING_PREFIX,
        listed -> {
          List<CopyRequest> requests = selectOwn(listed);
          requireNonNull(copier)
              .copyKeys(
                  requests,
                  failed -> {
                    missingCount = failed.size();
                    Set<CopyRequest> copied = new LinkedHashSet<>(requests);
                    failed.forEach(copied::remove);
                    deleteRequests(
                        standby,
                        StandbyNames.MISSING_PREFIX,
                        copied,
                        () -> completeMissingErasures(onDone));
                  });
        });
  }

  /** Replaces {@code damagedKeys}, of the standby, by copies from the fenced primary. */
  void replaceDamagedKeys(Set<String> damagedKeys, Runnable onDone) {
    requireNonNull(copier)
        .copyKeys(
            damagedKeys.stream().map(key -> new CopyRequest(key, /* version= */ 0)).toList(),
            /* isForced= */ true,
            failed -> {
              failed.forEach(request -> irreparableKeys.add(request.key()));
              onDone.run();
            });
  }

  /**
   * Copies the keys that are behind those of the fenced primary, and stores those that it cannot
   * compare as missing (safety rule 56).
   */
  void copyOutdatedKeys(Runnable onDone) {
    CopyRequest.listRequests(
        standby,
        StandbyNames.MISSING_PREFIX,
        listed -> {
          Map<String, List<CopyRequest>> missingByKey =
              listed.stream().collect(Collectors.groupingBy(CopyRequest::key));
          new KeyComparison(replication)
              .compareKeys((page, readNext) -> copyPage(page, missingByKey, readNext), onDone);
        });
  }

  private void copyPage(
      List<Versions> page, Map<String, List<CopyRequest>> missingByKey, Runnable onCopied) {
    List<CopyRequest> requests =
        page.stream()
            .filter(versions -> versions.needsCopy() || irreparableKeys.contains(versions.key()))
            .map(Versions::createRequest)
            .toList();
    copyKeys(
        requests,
        failed -> {
          Set<String> failedKeys =
              failed.stream().map(CopyRequest::key).collect(Collectors.toSet());
          requests.stream()
              .map(CopyRequest::key)
              .filter(key -> !failedKeys.contains(key))
              .limit(PromotionLosses.MAX_NAMED_KEY_COUNT - repairedKeys.size())
              .forEach(repairedKeys::add);
          // The request for a key that was damaged can name a version that never existed.
          List<CopyRequest> obsolete =
              page.stream()
                  .filter(versions -> !failedKeys.contains(versions.key()))
                  .flatMap(
                      versions ->
                          missingByKey.getOrDefault(versions.key(), List.of()).stream()
                              .filter(request -> request.version() > versions.primaryVersion()))
                  .toList();
          deleteRequests(standby, StandbyNames.MISSING_PREFIX, obsolete, onCopied);
        });
  }

  /** Returns the first keys that {@link #copyOutdatedKeys} has copied. */
  List<String> getRepairedKeys() {
    return repairedKeys;
  }

  /** The primary's erasures wait for these, from the earliest on (safety rule 55). */
  private void completeMissingErasures(Runnable onDone) {
    List<MissingErasure> erasures =
        replication.getProgress().getMissingErasuresList().stream()
            .filter(erasure -> replication.settings.containsKey(erasure.getKey()))
            .toList();
    if (erasures.isEmpty()) {
      onDone.run();
      return;
    }
    requireNonNull(copier)
        .copyKeys(
            erasures.stream().map(CopyQueue::toRequest).toList(),
            failed -> {
              List<MissingErasure> completed =
                  erasures.stream()
                      .filter(erasure -> !failed.contains(toRequest(erasure)))
                      .toList();
              replication.updateProgress(
                  progress -> Progress.removeMissingErasures(progress, completed), onDone);
            });
  }

  private static CopyRequest toRequest(MissingErasure erasure) {
    return new CopyRequest(erasure.getKey(), erasure.getVersion());
  }

  private List<CopyRequest> selectOwn(List<CopyRequest> requests) {
    return requests.stream()
        .filter(request -> replication.settings.containsKey(request.key()))
        .toList();
  }

  private String getImportPrefix() {
    return StandbyNames.getImportPrefix(replication.getStandbyCluster().getClusterId());
  }

  private static void deleteRequests(
      StoreClient store, String prefix, Collection<CopyRequest> requests, Runnable onDeleted) {
    store.deleteAll(
        requests.stream().map(request -> request.getObjectName(prefix)).toList(), onDeleted);
  }
}
