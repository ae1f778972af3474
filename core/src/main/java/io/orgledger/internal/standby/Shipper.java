package io.orgledger.internal.standby;

import static java.util.Objects.requireNonNull;

import io.orgledger.internal.history.ArchiveListing;
import io.orgledger.internal.history.CopyFailure;
import io.orgledger.internal.history.InboxWriter;
import io.orgledger.internal.proto.StandbyProgress;
import io.orgledger.internal.store.StoreClient;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Copies the closed records of some partitions to the inbox, and so advances the cut. */
final class Shipper {
  private final Replication replication;
  private final StoreClient primary;
  private final PendingImports pendingImports;
  private final Map<Integer, InboxWriter> writers = new TreeMap<>();
  private final Set<Integer> runningPartitions = new HashSet<>();

  Shipper(Replication replication, List<Integer> partitions) {
    this.replication = replication;
    pendingImports = new PendingImports(replication);
    primary =
        replication.wrapPrimary(
            store ->
                new SectionCache(
                    store,
                    replication.scheduler,
                    partitions,
                    replication.settings.getSectionCacheBytes()));
    for (int partition : partitions) {
      writers.put(
          partition, replication.createInboxWriter(partition, replication.createInboxClient()));
    }
  }

  /**
   * Ships what {@code listing} has closed, in each partition that has finished the previous one.
   */
  void startShipping(ArchiveListing listing) {
    for (int partition : writers.keySet()) {
      if (runningPartitions.add(partition)) {
        shipPartition(partition, listing, () -> runningPartitions.remove(partition));
      }
    }
  }

  /** Ships what is closed now in each partition, and does not follow a primary that is faster. */
  void shipClosed(Runnable onShipped) {
    ArchiveListing.load(
        primary,
        listing -> shipClosed(writers.keySet(), listing, listing.getLatestTime(), onShipped));
  }

  private void shipClosed(
      Set<Integer> partitions, ArchiveListing listing, long maxTime, Runnable onShipped) {
    Set<Integer> failedPartitions = new TreeSet<>();
    ConcurrentTasks.runAll(
        replication.scheduler,
        partitions,
        partitions.size(),
        (partition, onDone) ->
            shipPartition(
                partition,
                listing,
                maxTime,
                onDone,
                () -> {
                  failedPartitions.add(partition);
                  onDone.run();
                }),
        () -> {
          failedPartitions.removeIf(
              partition ->
                  replication.getProgress().getPartitions(partition).getShippedTime() >= maxTime);
          if (failedPartitions.isEmpty()) {
            onShipped.run();
          } else {
            ArchiveListing.load(
                primary, later -> shipClosed(failedPartitions, later, maxTime, onShipped));
          }
        });
  }

  /**
   * Ships until the cut is at {@code latestTime}, which follows all records, or is frozen.
   *
   * @param sealedLogIds the members at the fence. A later one never opens its log (safety rule 56),
   *     and so gets no end marker
   */
  void shipAll(List<Long> sealedLogIds, long latestTime, Runnable onShipped) {
    StandbyProgress progress = replication.getProgress();
    if (Progress.getCutTime(progress) >= latestTime || Progress.isFrozen(progress)) {
      onShipped.run();
      return;
    }
    var failure =
        new CopyFailure(/* isTransient= */ true, "the archive lacks the end of a sealed log");
    Runnable repeat = () -> shipAll(sealedLogIds, latestTime, onShipped);
    ArchiveListing.loadFinal(
        primary,
        latestTime,
        listing ->
            ConcurrentTasks.runAll(
                replication.scheduler,
                writers.keySet(),
                writers.size(),
                (partition, onDone) ->
                    shipPartition(partition, listing.retainMembers(sealedLogIds), onDone),
                () ->
                    replication.handleFailure(
                        "ship the last records",
                        Progress.getCutTime(replication.getProgress()),
                        failure,
                        repeat)));
  }

  private void shipPartition(int partition, ArchiveListing listing, Runnable onDone) {
    shipPartition(partition, listing, Long.MAX_VALUE, onDone, onDone);
  }

  private void shipPartition(
      int partition,
      ArchiveListing listing,
      long maxTime,
      Runnable onDone,
      Runnable onTransientFailure) {
    StandbyProgress.Partition progress = replication.getProgress().getPartitions(partition);
    requireNonNull(writers.get(partition))
        .shipRecords(
            primary,
            listing,
            progress,
            position ->
                saveShipment(
                    partition,
                    position,
                    () -> {
                      if (position.hasMore()
                          && position.shippedTime() < maxTime
                          && !Progress.isFrozen(replication.getProgress())) {
                        shipPartition(partition, listing, maxTime, onDone, onTransientFailure);
                      } else {
                        onDone.run();
                      }
                    }),
            // The next attempt needs a new listing, since this one may name deleted objects.
            failure ->
                replication.handleFailure(
                    "ship partition " + partition,
                    progress.getShippedTime(),
                    failure,
                    onTransientFailure));
  }

  /**
   * Replaces a truncated listing of imports in the progress, unless the current one is truncated
   * too. No process can then save a truncated listing that it has begun earlier.
   */
  void replaceTruncatedImports(Runnable onDone) {
    long time = replication.getProgress().getPendingImports().getTime();
    pendingImports.listImports(
        imports -> {
          if (imports.getIsTruncated()) {
            onDone.run();
            return;
          }
          replication.updateProgress(
              current ->
                  Progress.replaceTruncatedImports(
                      current, imports.toBuilder().setTime(time).build()),
              () -> {
                StandbyProgress saved = replication.getProgress();
                // The progress keeps a listing of a later time.
                if (saved.getPendingImports().getIsTruncated() && !Progress.isFrozen(saved)) {
                  replaceTruncatedImports(onDone);
                } else {
                  onDone.run();
                }
              });
        });
  }

  private void saveShipment(int partition, InboxWriter.Position position, Runnable onSaved) {
    UnaryOperator<StandbyProgress> shipment =
        current -> Progress.recordShipment(current, partition, position);
    StandbyProgress.PendingImports known = replication.getProgress().getPendingImports();
    // A truncated listing makes a promotion fail, so it is repeated while the cut stands still.
    if (position.shippedTime() <= known.getTime() && !known.getIsTruncated()) {
      replication.updateProgress(shipment, onSaved);
      return;
    }
    long time = Math.max(position.shippedTime(), known.getTime());
    long generation = replication.getProgress().getImportGeneration();
    pendingImports.listImports(
        imports -> {
          Predicate<StandbyProgress> isObsolete =
              current -> imports.getIsTruncated() && current.getImportGeneration() != generation;
          replication.updateProgress(
              current ->
                  isObsolete.test(current)
                      ? current
                      : Progress.recordPendingImports(
                          shipment.apply(current), imports.toBuilder().setTime(time).build()),
              () -> {
                if (isObsolete.test(replication.getProgress())) {
                  saveShipment(partition, position, onSaved);
                } else {
                  onSaved.run();
                }
              });
        });
  }
}
