package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Text;
import io.orgledger.internal.proto.Proposal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The successor's side of a planned handoff. It warms its cache for a proposed key while the holder
 * still serves, and then grants a credit. Credits bound the keys that are between two holders, so
 * that no head put waits in a queue while writes wait for it.
 */
final class HandoffCredits {
  private static final int MAX_CREDITS = 256;

  private static final int MAX_QUEUED_PROPOSALS = 8192;

  /**
   * Two replicas of a large fleet exchange only a few keys. Granted one at a time, each key would
   * have packets of its own for the credit, the offer and the acknowledgement.
   */
  private static final int LARGE_FLEET_GROUP_SIZE = 16;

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

  void receiveProposals(long holderLogId, List<Proposal> proposals) {
    if (!proposals.isEmpty()) {
      proposals.forEach(proposal -> queueProposal(holderLogId, proposal));
      grantCredits();
    }
  }

  private void queueProposal(long holderLogId, Proposal proposal) {
    Map<String, QueuedProposal> queue = proposal.getDraining() ? drainProposals : joinProposals;
    if (queue.size() < MAX_QUEUED_PROPOSALS && isAcceptable(proposal)) {
      QueuedProposal repeated = queue.get(proposal.getKey());
      long arrivalNanos = repeated == null ? owner.getNanos() : repeated.arrivalNanos();
      queue.put(proposal.getKey(), new QueuedProposal(holderLogId, proposal, arrivalNanos));
    }
  }

  /** Both views must agree, or the key would bounce; a draining holder cannot wait for that. */
  private boolean isAcceptable(Proposal proposal) {
    String key = proposal.getKey();
    return !owner.isDraining()
        && owner.findHeldKey(key) == null
        && !creditsByKey.containsKey(key)
        && (proposal.getDraining()
            || owner.getPreferredLogId(Text.computeHash(key)) == owner.getLogId());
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
      grantGroup(queue);
    }
  }

  /** Grants the first proposal of {@code queue}, which has a permit, and others of its holder. */
  private void grantGroup(Map<String, QueuedProposal> queue) {
    QueuedProposal first = queue.values().iterator().next();
    List<Proposal> group =
        queue.values().stream()
            .limit(owner.getView().isLarge() ? LARGE_FLEET_GROUP_SIZE : 1)
            .takeWhile(queued -> queued.holderLogId() == first.holderLogId())
            .map(QueuedProposal::proposal)
            .toList();
    group.forEach(proposal -> queue.remove(proposal.getKey()));
    owner.pacer.borrowPermits(getCause(first), group.size() - 1);
    sendCredits(first.holderLogId(), group.stream().filter(this::isAcceptable).toList());
  }

  private MovePacer.Cause getCause(QueuedProposal queued) {
    if (!queued.proposal().getDraining()) {
      return MovePacer.Cause.JOIN;
    }
    return owner.getNanos() - queued.arrivalNanos() < MAX_DRAIN_DELAY_NANOS
        ? MovePacer.Cause.DRAIN
        : MovePacer.Cause.OVERDUE_DRAIN;
  }

  /** Sends the credits in one message, once the cache is warm for all their keys. */
  private void sendCredits(long holderLogId, List<Proposal> proposals) {
    List<String> warmKeys = new ArrayList<>();
    for (Proposal proposal : proposals) {
      creditsByKey.put(proposal.getKey(), new Credit(holderLogId, owner.getNanos()));
      Runnable onWarm =
          () -> {
            warmKeys.add(proposal.getKey());
            if (warmKeys.size() == proposals.size() && owner.isActive() && !owner.isDraining()) {
              for (String key : warmKeys) {
                owner.outbox.getMessage(holderLogId, key.length()).addReadyKeys(key);
              }
            }
          };
      owner.context.stateStore().warmCache(proposal.getKey(), proposal.getWarmHint(), onWarm);
    }
  }
}
