package io.orgledger.internal.head;

import static io.orgledger.internal.base.Invariants.checkInvariant;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.IdleMark;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreClient.PendingSwap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The only code that puts a head. Each put is conditional on the head that it replaces, and raises
 * its put count (safety rule 11). A callback gets the new head, or null if another put replaced the
 * old one; in that case the new head may have landed first.
 */
public final class HeadStore {
  private final StoreClient store;
  private final RandomGenerator random;

  public HeadStore(StoreClient store, RandomGenerator random) {
    this.store = store;
    this.random = random;
  }

  /**
   * Prepares the round after {@code ended}, or {@code minRound} if that is higher, for {@code
   * logId}. It starts from the final state of {@code ended} (rule 3).
   */
  public NextRound prepareRound(EndedRound ended, KeyState finalState, long logId, long minRound) {
    Head previous = ended.getHead();
    checkInvariant(
        finalState.getVersion() == ended.getLastVersion(),
        "rule 3: key=%s round=%d ended at version %d, but the carried state has version %d",
        previous.getKey(),
        previous.getRound(),
        ended.getLastVersion(),
        finalState.getVersion());
    Head head =
        PastRounds.afterRound(previous, finalState.getVersion())
            .addToHead(Head.newBuilder())
            .setKey(previous.getKey())
            .setRound(Math.max(minRound, previous.getRound() + 1))
            .setLogId(logId)
            .setHasMarker(previous.getHasMarker())
            .setIdsHaveRounds(store.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_3))
            .setPrecedesRelease(ended.precedesRelease())
            .setChanges(ended.isListed() ? ByteString.EMPTY : previous.getChanges())
            .setNonce(random.nextLong())
            .setPutCount(previous.getPutCount() + 1)
            .build();
    return new NextRound(head, ended, finalState);
  }

  /**
   * Starts {@code next} with {@code state}, whose writes at that round the put saves (rule 22).
   *
   * @param onDeleted runs in place of {@code callback} if the head is absent, which leaves the
   *     put's outcome unknown (rule 10)
   */
  public PendingSwap startRound(
      NextRound next,
      KeyState state,
      long hedgeDelayNanos,
      Consumer<@Nullable StoredHead> callback,
      Runnable onDeleted) {
    int newWriteCount = Math.toIntExact(state.getVersion() - next.startVersion);
    checkInvariant(
        newWriteCount == 0 || next.allowsWrites(state),
        "rule 22: key=%s round=%d: its head has %d new writes, but no log lists their due time",
        next.getKey(),
        next.getRound(),
        newWriteCount);
    Head head =
        next.head.toBuilder()
            .setNewWriteCount(newWriteCount)
            .setSnapshot(state.encodeSnapshot())
            .build();
    return swapHead(
        head,
        next.previousEtag,
        hedgeDelayNanos,
        result -> {
          if (isAbsent(result)) {
            onDeleted.run();
          } else {
            callback.accept(toStoredHead(head, result));
          }
        });
  }

  /**
   * Puts {@code unlisted}, a first head of this log, again with the change records that {@code
   * packer} returns, and with the time that it gives {@code state} (safety rule 49).
   */
  public void replaceChanges(
      StoredHead unlisted,
      KeyState state,
      Function<Head, ByteString> packer,
      Consumer<@Nullable StoredHead> callback) {
    Head.Builder head =
        unlisted.head().toBuilder()
            .clearNewWriteCount()
            .setNonce(random.nextLong())
            .setPutCount(unlisted.head().getPutCount() + 1);
    head.setChanges(packer.apply(head.build())).setSnapshot(state.encodeSnapshot());
    putHead(head.build(), unlisted.etag(), 0, callback);
  }

  /**
   * Starts a round of no log after {@code ended}, with its {@code finalState}.
   *
   * @param mark null for a vacant key; otherwise its entry must be saved (safety rule 40)
   * @param nowSeconds an epoch time by which the state's request ids were saved
   */
  public void startRoundWithoutLog(
      EndedRound ended,
      KeyState finalState,
      @Nullable IdleMark mark,
      long nowSeconds,
      Consumer<@Nullable StoredHead> callback) {
    long dueMillis = finalState.getNextDueMillis();
    long wakeMillis = mark == null ? 0 : mark.getWakeMillis();
    checkInvariant(
        !finalState.isErasurePending()
            && (dueMillis == 0 || (wakeMillis != 0 && wakeMillis <= dueMillis)),
        "rule 40: key=%s has an erasure, or the due time %d, but its entry has the time %d",
        ended.getKey(),
        dueMillis,
        wakeMillis);
    Head.Builder head =
        prepareRound(ended, finalState, /* logId= */ 0, /* minRound= */ 0).head.toBuilder();
    Snapshot.Builder snapshot = finalState.encodeSnapshot().toBuilder();
    if (mark != null) {
      head.setIdle(mark);
      if (snapshot.getBuffer().hasIds() && snapshot.getIdBufferStartSeconds() == 0) {
        // Otherwise the key's next checkpoint would only record this time, and need another wake.
        snapshot.setIdBufferStartSeconds(nowSeconds);
      }
    }
    putHead(head.setSnapshot(snapshot).build(), ended.getEtag(), 0, callback);
  }

  /** Returns whether {@link #ensureMarker} must precede the round after {@code ended} (rule 8). */
  public boolean needsMarker(EndedRound ended) {
    return ended.mayLackMarker() && CreationMarkers.isEnabled(store);
  }

  /** Passes on {@code ended} with a stored marker, which all later heads of its key record. */
  public void ensureMarker(
      EndedRound ended, BooleanSupplier isNeeded, Consumer<EndedRound> callback) {
    CreationMarkers.ensureMarker(
        store.createScopedClient(isNeeded),
        ended.getKey(),
        () -> callback.accept(ended.withMarker()));
  }

  /** Puts the marker of {@code first}, the head that has created its key. False below level 3. */
  public boolean tryPutMarker(StoredHead first, long hedgeDelayNanos, Runnable onStored) {
    if (!CreationMarkers.isEnabled(store)) {
      return false;
    }
    CreationMarkers.putMarker(store, first.head().getKey(), hedgeDelayNanos, onStored);
    return true;
  }

  /**
   * Replaces the snapshot of {@code current} by one whose writes are saved (rule 6).
   *
   * @param onDeleted runs in place of {@code callback} if the head is absent, and gets the action
   *     that repeats the same put
   */
  public PendingSwap saveCheckpoint(
      HeadMetadata current,
      Snapshot snapshot,
      Consumer<@Nullable StoredHead> callback,
      Consumer<Supplier<PendingSwap>> onDeleted) {
    Head head = current.createHead(snapshot);
    return putCheckpoint(
        head.toBuilder().setPutCount(head.getPutCount() + 1).build(),
        current.getEtag(),
        callback,
        onDeleted);
  }

  /**
   * Like {@link #saveCheckpoint}, but reserves the next round for {@code successorLogId} (rule 33).
   * The holder may put no further head in its round.
   */
  public PendingSwap reserveRound(
      HeadMetadata current,
      Snapshot snapshot,
      long successorLogId,
      long token,
      Consumer<@Nullable StoredHead> callback,
      Consumer<Supplier<PendingSwap>> onDeleted) {
    Head head = current.createHead(snapshot);
    Head reserved =
        head.toBuilder()
            .setRound(head.getRound() + 1)
            .setLogId(successorLogId)
            .setPredecessorLogId(head.getLogId())
            .setNonce(token)
            .setPutCount(head.getPutCount() + 1)
            .build();
    return putCheckpoint(reserved, current.getEtag(), callback, onDeleted);
  }

  private PendingSwap putCheckpoint(
      Head head,
      String previousEtag,
      Consumer<@Nullable StoredHead> callback,
      Consumer<Supplier<PendingSwap>> onDeleted) {
    return putCheckpoint(head, encodeHead(head), previousEtag, callback, onDeleted);
  }

  /** A repetition has the same {@code body}, by which it recognizes an earlier put of its own. */
  private PendingSwap putCheckpoint(
      Head head,
      ByteString body,
      String previousEtag,
      Consumer<@Nullable StoredHead> callback,
      Consumer<Supplier<PendingSwap>> onDeleted) {
    return store.compareAndSwap(
        ObjectNames.getHeadName(head.getKey()),
        body,
        previousEtag,
        0,
        result -> {
          if (isAbsent(result)) {
            onDeleted.accept(() -> putCheckpoint(head, body, previousEtag, callback, onDeleted));
          } else {
            callback.accept(toStoredHead(head, result));
          }
        });
  }

  /**
   * Replaces an absent or vacant key. The new head names no log, so its round has ended.
   *
   * @param wakeMillis the time of the key's first work, for which its due marker is stored, or 0
   */
  public void importKey(
      EndedRound ended,
      long minRound,
      Snapshot snapshot,
      long wakeMillis,
      Consumer<@Nullable StoredHead> callback) {
    Head previous = ended.getHead();
    Head.Builder head =
        Head.newBuilder()
            .setKey(previous.getKey())
            .setRound(Math.max(minRound, ended.getRound() + 1))
            .setHasMarker(previous.getHasMarker())
            .setNonce(random.nextLong())
            .setPutCount(previous.getPutCount() + 1)
            .setSnapshot(snapshot);

    if (store.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_3)) {
      head.setIdle(createUnindexedMark(head, wakeMillis));
    }
    putHead(head.build(), ended.getEtag(), 0, callback);
  }

  /**
   * Replaces a standby's head {@code previous}, or creates it, with the key, round, nonce, marker
   * flag and snapshot of {@code next}. The key is idle, like an imported one.
   *
   * @param source the head that the snapshot descends from, in either cluster
   */
  public void replicateKey(
      @Nullable StoredHead previous,
      Head source,
      Head.Builder next,
      long wakeMillis,
      Consumer<@Nullable StoredHead> callback) {
    checkInvariant(
        previous == null
            || (previous.head().getIsReplicated()
                && previous.getBaseVersion() <= next.getSnapshot().getBuffer().getLastVersion()),
        "rule 54: key=%s has had a holder, or has a later version",
        next.getKey());
    PastRounds.afterRound(source, next.getSnapshot().getBuffer().getLastVersion())
        .addToHead(next)
        .setIsReplicated(true)
        .setIdsHaveRounds(true)
        .setPutCount(previous == null ? 1 : previous.head().getPutCount() + 1)
        .setIdle(createUnindexedMark(next, wakeMillis));
    putHead(next.build(), previous == null ? null : previous.etag(), 0, callback);
  }

  /** Returns the mark of a key whose due marker stands for its entry in the due index. */
  private static IdleMark createUnindexedMark(Head.Builder head, long wakeMillis) {
    return IdleMark.newBuilder()
        .setWakeMillis(wakeMillis)
        .setEntryRound(head.getRound() - 1)
        .setDelayStartMillis(head.getSnapshot().getBuffer().getDelayStartMillis())
        .build();
  }

  private PendingSwap putHead(
      Head head,
      @Nullable String previousEtag,
      long hedgeDelayNanos,
      Consumer<@Nullable StoredHead> callback) {
    return swapHead(
        head, previousEtag, hedgeDelayNanos, result -> callback.accept(toStoredHead(head, result)));
  }

  private PendingSwap swapHead(
      Head head,
      @Nullable String previousEtag,
      long hedgeDelayNanos,
      Consumer<StoreClient.SwapResult> callback) {
    return store.compareAndSwap(
        ObjectNames.getHeadName(head.getKey()),
        encodeHead(head),
        previousEtag,
        hedgeDelayNanos,
        callback);
  }

  private ByteString encodeHead(Head head) {
    return ObjectFormat.HEAD.encode(head, store.getFeatureLevel());
  }

  private static boolean isAbsent(StoreClient.SwapResult result) {
    return result instanceof StoreClient.Superseded superseded && superseded.current() == null;
  }

  private static @Nullable StoredHead toStoredHead(Head head, StoreClient.SwapResult result) {
    return result instanceof StoreClient.Swapped swapped
        ? new StoredHead(head, swapped.etag())
        : null;
  }
}
