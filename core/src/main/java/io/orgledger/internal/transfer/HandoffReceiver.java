package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.key.KeyTable;
import io.orgledger.internal.log.LogWriter;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.Proposal;
import io.orgledger.internal.proto.ReservingGrant;
import io.orgledger.internal.proto.WarmHint;
import io.orgledger.internal.routing.PeerOutbox;
import io.orgledger.internal.state.StateStore;
import io.orgledger.internal.store.FeatureLevel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The successor's side of a planned handoff. It warms its cache for a batch of proposed keys while
 * the holder still serves them, and then grants them. Each grant reserves a permit, so no released
 * key waits for its head put.
 */
final class HandoffReceiver {
  /** Beyond this, proposals are dropped; their holders repeat them. */
  static final int MAX_QUEUED_KEY_COUNT = 8192;

  private static final long GRANT_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private final Scheduler scheduler;
  private final TransferScheduler transfers;
  private final LocalPlacement placement;
  private final KeyTable keys;
  private final StateStore stateStore;
  private final PeerOutbox outbox;
  private final LogWriter log;
  private final ReservationTokens tokens;
  private final Supplier<FeatureLevel> featureLevel;
  private final Consumer<String> onKeyGranted;
  private final Map<String, Batch> queuedBatchesByKey = new HashMap<>();
  private final Map<String, Batch> grantedBatchesByKey = new HashMap<>();

  private boolean hasGrantedKey;
  private boolean isFirstBatch = true;

  private static final class Batch {
    final long holderLogId;
    final boolean draining;
    final Map<String, WarmHint> hintsByKey = new LinkedHashMap<>();

    Batch(long holderLogId, boolean draining) {
      this.holderLogId = holderLogId;
      this.draining = draining;
    }
  }

  HandoffReceiver(
      Scheduler scheduler,
      TransferScheduler transfers,
      LocalPlacement placement,
      KeyTable keys,
      StateStore stateStore,
      PeerOutbox outbox,
      LogWriter log,
      ReservationTokens tokens,
      Supplier<FeatureLevel> featureLevel,
      Consumer<String> onKeyGranted) {
    this.scheduler = scheduler;
    this.transfers = transfers;
    this.placement = placement;
    this.keys = keys;
    this.stateStore = stateStore;
    this.outbox = outbox;
    this.log = log;
    this.tokens = tokens;
    this.featureLevel = featureLevel;
    this.onKeyGranted = onKeyGranted;
  }

  /** Returns whether a proposed key is waiting, or has been granted since the previous call. */
  boolean pollActivity() {
    boolean isActive = hasGrantedKey || !queuedBatchesByKey.isEmpty();
    hasGrantedKey = false;
    return isActive;
  }

  void receiveProposal(long holderLogId, Proposal proposal) {
    Batch batch = new Batch(holderLogId, proposal.hasDeadlineMillis());
    int keyCount = Math.min(proposal.getKeysCount(), proposal.getWarmHintsCount());
    for (int index = 0; index < keyCount; index++) {
      String key = proposal.getKeys(index);
      Batch queued = queuedBatchesByKey.get(key);
      boolean isNew =
          queued == null
              ? queuedBatchesByKey.size() < MAX_QUEUED_KEY_COUNT
              : queued.holderLogId != holderLogId || queued.draining != batch.draining;
      if (isNew && isAcceptable(key, batch)) {
        batch.hintsByKey.put(key, proposal.getWarmHints(index));
        queuedBatchesByKey.put(key, batch);
      }
    }
    if (batch.hintsByKey.isEmpty()) {
      return;
    }
    if (batch.hintsByKey.keySet().stream().anyMatch(this::isPinnedHere)) {
      transfers.submitWithDeadline(0, () -> grantBatch(batch));
    } else if (batch.draining) {
      long delayNanos =
          MILLISECONDS.toNanos(
              Math.max(0, Math.min(Integer.MAX_VALUE, proposal.getDeadlineMillis())));
      transfers.submitWithDeadline(delayNanos, () -> grantBatch(batch));
    } else if (proposal.getIsOverloaded()) {
      transfers.submitForRelief(() -> grantBatch(batch));
    } else {
      transfers.submitInBackground(() -> grantBatch(batch));
    }
  }

  private boolean isPinnedHere(String key) {
    return placement.isPinnedTo(placement.getLogId(), Text.computeHash(key));
  }

  /** Both views must agree, or the key would bounce; a draining holder cannot wait for that. */
  private boolean isAcceptable(String key, Batch batch) {
    return !placement.isDraining()
        && placement.getView().isLive(batch.holderLogId)
        && keys.admitsKey(/* isUrgent= */ batch.draining)
        && keys.findKey(key) == null
        && !grantedBatchesByKey.containsKey(key)
        && (batch.draining || placement.isTarget(key));
  }

  /** Sends the grants in one message, once the cache is warm for all their keys. */
  private int grantBatch(Batch batch) {
    if (isFirstBatch && placement.isJoining(placement.getLogId())) {
      transfers.beginSlowStart();
    }
    isFirstBatch = false;
    batch
        .hintsByKey
        .keySet()
        .removeIf(key -> !queuedBatchesByKey.remove(key, batch) || !isAcceptable(key, batch));
    List<String> grantedKeys = List.copyOf(batch.hintsByKey.keySet());
    List<String> warmKeys = new ArrayList<>();
    batch.hintsByKey.forEach(
        (key, hint) -> {
          hasGrantedKey = true;
          onKeyGranted.accept(key);
          grantedBatchesByKey.put(key, batch);
          transfers.reservePermit();
          stateStore.warmCache(
              key,
              hint,
              () -> {
                warmKeys.add(key);
                if (warmKeys.size() == grantedKeys.size()) {
                  scheduler.execute(() -> sendGrants(batch, grantedKeys));
                }
              });
        });
    scheduler.schedule(
        GRANT_TIMEOUT_NANOS, () -> grantedKeys.forEach(key -> cancelGrant(key, batch)));
    return grantedKeys.size();
  }

  private void sendGrants(Batch batch, List<String> grantedKeys) {
    if (!placement.isDraining()) {
      grantedKeys.forEach(key -> sendGrant(batch.holderLogId, key));
    }
  }

  private void sendGrant(long holderLogId, String key) {
    OwnershipMessage.Builder message = outbox.getMessage(holderLogId, key.length());
    if (featureLevel.get().isAtLeast(FeatureLevel.LEVEL_3)) {
      message.addReservingGrants(
          ReservingGrant.newBuilder()
              .setKey(key)
              .setToken(tokens.issueToken(key))
              .setIsZonal(log.isOnZonalStream()));
    } else {
      message.addGrants(key);
    }
  }

  /** Frees the permit of the key's grant for its takeover. */
  void onKeyOffered(String key) {
    queuedBatchesByKey.remove(key);
    Batch batch = grantedBatchesByKey.get(key);
    if (batch != null) {
      cancelGrant(key, batch);
    }
  }

  private void cancelGrant(String key, Batch batch) {
    if (grantedBatchesByKey.remove(key, batch)) {
      transfers.cancelReservation();
    }
  }
}
