package io.orgledger.internal.key;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.key.HeldKeyState.Event;
import io.orgledger.internal.log.ListedKey;
import io.orgledger.internal.log.LogWriter;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.routing.Refusals;
import io.orgledger.internal.routing.Router;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.PagePins;
import io.orgledger.internal.state.StateStore;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FailingObjects;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.StoreClient;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Loads what a request or timer needs: the pages that it missed, or an unloaded state. A failure
 * counts only once the log is confirmed open, since a successor may have changed the objects.
 */
final class StateLoader {
  private final Scheduler scheduler;
  private final LogWriter log;
  private final StoreClient headReads;
  private final StateStore stateStore;
  private final Router router;
  private final StateEvictor evictor;
  private final CorruptionReporter corruption;
  private final Metrics.Counter loadCount;

  StateLoader(
      Scheduler scheduler,
      LogWriter log,
      StoreClient headReads,
      StateStore stateStore,
      Router router,
      StateEvictor evictor,
      CorruptionReporter corruption,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.log = log;
    this.headReads = headReads;
    this.stateStore = stateStore;
    this.router = router;
    this.evictor = evictor;
    this.corruption = corruption;
    loadCount = metrics.getCounter("state_loads_total");
  }

  /** Loads the pages that a run has missed; {@code callback} gets the failure, if there is one. */
  void loadPages(
      HeldKey held,
      KeyState state,
      PagePins pins,
      Consumer<KeyState.@Nullable PageFailure> callback) {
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
          if (result instanceof KeyState.PageFailure failure) {
            log.confirmOpen(() -> callback.accept(failure));
          } else {
            callback.accept(null);
          }
        });
  }

  /**
   * Starts a load, and runs {@code onDone} in the event that ends it. Any later, the state could be
   * unloaded again. The round must be serving. The state is still unloaded if the load has failed
   * or keeps failing.
   */
  void loadState(HeldKey held, Runnable onDone) {
    held.addLoadCallback(onDone);
    loadState(held);
  }

  /** Rebuilds an unloaded state from its head and logged writes, then routes the blocked calls. */
  void loadState(HeldKey held) {
    ListedKey listing = held.getListing();
    if (!held.allowsEvent(Event.START_LOAD) || !listing.isServing() || refuseIfMemoryFull(held)) {
      return;
    }
    held.applyEvent(Event.START_LOAD);
    loadCount.increment();
    headReads.getWhile(
        () -> releaseWaiters(held),
        GetRequest.of(ObjectNames.getHeadName(held.getKey())),
        result -> {
          KeyState state =
              !(result instanceof Failed) && listing.isServing() && !refuseIfMemoryFull(held)
                  ? openState(held, result)
                  : null;
          if (state == null) {
            held.applyEvent(Event.ABORT_LOAD);
          } else {
            held.finishLoad(state, scheduler.getNanos());
            evictor.onStateLoaded(held);
            held.removeBlockedCalls().forEach(router::route);
          }
          held.removeLoadCallbacks().forEach(Runnable::run);
        });
  }

  FailingObjects getFailingObjects() {
    return headReads.getFailingObjects();
  }

  /**
   * After a failed head read, drops the expired calls, and returns whether anything still waits.
   * Timers and checkpoints hold shared slots, so they stop waiting once the failures last.
   */
  private boolean releaseWaiters(HeldKey held) {
    if (getFailingObjects().isKeyFailing(held.getKey())) {
      held.removeLoadCallbacks().forEach(Runnable::run);
    }
    return held.dropBlockedCalls(router::releaseIfAnswered) || held.hasLoadCallbacks();
  }

  /** Returns whether the blocked calls were refused. Timers and checkpoints never are. */
  private boolean refuseIfMemoryFull(HeldKey held) {
    boolean isRefused = !held.hasLoadCallbacks() && evictor.isMemoryFull();
    if (isRefused) {
      held.removeBlockedCalls().forEach(call -> router.refuseCall(call, Refusals.MEMORY_FULL));
    }
    return isRefused;
  }

  private @Nullable KeyState openState(HeldKey held, GetResult result) {
    try {
      if (!(result instanceof Found found) || !found.etag().equals(held.getHead().getEtag())) {
        throw new CorruptObjectException(
            ObjectNames.getHeadName(held.getKey()), "changed during its round");
      }
      return StoredHead.decode(held.getKey(), found)
          .openState(stateStore, List.of(held.getListing().encodeLoggedWrites()));
    } catch (CorruptObjectException e) {
      log.confirmOpen(() -> failBlockedCalls(held, String.valueOf(e.getMessage())));
      return null;
    }
  }

  private void failBlockedCalls(HeldKey held, String reason) {
    if (held.getListing().isServing()) {
      Response response = corruption.reportCorruption(reason);
      held.removeBlockedCalls().forEach(call -> router.completeCall(call, response));
    }
  }
}
