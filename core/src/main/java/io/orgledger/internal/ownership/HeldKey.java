package io.orgledger.internal.ownership;

import io.orgledger.internal.base.Text;
import io.orgledger.internal.execution.OperationRunner.Completed;
import io.orgledger.internal.execution.OperationRunner.Outcome;
import io.orgledger.internal.log.ListedKey;
import io.orgledger.internal.log.StoredHead;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.HandoffEvent;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.KeyDiagnostics;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.PagePins;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One key from its takeover until its release is saved. Requests run at once on the unsaved state,
 * and their answers wait for the log. A request that misses a page waits alone, so requests that
 * are pending together may run in any order.
 */
final class HeldKey {
  /** A checkpoint of this replica may delete a page during its load, but not again and again. */
  private static final int MAX_ABSENT_PAGE_RETRIES = 3;

  private final Owner owner;
  private final Router router;
  private final ListedKey listing;
  private final HandoffEvent takeoverEvent;
  private final long nonce;
  private final PastRounds pastRounds;
  private String headEtag;
  private long headPutCount;
  private List<Call> blockedCalls = new ArrayList<>(0);
  private List<Offer> unacknowledgedOffers = new ArrayList<>(0);
  private List<Runnable> reloadCallbacks = new ArrayList<>(0);
  private boolean reloading;
  private int loadingCallCount;
  private long lastUseNanos;
  private long requestCount;
  private long loadNanos;
  private long executeNanos;
  private long commitNanos;

  final long keyHash;

  /** The chain of {@link HeldKeyIndex}, which sets it. */
  @Nullable HeldKey nextInBucket;

  /** The log that the key goes to, or 0 if no release is requested. Set by the handoff sender. */
  long successorLogId;

  /** The checkpointer's bookkeeping: running, logged bytes, and when the next is due. */
  boolean checkpointing;

  long logBytes;

  @Nullable Long checkpointDueNanos;

  /** The key's position in the timer queue, or 0 if it has none. Set by that queue. */
  long queuedDueMillis;

  @SuppressWarnings("NullAway.Init") // The log runs the callback after a later commit.
  HeldKey(Owner owner, StoredHead stored, KeyState state, HandoffEvent takeoverEvent) {
    this.owner = owner;
    this.takeoverEvent = takeoverEvent;
    router = owner.context.router();
    Head head = stored.head();
    nonce = head.getNonce();
    pastRounds = PastRounds.fromHead(head);
    headEtag = stored.etag();
    headPutCount = head.getPutCount();
    lastUseNanos = owner.getNanos();
    listing = owner.log.acquireKey(head.getKey(), head.getRound(), state, this::onAcquireSaved);
    keyHash = listing.getKeyHash();
  }

  String getKey() {
    return listing.getKey();
  }

  long getRound() {
    return listing.getRound();
  }

  ListedKey getListing() {
    return listing;
  }

  long getRequestCount() {
    return requestCount;
  }

  long getLastUseNanos() {
    return lastUseNanos;
  }

  /** Reads the cache lines of this object that a request uses. */
  int prefetchFields() {
    return (int) (keyHash + logBytes) + (nextInBucket == null ? 0 : 1);
  }

  String getHeadEtag() {
    return headEtag;
  }

  /** Returns the stored head with {@code snapshot} in place of its own. */
  Head.Builder createHead(Snapshot snapshot) {
    return pastRounds
        .addToHead(Head.newBuilder())
        .setKey(getKey())
        .setRound(getRound())
        .setLogId(owner.getLogId())
        .setNonce(nonce)
        .setPutCount(headPutCount)
        .setSnapshot(snapshot);
  }

  void onHeadReplaced(Head head, String etag) {
    headPutCount = head.getPutCount();
    headEtag = etag;
  }

  /** Tells the custodian of an earlier round, as soon as this round's acquire is saved. */
  void acknowledgeOffer(Offer offer) {
    if (listing.isAcquireSaved()) {
      owner.offers.sendAcknowledgement(offer, getRound());
    } else {
      unacknowledgedOffers.add(offer);
    }
  }

  private void onAcquireSaved() {
    owner.custody.onAcquired(getKey(), getRound());
    unacknowledgedOffers.forEach(this::acknowledgeOffer);
    unacknowledgedOffers = new ArrayList<>(0);
  }

  void execute(Call call) {
    KeyState state = listing.getState();
    if (!listing.isServing() || state == null) {
      blockedCalls.add(call);
      reloadState();
      return;
    }
    if (call.request.getKind() == Request.Kind.KIND_EXPLAIN) {
      complete(new Completed(explainKey(state), null), call, owner.getNanos());
      return;
    }
    if (call.isWrite() && owner.checkpointer.isLogFull(state)) {
      router.completeCall(call, Refusals.LOG_FULL);
      return;
    }
    PagePins pins = call.pins != null ? call.pins : new PagePins();
    long startNanos = owner.getNanos();
    Outcome outcome =
        owner.context.runner().runRequest(getKey(), getRound(), state, call.request, pins);
    lastUseNanos = owner.getNanos();
    executeNanos += lastUseNanos - startNanos;
    if (outcome instanceof Completed completed) {
      requestCount++;
      call.pins = null;
      complete(completed, call, lastUseNanos);
    } else {
      call.pins = pins;
      if (!call.isWrite() && findConfirmation(call) == null) {
        call.confirmation = new EarlyConfirmation(listing, owner.log);
      }
      loadPages(state, pins, failure -> resumeCall(call, failure));
    }
  }

  /** Logs the outcome's write, if any, and holds back its answer and effects (rules 1 and 7). */
  void complete(Completed outcome, @Nullable Call call, long nowNanos) {
    Response response = restoreFirstRound(outcome.response());
    Status status = response.getStatus();
    Runnable afterSave = outcome.afterSave();
    Runnable answer =
        () -> {
          commitNanos += Math.max(0, owner.context.scheduler().getEventNanos() - nowNanos);
          if (call != null) {
            router.completeCall(call, response);
          }
          if (afterSave != null) {
            afterSave.run();
          }
        };
    if (call != null && (status == Status.STATUS_SAVED || status == Status.STATUS_DUPLICATE)) {
      call.unresolvedCount++;
    }
    if (status == Status.STATUS_SAVED) {
      owner.log.appendWrite(listing, answer);
      owner.timers.updateKey(this);
      owner.checkpointer.onWrite(this, nowNanos);
    } else if (status == Status.STATUS_DUPLICATE) {
      listing.whenSaved(response.getVersion(), answer);
    } else if (status == Status.STATUS_UNAVAILABLE) {
      answer.run();
    } else if (call != null && !router.tryRetainResult(call, response)) {
      router.completeCall(call, Refusals.OVERLOADED);
    } else {
      long version = listing.getVersion();
      Runnable onOpen = () -> listing.whenSaved(version, answer);
      EarlyConfirmation confirmation = findConfirmation(call);
      if (confirmation != null) {
        confirmation.whenConfirmed(onOpen);
      } else {
        owner.log.confirmOpen(onOpen);
      }
    }
  }

  /** A confirmation says nothing about another round, which a rerouted call may have reached. */
  private @Nullable EarlyConfirmation findConfirmation(@Nullable Call call) {
    EarlyConfirmation confirmation = call == null ? null : call.confirmation;
    return confirmation != null && confirmation.isFor(listing) ? confirmation : null;
  }

  /** A duplicate repeats the first answer, which an earlier round may have given. */
  private Response restoreFirstRound(Response response) {
    if (response.getStatus() != Status.STATUS_DUPLICATE) {
      return response;
    }
    long firstRound = pastRounds.findRound(response.getVersion(), getRound());
    return firstRound == getRound() ? response : response.toBuilder().setRound(firstRound).build();
  }

  /** Loads the pages that a run has missed; {@code callback} gets the failure, if there is one. */
  void loadPages(KeyState state, PagePins pins, Consumer<KeyState.@Nullable PageFailure> callback) {
    long startNanos = owner.getNanos();
    loadingCallCount++;
    state.loadPages(
        pins,
        result -> {
          if (!owner.isActive()) {
            return;
          }
          loadingCallCount--;
          loadNanos += owner.getNanos() - startNanos;
          if (result instanceof KeyState.PageFailure failure) {
            // A successor may have deleted the page, in which case this replica is fenced.
            owner.log.confirmOpen(() -> callback.accept(failure));
          } else {
            callback.accept(null);
          }
        });
  }

  private void resumeCall(Call call, KeyState.@Nullable PageFailure failure) {
    if (failure == null
        || !listing.isServing()
        || (failure.absent() && call.absentPageCount++ < MAX_ABSENT_PAGE_RETRIES)) {
      router.route(call);
    } else {
      router.completeCall(call, owner.reportCorruption(failure.reason()));
    }
  }

  /** Frees the state's memory if the head holds all of it and nothing uses it. */
  boolean tryUnloadState() {
    boolean unused =
        listing.isCheckpointed() && !checkpointing && successorLogId == 0 && loadingCallCount == 0;
    if (unused) {
      listing.replaceState(null);
    }
    return unused;
  }

  /**
   * Starts a reload, and runs {@code onDone} in the event that ends it. Any later, the state could
   * be unloaded again. The round must be serving.
   */
  void reloadState(Runnable onDone) {
    reloadCallbacks.add(onDone);
    reloadState();
  }

  /** Reads an unloaded state back from the head, then runs the blocked calls. */
  private void reloadState() {
    if (reloading || !listing.isServing() || refuseIfMemoryFull()) {
      return;
    }
    reloading = true;
    String headName = ObjectNames.getHeadName(getKey());
    owner.takeoverStore.get(
        GetRequest.of(headName),
        result -> {
          reloading = false;
          if (listing.isServing() && !refuseIfMemoryFull()) {
            openReloadedHead(headName, result);
          }
          List<Runnable> callbacks = reloadCallbacks;
          reloadCallbacks = new ArrayList<>(0);
          callbacks.forEach(Runnable::run);
        });
  }

  /** Returns whether the blocked calls were refused. A reload for a timer is never refused. */
  private boolean refuseIfMemoryFull() {
    boolean isRefused = reloadCallbacks.isEmpty() && owner.checkpointer.isMemoryFull();
    if (isRefused) {
      unblockCalls(call -> router.refuseCall(call, Refusals.MEMORY_FULL));
    }
    return isRefused;
  }

  private void openReloadedHead(String headName, GetResult result) {
    try {
      if (!(result instanceof Found found) || !found.etag().equals(headEtag)) {
        throw new CorruptObjectException(headName, "changed during its round");
      }
      listing.replaceState(
          StoredHead.decode(getKey(), found).replayDeltas(owner.context.stateStore(), List.of()));
      lastUseNanos = owner.getNanos();
      owner.checkpointer.onStateLoaded(this);
      unblockCalls(router::route);
    } catch (CorruptObjectException e) {
      owner.log.confirmOpen(() -> failBlockedCalls(String.valueOf(e.getMessage())));
    }
  }

  private void failBlockedCalls(String reason) {
    if (listing.isServing()) {
      Response response = owner.reportCorruption(reason);
      unblockCalls(call -> router.completeCall(call, response));
    }
  }

  void unblockCalls(Consumer<Call> callHandler) {
    List<Call> calls = blockedCalls;
    blockedCalls = new ArrayList<>(0);
    calls.forEach(callHandler);
  }

  private Response explainKey(KeyState state) {
    KeyDiagnostics.Builder diagnostics =
        createDiagnostics(owner, getKey())
            .setHolder(owner.getName())
            .setQueueDepth(listing.getWaiterCount() + loadingCallCount)
            .setStateBytes(state.getStateBytes())
            .setLogBytes(state.getLogBytes())
            .setRequestCount(requestCount)
            .setLoadNanos(loadNanos)
            .setExecuteNanos(executeNanos)
            .setCommitNanos(commitNanos)
            .addHandoffs(takeoverEvent);
    return encodeDiagnostics(diagnostics, getRound(), state.getVersion());
  }

  static KeyDiagnostics.Builder createDiagnostics(Owner owner, String key) {
    Member preferred = owner.getView().getPlacement().findPreferredOwner(Text.computeHash(key));
    return KeyDiagnostics.newBuilder().setPreferredOwner(preferred == null ? "" : preferred.name());
  }

  static Response encodeDiagnostics(KeyDiagnostics.Builder diagnostics, long round, long version) {
    return Response.newBuilder()
        .setStatus(Status.STATUS_READ)
        .setRound(round)
        .setVersion(version)
        .setResult(diagnostics.build().toByteString())
        .build();
  }
}
