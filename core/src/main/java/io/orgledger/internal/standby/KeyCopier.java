package io.orgledger.internal.standby;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.ConcurrencyLimiter;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.head.ReadReservation;
import io.orgledger.internal.head.StoredKeyLoader;
import io.orgledger.internal.log.ExternalSealer;
import io.orgledger.internal.log.RootRegister.StoredRoot;
import io.orgledger.internal.page.PageCopier;
import io.orgledger.internal.page.PageFailure;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.proto.StandbyProgress;
import io.orgledger.internal.state.PagedStateStore;
import io.orgledger.internal.store.PacedStore;
import io.orgledger.internal.store.StoreClient;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies whole keys from the primary, for the versions that have no records. A copy is saved only
 * once the cut has reached its last write, so no key is ahead of a promotion's cut (safety rule
 * 54).
 */
final class KeyCopier {
  private static final Logger LOGGER = LoggerFactory.getLogger(KeyCopier.class);
  private static final int TRANSFER_CONCURRENCY = 256;

  /** Pages of request ids have 2 MB. */
  private static final int PAGE_CONCURRENCY = 24;

  /** A larger snapshot keeps its permit while it waits for the cut. */
  private static final int MAX_WAITING_BYTES = 32 << 10;

  private static final long CUT_POLL_NANOS = MILLISECONDS.toNanos(250);

  /** No copy waits for a time that is this far ahead of both the cut and this host's clock. */
  private static final long MAX_TIME_LEAD_MICROS = SECONDS.toMicros(30);

  private final Replication replication;
  private final StandbyKeys keys;
  private final StoreClient primary;
  private final StoredKeyLoader loader;
  private final MemoryBudget.Account memory;
  private final ConcurrencyLimiter<Runnable> keyTransfers;
  private final ConcurrencyLimiter<Runnable> pageTransfers;
  private final Metrics.Counter copyCount;

  KeyCopier(Replication replication, StandbyKeys keys, Metrics metrics) {
    this.keys = keys;
    this.replication = replication;
    Scheduler scheduler = replication.scheduler;
    long heapBytes = replication.settings.heapBytes();
    primary = replication.wrapPrimary(store -> new PacedStore(store, scheduler));
    var states =
        new PagedStateStore(
            scheduler, primary, primary, new Metrics(), replication.settings.state());
    loader = new StoredKeyLoader(primary, states, heapBytes / 8);
    memory = new MemoryBudget(heapBytes / 4).getAccount("copies", MemoryBudget.Priority.LOAD);
    keyTransfers = new ConcurrencyLimiter<>(scheduler, TRANSFER_CONCURRENCY, Runnable::run);
    pageTransfers = new ConcurrencyLimiter<>(scheduler, PAGE_CONCURRENCY, Runnable::run);
    copyCount = metrics.getCounter("copied_keys_total");
  }

  /** Passes on the requests that damage has prevented. Each key may have several requests. */
  void copyKeys(List<CopyRequest> requests, Consumer<List<CopyRequest>> callback) {
    copyKeys(requests, /* isForced= */ false, callback);
  }

  /** Like the above. With {@code isForced}, it also replaces a key that has the version. */
  void copyKeys(
      List<CopyRequest> requests, boolean isForced, Consumer<List<CopyRequest>> callback) {
    Map<String, Long> versionsByKey = new LinkedHashMap<>();
    requests.forEach(request -> versionsByKey.merge(request.key(), request.version(), Math::max));
    Set<String> failedKeys = new HashSet<>();
    ConcurrentTasks.runAll(
        replication.scheduler,
        versionsByKey.entrySet(),
        replication.settings.getCopyBatchSize(),
        (entry, onDone) ->
            new Copy(
                    new CopyRequest(entry.getKey(), entry.getValue()),
                    isForced,
                    failedKeys::add,
                    onDone)
                .start(),
        () ->
            callback.accept(
                requests.stream().filter(request -> failedKeys.contains(request.key())).toList()));
  }

  /** The cut alone can lag far behind, and this host's clock can be wrong. */
  private boolean isInFuture(long changeTime) {
    long presentTime =
        Math.max(
            Progress.getCutTime(replication.getProgress()),
            MILLISECONDS.toMicros(replication.scheduler.getWallMillis()));
    return !Progress.isLossless(replication.getProgress())
        && changeTime - presentTime > MAX_TIME_LEAD_MICROS;
  }

  private static long findZonalLogId(@Nullable StoredRoot stored) {
    return stored != null
            && stored.root().getState() == LogState.LOG_STATE_OPEN
            && stored.root().getAttachment().getZonalSetId() != 0
        ? stored.root().getLogId()
        : 0;
  }

  private final class Copy {
    private final CopyRequest request;
    private final String key;
    private final boolean isForced;
    private final Consumer<String> onFailed;
    private final Runnable onDone;
    private @Nullable ReadReservation reservation;
    private boolean hasPermit;

    /** The log whose zonal stream may have had the only copy of the loaded writes, or 0. */
    private long zonalLogId;

    /**
     * The page that the previous attempt missed. A holder deletes no page that its head reaches.
     */
    private @Nullable PageFailure lastFailure;

    Copy(CopyRequest request, boolean isForced, Consumer<String> onFailed, Runnable onDone) {
      this.isForced = isForced;
      this.request = request;
      this.onFailed = onFailed;
      this.onDone = onDone;
      key = request.key();
    }

    /**
     * The standby's head is read first, so a copy from before an erasure cannot replace a later
     * head.
     */
    void start() {
      runWithPermit(
          () ->
              keys.updateKeyInNewRound(
                  key, round -> runWithPermit(() -> inspectKey(round)), this::finish));
    }

    private void inspectKey(KeyRound round) {
      if (!isForced && round.getState().getVersion() >= Math.max(1, request.version())) {
        round.finishWork();
      } else {
        loadKey(
            round,
            new PageCopier(key, round.getRound(), primary, round.createUploader(), pageTransfers));
      }
    }

    private void loadKey(KeyRound round, PageCopier pages) {
      long minVersion = Math.max(request.version(), round.getState().getVersion());
      releaseMemory();
      reservation = new ReadReservation(memory, replication.scheduler);
      loader.load(
          key,
          reservation,
          result -> {
            if (result instanceof StoredKeyLoader.Corrupt corrupt && corrupt.isTransient()) {
              loadKey(round, pages);
            } else if (result instanceof StoredKeyLoader.Corrupt corrupt) {
              round.end(new KeyRound.Damaged(corrupt.reason()));
            } else if (!(result instanceof StoredKeyLoader.Loaded loaded)
                || loaded.state().getVersion() < minVersion) {
              round.end(new KeyRound.Damaged("the primary lacks version " + minVersion));
            } else if (loaded.state().getVersion() == 0) {
              round.finishWork();
            } else if (isInFuture(loaded.state().getChangeTime())) {
              // The wait would block all other keys. A missing key's copy is repeated.
              round.end(
                  new KeyRound.Damaged(
                      "its last write has the future time "
                          + Instant.EPOCH.plus(loaded.state().getChangeTime(), ChronoUnit.MICROS)));
            } else {
              zonalLogId = findZonalLogId(loaded.root());
              copyPages(round, pages, loaded.head(), loaded.state().encodeSnapshot());
            }
          });
    }

    private void copyPages(KeyRound round, PageCopier pages, Head head, Snapshot snapshot) {
      pages.copyPages(
          snapshot,
          copy -> saveAtCut(round, pages, head, copy),
          failure ->
              round.confirmOpen(
                  isOpen -> {
                    if (!isOpen) {
                      round.end(new KeyRound.Conflict());
                    } else if (failure.absent() && !failure.equals(lastFailure)) {
                      lastFailure = failure;
                      loadKey(round, pages);
                    } else {
                      round.end(new KeyRound.Damaged(failure.reason()));
                    }
                  }));
    }

    private void saveAtCut(KeyRound round, PageCopier pages, Head head, Snapshot snapshot) {
      StandbyProgress progress = replication.getProgress();
      if (Progress.isLossless(progress)
          || snapshot.getBuffer().getChangeTime() <= Progress.getCutTime(progress)) {
        runWithPermit(
            () ->
                confirmUnsealed(
                    () -> {
                      copyCount.increment();
                      round.saveCopy(head, snapshot);
                    },
                    () -> loadKey(round, pages)));
        return;
      }
      if (snapshot.getSerializedSize() <= MAX_WAITING_BYTES) {
        releasePermit();
      }
      replication.scheduler.schedule(CUT_POLL_NANOS, () -> saveAtCut(round, pages, head, snapshot));
    }

    /**
     * The cut passes a write only once a root has it, or its log is sealed (safety rule 64). That
     * seal may have dropped the write, if it has accepted a zonal loss.
     */
    private void confirmUnsealed(Runnable onUnsealed, Runnable onSealed) {
      if (zonalLogId == 0) {
        onUnsealed.run();
        return;
      }
      new ExternalSealer(primary, "standby")
          .readRoot(
              zonalLogId,
              stored ->
                  (stored.etag() != null && stored.root().getState() == LogState.LOG_STATE_OPEN
                          ? onUnsealed
                          : onSealed)
                      .run(),
              damage -> onSealed.run());
    }

    private void finish(KeyRound.Outcome outcome) {
      releasePermit();
      releaseMemory();
      if (outcome instanceof KeyRound.Damaged damaged) {
        LOGGER.error("cannot copy key \"{}\": {}", Text.escapeForLog(key), damaged.reason());
        onFailed.accept(key);
      }
      onDone.run();
    }

    private void runWithPermit(Runnable task) {
      if (hasPermit) {
        task.run();
        return;
      }
      keyTransfers.submitTask(
          () -> {
            hasPermit = true;
            task.run();
          });
    }

    private void releasePermit() {
      if (hasPermit) {
        hasPermit = false;
        keyTransfers.finishTask();
      }
    }

    private void releaseMemory() {
      if (reservation != null) {
        reservation.release();
      }
    }
  }
}
