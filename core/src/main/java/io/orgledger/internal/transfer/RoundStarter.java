package io.orgledger.internal.transfer;

import static io.orgledger.internal.base.Invariants.checkInvariant;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.due.DueIndex;
import io.orgledger.internal.head.EndedRound;
import io.orgledger.internal.head.EndedRound.Cause;
import io.orgledger.internal.head.HeadStore;
import io.orgledger.internal.head.NextRound;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.key.HeadWriter;
import io.orgledger.internal.key.HeldKey;
import io.orgledger.internal.key.KeyTable;
import io.orgledger.internal.log.LogKeyEntry;
import io.orgledger.internal.log.LogWriter;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.HandoffEvent;
import io.orgledger.internal.proto.IdleMark;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.StateStore;
import io.orgledger.internal.state.StateStore.ReplayCallback;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.HedgePolicy;
import io.orgledger.internal.store.StoreClient;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The end of a takeover: puts the head of the next round, and adds its key to the table. */
final class RoundStarter {
  /** After a crash only a put that seems lost is hedged, since the store is at its busiest. */
  private static final int CRASH_HEDGE_FACTOR = 5;

  private final Scheduler scheduler;
  private final LocalPlacement placement;
  private final LogWriter log;
  private final HeadStore heads;
  private final StateStore stateStore;
  private final KeyTable keys;
  private final ReleasedRounds releasedRounds;
  private final ReservationTokens tokens;
  private final LongSupplier firstRound;
  private final HedgePolicy hedging;
  private final Metrics.Counter conflictCount;
  private final Metrics.Counter reservedRoundCount;

  /** One head put. */
  final class Attempt {
    private final Cause cause;
    private final long previousLogId;
    private final @Nullable IdleMark idleMark;
    private final long takeoverStartNanos;
    private StoreClient.@Nullable PendingSwap swap;
    private final long startNanos = scheduler.getNanos();
    private long hedgeDelayNanos;
    private boolean mayHedge;
    private boolean hasWaitingCall;
    private boolean hedgedImmediately;
    private boolean needsUrgentCommit;

    private Attempt(
        Cause cause, long previousLogId, @Nullable IdleMark idleMark, long takeoverStartNanos) {
      this.cause = cause;
      this.previousLogId = previousLogId;
      this.idleMark = idleMark;
      this.takeoverStartNanos = takeoverStartNanos;
    }

    /** Few puts of a handoff have a waiting call. The others are hedged only if they seem lost. */
    private boolean isHedgeUseful() {
      return cause != Cause.RELEASED
          || hasWaitingCall
          || scheduler.getNanos() - startNanos >= 2 * hedgeDelayNanos;
    }

    /** Should the put still land, its takeover releases the round (safety rule 4). */
    void abandonPut() {
      if (swap != null) {
        swap.abandon();
        hedging.finishPut(scheduler.getNanos() - startNanos);
      }
    }

    /**
     * A call that has waited for a seal is among the slowest of a failover, so its put is sent
     * twice. After the loss of several logs that would cost more CPU than it saves time.
     */
    void onCallWaitedForSeal() {
      if (swap != null
          && mayHedge
          && hedgeDelayNanos > 0
          && !hedging.isCongested()
          && cause == Cause.SEALED
          && placement.getView().getSealedLogIds().size() == 1) {
        swap.sendAttempt();
      }
    }

    /**
     * A call that meets a handoff has waited for the release, so its further puts are hedged at
     * once.
     *
     * @param needsCommit whether the call also waits for a request of the log after this put
     */
    void onCallWaiting(boolean needsCommit) {
      hasWaitingCall = true;
      if (swap != null
          && mayHedge
          && cause == Cause.RELEASED
          && !hedgedImmediately
          && hedging.tryHedgeImmediately(scheduler.getNanos())) {
        hedgedImmediately = true;
        swap.sendAttempt();
      }
      if (hedgedImmediately && needsCommit && !needsUrgentCommit) {
        needsUrgentCommit = true;
        log.expectUrgentCommit();
      }
    }
  }

  RoundStarter(
      Scheduler scheduler,
      LocalPlacement placement,
      LogWriter log,
      HeadStore heads,
      StateStore stateStore,
      KeyTable keys,
      ReleasedRounds releasedRounds,
      ReservationTokens tokens,
      LongSupplier firstRound,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.placement = placement;
    this.log = log;
    this.heads = heads;
    this.stateStore = stateStore;
    this.keys = keys;
    this.releasedRounds = releasedRounds;
    this.tokens = tokens;
    this.firstRound = firstRound;
    hedging = new HedgePolicy(log.getSettings().hedgeFraction());
    reservedRoundCount = metrics.getCounter("reserved_rounds_total");
    conflictCount = metrics.getCounter("takeover_conflicts_total");
  }

  /** See {@link HeadStore#needsMarker}. */
  boolean needsMarker(EndedRound ended) {
    return heads.needsMarker(ended);
  }

  /** See {@link HeadStore#ensureMarker}. */
  void ensureMarker(EndedRound ended, BooleanSupplier isNeeded, Consumer<EndedRound> callback) {
    heads.ensureMarker(ended, isNeeded, callback);
  }

  /** Replays the records of {@code ended}, while this log is open and {@code isActive} holds. */
  void replayRecords(
      EndedRound ended,
      BooleanSupplier isActive,
      Consumer<KeyState> onReplayed,
      Consumer<String> onCorrupt) {
    ended.replayRecords(
        stateStore,
        new ReplayCallback(
            () -> log.getLifetime().isActive() && isActive.getAsBoolean(), onReplayed, onCorrupt));
  }

  /** Returns whether a round whose head and records have {@code sizeBytes} may start here. */
  boolean admitsRound(long sizeBytes) {
    return keys.admitsRound(sizeBytes);
  }

  /** Returns whether the heap fits a further key that a request waits for. */
  boolean admitsRequestedKey() {
    return keys.admitsKey(/* isUrgent= */ true);
  }

  /** Returns why a request may not start the round after {@code ended}, or null if it may. */
  @Nullable Response findRefusal(EndedRound ended, KeyState finalState) {
    // An import always leaves an entry, so a head without one is from the holder of a vacant key.
    // The due index is never refused at the key limit, since releases need it.
    return keys.findRoundRefusal(
        /* hadHolder= */ ended.getLogId() != 0
            || ended.getCause() == Cause.IDLE
            || DueIndex.isIndexKey(ended.getKey())
            || (ended.getRound() > 0 && finalState.getStateBytes() == 0));
  }

  /** Prepares the round that this log holds after {@code ended}. */
  NextRound prepareRound(EndedRound ended, KeyState finalState) {
    long minRound =
        ended.getCause() == Cause.CREATED || ended.isReplicated() ? firstRound.getAsLong() : 0;
    return heads.prepareRound(ended, finalState, log.getLogId(), minRound);
  }

  HeadWriter.Writes createHeadWrites(NextRound next, KeyState state) {
    return keys.createHeadWrites(next, state);
  }

  boolean isLogOpen() {
    return log.getLifetime().isActive();
  }

  /** Gives {@code callback} the held key, or null if another put replaced the head first. */
  Attempt startRound(
      EndedRound ended,
      NextRound next,
      KeyState state,
      boolean isUrgent,
      long takeoverStartNanos,
      Consumer<@Nullable HeldKey> callback,
      Runnable onDeleted) {
    // The put ends a reserved round of this log that has not started (safety rule 36).
    tokens.destroyToken(ended.getKey());
    Attempt attempt =
        new Attempt(ended.getCause(), ended.getLogId(), ended.findIdleMark(), takeoverStartNanos);
    // Each attempt copies the head to direct memory, and a rejected one reads it back.
    attempt.mayHedge = state.getUnflushedHeadBytes() <= StateSettings.MAX_CARRIED_BYTES;
    attempt.hedgeDelayNanos =
        hedging.startPut() * (attempt.cause == Cause.SEALED ? CRASH_HEDGE_FACTOR : 1);
    attempt.swap =
        heads.startRound(
            next,
            state,
            isUrgent && attempt.mayHedge ? attempt.hedgeDelayNanos : 0,
            stored -> {
              hedging.finishPut(scheduler.getNanos() - attempt.startNanos);
              conflictCount.add(stored == null ? 1 : 0);
              callback.accept(
                  stored == null || log.getChanges().hasClosedTimes(stored.head())
                      ? null
                      : addKey(stored, rebaseState(stored, state), attempt));
            },
            onDeleted);
    attempt.swap.restrictHedges(attempt::isHedgeUseful);
    return attempt;
  }

  /**
   * Starts the round that {@code offer} has reserved for this log, without a head put (safety rule
   * 35). Returns null if it has no such round, or if its token is used or destroyed.
   */
  @Nullable HeldKey tryStartReservedRound(Offer offer) {
    StoredHead stored = new StoredHead(offer.getHead(), offer.getHeadEtag());
    if (!stored.isReserved()
        || stored.head().getLogId() != log.getLogId()
        || !admitsRound(offer.getSerializedSize())
        || !tokens.tryConsumeToken(offer.getKey(), stored.head().getNonce())) {
      return null;
    }
    KeyState state;
    try {
      state = stored.openState(stateStore, offer.getDeltasList());
    } catch (CorruptObjectException e) {
      // The takeover replays the same head and records, and reports the damage.
      return null;
    }
    reservedRoundCount.increment();
    return addKey(
        stored, state, new Attempt(Cause.RELEASED, offer.getLogId(), null, scheduler.getNanos()));
  }

  /**
   * Returns whether {@code stored}, the head of a key that is not held, is reserved for this log,
   * which has not started its round. If the log has dropped that round, the head is outdated.
   */
  boolean isUnstartedOwnRound(StoredHead stored) {
    LogKeyEntry released = releasedRounds.findListing(stored.head().getKey());
    return stored.isReserved()
        && stored.head().getLogId() == log.getLogId()
        && (released == null || released.getRound() != stored.head().getRound());
  }

  /** Returns {@code state} with the version of {@code stored} as its base version. */
  private KeyState rebaseState(StoredHead stored, KeyState state) {
    try {
      return stored.head().getNewWriteCount() == 0
          ? state
          : stored.openState(stateStore, List.of());
    } catch (CorruptObjectException e) {
      throw new IllegalStateException(
          "key=" + stored.head().getKey() + ": the head that this log has put is malformed", e);
    }
  }

  /** Starts the reads of the request ids that {@code write} needs if its id is in no buffer. */
  void preloadRequestIds(StoredHead stored, Request write) {
    Snapshot snapshot = stored.head().getSnapshot();
    if (snapshot.getIdRunsCount() == 0) {
      return;
    }
    Snapshot.Builder layout = snapshot.toBuilder();
    layout.getBufferBuilder().clearItems().clearIds();
    try {
      preloadRequestIds(stateStore.openState(stored.head().getKey(), layout.build()), write);
    } catch (CorruptObjectException e) {
      // The replay reports it.
    }
  }

  /** Starts the reads of the request ids that {@code write} needs, while the head is put. */
  void preloadRequestIds(KeyState finalState, Request write) {
    PagePins pins = new PagePins();
    try {
      finalState.findRequest(write, scheduler.getWallMillis(), pins);
    } catch (PageMissException e) {
      // The write joins this load, and reports any failure.
      finalState.loadPages(pins, unused -> {});
    }
  }

  private HeldKey addKey(StoredHead stored, KeyState state, Attempt attempt) {
    String key = stored.head().getKey();
    long round = stored.head().getRound();
    LogKeyEntry released = releasedRounds.findListing(key);
    long releasedRound = released == null ? 0 : released.getRound();
    checkInvariant(
        releasedRound < round,
        "rule 4: key=%s round=%d starts after this log has released round %d",
        key,
        round,
        releasedRound);
    Member previousHolder = placement.getView().findMember(attempt.previousLogId);
    HandoffEvent event =
        HandoffEvent.newBuilder()
            .setKey(key)
            .setRound(round)
            .setTimeMillis(scheduler.getWallMillis())
            .setCause(attempt.cause.name().toLowerCase(Locale.ROOT).intern())
            .setPreviousHolder(previousHolder == null ? "" : previousHolder.name())
            .setDurationNanos(scheduler.getNanos() - attempt.takeoverStartNanos)
            .build();
    HeldKey held = keys.addKey(stored, state, event);
    if (attempt.idleMark != null) {
      held.resumeFromIdle(attempt.idleMark);
    }
    if (attempt.cause == Cause.CREATED
        && heads.tryPutMarker(stored, attempt.hedgeDelayNanos, held::onMarkerStored)) {
      held.awaitMarker();
    }
    held.getListing().runAfterAcquire(() -> releasedRounds.onAcquired(key, round));
    if (attempt.needsUrgentCommit) {
      log.commitImmediately();
    }
    return held;
  }

  /** Lists and releases a round that names this log, but has never served (safety rule 4). */
  void releaseAbandonedRound(
      StoredHead stored, List<Delta> deltas, Runnable onSaved, Consumer<String> onCorrupt) {
    stored.replayDeltas(
        stateStore,
        deltas,
        new ReplayCallback(
            log.getLifetime()::isActive,
            state -> releaseWithOpenTimes(stored, state, onSaved),
            onCorrupt));
  }

  /** {@code onEnded} also runs if another put has replaced the head. */
  private void releaseWithOpenTimes(StoredHead stored, KeyState state, Runnable onEnded) {
    if (!log.getChanges().hasClosedTimes(stored.head())) {
      releasedRounds.releaseRound(stored.head(), state, onEnded);
      return;
    }
    heads.replaceChanges(
        stored,
        state,
        head -> log.getChanges().packHeadChanges(head, stored.etag(), state, List.of()),
        replaced -> {
          if (replaced == null) {
            onEnded.run();
          } else {
            releaseWithOpenTimes(replaced, state, onEnded);
          }
        });
  }
}
