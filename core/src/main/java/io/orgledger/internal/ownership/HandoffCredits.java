package io.orgledger.internal.ownership;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.membership.View;
import io.orgledger.internal.proto.Proposal;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The successor's side of a planned handoff. It warms its cache for a proposed key while the holder
 * still serves, and then grants a credit. Credits bound the keys that are between two holders, so
 * that no head put waits in a queue while writes wait for it.
 */
final class HandoffCredits {
  private static final int MAX_CREDITS = 256;

  private static final int MAX_QUEUED_PROPOSALS = 8192;
  private static final long CREDIT_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** A drain proposes its last key after 3 s, and needs 0.5 s from its credit to the exit. */
  private static final long MAX_DRAIN_DELAY_NANOS = SECONDS.toNanos(1);

  private final Owner owner;
  private final Map<String, QueuedProposal> drainProposals = new LinkedHashMap<>();
  private final Map<String, QueuedProposal> joinProposals = new LinkedHashMap<>();
  private final Map<String, Credit> creditsByKey = new LinkedHashMap<>();

  private record QueuedProposal(long holderLogId, Proposal proposal, long arrivalNanos) {}

  private record Credit(long holderLogId, long grantNanos) {}

  HandoffCredits(Owner owner) {
    this.owner = owner;
  }

  void receiveProposal(long holderLogId, Proposal proposal) {
    Map<String, QueuedProposal> queue = proposal.getDraining() ? drainProposals : joinProposals;
    if (queue.size() < MAX_QUEUED_PROPOSALS && isAcceptable(proposal)) {
      QueuedProposal repeated = queue.get(proposal.getKey());
      long arrivalNanos = repeated == null ? owner.getNanos() : repeated.arrivalNanos();
      queue.put(proposal.getKey(), new QueuedProposal(holderLogId, proposal, arrivalNanos));
      grantCredits();
    }
  }

  /** Both views must agree, or the key would bounce; a draining holder cannot wait for that. */
  private boolean isAcceptable(Proposal proposal) {
    String key = proposal.getKey();
    return !owner.isDraining()
        && owner.findHeldKey(key) == null
        && !creditsByKey.containsKey(key)
        && (proposal.getDraining()
            || owner.getPreferredLogId(View.hashText(key)) == owner.getLogId());
  }

  /** Returns the log that has proposed the key and so probably holds it, or 0. */
  long findProposer(String key) {
    Credit credit = creditsByKey.get(key);
    if (credit != null) {
      return credit.holderLogId();
    }
    QueuedProposal queued = drainProposals.getOrDefault(key, joinProposals.get(key));
    return queued == null ? 0 : queued.holderLogId();
  }

  void returnCredit(String key) {
    drainProposals.remove(key);
    joinProposals.remove(key);
    creditsByKey.remove(key);
    grantCredits();
  }

  void expireCredits() {
    long nowNanos = owner.getNanos();
    creditsByKey.values().removeIf(credit -> nowNanos - credit.grantNanos() > CREDIT_TIMEOUT_NANOS);
  }

  void grantCredits() {
    grantCredits(drainProposals);
    grantCredits(joinProposals);
  }

  private void grantCredits(Map<String, QueuedProposal> queue) {
    while (creditsByKey.size() < MAX_CREDITS
        && !queue.isEmpty()
        && owner.pacer.tryAcquirePermit(getCause(queue.values().iterator().next()))) {
      Iterator<QueuedProposal> iterator = queue.values().iterator();
      QueuedProposal queued = iterator.next();
      iterator.remove();
      if (isAcceptable(queued.proposal())) {
        grantCredit(queued);
      }
    }
  }

  private MovePacer.Cause getCause(QueuedProposal queued) {
    if (!queued.proposal().getDraining()) {
      return MovePacer.Cause.JOIN;
    }
    return owner.getNanos() - queued.arrivalNanos() < MAX_DRAIN_DELAY_NANOS
        ? MovePacer.Cause.DRAIN
        : MovePacer.Cause.OVERDUE_DRAIN;
  }

  private void grantCredit(QueuedProposal queued) {
    String key = queued.proposal().getKey();
    creditsByKey.put(key, new Credit(queued.holderLogId(), owner.getNanos()));
    owner
        .context
        .stateStore()
        .warmCache(
            key,
            queued.proposal().getWarmHint(),
            () -> {
              if (owner.isActive() && !owner.isDraining()) {
                owner.outbox.getMessage(queued.holderLogId(), key.length()).addReadyKeys(key);
              }
            });
  }
}
