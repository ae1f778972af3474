package io.orgledger.internal.key;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.key.HeldKeyState.Event;
import io.orgledger.internal.log.LogKeyEntry;
import io.orgledger.internal.log.LogWriter;
import io.orgledger.internal.page.PageFailure;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.routing.ErrorResponses;
import io.orgledger.internal.routing.Router;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.StateStore;
import io.orgledger.internal.state.StateStore.ReplayCallback;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreHealth;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Loads what a request or timer needs: the pages that it missed, or an unloaded state. A failure
 * counts only once the log is confirmed open, since a successor may have changed the objects.
 */
final class StateLoader {
  private static final long RESERVATION_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Scheduler scheduler;
  private final LogWriter log;
  private final StoreClient headReads;
  private final StateStore stateStore;
  private final Router router;
  private final StateEvictor evictor;
  private final LogBacklog backlog;
  private final CorruptionReporter corruption;
  private final Metrics.Counter loadCount;
  private final Consumer<HeldKey> onCarriedWritesLoaded;

  StateLoader(
      Scheduler scheduler,
      LogWriter log,
      StoreClient headReads,
      StateStore stateStore,
      Router router,
      StateEvictor evictor,
      LogBacklog backlog,
      CorruptionReporter corruption,
      Metrics metrics,
      Consumer<HeldKey> onCarriedWritesLoaded) {
    this.onCarriedWritesLoaded = onCarriedWritesLoaded;
    this.scheduler = scheduler;
    this.log = log;
    this.headReads = headReads;
    this.stateStore = stateStore;
    this.router = router;
    this.evictor = evictor;
    this.backlog = backlog;
    this.corruption = corruption;
    loadCount = metrics.getCounter("state_loads_total");
  }

  /** Loads the pages that a run has missed; {@code callback} gets the failure, if there is one. */
  void loadPages(
      HeldKey held, KeyState state, PagePins pins, Consumer<@Nullable PageFailure> callback) {
    long startNanos = scheduler.getNanos();
    held.startPageLoad();
    pins.setHeadPutResolver(
        () -> {
          if (held.headPut != null) {
            held.headPut.readBack();
          }
        });
    state.loadPages(
        pins,
        result -> {
          if (!log.getLifetime().isActive()) {
            return;
          }
          held.finishPageLoad(scheduler.getNanos() - startNanos);
          if (result instanceof PageFailure failure) {
            log.confirmOpen(() -> callback.accept(failure));
          } else {
            callback.accept(null);
          }
        });
  }

  /**
   * Starts a load, and runs {@code onDone} in the event that ends it. Any later, the state could be
   * unloaded again. The round must be serving. The state is still unloaded if the load has failed,
   * keeps failing, or has no memory for its carried writes.
   */
  void loadState(HeldKey held, Runnable onDone) {
    held.addLoadCallback(onDone);
    loadState(held);
  }

  /** Rebuilds an unloaded state from its head and logged writes, then routes the blocked calls. */
  void loadState(HeldKey held) {
    LogKeyEntry listing = held.getListing();
    if (!held.allowsEvent(Event.START_LOAD) || !listing.isServing() || refuseIfMemoryFull(held)) {
      return;
    }
    held.applyEvent(Event.START_LOAD);
    readHead(held);
  }

  /**
   * Calls wait until another failing key is unloaded. Timers and checkpoints hold shared permits.
   */
  private void retryReservation(HeldKey held) {
    held.removeLoadCallbacks().forEach(Runnable::run);
    if (held.getListing().isServing() && held.dropBlockedCalls(router::releaseIfAnswered)) {
      readHead(held);
    } else {
      finishLoad(held, null);
    }
  }

  private void readHead(HeldKey held) {
    if (held.unloadedUnflushedHeadBytes > 0 && !backlog.tryReserveLoad(held)) {
      scheduler.schedule(
          RESERVATION_RETRY_NANOS, log.getLifetime().bindTask(() -> retryReservation(held)));
      return;
    }
    LogKeyEntry listing = held.getListing();
    loadCount.increment();
    headReads.getWhile(
        () -> releaseWaiters(held),
        GetRequest.of(ObjectNames.getHeadName(held.getKey())),
        result -> {
          if (!(result instanceof Failed) && listing.isServing() && !refuseIfMemoryFull(held)) {
            openState(held, result);
          } else {
            finishLoad(held, null);
          }
        });
  }

  private void finishLoad(HeldKey held, @Nullable KeyState state) {
    if (state == null) {
      held.applyEvent(Event.ABORT_LOAD);
    } else {
      held.finishLoad(state, scheduler.getNanos());
      held.unloadedUnflushedHeadBytes = 0;
      evictor.onStateLoaded(held);
    }
    if (held.unflushedHeadBytes > 0) {
      backlog.updateKey(held);
    }
    if (state != null) {
      held.removeBlockedCalls().forEach(router::route);
    }
    held.removeLoadCallbacks().forEach(Runnable::run);
    if (state != null && held.unflushedHeadBytes > 0 && !held.isCheckpointing()) {
      onCarriedWritesLoaded.accept(held);
    }
  }

  StoreHealth getStoreHealth() {
    return headReads.getHealth();
  }

  /**
   * After a failed head read, drops the expired calls, and returns whether anything still waits.
   * Timers and checkpoints hold shared permits, so they stop waiting once the failures last.
   */
  private boolean releaseWaiters(HeldKey held) {
    if (getStoreHealth().isKeyFailing(held.getKey())) {
      router.markStalled(held.getBlockedCalls());
      held.removeLoadCallbacks().forEach(Runnable::run);
    }
    return held.dropBlockedCalls(router::releaseIfAnswered) || held.hasLoadCallbacks();
  }

  /** Returns whether the blocked calls were refused. Timers and checkpoints never are. */
  private boolean refuseIfMemoryFull(HeldKey held) {
    boolean isRefused = !held.hasLoadCallbacks() && evictor.isMemoryFull();
    if (isRefused) {
      held.removeBlockedCalls()
          .forEach(call -> router.refuseCall(call, ErrorResponses.MEMORY_FULL));
    }
    return isRefused;
  }

  private void openState(HeldKey held, GetResult result) {
    try {
      if (!(result instanceof Found found) || !found.etag().equals(held.getHead().getEtag())) {
        throw new CorruptObjectException(
            ObjectNames.getHeadName(held.getKey()), "changed during its round");
      }
      StoredHead stored = StoredHead.decode(held.getKey(), found);
      if (held.unloadedUnflushedHeadBytes == 0) {
        finishLoad(
            held, stored.openState(stateStore, List.of(held.getListing().encodeLoggedWrites())));
      } else {
        stored.replayDeltas(
            stateStore,
            List.of(),
            new ReplayCallback(
                log.getLifetime()::isActive,
                state -> applyLoggedWrites(held, state),
                reason -> failLoad(held, reason)));
      }
    } catch (CorruptObjectException e) {
      failLoad(held, String.valueOf(e.getMessage()));
    }
  }

  private void applyLoggedWrites(HeldKey held, KeyState state) {
    LogKeyEntry listing = held.getListing();
    try {
      if (listing.isServing() && !listing.isCheckpointed()) {
        state.applyDelta(listing.encodeLoggedWrites());
      }
      finishLoad(held, listing.isServing() ? state : null);
    } catch (CorruptObjectException e) {
      failLoad(held, String.valueOf(e.getMessage()));
    }
  }

  private void failLoad(HeldKey held, String reason) {
    log.confirmOpen(() -> failBlockedCalls(held, reason));
    finishLoad(held, null);
  }

  private void failBlockedCalls(HeldKey held, String reason) {
    if (held.getListing().isServing()) {
      Response response = corruption.reportCorruption(reason);
      held.removeBlockedCalls().forEach(call -> router.completeCall(call, response));
    }
  }
}
