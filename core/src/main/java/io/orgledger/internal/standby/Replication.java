package io.orgledger.internal.standby;

import static java.util.Objects.requireNonNull;

import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.ScopedScheduler;
import io.orgledger.internal.history.ArchiveMemory;
import io.orgledger.internal.history.CopyFailure;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.history.InboxWindow;
import io.orgledger.internal.history.InboxWriter;
import io.orgledger.internal.proto.ClusterLink;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.StandbyProgress;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.PacedStore;
import io.orgledger.internal.store.Standbys;
import io.orgledger.internal.store.StoreClient;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The two stores of one run of a replicator or promotion, and what its parts share. */
final class Replication {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replication.class);

  /** A concurrent update explains a few failures, but not this many without any progress. */
  private static final int MAX_FAILURE_COUNT = 60;

  final Scheduler scheduler;
  final ReplicationSettings settings;

  // These have separate budgets, since a copy keeps its window's memory until the cut advances.
  private final ArchiveMemory shippingMemory;
  private final ArchiveMemory applyingMemory;

  private final ObjectStore standbyStore;
  private final @Nullable ObjectStore primaryStore;
  private final Lifetime lifetime = new Lifetime();
  private final Consumer<String> onFailure;
  private final Register<StandbyProgress> progress;
  private final Register<ClusterRecord> standbyCluster;
  private final @Nullable Register<ClusterRecord> primaryCluster;
  private final Map<String, Failures> failuresByStep = new HashMap<>();

  /** Consecutive failures of a step that starts at {@code time}. */
  private record Failures(long time, int count) {}

  /** {@code primaryStore} is null for a promotion without the primary. */
  Replication(
      Scheduler scheduler,
      ObjectStore standbyStore,
      @Nullable ObjectStore primaryStore,
      ReplicationSettings settings,
      Consumer<String> onFailure) {
    this.scheduler = new ScopedScheduler(scheduler, lifetime);
    this.standbyStore = standbyStore;
    this.primaryStore = primaryStore;
    this.settings = settings;
    this.onFailure = onFailure;
    shippingMemory = createMemory("shipping");
    applyingMemory = createMemory("applying");
    StoreClient standby = createStandbyClient();
    progress =
        new Register<>(
            standby,
            StandbyNames.PROGRESS,
            ObjectFormat.STANDBY_PROGRESS,
            StandbyProgress.parser(),
            Progress.INITIAL);
    standbyCluster = Register.ofCluster(standby);
    primaryCluster = primaryStore == null ? null : Register.ofCluster(createPrimaryClient());
  }

  /** The account can hold half of its budget's work limit, and one oversized item. */
  private ArchiveMemory createMemory(String name) {
    var budget = new MemoryBudget(settings.heapBytes() / 2);
    return new ArchiveMemory(budget.getAccount(name, MemoryBudget.Priority.LOAD), scheduler);
  }

  private StoreClient createClient(ObjectStore store) {
    return new StoreClient(store, scheduler, lifetime::isActive);
  }

  boolean hasPrimary() {
    return primaryStore != null;
  }

  StoreClient createStandbyClient() {
    return createClient(standbyStore);
  }

  StoreClient createInboxClient() {
    return createClient(new InboxStore(standbyStore));
  }

  InboxWriter createInboxWriter(int partition, StoreClient store) {
    return new InboxWriter(partition, scheduler, store, settings.history(), shippingMemory);
  }

  InboxWindow.Reader createInboxReader(HistorySettings history) {
    return new InboxWindow.Reader(
        scheduler, createStandbyClient(), createInboxClient(), history, applyingMemory);
  }

  StoreClient createPrimaryClient() {
    return wrapPrimary(UnaryOperator.identity());
  }

  /** Returns a client of the primary whose requests pass through the result of {@code wrapper}. */
  StoreClient wrapPrimary(UnaryOperator<ObjectStore> wrapper) {
    return createClient(wrapper.apply(requireNonNull(primaryStore)));
  }

  /** Returns a client of the standby for heads and pages, which leaves capacity to the inbox. */
  StoreClient createPacedStandby() {
    return createClient(new PacedStore(standbyStore, scheduler));
  }

  /** Returns the progress as this process last saw it. */
  StandbyProgress getProgress() {
    return progress.getValue();
  }

  /** Returns the standby's {@code cluster} object as this process last saw it. */
  ClusterRecord getStandbyCluster() {
    return standbyCluster.getValue();
  }

  /** See {@link Register#update}. */
  void updateProgress(UnaryOperator<StandbyProgress> change, Runnable onUpdated) {
    progress.update(change, unused -> onUpdated.run(), this::fail);
  }

  void reloadProgress(Runnable onRead) {
    updateProgress(UnaryOperator.identity(), onRead);
  }

  void updateStandbyCluster(UnaryOperator<ClusterRecord> change, Runnable onUpdated) {
    standbyCluster.update(change, unused -> onUpdated.run(), this::fail);
  }

  /** Fails, and changes nothing, unless the object is that of the standby's primary. */
  void updatePrimaryCluster(UnaryOperator<ClusterRecord> change, Consumer<ClusterRecord> callback) {
    ClusterLink link = getStandbyCluster().getOrigin().getPrimary();
    Predicate<ClusterRecord> isPrimary =
        record -> record.getShardCount() > 0 && record.getClusterId() == link.getClusterId();
    requireNonNull(primaryCluster)
        .update(
            record -> isPrimary.test(record) ? change.apply(record) : record,
            record -> {
              if (isPrimary.test(record)) {
                callback.accept(record);
              } else {
                fail(Standbys.describeLink(link) + " no longer holds the primary's cluster");
              }
            },
            this::fail);
  }

  /**
   * Reloads the progress and runs {@code retry}, unless {@code step} keeps failing at {@code time}.
   */
  void handleFailure(String step, long time, CopyFailure failure, Runnable retry) {
    handleFailure(step, time, failure, retry, this::failOnHistory);
  }

  /** Like the above, with {@code onDamage} in place of the end of this run. */
  void handleFailure(
      String step, long time, CopyFailure failure, Runnable retry, Consumer<String> onDamage) {
    Failures last = failuresByStep.get(step);
    int count = last == null || last.time() != time ? 1 : last.count() + 1;
    failuresByStep.put(step, new Failures(time, count));
    if (failure.isTransient() && count < MAX_FAILURE_COUNT) {
      LOGGER.debug("cannot {}: {}", step, failure.reason());
      scheduler.schedule(
          count == 1 ? 0 : settings.getPollIntervalNanos(), () -> reloadProgress(retry));
    } else {
      onDamage.accept("cannot " + step + ": " + failure.reason());
    }
  }

  void failOnHistory(String damage) {
    fail(
        damage
            + "; restore the object, replace this standby, or run 'orgledger promote"
            + " --discard-history'");
  }

  void fail(String reason) {
    if (lifetime.isActive()) {
      stop();
      onFailure.accept(reason);
    }
  }

  /** Cancels all callbacks. Any process can continue from what the stores have. */
  void stop() {
    lifetime.close();
  }
}
