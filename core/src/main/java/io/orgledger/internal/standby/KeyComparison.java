package io.orgledger.internal.standby;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.head.HeadPrefix;
import io.orgledger.internal.head.ReadReservation;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.head.StoredKeyLoader;
import io.orgledger.internal.state.PagedStateStore;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.PacedStore;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the version of each of the primary's keys in both clusters, for the partitions of one
 * process. It writes nothing, and does not depend on the history (safety rule 56).
 */
final class KeyComparison {
  private static final int KEY_CONCURRENCY = 256;

  private final Replication replication;
  private final StoreClient primary;
  private final StoreClient standby;
  private final StoredKeyLoader loader;
  private final MemoryBudget.Account memory;

  /**
   * The versions of one key. That of an absent or damaged key is 0.
   *
   * @param damage why the key is unreadable in the primary, or null
   */
  record Versions(String key, long primaryVersion, long standbyVersion, @Nullable String damage) {
    boolean needsCopy() {
      return damage != null || standbyVersion < primaryVersion;
    }

    /** Returns a request that the standby's head does not satisfy. */
    CopyRequest createRequest() {
      return new CopyRequest(key, Math.max(primaryVersion, standbyVersion + 1));
    }
  }

  KeyComparison(Replication replication) {
    this.replication = replication;
    Scheduler scheduler = replication.scheduler;
    long heapBytes = replication.settings.heapBytes();
    primary = replication.wrapPrimary(store -> new PacedStore(store, scheduler));
    standby = replication.createPacedStandby();
    var states =
        new PagedStateStore(
            scheduler, primary, primary, new Metrics(), replication.settings.state());
    loader = new StoredKeyLoader(primary, states, heapBytes / 8);
    memory = new MemoryBudget(heapBytes / 4).getAccount("comparison", MemoryBudget.Priority.LOAD);
  }

  /** Passes each page of keys to {@code consumer}, with the task that reads the next. */
  void compareKeys(BiConsumer<List<Versions>, Runnable> consumer, Runnable onCompared) {
    new KeyPages(replication.settings, primary)
        .readPages(
            (keys, readNext) -> {
              List<Versions> page = new ArrayList<>();
              ConcurrentTasks.runAll(
                  replication.scheduler,
                  keys,
                  KEY_CONCURRENCY,
                  (key, onDone) ->
                      readStandbyHead(
                          key,
                          versions -> {
                            page.add(versions);
                            onDone.run();
                          }),
                  () -> consumer.accept(page, readNext));
            },
            onCompared);
  }

  private void readStandbyHead(String key, Consumer<Versions> callback) {
    var reservation = new ReadReservation(memory, replication.scheduler);
    HeadPrefix.readHead(
        standby,
        key,
        /* knownEtag= */ null,
        reservation,
        result -> {
          long version = result instanceof Found found ? decodeVersion(key, found) : 0;
          reservation.release();
          loadPrimaryKey(key, version, callback);
        });
  }

  static long decodeVersion(String key, Found head) {
    try {
      return StoredHead.decode(key, head).getBaseVersion();
    } catch (CorruptObjectException replacedByCopy) {
      return 0;
    }
  }

  private void loadPrimaryKey(String key, long standbyVersion, Consumer<Versions> callback) {
    var reservation = new ReadReservation(memory, replication.scheduler);
    loader.load(
        key,
        reservation,
        result -> {
          reservation.release();
          if (result instanceof StoredKeyLoader.Loaded loaded) {
            long version = loaded.state().getVersion();
            loaded.state().discard();
            callback.accept(new Versions(key, version, standbyVersion, /* damage= */ null));
          } else if (!(result instanceof StoredKeyLoader.Corrupt corrupt)) {
            callback.accept(new Versions(key, 0, standbyVersion, /* damage= */ null));
          } else if (corrupt.isTransient()) {
            replication.scheduler.schedule(
                replication.settings.getPollIntervalNanos(),
                () -> loadPrimaryKey(key, standbyVersion, callback));
          } else {
            callback.accept(new Versions(key, 0, standbyVersion, corrupt.reason()));
          }
        });
  }
}
