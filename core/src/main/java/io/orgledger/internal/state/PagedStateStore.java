package io.orgledger.internal.state;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.page.Layout;
import io.orgledger.internal.page.PageAddress;
import io.orgledger.internal.page.PageAuditor;
import io.orgledger.internal.page.PageCollector;
import io.orgledger.internal.page.PageFailure;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.PageStore;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.page.WriteSizeProbe;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.proto.WarmHint;
import io.orgledger.internal.requestid.MergePermits;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.Uploader;
import io.orgledger.internal.time.ClusterClock;
import io.orgledger.internal.time.TimeSource;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Keeps states in immutable pages of the object store. */
public final class PagedStateStore implements StateStore {
  private static final int WARM_BATCH_PAGE_COUNT = 32;
  private static final long STANDALONE_LOAD_BYTES = 128 << 20;

  private final Scheduler scheduler;
  private final TimeSource timeSource;
  private final StateSettings settings;
  private final PageStore pages;
  private CapturedChange.Policy capturePolicy = CapturedChange.Policy.NONE;
  private final MergePermits mergePermits;
  private final Metrics.Counter collisionCount;

  /** Creates a store with a memory budget of its own, for use without a replica. */
  public PagedStateStore(
      Scheduler scheduler,
      StoreClient foreground,
      StoreClient background,
      Metrics metrics,
      StateSettings settings) {
    this(
        scheduler,
        new TimeSource(scheduler, foreground::getClockMillis),
        foreground,
        background,
        metrics,
        settings,
        new MemoryBudget(settings.cacheBytes() + STANDALONE_LOAD_BYTES),
        "pinned_pages");
  }

  /**
   * Creates a store with an empty cache.
   *
   * @param foreground for reads that a request waits for
   * @param background for checkpoints, merges, cache warming and garbage collection
   * @param memory has at most one store whose cache is not empty
   * @param accountName names the account of the foreground reads
   */
  public PagedStateStore(
      Scheduler scheduler,
      TimeSource timeSource,
      StoreClient foreground,
      StoreClient background,
      Metrics metrics,
      StateSettings settings,
      MemoryBudget memory,
      String accountName) {
    this.scheduler = scheduler;
    this.timeSource = timeSource;
    this.settings = settings;
    pages =
        new PageStore(
            scheduler,
            foreground,
            background,
            metrics,
            settings,
            memory,
            memory.getAccount(accountName, MemoryBudget.Priority.LOAD));
    mergePermits = new MergePermits(background.getHealth()::isKeyFailing, memory);
    collisionCount = metrics.getCounter("id_collisions_total");
    metrics.setGauge("id_merges_running", mergePermits::getMergeCount);
  }

  @Override
  public ClusterClock getClock() {
    return pages.getClock();
  }

  /** Sets the check of the replica's log that each page upload needs, before the first one. */
  public void setLogConfirmation(Uploader.LogConfirmation confirmation) {
    setConfirmations((key, round) -> confirmation);
  }

  /** Like {@link #setLogConfirmation}, with a check for the key and the round of each page. */
  public void setConfirmations(BiFunction<String, Long, Uploader.LogConfirmation> confirmations) {
    pages.setConfirmations(confirmations);
  }

  /** Sets the source of a limit on each write, in addition to the fixed ones. */
  public void setSizeProbe(WriteSizeProbe sizeProbe) {
    pages.setSizeProbe(sizeProbe);
  }

  @Override
  public KeyState openState(String key, Snapshot snapshot) throws CorruptObjectException {
    return createState(key, SnapshotReplay.decodeSnapshot(key, snapshot));
  }

  private KeyState createState(String key, SnapshotReplay.Result replayed)
      throws CorruptObjectException {
    return new PagedKeyState(
        key, replayed, pages, createLifecycle(key), settings.maxStateBytes(), capturePolicy);
  }

  @Override
  public void replayState(
      String key, Snapshot snapshot, List<Delta> deltas, ReplayCallback callback) {
    try {
      continueReplay(key, new SnapshotReplay(key, snapshot, deltas), callback);
    } catch (CorruptObjectException e) {
      callback.onCorrupt().accept(String.valueOf(e.getMessage()));
    }
  }

  private void continueReplay(String key, SnapshotReplay replay, ReplayCallback callback) {
    if (!callback.isActive().getAsBoolean()) {
      return;
    }
    try {
      SnapshotReplay.Result result = replay.runStep();
      if (result == null) {
        scheduler.execute(() -> continueReplay(key, replay, callback));
      } else {
        callback.onReplayed().accept(createState(key, result));
      }
    } catch (CorruptObjectException e) {
      callback.onCorrupt().accept(String.valueOf(e.getMessage()));
    }
  }

  private PageLifecycle createLifecycle(String key) {
    return new PageLifecycle(
        key, scheduler, timeSource, pages, settings, mergePermits, collisionCount);
  }

  @Override
  public void warmCache(String key, WarmHint hint, Runnable onDone) {
    warmPages(key, hint.getPagesList().iterator(), onDone);
  }

  private void warmPages(String key, Iterator<WarmHint.Page> hinted, Runnable onDone) {
    PagePins pins = new PagePins();
    for (int count = 0; count < WARM_BATCH_PAGE_COUNT && hinted.hasNext(); count++) {
      WarmHint.Page page = hinted.next();
      int length = Math.max(0, page.getFilterLength());
      PageAddress.Kind kind = length == 0 ? PageAddress.Kind.NODE : PageAddress.Kind.ID_FILTER;
      pins.addMiss(new PageAddress(key, page.getRound(), page.getPageId(), kind, 0, 0, length));
    }
    // The holder may have dropped a page since it sent the hint, so failures are ignored.
    pages.loadMisses(
        pins,
        PageStore.Priority.BACKGROUND,
        unused -> {
          if (hinted.hasNext()) {
            warmPages(key, hinted, onDone);
          } else {
            onDone.run();
          }
        });
  }

  @Override
  public void buildSnapshot(
      String key,
      long round,
      StateImage image,
      Runnable onProgress,
      Consumer<Snapshot> onBuilt,
      Consumer<PageFailure> onFailure) {
    Runnable removeListener =
        pages.addTransferListener(
            pageKey -> {
              if (pageKey.equals(key)) {
                onProgress.run();
              }
            });
    new SnapshotBuilder(
            key,
            round,
            image,
            scheduler,
            pages,
            settings,
            createLifecycle(key),
            onBuilt.andThen(unused -> removeListener.run()),
            onFailure.andThen(unused -> removeListener.run()))
        .start();
  }

  @Override
  public void collectPages(String key, Runnable onDone) {
    new PageCollector(pages, key).collectFromHead(onDone);
  }

  @Override
  public void collectListedPages(
      String key, long round, List<String> listedNames, Runnable onCollected) {
    new PageCollector(pages, key).collectListed(round, listedNames, onCollected);
  }

  /** Reads and verifies every page that {@code snapshot} reaches, bypassing the cache. */
  public void verifyPages(String key, Snapshot snapshot, Consumer<PageAuditor.Audit> callback)
      throws CorruptObjectException {
    PageAuditor.verifyPages(
        pages, key, Layout.decode(ObjectNames.getHeadName(key), snapshot), callback);
  }

  /** Sets which writes the states that are opened from now on capture for the change history. */
  public void setCaptureMode(Supplier<CapturedChange.Mode> captureMode, int maxInlineBytes) {
    // The feature level never falls, and each write would read it through all layers of the store.
    CapturedChange.Mode[] knownMode = {CapturedChange.Mode.NONE};
    Supplier<CapturedChange.Mode> cachedMode =
        () -> {
          if (knownMode[0] == CapturedChange.Mode.NONE) {
            knownMode[0] = captureMode.get();
          }
          return knownMode[0];
        };
    capturePolicy = new CapturedChange.Policy(cachedMode, maxInlineBytes);
  }
}
