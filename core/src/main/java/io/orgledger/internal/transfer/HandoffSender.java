package io.orgledger.internal.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Backoff;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.key.HeldKey;
import io.orgledger.internal.key.KeyTable;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.Placement;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.proto.Proposal;
import io.orgledger.internal.proto.ReservingGrant;
import io.orgledger.internal.proto.WarmHint;
import io.orgledger.internal.routing.PeerOutbox;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.store.FeatureLevel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The holder's side of a planned handoff. It proposes the keys that its view places elsewhere, in
 * batches, and serves each until its successor grants it. Once the key's writes are saved, it ends
 * the round and sends the state, so the successor needs one head put and no read. For a successor
 * on a zonal stream, and for a large head, the holder makes that put while it still serves.
 */
final class HandoffSender {
  /**
   * A batch shares four messages, but its store requests reach the successor's core in bursts of
   * about a millisecond for each key, which its writes wait for.
   */
  static final int MAX_BATCH_KEY_COUNT = 8;

  /**
   * A drain waits for grants beyond this, which is half of a successor's queue. A dropped proposal
   * is repeated with a later deadline, so the keys of a large drain would all be due at its end.
   */
  private static final int MAX_PROPOSED_KEY_COUNT = HandoffReceiver.MAX_QUEUED_KEY_COUNT / 2;

  /**
   * A replica that is overloaded or has lowered its weight has no spare CPU to pace its moves by,
   * and slow passes through its event queue. It keeps this many keys proposed, and its successors
   * set the pace.
   */
  private static final int MAX_SHED_KEY_COUNT = 256;

  /** The successor queues proposals, so repeating one only covers its loss and differing views. */
  private static final Backoff PROPOSAL_NANOS = new Backoff(SECONDS.toNanos(1), SECONDS.toNanos(8));

  /** The first proposal of an assigned key can overtake the gossip that the successor needs. */
  private static final Backoff PINNED_PROPOSAL_NANOS =
      new Backoff(MILLISECONDS.toNanos(10), SECONDS.toNanos(1));

  private static final long CHECKPOINT_POLL_NANOS = MILLISECONDS.toNanos(10);
  private static final int MAX_CHECKPOINT_POLL_COUNT = 50;

  /** The rest of a drain's timeout is for lost messages, and successors that fail. */
  private static final double DRAIN_TIMEOUT_FRACTION = 0.7;

  /**
   * The put of such a head is slower than a regional commit, and its key is usually hot
   * (journal/decisions/ownership/reserved-rounds.md).
   */
  private static final int LARGE_HEAD_BYTES = 32 << 10;

  private final Scheduler scheduler;
  private final TransferScheduler transfers;
  private final LocalPlacement placement;
  private final KeyTable keys;
  private final ReleasedRounds releasedRounds;
  private final PeerOutbox outbox;
  private final Supplier<FeatureLevel> featureLevel;
  private final SaturationDetector saturation;
  private final Metrics.Counter releaseCount;
  private final Map<String, Move> moves = new LinkedHashMap<>();

  /** The moves to propose. Successors take turns, so that all of them work in parallel. */
  private final Map<Long, Set<Move>> waitingMovesBySuccessor = new LinkedHashMap<>();

  /** The joiners that have asked for proposals, which can be before the view has their state. */
  private final Set<Long> requesterLogIds = new LinkedHashSet<>();

  /** The moves that wait for grants, other than those of pinned keys. */
  private final Map<Long, Integer> proposedCountsBySuccessor = new HashMap<>();

  private int waitingCount;
  private View previousView = View.EMPTY;
  private long drainDeadlineNanos;

  /** Identifies the one task in the scheduler that counts; 0 if there is none. */
  private long currentTaskNumber;

  private long taskCount;

  private static final class Move {
    final HeldKey held;
    final long successorLogId;
    boolean isCounted;

    Move(HeldKey held, long successorLogId) {
      this.held = held;
      this.successorLogId = successorLogId;
    }
  }

  HandoffSender(
      Scheduler scheduler,
      TransferScheduler transfers,
      LocalPlacement placement,
      KeyTable keys,
      ReleasedRounds releasedRounds,
      PeerOutbox outbox,
      Supplier<FeatureLevel> featureLevel,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.transfers = transfers;
    this.placement = placement;
    this.keys = keys;
    this.releasedRounds = releasedRounds;
    this.outbox = outbox;
    this.featureLevel = featureLevel;
    saturation = new SaturationDetector(scheduler);
    releaseCount = metrics.getCounter("releases_total");
  }

  /** Proposes every key, early enough to finish within {@code timeoutNanos}. */
  void startDrain(long timeoutNanos) {
    drainDeadlineNanos = scheduler.getNanos() + (long) (timeoutNanos * DRAIN_TIMEOUT_FRACTION);
    moves.clear();
    waitingMovesBySuccessor.clear();
    waitingCount = 0;
    proposedCountsBySuccessor.clear();
    keys.getKeys().forEach(this::enqueueIfEligible);
    submitTask();
  }

  void onViewChanged() {
    // Ranking all members for every key takes milliseconds in a large fleet.
    View view = placement.getView();
    Placement contenders = view.selectContenders(previousView, placement.getLogId());
    previousView = view;
    // A seal adds no contender, and its takeovers must not wait for a pass over all held keys.
    boolean keepsAllKeys =
        moves.isEmpty()
            && contenders.getMembers().stream()
                .map(Member::logId)
                .toList()
                .equals(List.of(placement.getLogId()));
    List<HeldKey> displacedKeys = new ArrayList<>();
    for (HeldKey held : keepsAllKeys ? List.<HeldKey>of() : keys.getKeys()) {
      Member winner = contenders.findPreferredOwner(held.getListing().getKeyHash());
      if (moves.containsKey(held.getKey())) {
        enqueueIfEligible(held);
      } else if (winner == null || winner.logId() != placement.getLogId()) {
        displacedKeys.add(held);
      }
    }
    if (placement.isShedding()) {
      // Each move costs a starved core the same, and a few keys have most of its requests.
      long nowNanos = scheduler.getNanos();
      displacedKeys.sort(Comparator.comparingDouble(held -> -held.getRequestsPerSecond(nowNanos)));
    }
    displacedKeys.forEach(this::enqueueIfEligible);
    requesterLogIds.removeIf(logId -> !view.isLive(logId));
    submitTaskIfIdle();
  }

  void receiveProposalRequest(long joinerLogId) {
    requesterLogIds.add(joinerLogId);
    submitTaskIfIdle();
  }

  /** Returns the joiners that have asked for proposals, and have granted all of them. */
  List<Long> findCompletedJoinerLogIds() {
    List<Long> logIds = new ArrayList<>(requesterLogIds);
    logIds.removeIf(logId -> !placement.isJoining(logId));
    for (Iterator<Move> iterator = moves.values().iterator();
        !logIds.isEmpty() && iterator.hasNext(); ) {
      logIds.remove(Long.valueOf(iterator.next().successorLogId));
    }
    return logIds;
  }

  /** Brings the move of {@code held} in line with the view. */
  void enqueueIfEligible(HeldKey held) {
    long targetLogId =
        held.isReleaseRequested() ? 0 : placement.findTargetLogId(held.getListing().getKeyHash());
    Move previous = moves.get(held.getKey());
    if (previous != null && previous.successorLogId == targetLogId) {
      return;
    }
    if (previous != null) {
      removeMove(previous);
    }
    if (targetLogId != 0 && targetLogId != placement.getLogId()) {
      Move move = new Move(held, targetLogId);
      moves.put(held.getKey(), move);
      if (isPinned(move)) {
        sendProposal(new ArrayList<>(List.of(move)), 0);
        return;
      }
      waitingMovesBySuccessor.computeIfAbsent(targetLogId, id -> new LinkedHashSet<>()).add(move);
      waitingCount++;
      submitTaskIfIdle();
    }
  }

  /** Until such a key moves, all its requests take a further hop, so it waits for no pace. */
  private boolean isPinned(Move move) {
    return placement.isPinnedTo(move.successorLogId, move.held.getListing().getKeyHash());
  }

  private void removeMove(Move move) {
    moves.remove(move.held.getKey());
    if (move.isCounted) {
      proposedCountsBySuccessor.computeIfPresent(
          move.successorLogId, (logId, count) -> count > 1 ? count - 1 : null);
    }
    Set<Move> waitingMoves = waitingMovesBySuccessor.get(move.successorLogId);
    if (waitingMoves != null && waitingMoves.remove(move)) {
      waitingCount--;
      if (waitingMoves.isEmpty()) {
        waitingMovesBySuccessor.remove(move.successorLogId);
      }
    }
    submitTaskIfIdle();
  }

  private void submitTaskIfIdle() {
    if (currentTaskNumber == 0) {
      submitTask();
    }
  }

  /** Returns the log that gets the next batch. Only a drain proposes to a joiner unrequested. */
  private @Nullable Long findNextSuccessor() {
    for (Long logId : waitingMovesBySuccessor.keySet()) {
      if (placement.isDraining()
          || ((requesterLogIds.contains(logId) || !placement.isJoining(logId))
              && !hasFullWindow(logId))) {
        return logId;
      }
    }
    return null;
  }

  /** Otherwise the slowest successor would fill the whole window, and set the pace of all. */
  private boolean hasFullWindow(long successorLogId) {
    int windowKeyCount = MAX_SHED_KEY_COUNT / waitingMovesBySuccessor.size();
    return proposedCountsBySuccessor.getOrDefault(successorLogId, 0) > windowKeyCount
        && needsRelief();
  }

  /** A drain gives the next batch its share of the remaining time. */
  private void submitTask() {
    Long successorLogId = findNextSuccessor();
    if (successorLogId == null || isAwaitingGrants()) {
      currentTaskNumber = 0;
      return;
    }
    long taskNumber = ++taskCount;
    currentTaskNumber = taskNumber;
    TransferScheduler.Task task = () -> currentTaskNumber == taskNumber ? proposeBatches() : 0;
    if (placement.isDraining()) {
      int nextSize = requireNonNull(waitingMovesBySuccessor.get(successorLogId)).size();
      double share = (double) Math.min(nextSize, MAX_BATCH_KEY_COUNT) / waitingCount;
      transfers.submitWithDeadline((long) (getRemainingDrainNanos() * share), task);
    } else if (needsRelief()) {
      transfers.submitFirst(task);
    } else {
      transfers.submitInBackground(task);
    }
  }

  private boolean needsRelief() {
    return placement.isShedding() || saturation.isSaturated();
  }

  private boolean isAwaitingGrants() {
    int proposedCount = moves.size() - waitingCount;
    return placement.isDraining()
        ? proposedCount >= MAX_PROPOSED_KEY_COUNT
        : proposedCount >= MAX_SHED_KEY_COUNT && needsRelief();
  }

  private long getRemainingDrainNanos() {
    return Math.max(0, drainDeadlineNanos - scheduler.getNanos());
  }

  private int proposeBatches() {
    int keyCount = proposeNextBatch();
    while (!placement.isDraining()
        && needsRelief()
        && !isAwaitingGrants()
        && findNextSuccessor() != null) {
      keyCount += proposeNextBatch();
    }
    submitTask();
    return keyCount;
  }

  private int proposeNextBatch() {
    List<Move> batch = new ArrayList<>();
    Long successorLogId = findNextSuccessor();
    if (successorLogId != null) {
      Set<Move> waitingMoves = requireNonNull(waitingMovesBySuccessor.remove(successorLogId));
      for (Iterator<Move> iterator = waitingMoves.iterator();
          iterator.hasNext() && batch.size() < MAX_BATCH_KEY_COUNT; ) {
        batch.add(iterator.next());
        iterator.remove();
      }
      if (!waitingMoves.isEmpty()) {
        waitingMovesBySuccessor.put(successorLogId, waitingMoves);
      }
      waitingCount -= batch.size();
      batch.forEach(move -> move.isCounted = true);
      proposedCountsBySuccessor.merge(successorLogId, batch.size(), Integer::sum);
      sendProposal(batch, 0);
    }
    return batch.size();
  }

  /** Proposes the moves of {@code batch} that are still current, until none is. */
  private void sendProposal(List<Move> batch, int retryCount) {
    batch.removeIf(move -> moves.get(move.held.getKey()) != move);
    if (batch.isEmpty()) {
      return;
    }
    Proposal.Builder builder = Proposal.newBuilder();
    if (placement.isDraining()) {
      // The keys that are already proposed get their share of the remaining time.
      double proposedShare =
          isPinned(batch.get(0)) ? 0 : (double) (moves.size() - waitingCount) / moves.size();
      builder.setDeadlineMillis(
          NANOSECONDS.toMillis((long) (getRemainingDrainNanos() * proposedShare)));
    }
    builder.setIsOverloaded(!placement.isDraining() && saturation.isSaturated());
    for (Move move : batch) {
      KeyState state = move.held.getListing().getState();
      builder
          .addKeys(move.held.getKey())
          .addWarmHints(state == null ? WarmHint.getDefaultInstance() : state.getWarmHint());
    }
    Proposal proposal = builder.build();
    outbox
        .getMessage(batch.get(0).successorLogId, proposal.getSerializedSize())
        .addProposals(proposal);
    long delayNanos =
        isPinned(batch.get(0))
            ? PINNED_PROPOSAL_NANOS.getDelay(retryCount)
            : PROPOSAL_NANOS.getDelay(placement.isDraining() ? 0 : retryCount);
    scheduler.schedule(delayNanos, () -> sendProposal(batch, retryCount + 1));
  }

  /** {@code grant} is null if the sender accepts no reserved round. */
  void receiveGrant(long senderLogId, String key, @Nullable ReservingGrant grant) {
    Move move = moves.get(key);
    if (move == null || move.successorLogId != senderLogId) {
      return;
    }
    releaseAfterCheckpoint(move, grant, MAX_CHECKPOINT_POLL_COUNT);
  }

  /** A pinned key is in a checkpoint for a tenth of the time, during which it cannot reserve. */
  private void releaseAfterCheckpoint(Move move, @Nullable ReservingGrant grant, int pollCount) {
    if (moves.get(move.held.getKey()) != move) {
      return;
    }
    boolean isPinned = isPinned(move);
    if (isPinned && move.held.isCheckpointing() && pollCount > 0) {
      scheduler.schedule(
          CHECKPOINT_POLL_NANOS, () -> releaseAfterCheckpoint(move, grant, pollCount - 1));
      return;
    }
    removeMove(move);
    long successorLogId = move.successorLogId;
    HeldKey held = move.held;
    var reserved = new AtomicReference<@Nullable StoredHead>();
    if (grant != null && (isPinned || shouldReserveRound(held, grant))) {
      keys.reserveRound(held, successorLogId, grant.getToken(), reserved::set);
    }
    keys.handOffKey(
        held,
        () -> mayEndEarly(held, successorLogId),
        () -> sendKey(held, successorLogId, reserved.get()));
  }

  /** A successor that has to read the log needs the saved release. */
  private boolean mayEndEarly(HeldKey held, long successorLogId) {
    return featureLevel.get().isAtLeast(FeatureLevel.LEVEL_4)
        && releasedRounds.maySupplyWrites(held.getListing(), successorLogId);
  }

  /**
   * A reservation costs this replica the head put, which a drain otherwise spreads over the fleet.
   */
  private boolean shouldReserveRound(HeldKey held, ReservingGrant grant) {
    KeyState state = held.getListing().getState();
    return (grant.getIsZonal() && !transfers.isForcedByDeadline())
        || (state != null && state.getBufferBytes() >= LARGE_HEAD_BYTES);
  }

  private void sendKey(HeldKey held, long successorLogId, @Nullable StoredHead reserved) {
    releasedRounds.addKey(held.getListing());
    releaseCount.increment();
    Offer offer = releasedRounds.createPlannedOffer(held, successorLogId, reserved);
    outbox.getMessage(successorLogId, offer.getSerializedSize()).addOffers(offer);
  }
}
