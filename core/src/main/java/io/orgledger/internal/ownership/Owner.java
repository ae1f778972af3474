package io.orgledger.internal.ownership;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.log.LogReaderCache;
import io.orgledger.internal.log.LogWriter;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.RecentJoins;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.Acquired;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.store.HedgePolicy;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreScheduler.Priority;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys of one log. A key passes through a {@link Takeover}, a {@link HeldKey} and {@link
 * Custody}. When the log is fenced the whole owner is closed and discarded, with everything unsaved
 * (safety rule 5).
 */
public final class Owner {
  private static final Logger LOGGER = LoggerFactory.getLogger(Owner.class);
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_JOINER_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int BUSIEST_KEY_COUNT = 10;

  final ReplicaContext context;
  final LogWriter log;
  final PeerOutbox outbox;
  final StoreClient takeoverStore;
  final StoreClient backgroundStore;
  final HedgePolicy headHedging;
  final LogReaderCache logReaders;
  final ViewStability stability;
  final RecentJoins recentJoins;
  final Checkpointer checkpointer;
  final TimerQueue timers;
  final HandoffSender handoffs;
  final HandoffCredits credits;
  final OfferQueue offers;
  final Custody custody;
  final TakeoverSlots takeoverSlots;
  final TakeoverPrefetches prefetches;
  final MovePacer pacer;
  final RecordLookups lookups;
  final Recoverer recoverer;
  private final NoTakeoverReads noTakeoverReads;
  private final Member self;
  private final Metrics.Counter corruptionCount;
  private final Map<String, HeldKey> heldKeys = new LinkedHashMap<>();
  private final HeldKeyIndex heldKeyIndex;
  private final Map<String, Takeover> takeovers = new LinkedHashMap<>();
  private boolean hasSeenNormalView;
  private boolean draining;
  private boolean active = true;

  @SuppressWarnings("NullAway.Init") // The parts keep the reference, and use it only after start.
  public Owner(ReplicaContext context, Member self, LogWriter log) {
    this.context = context;
    this.self = self;
    this.log = log;
    corruptionCount = context.metrics().getCounter("corrupt_objects_total");
    heldKeyIndex = new HeldKeyIndex(self.logId());
    outbox = context.router().getOutbox();
    takeoverStore = createStoreClient(context, Priority.TAKEOVER);
    backgroundStore = createStoreClient(context, Priority.BACKGROUND);
    headHedging = new HedgePolicy(log.getSettings().hedgeFraction());
    logReaders = new LogReaderCache(takeoverStore, context.settings().maxLogBytes());
    stability = new ViewStability(context.scheduler(), context.settings().settleNanos());
    recentJoins = new RecentJoins(context.scheduler());
    checkpointer = new Checkpointer(this);
    timers = new TimerQueue(this);
    handoffs = new HandoffSender(this);
    credits = new HandoffCredits(this);
    offers = new OfferQueue(this);
    custody = new Custody(this);
    takeoverSlots = new TakeoverSlots(context.scheduler());
    prefetches = new TakeoverPrefetches(this);
    recoverer = new Recoverer(this);
    noTakeoverReads = new NoTakeoverReads(this);
    lookups = new RecordLookups(this);
    pacer =
        new MovePacer(
            this,
            () -> {
              credits.grantCredits();
              offers.startTakeovers();
            });
  }

  private StoreClient createStoreClient(ReplicaContext replica, Priority priority) {
    return new StoreClient(replica.stores().getStore(priority), replica.scheduler(), () -> active);
  }

  /** Starts the background work, once the log's root exists. */
  public void start() {
    context.metrics().setGauge("held_keys", () -> active ? heldKeys.size() : 0);
    context.metrics().setGauge("max_held_keys", context.settings()::maxHeldKeys);
    context.metrics().setGauge("custody_keys", () -> active ? custody.getKeyCount() : 0);
    context
        .metrics()
        .setGauge(
            "takeover_wait_millis",
            () -> active ? TimeUnit.NANOSECONDS.toMillis(takeoverSlots.getWaitNanos()) : 0);
    pacer.start();
    onViewChanged();
    runTick();
  }

  public void close() {
    if (active) {
      active = false;
      log.close();
      heldKeys.values().forEach(this::endRound);
    }
  }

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
    return (heldKeys.isEmpty()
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

  /** Returns the request counts of the busiest keys in their current rounds, highest first. */
  public Map<String, Long> getBusiestKeys() {
    Map<String, Long> counts = new LinkedHashMap<>();
    heldKeys.values().stream()
        .sorted(Comparator.comparingLong(HeldKey::getRequestCount).reversed())
        .limit(BUSIEST_KEY_COUNT)
        .forEach(held -> counts.put(held.getKey(), held.getRequestCount()));
    return counts;
  }

  private void runTick() {
    List.copyOf(takeovers.values()).forEach(Takeover::expireIfIdle);
    checkpointer.runTick();
    handoffs.runTick();
    credits.expireCredits();
    prefetches.expireEntries();
    custody.runTick();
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

  /** Runs {@code task} after the delay, unless this owner has been closed by then. */
  void schedule(long delayNanos, Runnable task) {
    context
        .scheduler()
        .schedule(
            delayNanos,
            () -> {
              if (active) {
                task.run();
              }
            });
  }

  void onMessage(long senderLogId, OwnershipMessage message) {
    message.getOffersList().forEach(offers::receiveOffer);
    credits.receiveProposals(senderLogId, message.getProposalsList());
    message.getReadyKeysList().forEach(key -> handoffs.receiveCredit(senderLogId, key));
    message.getLookupsList().forEach(lookup -> lookups.answerLookup(senderLogId, lookup));
    message.getLocationsList().forEach(lookups::receiveLocations);
    message.getPrefetchHintsList().forEach(prefetches::receiveHint);
    prefetches.receiveAnswers(senderLogId, message.getAnswersList());
    for (Acquired acquired : message.getAcquiredList()) {
      custody.onAcquired(acquired.getKey(), acquired.getRound());
      recoverer.onAcquired(acquired);
    }
  }

  void prefetchStates(List<Call> calls) {
    heldKeyIndex.prefetchStates(calls);
  }

  /** Takes {@code call} if this replica holds its key, or will unless a head put is rejected. */
  boolean acceptIfHolding(Call call) {
    HeldKey held = heldKeyIndex.findKey(call);
    if (call.isNoTakeoverRead()) {
      if (held != null) {
        noTakeoverReads.addCall(call);
      }
      return held != null;
    }
    if (held != null) {
      held.execute(call);
      return true;
    }
    Takeover takeover = takeovers.get(call.getKey());
    if (takeover != null && takeover.isWritingHead()) {
      takeover.addCall(call);
      return true;
    }
    return false;
  }

  /** Takes over the key of {@code call}, or forwards the call if the key has a live holder. */
  void resolveHolder(Call call) {
    if (call.isNoTakeoverRead()) {
      noTakeoverReads.addCall(call);
      return;
    }
    // A proposal names the holder, which saves a head read. If it is stale, the call comes back.
    Member proposer =
        call.attempt == 0 && !takeovers.containsKey(call.getKey())
            ? getView().findMember(credits.findProposer(call.getKey()))
            : null;
    if (proposer != null && proposer.isLive()) {
      context.router().forwardCall(call, proposer.logId(), true);
    } else if (takeoverSlots.hasBacklog()
        && checkpointer.wasMemoryRecentlyFull()
        && !takeovers.containsKey(call.getKey())) {
      // Retries would grow the backlog to seconds, and many would be refused at its end.
      context.router().refuseCall(call, Refusals.MEMORY_FULL);
    } else {
      getOrCreateTakeover(call.getKey()).addCall(call);
    }
  }

  /**
   * Notes that {@code logId} refused a call; returns whether a takeover now looks for the holder.
   */
  boolean onHolderRefusal(String key, long logId) {
    Takeover takeover = takeovers.get(key);
    return heldKeys.containsKey(key) || (takeover != null && takeover.onHolderRefusal(logId));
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
    return heldKeys.get(key);
  }

  Collection<HeldKey> getHeldKeys() {
    return heldKeys.values();
  }

  /** Returns why a request may not start a round here, or null if it may. */
  @Nullable Response findTakeoverRefusal(boolean hadHolder) {
    if (!hadHolder && heldKeys.size() >= context.settings().maxHeldKeys()) {
      return Refusals.TOO_MANY_KEYS;
    }
    return checkpointer.isMemoryFull() ? Refusals.MEMORY_FULL : null;
  }

  void addHeldKey(HeldKey held) {
    heldKeys.put(held.getKey(), held);
    checkpointer.onStateLoaded(held);
    heldKeyIndex.addKey(held);
    timers.updateKey(held);
    handoffs.considerKey(held);
  }

  /** Moves a key whose release is saved to custody. */
  void removeHeldKey(HeldKey held) {
    heldKeys.remove(held.getKey());
    heldKeyIndex.removeKey(held);
    timers.updateKey(held);
    checkpointer.removeKey(held);
    custody.addKey(held.getListing());
    endRound(held);
  }

  private void endRound(HeldKey held) {
    held.getListing().stopStateWork();
    context.history().recordLoss(held.getKey(), held.getRound());
  }

  /** Logs and counts damaged stored state, and returns the answer to the requests that need it. */
  Response reportCorruption(String reason) {
    LOGGER.error("Stored state is unusable and is left unchanged: {}", reason);
    corruptionCount.increment();
    return Refusals.createCorrupt(reason);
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

  boolean isDraining() {
    return draining;
  }

  boolean isActive() {
    return active;
  }
}
