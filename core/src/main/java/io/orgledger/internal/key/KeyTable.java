package io.orgledger.internal.key;

import static io.orgledger.internal.base.Invariants.checkInvariant;

import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.ScopedScheduler;
import io.orgledger.internal.execution.OperationRunner;
import io.orgledger.internal.head.HeadMetadata;
import io.orgledger.internal.head.HeadStore;
import io.orgledger.internal.head.NextRound;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.history.ArchiveSweeper;
import io.orgledger.internal.history.ErasureWatcher;
import io.orgledger.internal.key.HeldKeyState.Event;
import io.orgledger.internal.log.LogKeyEntry;
import io.orgledger.internal.log.LogWriter;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.HandoffEvent;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.routing.Call;
import io.orgledger.internal.routing.Router;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.StateStore;
import io.orgledger.internal.store.StoreScheduler;
import io.orgledger.internal.store.StoreScheduler.Priority;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The keys that one log holds. It serves them, and is told when a round starts and when to release
 * one: it does not decide where a key belongs. When the log is fenced the whole table is discarded,
 * with everything unsaved (safety rule 5).
 */
public final class KeyTable {
  public static final int BUSIEST_KEY_COUNT = 10;

  private final Scheduler scheduler;
  private final LogWriter log;
  private final Router router;
  private final RoundHistory history;
  private final StateStore stateStore;
  private final HeldKeyIndex keys;
  private final LogBacklog backlog;
  private final StateEvictor evictor;
  private final Checkpointer checkpointer;
  private final RoundReserver reserver;
  private final PostStallBarrier postStallBarrier;
  private final TimerQueue timers;
  private final PausedKeys pausedKeys;
  private final FleetPurger purger;
  private final Eraser eraser;
  private final Format1ErasureQueue format1Erasures;
  private final RequestExecutor executor;
  private final NoTakeoverReads noTakeoverReads;
  private final HeadWriter headWriter;
  private final IdleKeySelector idleKeys;
  private final Set<HeldKey> indexKeys = new LinkedHashSet<>();

  /** Assembles the table of each log that a replica opens. */
  public static final class Factory {
    private final Scheduler scheduler;
    private final StoreScheduler stores;
    private final StateStore stateStore;
    private final OperationRunner runner;
    private final Router router;
    private final RoundHistory history;
    private final OwnershipSettings settings;
    private final MemoryBudget memory;
    private final Metrics metrics;

    public Factory(
        Scheduler scheduler,
        StoreScheduler stores,
        StateStore stateStore,
        OperationRunner runner,
        Router router,
        RoundHistory history,
        OwnershipSettings settings,
        MemoryBudget memory,
        Metrics metrics) {
      this.scheduler = scheduler;
      this.stores = stores;
      this.stateStore = stateStore;
      this.runner = runner;
      this.router = router;
      this.history = history;
      this.settings = settings;
      this.memory = memory;
      this.metrics = metrics;
    }

    public KeyTable createTable(LogWriter log, String replicaName, Supplier<View> view) {
      return new KeyTable(
          this,
          log,
          new KeyExplainer(replicaName, view, runner.getQuarantine(), metrics.getProblems()));
    }
  }

  private KeyTable(Factory factory, LogWriter log, KeyExplainer explainer) {
    this.log = log;
    scheduler = factory.scheduler;
    router = factory.router;
    history = factory.history;
    stateStore = factory.stateStore;
    OperationRunner runner = factory.runner;
    OwnershipSettings settings = factory.settings;
    Lifetime lifetime = log.getLifetime();
    Metrics metrics = factory.metrics.createScopedView(lifetime);
    var headReads = factory.stores.createClient(Priority.TAKEOVER, lifetime);
    var backgroundStore = factory.stores.createClient(Priority.BACKGROUND, lifetime);
    var heads = new HeadStore(backgroundStore, scheduler.getRandom());
    var corruption = new CorruptionReporter(metrics);
    keys = new HeldKeyIndex(log.getLogId());
    MemoryBudget memory = factory.memory;
    backlog = new LogBacklog(settings, memory, lifetime);
    evictor = new StateEvictor(keys.getKeys(), settings, memory, backlog, metrics);
    var loader =
        new StateLoader(
            scheduler,
            log,
            headReads,
            stateStore,
            router,
            evictor,
            backlog,
            corruption,
            metrics,
            this::onCarriedWritesLoaded);
    checkpointer =
        new Checkpointer(
            scheduler,
            stateStore.getClock(),
            log,
            heads,
            keys.getKeys(),
            evictor,
            loader,
            backlog,
            corruption,
            settings,
            memory,
            metrics);
    reserver =
        new RoundReserver(
            log, new HeadStore(headReads, scheduler.getRandom()), checkpointer, settings);
    purger = new FleetPurger(scheduler, log, backgroundStore, router.getOutbox());
    var pageSweeper = new PageSweeper(scheduler, backgroundStore, stateStore);
    var archive =
        new ErasureWatcher(
            new ScopedScheduler(scheduler, lifetime),
            backgroundStore,
            log.getChanges().getSettings());
    var archiveSweeper =
        new ArchiveSweeper(
            new ScopedScheduler(scheduler, lifetime),
            backgroundStore,
            log.getChanges()::isPromoted);
    var erasureMarkers = new ErasureMarkerWriter(log, headReads);
    eraser =
        new Eraser(
            scheduler,
            checkpointer,
            purger,
            archive,
            pageSweeper,
            archiveSweeper,
            erasureMarkers,
            metrics);
    var logScheduler = new ScopedScheduler(scheduler, lifetime);
    var expiredResults = new ExpiredResultRemover(logScheduler, loader, checkpointer);
    format1Erasures =
        new Format1ErasureQueue(
            logScheduler,
            loader,
            /* maxConcurrency= */ 8,
            (held, onDone) -> {
              expiredResults.addKey(held);
              onDone.run();
              eraser.updateKey(held);
              checkpointer.forceCheckpoint(held);
            });
    var committer = new OutcomeCommitter(scheduler, log, router, erasureMarkers, this::onWrite);
    postStallBarrier = new PostStallBarrier(log, scheduler.getNanos());
    timers =
        new TimerQueue(
            scheduler,
            lifetime,
            postStallBarrier,
            runner,
            router::submit,
            committer,
            loader,
            checkpointer,
            corruption,
            factory.memory,
            metrics);
    pausedKeys = new PausedKeys(lifetime, backgroundStore, metrics);
    var fairScheduler = new FairScheduler(scheduler, lifetime, router, postStallBarrier);
    executor =
        new RequestExecutor(
            scheduler,
            runner,
            router,
            committer,
            loader,
            fairScheduler,
            checkpointer,
            memory,
            explainer,
            corruption);
    noTakeoverReads =
        new NoTakeoverReads(
            scheduler,
            lifetime,
            backgroundStore,
            runner,
            router,
            keys,
            committer,
            fairScheduler,
            settings,
            memory);
    headWriter =
        new HeadWriter(scheduler, runner, router, fairScheduler, memory, log.getChanges(), metrics);
    idleKeys =
        new IdleKeySelector(
            scheduler,
            stateStore.getClock(),
            keys.getKeys(),
            timers,
            evictor,
            loader,
            checkpointer,
            eraser,
            settings);
    metrics.setGauge("held_keys", evictor::getApplicationKeyCount);
    factory.metrics.setGauge("max_held_keys", settings::maxHeldKeys);
  }

  public @Nullable HeldKey findKey(String key) {
    return keys.findKey(key);
  }

  /** Returns a live view of the held keys, in the order of their takeovers. */
  public Collection<HeldKey> getKeys() {
    return keys.getKeys();
  }

  /** Returns a live view of the held partitions of the due index. */
  public Collection<HeldKey> getIndexKeys() {
    return indexKeys;
  }

  public IdleKeySelector getIdleKeys() {
    return idleKeys;
  }

  /** Returns the empty writes of the head of {@code next}, which will run on {@code state}. */
  public HeadWriter.Writes createHeadWrites(NextRound next, KeyState state) {
    return headWriter.createWrites(next, state);
  }

  /**
   * Starts serving the round of {@code stored}, which this log has just put or been offered as
   * reserved (safety rules 4 and 35).
   */
  public HeldKey addKey(StoredHead stored, KeyState state, HandoffEvent event) {
    Head head = stored.head();
    checkInvariant(
        findKey(head.getKey()) == null,
        "rule 4: key=%s round=%d starts while the log holds another round",
        head.getKey(),
        head.getRound());
    LogKeyEntry listing = log.acquireKey(head, state);
    HeldKey held = new HeldKey(listing, new HeadMetadata(stored), event, scheduler.getNanos());
    keys.addKey(held);
    checkpointer.scheduleIdExpiry(held, state);
    evictor.addKey(held);
    timers.updateKey(held);
    pausedKeys.addKey(held, /* mayHaveMarker= */ !event.getCause().equals("released"));
    checkpointer.addKey(held);
    if (state.needsFormat1ErasureSearch()) {
      format1Erasures.addKey(held);
    }
    eraser.addKey(held, state);
    if (held.isIndexKey) {
      indexKeys.add(held);
    } else {
      history.recordTakeover(event);
    }
    return held;
  }

  /**
   * Ends the round of {@code held}. Once its release is saved the key leaves the table, {@code
   * onReleased} runs, and the calls that waited for it are routed again.
   */
  public void releaseKey(HeldKey held, Runnable onReleased) {
    held.requestRelease(() -> log.releaseKey(held.getListing(), () -> removeKey(held, onReleased)));
  }

  /**
   * Like {@link #releaseKey}, but if {@code mayEndEarly} holds, the key waits only until its writes
   * are saved, and not for its release (safety rule 65).
   */
  public void handOffKey(HeldKey held, BooleanSupplier mayEndEarly, Runnable onEnded) {
    LogKeyEntry listing = held.getListing();
    Runnable endEarly =
        () -> {
          if (mayEndEarly.getAsBoolean()) {
            listing.allowEarlyEnd();
          }
        };
    held.requestRelease(
        () -> {
          log.releaseKey(listing, () -> removeKey(held, onEnded));
          // The caller may be in the middle of a checkpoint's completion.
          scheduler.execute(log.getLifetime().bindTask(endEarly));
        });
  }

  /**
   * Reserves the next round for {@code successorLogId} if the key allows that. {@link #handOffKey}
   * must follow at once, and waits for {@code onReserved}.
   */
  public void reserveRound(
      HeldKey held, long successorLogId, long token, Consumer<StoredHead> onReserved) {
    reserver.reserveRoundIfAllowed(held, successorLogId, token, onReserved);
  }

  private void removeKey(HeldKey held, Runnable onReleased) {
    held.applyEvent(Event.END_ROUND);
    keys.removeKey(held);
    indexKeys.remove(held);
    timers.updateKey(held);
    checkpointer.removeKey(held);
    evictor.removeKey(held);
    pausedKeys.removeKey(held);
    eraser.removeKey(held);
    endRound(held);
    onReleased.run();
    held.removeBlockedCalls().forEach(router::route);
  }

  /** Ends all rounds, after the log has been closed. */
  public void close() {
    getKeys().forEach(this::endRound);
    evictor.close();
  }

  /** Frees the states after {@link #close}, in a later event. */
  public void discardStates() {
    getKeys().forEach(held -> held.getListing().discardState());
  }

  private void endRound(HeldKey held) {
    held.getListing().stopStateWork();
    if (!held.isIndexKey) {
      history.recordLoss(held.getKey(), held.getRound());
    }
  }

  /** Takes {@code call} if its key is held. */
  public boolean acceptIfHeld(Call call) {
    HeldKey held = keys.findKey(call);
    if (held == null) {
      return false;
    }
    if (call.isNoTakeoverRead()) {
      noTakeoverReads.addCall(call);
    } else {
      if (!held.getListing().isServing()) {
        log.hedgeRunningCommit();
      }
      executor.executeCall(held, call);
    }
    return true;
  }

  /** Answers a query for a key that need not be held, and leaves the key where it is. */
  public void readWithoutTakeover(Call call) {
    noTakeoverReads.addCall(call);
  }

  /** Answers a read of a key that has no head. */
  public Response readAbsentKey(Request request) {
    return executor.readAbsentKey(request, stateStore.openEmptyState(request.getKey()));
  }

  public void touchStates(List<Call> calls) {
    keys.touchStates(calls);
  }

  /** Starts the checkpoints, unloads and steps of erasures that are due. */
  public void runTick() {
    postStallBarrier.detectStall(scheduler.getNanos());
    checkpointer.runTick();
    eraser.runTick();
    noTakeoverReads.runTick();
  }

  /** Handles the parts of {@code message} that belong to erasures. */
  public void onMessage(long senderLogId, OwnershipMessage message) {
    purger.onMessage(senderLogId, message);
  }

  /**
   * Returns whether there is memory to hold a key whose head carries {@code unflushedHeadBytes}.
   */
  public boolean admitsRound(long unflushedHeadBytes) {
    return backlog.admitsCarriedWrites(unflushedHeadBytes);
  }

  /** Returns whether the heap fits a further key. An idle one must leave room for urgent ones. */
  public boolean admitsKey(boolean isUrgent) {
    return evictor.admitsKey(isUrgent);
  }

  /** Returns whether {@code key} fits after {@code arrivingCount} other takeovers. */
  public boolean admitsKey(boolean isUrgent, String key, int arrivingCount) {
    return evictor.admitsKey(isUrgent, key, arrivingCount);
  }

  /** Returns whether the heap fits recoveries of {@code totalBytes} beside the held keys. */
  public boolean admitsRecoveries(long totalBytes) {
    return evictor.admitsRecoveries(totalBytes);
  }

  /** Counts the heap of the recoveries, and of other logs' indexes that takeovers have read. */
  public void setRecoveryBytes(long recoveryBytes, long cachedIndexBytes) {
    evictor.setRecoveryBytes(recoveryBytes, cachedIndexBytes);
  }

  /** Returns the epoch time by which timers fire, which can differ from the wall clock. */
  public long getTimeMillis() {
    return timers.getLatestMillis();
  }

  /** Returns why a request may not start a round here, or null if it may. */
  public @Nullable Response findRoundRefusal(boolean hadHolder) {
    return evictor.findRoundRefusal(hadHolder);
  }

  /** Returns the request counts of the busiest keys in their current rounds, highest first. */
  public Map<String, Long> getBusiestKeys() {
    Map<String, Long> counts = new LinkedHashMap<>();
    getKeys().stream()
        .filter(held -> !held.isIndexKey)
        .sorted(Comparator.comparingLong(HeldKey::getRequestCount).reversed())
        .limit(BUSIEST_KEY_COUNT)
        .forEach(held -> counts.put(held.getKey(), held.getRequestCount()));
    return counts;
  }

  private void onCarriedWritesLoaded(HeldKey held) {
    checkpointer.forceCheckpoint(held);
  }

  private void onWrite(HeldKey held, long nowNanos) {
    timers.updateKey(held);
    pausedKeys.updateKey(held);
    checkpointer.onWrite(held, nowNanos);
    eraser.updateKey(held);
  }

  /**
   * Checkpoints all keys with a flush of their ids. Returns a function that must be polled, and
   * lists the keys that are not done.
   */
  public Supplier<List<String>> flushIds() {
    return checkpointer.flushIds();
  }
}
