package io.orgledger.internal.key;

import static io.orgledger.internal.base.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.orgledger.internal.due.DueIndex;
import io.orgledger.internal.head.HeadMetadata;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.key.HeldKeyState.Event;
import io.orgledger.internal.log.LogKeyEntry;
import io.orgledger.internal.proto.HandoffEvent;
import io.orgledger.internal.proto.IdleMark;
import io.orgledger.internal.proto.KeyDiagnostics;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.routing.Call;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.store.StoreClient.PendingSwap;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One key from its takeover until its round ends: its {@link HeldKeyState}, and what waits for a
 * change of that state. It calls no other component.
 */
public final class HeldKey {
  private final LogKeyEntry listing;
  private final HandoffEvent takeoverEvent;
  private HeldKeyState lifeCycleState = HeldKeyState.LOADED;
  private final HeadMetadata head;
  private List<Call> blockedCalls = new ArrayList<>(0);
  private List<Runnable> loadCallbacks = new ArrayList<>(0);
  private @Nullable Runnable deferredRelease;

  /** Null unless the put of the key's creation marker is running. */
  private @Nullable List<Runnable> markerCallbacks;

  /** Null unless the key was idle before this round. */
  private @Nullable IdleMark idleMark;

  private int pageLoadCount;
  private boolean isStatePinned;
  private long lastUseNanos;
  private long requestCount;
  private long loadNanos;
  private long executeNanos;
  private long commitNanos;

  final long keyHash;

  /** Whether the key is a partition of the due index, which is not visible to applications. */
  final boolean isIndexKey;

  /**
   * The answer to all requests of a partition once one has met a damaged page. A probe thus finds
   * the damage, and no key becomes idle with an entry that no query would reach.
   */
  @Nullable Response indexDamage;

  // The key is its own entry in four collections, since each map would cost a write a cache miss.

  /** The chain of {@link HeldKeyIndex}. */
  @Nullable HeldKey nextInBucket;

  /** For {@link Checkpointer}: the logged bytes, and when the next checkpoint is due. */
  long logBytes;

  @Nullable Long checkpointDueNanos;
  @Nullable PendingSwap headPut;
  boolean checkpointForced;
  boolean checkpointFailed;
  final long roundStartNanos;
  long idExpiryDueMillis = Long.MAX_VALUE;

  /** For {@link IdleKeySelector}: the version at which it last started a checkpoint. */
  long idleCheckpointVersion;

  /** For {@link LogBacklog}: the heap of the changes, and of carried writes that are due. */
  long overheadBytes;

  long unflushedHeadBytes;

  /** The carried writes that a load of the state will bring back. */
  long unloadedUnflushedHeadBytes;

  /** For {@link FairScheduler}: when the key is back within its share, and its waiting calls. */
  long busyUntilNanos;

  long waitStartNanos;
  @Nullable Deque<Call> waitingCalls;
  boolean lastRunLong;

  /** The position in {@link TimerQueue}, or 0 if the key has none. */
  long queuedDueMillis;

  /** The key's position among the timer queue's keys with a delay, or 0. */
  long watchedDelayStartMillis;

  HeldKey(LogKeyEntry listing, HeadMetadata head, HandoffEvent takeoverEvent, long nowNanos) {
    this.listing = listing;
    this.head = head;
    this.takeoverEvent = takeoverEvent;
    roundStartNanos = nowNanos;
    lastUseNanos = nowNanos;
    busyUntilNanos = nowNanos;
    keyHash = listing.getKeyHash();
    isIndexKey = DueIndex.isIndexKey(listing.getKey());
  }

  public String getKey() {
    return listing.getKey();
  }

  public long getRound() {
    return listing.getRound();
  }

  public LogKeyEntry getListing() {
    return listing;
  }

  public HeadMetadata getHead() {
    return head;
  }

  /** Continues the schedule of a key that was idle before this round. */
  public void resumeFromIdle(IdleMark mark) {
    idleMark = mark;
    if (mark.getIdExpiryMillis() != 0) {
      idExpiryDueMillis = Math.min(idExpiryDueMillis, mark.getIdExpiryMillis());
    }
  }

  /** Returns null unless the key was idle before this round. */
  public @Nullable IdleMark findIdleMark() {
    return idleMark;
  }

  public boolean isReleaseRequested() {
    return !allowsEvent(Event.REQUEST_RELEASE);
  }

  boolean allowsEvent(Event event) {
    return lifeCycleState.findNext(event) != null;
  }

  /** The only place that changes the state. */
  void applyEvent(Event event) {
    HeldKeyState next = lifeCycleState.findNext(event);
    checkInvariant(
        next != null,
        "key=%s round=%d: event %s in state %s",
        getKey(),
        getRound(),
        event,
        lifeCycleState);
    lifeCycleState = requireNonNull(next);
  }

  public boolean isCheckpointing() {
    return allowsEvent(Event.FINISH_CHECKPOINT);
  }

  void replaceHead(StoredHead stored) {
    head.recordCheckpoint(stored);
  }

  /** Defers all answers and effects of this new key until {@link #onMarkerStored} (rule 8). */
  public void awaitMarker() {
    markerCallbacks = new ArrayList<>(1);
  }

  public void onMarkerStored() {
    List<Runnable> callbacks = requireNonNull(markerCallbacks);
    markerCallbacks = null;
    head.recordMarker();
    callbacks.forEach(Runnable::run);
  }

  public void runAfterMarker(Runnable callback) {
    if (markerCallbacks == null) {
      callback.run();
    } else {
      markerCallbacks.add(callback);
    }
  }

  public boolean isAwaitingMarker() {
    return markerCallbacks != null;
  }

  /** Runs {@code commitRelease} as soon as no checkpoint is running. */
  void requestRelease(Runnable commitRelease) {
    applyEvent(Event.REQUEST_RELEASE);
    if (isCheckpointing()) {
      deferredRelease = commitRelease;
    } else {
      commitRelease.run();
    }
  }

  void finishCheckpoint() {
    applyEvent(Event.FINISH_CHECKPOINT);
    Runnable release = deferredRelease;
    deferredRelease = null;
    if (release != null) {
      release.run();
    }
  }

  /** Sets whether the state must stay loaded, for a step before the key becomes idle. */
  public void setStatePinned(boolean isPinned) {
    isStatePinned = isPinned;
  }

  /** Frees the state's memory if all of it is saved and nothing uses it. */
  boolean tryUnloadState() {
    KeyState state = listing.getState();
    boolean unused =
        allowsEvent(Event.UNLOAD)
            && listing.isSaved()
            && pageLoadCount == 0
            && !isStatePinned
            && state != null
            && !state.hasMerges()
            && !state.isErasurePending();
    if (unused) {
      applyEvent(Event.UNLOAD);
      listing.replaceState(null);
    }
    return unused;
  }

  void finishLoad(KeyState state, long nowNanos) {
    applyEvent(Event.FINISH_LOAD);
    listing.replaceState(state);
    lastUseNanos = nowNanos;
  }

  /** Keeps {@code call} until the state is loaded or the round has ended. */
  void blockCall(Call call) {
    blockedCalls.add(call);
  }

  List<Call> getBlockedCalls() {
    return blockedCalls;
  }

  List<Call> removeBlockedCalls() {
    List<Call> calls = blockedCalls;
    blockedCalls = new ArrayList<>(0);
    return calls;
  }

  /** Drops the blocked calls that match {@code filter}, and returns whether any remain. */
  boolean dropBlockedCalls(Predicate<Call> filter) {
    blockedCalls.removeIf(filter);
    return !blockedCalls.isEmpty();
  }

  void addLoadCallback(Runnable callback) {
    loadCallbacks.add(callback);
  }

  boolean hasLoadCallbacks() {
    return !loadCallbacks.isEmpty();
  }

  List<Runnable> removeLoadCallbacks() {
    List<Runnable> callbacks = loadCallbacks;
    loadCallbacks = new ArrayList<>(0);
    return callbacks;
  }

  void startPageLoad() {
    pageLoadCount++;
  }

  void finishPageLoad(long durationNanos) {
    pageLoadCount--;
    loadNanos += durationNanos;
  }

  void recordRun(long startNanos, long endNanos) {
    lastUseNanos = endNanos;
    executeNanos += endNanos - startNanos;
  }

  void countRequest() {
    requestCount++;
  }

  void recordCommitWait(long durationNanos) {
    commitNanos += durationNanos;
  }

  public long getRequestCount() {
    return requestCount;
  }

  /** Returns the mean rate since the start of the round. */
  public double getRequestsPerSecond(long nowNanos) {
    return 1e9 * requestCount / Math.max(1, nowNanos - roundStartNanos);
  }

  public long getLastUseNanos() {
    return lastUseNanos;
  }

  /** Reads the cache lines of this object that a request uses. */
  int touchFields() {
    return (int) (lastUseNanos + keyHash + watchedDelayStartMillis)
        + (nextInBucket == null ? 0 : 1)
        + (waitingCalls == null ? 0 : 1);
  }

  /** Returns the statistics of this round. */
  KeyDiagnostics.Builder createDiagnostics(KeyState state) {
    return KeyDiagnostics.newBuilder()
        .setQueueDepth(listing.getWaiterCount() + pageLoadCount)
        .setStateBytes(state.getStateBytes())
        .setLogBytes(state.getLogBytes())
        .setRequestCount(requestCount)
        .setLoadNanos(loadNanos)
        .setExecuteNanos(executeNanos)
        .setCommitNanos(commitNanos)
        .addHandoffs(takeoverEvent);
  }
}
