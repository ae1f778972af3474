package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Backoff;
import io.orgledger.internal.key.HeldKey;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.Placement;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.proto.Proposal;
import io.orgledger.internal.state.KeyState;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The holder's side of a planned handoff. It proposes each key that its view places elsewhere, and
 * serves the key until that successor grants a credit. Then it commits the release and sends the
 * state, so the successor needs one head put and no read.
 */
final class HandoffSender {
  private static final int MAX_PROPOSED_KEYS = 4096;
  private static final Backoff PROPOSAL_NANOS = new Backoff(SECONDS.toNanos(1), SECONDS.toNanos(8));
  private static final Backoff DRAIN_PROPOSAL_NANOS =
      new Backoff(SECONDS.toNanos(1), SECONDS.toNanos(2));

  /** With N members a holder waits up to N times this long, so a joiner meets 50 a second. */
  private static final long JOIN_SPREAD_NANOS = MILLISECONDS.toNanos(20);

  /** Allows the full pace of a drain while a move takes 230 ms from its proposal to its end. */
  private static final int MAX_RUNNING_DRAIN_MOVES = 384;

  private final Owner owner;
  private final DrainSchedule<Move> drainSchedule;
  private final Map<String, Move> moves = new LinkedHashMap<>();
  private View previousView = View.EMPTY;

  private static final class Move {
    final HeldKey held;
    final long successorLogId;
    long nextProposalNanos;
    int proposalCount;
    boolean awaitsDrainTurn;

    Move(HeldKey held, long successorLogId, long firstProposalNanos) {
      this.held = held;
      this.successorLogId = successorLogId;
      nextProposalNanos = firstProposalNanos;
    }
  }

  HandoffSender(Owner owner) {
    this.owner = owner;
    drainSchedule =
        new DrainSchedule<>(
            owner::getNanos, owner::schedule, this::isDrainCongested, this::startDrainMove);
  }

  /** Proposes every key, at an even pace and with the priority of a drain. */
  void startDrain() {
    moves.clear();
    owner.getHeldKeys().forEach(this::considerKey);
    moves.values().forEach(move -> move.awaitsDrainTurn = true);
    drainSchedule.start(moves.values(), move -> move.successorLogId);
  }

  /**
   * In a large fleet, moves accumulate only if this replica is saturated, and writes then wait for
   * each of them. In a small one a single slow successor would block all others.
   */
  private boolean isDrainCongested(int waitingCount) {
    int runningCount = owner.getHeldKeys().size() + owner.custody.getKeyCount() - waitingCount;
    return owner.getView().isLarge() && runningCount > MAX_RUNNING_DRAIN_MOVES;
  }

  private void startDrainMove(Move move) {
    move.awaitsDrainTurn = false;
    if (moves.get(move.held.getKey()) == move) {
      proposeMove(move, owner.getNanos());
    }
  }

  void onViewChanged() {
    // Ranking all members for every key takes milliseconds in a large fleet.
    Placement contenders = owner.getView().selectContenders(previousView, owner.getLogId());
    previousView = owner.getView();
    for (HeldKey held : owner.getHeldKeys()) {
      Member winner = contenders.findPreferredOwner(held.getListing().getKeyHash());
      if (winner == null
          || winner.logId() != owner.getLogId()
          || moves.containsKey(held.getKey())) {
        considerKey(held);
      }
    }
    runTick();
  }

  void considerKey(HeldKey held) {
    long preferredLogId = owner.getPreferredLogId(held.getListing().getKeyHash());
    if (preferredLogId == 0 || preferredLogId == owner.getLogId() || held.isReleaseRequested()) {
      moves.remove(held.getKey());
      return;
    }
    Move move = moves.get(held.getKey());
    if (move == null || move.successorLogId != preferredLogId) {
      moves.put(
          held.getKey(), new Move(held, preferredLogId, getFirstProposalNanos(preferredLogId)));
    }
  }

  /** The delay is the same for all keys of one successor, which then share a message. */
  private long getFirstProposalNanos(long successorLogId) {
    int position =
        Math.floorMod(owner.getLogId() ^ successorLogId, owner.getView().getCandidates().size());
    return owner.getNanos() + (owner.isDraining() ? 0 : position * JOIN_SPREAD_NANOS);
  }

  void runTick() {
    if (!owner.isDraining() && !owner.stability.isSettled()) {
      return;
    }
    long nowNanos = owner.getNanos();
    moves.values().stream()
        .limit(MAX_PROPOSED_KEYS)
        .filter(move -> !move.awaitsDrainTurn && nowNanos - move.nextProposalNanos >= 0)
        .forEach(move -> proposeMove(move, nowNanos));
  }

  private void proposeMove(Move move, long nowNanos) {
    // The successor queues proposals, so repeating them only covers loss and differing views.
    Backoff backoff = owner.isDraining() ? DRAIN_PROPOSAL_NANOS : PROPOSAL_NANOS;
    move.nextProposalNanos = nowNanos + backoff.getDelay(move.proposalCount++);
    Proposal.Builder builder =
        Proposal.newBuilder().setKey(move.held.getKey()).setDraining(owner.isDraining());
    KeyState state = move.held.getListing().getState();
    if (state != null) {
      builder.setWarmHint(state.getWarmHint());
    }
    Proposal proposal = builder.build();
    owner
        .outbox
        .getMessage(move.successorLogId, proposal.getSerializedSize())
        .addProposals(proposal);
  }

  void receiveCredit(long senderLogId, String key) {
    Move move = moves.get(key);
    if (move != null && move.successorLogId == senderLogId) {
      moves.remove(key);
      owner.keys.releaseKey(move.held, () -> sendKey(move.held, senderLogId));
    }
  }

  private void sendKey(HeldKey held, long successorLogId) {
    owner.custody.addKey(held.getListing());
    owner.context.metrics().getCounter("releases_total").increment();
    Offer.Builder builder = owner.custody.createOffer(held.getListing()).setUrgent(true);
    KeyState state = held.getListing().getState();
    if (state == null) {
      builder.setHasRecords(true);
    } else if (state.getLogBytes() <= owner.context.settings().maxOfferBytes()) {
      builder
          .setHead(held.getHead().createHead(state.encodeSnapshot()))
          .setHeadEtag(held.getHead().getEtag());
    }
    Offer offer = builder.setPlanned(true).build();
    if (offer.getSerializedSize() > 2L * owner.context.settings().maxOfferBytes()) {
      offer = builder.clearHead().clearHeadEtag().build();
    }
    owner.outbox.getMessage(successorLogId, offer.getSerializedSize()).addOffers(offer);
  }
}
