package io.orgledger.internal.key;

import io.orgledger.internal.base.ConcurrencyLimiter;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.ScopedScheduler;
import io.orgledger.internal.execution.OperationRunner;
import io.orgledger.internal.execution.OperationRunner.Completed;
import io.orgledger.internal.execution.OperationRunner.Outcome;
import io.orgledger.internal.execution.OperationRunner.PageMiss;
import io.orgledger.internal.head.ReadReservation;
import io.orgledger.internal.head.StoredKeyLoader;
import io.orgledger.internal.page.PageFailure;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.PageStore;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.routing.Call;
import io.orgledger.internal.routing.ErrorResponses;
import io.orgledger.internal.routing.Router;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.PagedStateStore;
import io.orgledger.internal.state.StateStore;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.time.TimeSource;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the queries of a scan over all keys, which must neither move a key nor displace the pages
 * and states that live requests use. A query runs on the first of these that has what it needs:
 *
 * <ol>
 *   <li>The held state and the replica's page cache, as an owner read (safety rule 7).
 *   <li>A copy of the held state, whose pages are not cached, also as an owner read.
 *   <li>The store (safety rule 8).
 * </ol>
 */
final class NoTakeoverReads {
  /** Bounds the CPU that a scan takes from live requests. */
  private static final int MAX_RUNNING_COUNT = 32;

  /** A checkpoint may delete a page that a store read still needs. */
  private static final int MAX_RESTART_COUNT = 3;

  private static final int LOG_CACHE_DIVISOR = 4;
  private static final String ACCOUNT_NAME = "scanned_pages";

  private final Scheduler scheduler;
  private final OperationRunner runner;
  private final Router router;
  private final HeldKeyIndex keys;
  private final OutcomeCommitter committer;
  private final OwnershipSettings settings;

  private final StateStore uncachedStates;
  private final StoreClient store;
  private final FairScheduler fairScheduler;

  /** The started calls, each with the session of its store reads. */
  private final Map<Call, Session> runningCalls = new LinkedHashMap<>();

  /** The started calls that have given up their permits after a failure, with the time of that. */
  private final Map<Call, Long> retryStartNanosByCall = new HashMap<>();

  private final MemoryBudget.Account account;
  private final Map<Call, ReadReservation> reservationsByCall = new HashMap<>();
  private Session session;

  /** Bounded by the router, in which each call keeps its capacity until it leaves this queue. */
  private final ConcurrencyLimiter<Call> limiter;

  /** Reads that share their requests, which are cancelled once no call can use the session. */
  private final class Session {
    final StoredKeyLoader loader =
        new StoredKeyLoader(
            store.createScopedClient(() -> this == session || runningCalls.containsValue(this)),
            uncachedStates,
            settings.maxLogBytes() / LOG_CACHE_DIVISOR);
  }

  NoTakeoverReads(
      Scheduler scheduler,
      Lifetime lifetime,
      StoreClient store,
      OperationRunner runner,
      Router router,
      HeldKeyIndex keys,
      OutcomeCommitter committer,
      FairScheduler fairScheduler,
      OwnershipSettings settings,
      MemoryBudget memory) {
    limiter =
        new ConcurrencyLimiter<>(
            new ScopedScheduler(scheduler, lifetime), MAX_RUNNING_COUNT, this::startRead);

    this.scheduler = scheduler;
    this.runner = runner;
    this.router = router;
    this.keys = keys;
    this.committer = committer;
    this.settings = settings;
    this.store = store;
    this.fairScheduler = fairScheduler;
    memory.getAccount(ACCOUNT_NAME, MemoryBudget.Priority.LOAD, lifetime);
    memory.getAccount(
        ACCOUNT_NAME + PageStore.RETRY_ACCOUNT_SUFFIX, MemoryBudget.Priority.BACKGROUND, lifetime);
    account = memory.getAccount("scanned_keys", MemoryBudget.Priority.LOAD, lifetime);
    uncachedStates =
        new PagedStateStore(
            scheduler,
            new TimeSource(scheduler, store::getClockMillis),
            store,
            store,
            new Metrics(),
            StateSettings.DEFAULT.withCacheBytes(0),
            memory,
            ACCOUNT_NAME);
    session = new Session();
  }

  void addCall(Call call) {
    HeldKey held = keys.findKey(call.getKey());
    KeyState state = getServingState(held);
    if (held != null && state != null) {
      long startNanos = scheduler.getNanos();
      if (!fairScheduler.tryStartRun(held, call, startNanos)) {
        return;
      }
      Outcome outcome = runQuery(call, held.getRound(), state, new PagePins());
      long endNanos = scheduler.getNanos();
      fairScheduler.recordRun(held, startNanos, endNanos);
      if (outcome instanceof Completed completed) {
        committer.commitOutcome(held, completed, call, endNanos);
        return;
      }
    }
    limiter.submitTask(call);
  }

  /**
   * Ends the reads whose call has expired. One timeout makes an object count as failing, so a read
   * then only loses its permit, and ends at the next failure.
   */
  void runTick() {
    long nowNanos = scheduler.getNanos();
    for (Call call : List.copyOf(runningCalls.keySet())) {
      Long retryNanos = retryStartNanosByCall.get(call);
      long ageNanos = nowNanos - (retryNanos == null ? call.arrivalNanos : retryNanos + 1);
      boolean hasFailed = store.getHealth().hasKeyFailedWithin(call.getKey(), ageNanos);
      if (call.isAnswered() || (hasFailed && retryNanos != null)) {
        if (runningCalls.get(call) == session) {
          session = new Session();
        }
        router.completeCall(call, ErrorResponses.STORE_READ_FAILED);
        releasePermit(call);
      } else if (hasFailed && runningCalls.containsKey(call)) {
        retryStartNanosByCall.put(call, nowNanos);
        limiter.finishTask();
      }
    }
  }

  private void releasePermit(Call call) {
    ReadReservation reservation = reservationsByCall.remove(call);
    if (reservation != null) {
      reservation.release();
    }
    if (runningCalls.remove(call) != null && retryStartNanosByCall.remove(call) == null) {
      limiter.finishTask();
    }
  }

  private void startRead(Call call) {
    if (call.isAnswered()) {
      // Routing frees the capacity of a call that has timed out.
      router.route(call);
      limiter.finishTask();
    } else {
      runningCalls.put(call, session);
      readCopy(call);
    }
  }

  private void readCopy(Call call) {
    HeldKey held = keys.findKey(call.getKey());
    KeyState state = getServingState(held);
    if (held == null || state == null || state.getBufferBytes() > settings.maxOfferBytes()) {
      readStore(call);
      return;
    }
    KeyState copy;
    try {
      copy = uncachedStates.openState(call.getKey(), state.encodeSnapshot());
    } catch (CorruptObjectException e) {
      throw new IllegalStateException("key=" + call.getKey() + ": its own snapshot is invalid", e);
    }
    runWithLoads(
        call,
        held.getRound(),
        copy,
        new PagePins(),
        outcome -> {
          if (outcome instanceof Completed completed && held.getListing().isServing()) {
            committer.commitOutcome(held, completed, call, scheduler.getNanos());
            releasePermit(call);
          } else {
            readStore(call);
          }
        });
  }

  private void readStore(Call call) {
    Session callSession = runningCalls.get(call);
    if (callSession == null) {
      return;
    }
    callSession.loader.load(
        call.getKey(),
        reservationsByCall.computeIfAbsent(call, unused -> new ReadReservation(account, scheduler)),
        result -> {
          if (result instanceof StoredKeyLoader.Loaded loaded) {
            runWithLoads(
                call,
                loaded.round(),
                loaded.state(),
                new PagePins(),
                outcome -> finishStoreRead(call, outcome));
          } else {
            finishStoreRead(call, null);
          }
        });
  }

  /** The caller repeats a failed read with a store reader, which names any damage. */
  private void finishStoreRead(Call call, @Nullable Outcome outcome) {
    if (outcome instanceof PageMiss && call.absentPageCount++ < MAX_RESTART_COUNT) {
      readStore(call);
      return;
    }
    Response response =
        outcome instanceof Completed completed
            ? completed.response()
            : ErrorResponses.STORE_READ_FAILED;
    router.completeCall(call, response);
    releasePermit(call);
  }

  /** Passes on the page miss if a page cannot be loaded. */
  private void runWithLoads(
      Call call, long round, KeyState state, PagePins pins, Consumer<Outcome> callback) {
    Outcome outcome = runQuery(call, round, state, pins);
    if (outcome instanceof Completed) {
      callback.accept(outcome);
      return;
    }
    pins.abandonLoadsWhen(call::isAnswered);
    state.loadPages(
        pins,
        result -> {
          if (result instanceof PageFailure) {
            callback.accept(outcome);
          } else {
            runWithLoads(call, round, state, pins, callback);
          }
        });
  }

  private Outcome runQuery(Call call, long round, KeyState state, PagePins pins) {
    return runner.runRequest(call.getKey(), round, state, call.request, pins);
  }

  private static @Nullable KeyState getServingState(@Nullable HeldKey held) {
    return held != null && held.getListing().isServing() ? held.getListing().getState() : null;
  }
}
