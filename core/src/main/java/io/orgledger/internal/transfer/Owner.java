package io.orgledger.internal.transfer;

import static io.orgledger.internal.base.Invariants.checkInvariant;

import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.key.CorruptionReporter;
import io.orgledger.internal.key.HeldKey;
import io.orgledger.internal.key.KeyTable;
import io.orgledger.internal.log.ListedKey;
import io.orgledger.internal.log.LogReaderCache;
import io.orgledger.internal.log.LogWriter;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.RecentJoins;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.Acquired;
import io.orgledger.internal.proto.HandoffEvent;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.PrefetchHint;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.routing.Call;
import io.orgledger.internal.routing.LocalKeys;
import io.orgledger.internal.routing.PeerOutbox;
import io.orgledger.internal.routing.Refusals;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.store.HedgePolicy;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreScheduler.Priority;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Moves keys into and out of the {@link KeyTable} of one log. A key arrives through a {@link
 * Takeover} and leaves through {@link Custody}. When the log is fenced the whole owner is closed
 * and discarded.
 */
public final class Owner implements LocalKeys {

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_JOINER_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);

  final ReplicaContext context;
  final LogWriter log;
  final KeyTable keys;
  final PeerOutbox outbox;
  final StoreClient takeoverStore;
  final StoreClient backgroundStore;
  final HedgePolicy headHedging;
  final LogReaderCache logReaders;
  final ViewStability stability;
  final RecentJoins recentJoins;

  final HandoffSender handoffs;
  final HandoffCredits credits;
  final OfferQueue offers;
  final Custody custody;
  final TakeoverSlots takeoverSlots;
  final TakeoverPrefetches prefetches;
  final MovePacer pacer;
  final RecordLookups lookups;
  final Recoverer recoverer;

  private final Member self;
  private final VacantKeys vacantKeys;
  private final CorruptionReporter corruption;

  private final Map<String, Takeover> takeovers = new LinkedHashMap<>();
  private boolean hasSeenNormalView;
  private boolean draining;

  @SuppressWarnings("NullAway.Init") // The parts keep the reference, and use it only after start.
  public Owner(ReplicaContext context, Member self, LogWriter log, KeyTable keys) {
    this.context = context;
    this.self = self;
    this.log = log;
    this.keys = keys;
    corruption = new CorruptionReporter(context.metrics());

    outbox = context.router().getOutbox();
    takeoverStore = context.stores().createClient(Priority.TAKEOVER, log.getLifetime());
    backgroundStore = context.stores().createClient(Priority.BACKGROUND, log.getLifetime());
    headHedging = new HedgePolicy(log.getSettings().hedgeFraction());
    logReaders = new LogReaderCache(takeoverStore, context.settings().maxLogBytes());
    stability = new ViewStability(context.scheduler(), context.settings().settleNanos());
    recentJoins = new RecentJoins(context.scheduler());

    handoffs = new HandoffSender(this);
    credits = new HandoffCredits(this);
    offers = new OfferQueue(this);
    custody = new Custody(this);
    vacantKeys = new VacantKeys(this);
    takeoverSlots = new TakeoverSlots(context.scheduler());
    prefetches = new TakeoverPrefetches(this);
    recoverer = new Recoverer(this);

    lookups = new RecordLookups(this);
    pacer =
        new MovePacer(
            this,
            () -> {
              credits.grantCredits();
              offers.startTakeovers();
            });
  }

  /** Starts the background work, once the log's root exists. */
  public void start() {

    context.metrics().setGauge("custody_keys", () -> isActive() ? custody.getKeyCount() : 0);
    context
        .metrics()
        .setGauge(
            "takeover_wait_millis",
            () -> isActive() ? TimeUnit.NANOSECONDS.toMillis(takeoverSlots.getWaitNanos()) : 0);
    pacer.start();
    onViewChanged();
    runTick();
  }

  @Override
  public long getLogId() {
    return self.logId();
  }

  /** Stops taking keys, and hands off the held ones as fast as their successors accept them. */
  public void startDrain() {
    draining = true;
    handoffs.startDrain();
    onViewChanged();
  }

  /** Returns whether another log lists every key that this one had, or no other log can. */
  public boolean isDrained() {
    return (keys.getKeys().isEmpty()
            && custody.getKeyCount() == 0
            && takeovers.values().stream().noneMatch(Takeover::isWritingHead))
        || getView().getCandidates().isEmpty();
  }

  public void onViewChanged() {
    hasSeenNormalView |= !getView().isInMassRecovery();
    stability.onViewChanged(getView());
    recentJoins.onViewChanged(getView(), getLogId());
    handoffs.onViewChanged();
    recoverer.onViewChanged();
    lookups.onViewChanged();
  }

  private void runTick() {
    List.copyOf(takeovers.values()).forEach(Takeover::expireIfIdle);
    keys.runTick();
    handoffs.runTick();
    credits.expireCredits();
    prefetches.expireEntries();
    custody.runTick();
    vacantKeys.runTick();
    recoverer.runTick();
    lookups.runTick();
    schedule(TICK_NANOS, this::runTick);
    if (shouldWithdraw()) {
      context.membership().withdraw();
    }
  }

  /**
   * A join that a mass failure interrupts can saturate the joiner for good, since every member
   * forwards to it. Older members never withdraw, because that cascades (journal/slow-replica.md).
   */
  private boolean shouldWithdraw() {
    return hasSeenNormalView
        && getView().isInMassRecovery()
        && recentJoins.isRecent(getLogId())
        && takeoverSlots.getWaitNanos() >= MAX_JOINER_WAIT_NANOS;
  }

  /** Runs {@code task} after the delay, unless the log has been closed by then. */
  void schedule(long delayNanos, Runnable task) {
    context.scheduler().schedule(delayNanos, log.getLifetime().bindTask(task));
  }

  @Override
  public void onMessage(long senderLogId, OwnershipMessage message) {
    message.getOffersList().forEach(offers::receiveOffer);
    credits.receiveProposals(senderLogId, message.getProposalsList());
    message.getReadyKeysList().forEach(key -> handoffs.receiveCredit(senderLogId, key));
    message.getLookupsList().forEach(lookup -> lookups.answerLookup(senderLogId, lookup));
    message.getLocationsList().forEach(lookups::receiveLocations);
    message.getPrefetchHintsList().forEach(prefetches::receiveHint);
    keys.onMessage(senderLogId, message);
    prefetches.receiveAnswers(senderLogId, message.getAnswersList());
    for (Acquired acquired : message.getAcquiredList()) {
      custody.onAcquired(acquired.getKey(), acquired.getRound());
      recoverer.onAcquired(acquired);
    }
  }

  @Override
  public void prefetchStates(List<Call> calls) {
    keys.prefetchStates(calls);
  }

  @Override
  public boolean acceptIfHolding(Call call) {
    if (keys.acceptIfHeld(call)) {
      return true;
    }
    Takeover takeover = takeovers.get(call.getKey());
    if (takeover != null && takeover.isWritingHead() && !call.isNoTakeoverRead()) {
      takeover.addCall(call);
      return true;
    }
    return false;
  }

  @Override
  public void receivePrefetchHint(PrefetchHint hint) {
    prefetches.receiveHint(hint);
  }

  @Override
  public @Nullable Member findPreviousOwner(long keyHash, Member preferred) {
    return recentJoins.findPreviousOwner(keyHash, preferred);
  }

  @Override
  public void resolveHolder(Call call) {
    if (call.isNoTakeoverRead()) {
      keys.readWithoutTakeover(call);
      return;
    }
    // A proposal names the holder, which saves a head read. If it is stale, the call comes back.
    Member proposer =
        !call.wasForwarded() && !takeovers.containsKey(call.getKey())
            ? getView().findMember(credits.findProposer(call.getKey()))
            : null;
    if (proposer != null && proposer.isLive()) {
      context.router().forwardCall(call, proposer.logId(), true);
    } else if (takeoverSlots.hasBacklog()
        && keys.wasMemoryRecentlyFull()
        && !takeovers.containsKey(call.getKey())) {
      // Retries would grow the backlog to seconds, and many would be refused at its end.
      context.router().refuseCall(call, Refusals.MEMORY_FULL);
    } else {
      getOrCreateTakeover(call.getKey()).addCall(call);
    }
  }

  @Override
  public boolean onHolderRefusal(String key, long logId) {
    Takeover takeover = takeovers.get(key);
    return keys.findKey(key) != null || (takeover != null && takeover.onHolderRefusal(logId));
  }

  Takeover getOrCreateTakeover(String key) {
    return takeovers.computeIfAbsent(key, unused -> new Takeover(this, key));
  }

  @Nullable Takeover findTakeover(String key) {
    return takeovers.get(key);
  }

  void removeTakeover(String key) {
    takeovers.remove(key);
  }

  @Nullable HeldKey findHeldKey(String key) {
    return keys.findKey(key);
  }

  Collection<HeldKey> getHeldKeys() {
    return keys.getKeys();
  }

  /** Starts serving the round of {@code stored}, which a takeover has just put. */
  HeldKey addHeldKey(StoredHead stored, KeyState state, HandoffEvent event) {
    HeldKey held = keys.addKey(stored, state, event);
    ListedKey released = custody.findListing(held.getKey());
    long releasedRound = released == null ? 0 : released.getRound();
    checkInvariant(
        releasedRound < held.getRound(),
        "rule 4: key=%s round=%d starts after this log has released round %d",
        held.getKey(),
        held.getRound(),
        releasedRound);
    held.getListing().runAfterAcquire(() -> custody.onAcquired(held.getKey(), held.getRound()));
    handoffs.considerKey(held);
    vacantKeys.considerKey(held);
    return held;
  }

  Response reportCorruption(String reason) {
    return corruption.reportCorruption(reason);
  }

  View getView() {
    return context.membership().getView();
  }

  /** Returns the log of the key's preferred owner, or 0 if the view has none. */
  long getPreferredLogId(long keyHash) {
    Member preferred = getView().getPlacement().findPreferredOwner(keyHash);
    return preferred == null ? 0 : preferred.logId();
  }

  String getName() {
    return self.name();
  }

  long getNanos() {
    return context.scheduler().getNanos();
  }

  @Override
  public boolean isDraining() {
    return draining;
  }

  boolean isActive() {
    return log.getLifetime().isActive();
  }
}
