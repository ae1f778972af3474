package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.ScopedScheduler;
import io.orgledger.internal.head.HeadStore;
import io.orgledger.internal.history.SealedLogArchiver;
import io.orgledger.internal.key.CorruptionReporter;
import io.orgledger.internal.key.HeldKey;
import io.orgledger.internal.key.KeyTable;
import io.orgledger.internal.key.OwnershipSettings;
import io.orgledger.internal.log.LogReaderCache;
import io.orgledger.internal.log.LogWriter;
import io.orgledger.internal.membership.Membership;
import io.orgledger.internal.proto.Acquired;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.PrefetchHint;
import io.orgledger.internal.routing.Call;
import io.orgledger.internal.routing.LocalKeys;
import io.orgledger.internal.routing.PeerOutbox;
import io.orgledger.internal.routing.Router;
import io.orgledger.internal.state.StateStore;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.StoreScheduler;
import io.orgledger.internal.store.StoreScheduler.Priority;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Moves keys into and out of the {@link KeyTable} of one log: it assembles this package, and passes
 * each event to the part that handles it. A key arrives through a {@link Takeover} and leaves
 * through {@link ReleasedRounds}. Everything here ends with the log.
 */
public final class TransferCoordinator implements LocalKeys {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(100);

  private final Scheduler scheduler;
  private final Membership membership;
  private final LogWriter log;
  private final KeyTable keys;
  private final LocalPlacement placement;

  private final ReleasedRounds releasedRounds;
  private final HandoffSender sender;
  private final HandoffReceiver receiver;
  private final Join join;
  private final EmptyKeyReleaser emptyKeyReleaser;
  private final IdleKeyReleaser idleKeyReleaser;
  private final DueIndexOfferer dueIndexOfferer;
  private final WakePacer wakePacer;
  private final LogReaderCache logReaders;
  private final TransferScheduler transfers;
  private final TakeoverTable takeovers;
  private final Recoverer recoverer;
  private final AwaitedLogs awaitedLogs;
  private final Router router;
  private final PeerOutbox outbox;
  private List<Long> completedJoinerLogIds = List.of();

  public TransferCoordinator(
      LogWriter log,
      KeyTable keys,
      Scheduler replicaScheduler,
      StoreScheduler stores,
      Membership membership,
      Router router,
      StateStore stateStore,
      OwnershipSettings settings,
      LongSupplier firstRound,
      Metrics replicaMetrics,
      MemoryBudget budget) {
    this.log = log;
    this.keys = keys;
    this.router = router;
    this.membership = membership;
    Lifetime lifetime = log.getLifetime();
    scheduler = new ScopedScheduler(replicaScheduler, lifetime);
    var takeoverMemory = budget.getAccount("takeovers", MemoryBudget.Priority.LOAD, lifetime);
    var recoveryMemory = budget.getAccount("recoveries", MemoryBudget.Priority.LOAD, lifetime);
    Metrics metrics = replicaMetrics.createScopedView(lifetime);
    outbox = router.getOutbox();
    var store = stores.createClient(Priority.TAKEOVER, lifetime);
    var backgroundStore = stores.createClient(Priority.BACKGROUND, lifetime);
    var heads = new HeadStore(store, scheduler.getRandom());
    logReaders = new LogReaderCache(store, settings.maxLogBytes(), /* requiresListing= */ false);
    logReaders.limitIndexReads(
        budget.getAccount("log_indexes", MemoryBudget.Priority.LOAD, lifetime), scheduler);
    logReaders.cacheRuns(
        budget.getAccount("cached_runs", MemoryBudget.Priority.BACKGROUND, lifetime), scheduler);
    var corruption = new CorruptionReporter(metrics);
    transfers = new TransferScheduler(scheduler, metrics);
    var acknowledger = new OfferAcknowledger(scheduler, log, outbox);
    var archiver =
        new SealedLogArchiver(
            scheduler,
            backgroundStore,
            log.getChanges().getSettings(),
            budget.getAccount("sealed_change_records", MemoryBudget.Priority.LOAD, lifetime),
            corruption::reportCorruption);
    var retirer =
        new LogRetirer(
            scheduler, backgroundStore, log.getLogId(), membership, archiver, corruption, metrics);

    placement = new LocalPlacement(log.getLogId(), membership::getView);

    releasedRounds =
        new ReleasedRounds(scheduler, placement, log, outbox, settings.maxOfferBytes());
    sender =
        new HandoffSender(
            scheduler,
            transfers,
            placement,
            keys,
            releasedRounds,
            outbox,
            store::getFeatureLevel,
            metrics);
    var tokens = new ReservationTokens(scheduler);
    receiver =
        new HandoffReceiver(
            scheduler,
            transfers,
            placement,
            keys,
            stateStore,
            outbox,
            log,
            tokens,
            store::getFeatureLevel,
            this::onKeyGranted);
    join = new Join(transfers, placement, receiver, outbox);
    var closer = new RoundCloser(scheduler, keys, releasedRounds, sender, heads);
    emptyKeyReleaser = new EmptyKeyReleaser(scheduler, lifetime, closer);
    var dueIndex = new DueIndexClient(scheduler, router::submit);
    idleKeyReleaser =
        new IdleKeyReleaser(
            scheduler,
            log,
            transfers,
            keys.getIdleKeys(),
            dueIndex,
            closer,
            () ->
                !placement.isDraining() && store.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_3),
            metrics);
    var reader =
        new RoundReader(
            scheduler, store, logReaders, membership, settings.maxDirectlyReadLogs(), metrics);
    var starter =
        new RoundStarter(
            scheduler,
            placement,
            log,
            heads,
            stateStore,
            keys,
            releasedRounds,
            tokens,
            firstRound,
            metrics);
    takeovers =
        new TakeoverTable(
            scheduler,
            transfers,
            placement,
            keys,
            releasedRounds,
            takeoverMemory,
            acknowledger,
            corruption,
            (key, host, memory) ->
                new Takeover(
                    key,
                    host,
                    memory,
                    scheduler,
                    transfers,
                    placement,
                    router,
                    reader,
                    starter,
                    acknowledger),
            this::onKeyAdded,
            metrics);
    awaitedLogs = new AwaitedLogs(scheduler);
    var offerSender =
        new RecoveryOfferSender(
            log.getLogId(), outbox, settings.maxOfferBytes(), /* resendsRecords= */ false);
    var dueOfferSender =
        new RecoveryOfferSender(
            log.getLogId(), outbox, settings.maxOfferBytes(), /* resendsRecords= */ true);
    recoverer =
        new Recoverer(
            placement,
            keys,
            logReaders,
            budget.getWorkLimitBytes() / 4,
            transfers,
            reader,
            (logId, isInherited, logReader, admission) ->
                new LogRecovery(
                    logId,
                    isInherited,
                    scheduler,
                    placement,
                    logReader,
                    retirer,
                    awaitedLogs,
                    offerSender,
                    corruption,
                    recoveryMemory.getLargeItemAccount().createReservation(),
                    /* maxBatchHeapBytes= */ budget.getWorkLimitBytes() / 4,
                    admission,
                    this::onRecoveryStepDone),
            logId ->
                new DueKeyRecovery(
                    logId, scheduler, placement, logReaders, dueOfferSender, corruption));
    dueIndexOfferer =
        new DueIndexOfferer(
            scheduler,
            placement,
            keys,
            dueIndex,
            offerSender,
            settings.idleTimeoutNanos(),
            metrics);
    wakePacer = new WakePacer(scheduler, takeovers::receiveOffer, metrics);
    metrics.setGauge("custody_keys", releasedRounds::getKeyCount);
  }

  /** Starts the background work, once the log's root exists. */
  public void start() {
    onViewChanged();
    runTick();
  }

  /** Stops taking keys, and hands off the held ones within {@code timeoutNanos}. */
  public void startDrain(long timeoutNanos) {
    placement.startDrain();
    sender.startDrain(timeoutNanos);
  }

  /** Frees the takeovers and recoveries after the log's close, which ended their reservations. */
  public void discardTransfers() {
    takeovers.discardTakeovers();
    transfers.discardTasks();
    recoverer.discardRecoveries();
    logReaders.clear();
  }

  /** Returns whether another log lists every key that this one had, or no other log can. */
  public boolean isDrained() {
    return (keys.getKeys().isEmpty()
            && releasedRounds.getKeyCount() == 0
            && !takeovers.isWritingAnyHead())
        || placement.getView().getCandidates().isEmpty();
  }

  /** Returns the joining logs for which this log holds no more keys. */
  public List<Long> getCompletedJoinerLogIds() {
    return completedJoinerLogIds;
  }

  public void onViewChanged() {
    transfers.setRecovering(!placement.getView().getSealedLogIds().isEmpty());
    sender.onViewChanged();
    recoverer.updateRecoveries();
  }

  private void runTick() {
    takeovers.runTick();
    keys.setRecoveryBytes(
        recoverer.getMemoryBytes(),
        logReaders.getUnpinnedBytes() + recoverer.getDueKeyMemoryBytes());
    keys.runTick();
    if (takeovers.isEmpty() && placement.getView().getSealedLogIds().isEmpty()) {
      logReaders.clear();
    }
    releasedRounds.runTick();
    emptyKeyReleaser.runTick();
    idleKeyReleaser.runTick();
    dueIndexOfferer.runTick();
    recoverer.updateRecoveries();
    log.setMovingKeys(placement.isDraining() || placement.isJoining(getLogId()));
    completedJoinerLogIds = sender.findCompletedJoinerLogIds();
    if (join.runTick()) {
      membership.finishJoin();
    }
    scheduler.schedule(TICK_NANOS, this::runTick);
  }

  /** All successors wait for the offers, so neither they nor the next step wait for the queue. */
  private void onRecoveryStepDone() {
    outbox.flushTurn();
    scheduler.scheduleUrgently(0, recoverer::updateRecoveries);
  }

  private void onKeyGranted(String key) {
    takeovers.markListed(key);
  }

  private void onKeyAdded(HeldKey held) {
    router.onKeyAdded(held.getListing().getKeyHash());
    sender.enqueueIfEligible(held);
    emptyKeyReleaser.enqueueIfEligible(held);
    idleKeyReleaser.onKeyAdded(held);
  }

  @Override
  public long getLogId() {
    return placement.getLogId();
  }

  @Override
  public boolean isDraining() {
    return placement.isDraining();
  }

  @Override
  public void onMessage(long senderLogId, OwnershipMessage message) {
    keys.onMessage(senderLogId, message);
    awaitedLogs.onMessage(message);
    if (message.getTrimSupportRequested()) {
      outbox.getMessage(senderLogId, 0).setTrimSupported(true);
    }
    for (Offer offer : message.getOffersList()) {
      if (offer.getPlanned()) {
        receiver.onKeyOffered(offer.getKey());
      }
      if (offer.getLogId() == 0 && !offer.getPassed() && keys.findKey(offer.getKey()) == null) {
        wakePacer.addOffer(offer);
      } else {
        takeovers.receiveOffer(offer);
      }
    }
    message.getProposalsList().forEach(proposal -> receiver.receiveProposal(senderLogId, proposal));
    if (message.getProposalsRequested()) {
      sender.receiveProposalRequest(senderLogId);
    }
    message.getGrantsList().forEach(key -> sender.receiveGrant(senderLogId, key, null));
    message
        .getReservingGrantsList()
        .forEach(grant -> sender.receiveGrant(senderLogId, grant.getKey(), grant));
    takeovers.receiveAnswers(senderLogId, message.getAnswersList());
    message.getPrefetchHintsList().forEach(this::receivePrefetchHint);
    for (Acquired acquired : message.getAcquiredList()) {
      releasedRounds.onAcquired(acquired.getKey(), acquired.getRound());
      if (acquired.getOfferedLogId() == 0) {
        dueIndexOfferer.onAcquired(acquired.getKey(), acquired.getRound());
        recoverer.onErasureWaiting(acquired, message.getAwaitedLogIdsList());
      } else {
        recoverer.onAcquired(acquired);
      }
    }
  }

  @Override
  public void receivePrefetchHint(PrefetchHint hint) {
    takeovers.receiveHint(hint);
  }

  @Override
  public void touchStates(List<Call> calls) {
    keys.touchStates(calls);
  }

  @Override
  public boolean acceptIfHolding(Call call) {
    return keys.acceptIfHeld(call)
        || (!call.isNoTakeoverRead() && takeovers.acceptIfWritingHead(call));
  }

  @Override
  public long findSuccessorLogId(Call call) {
    return releasedRounds.findSuccessorLogId(call.getKey());
  }

  @Override
  public void resolveHolder(Call call) {
    if (call.isNoTakeoverRead()) {
      keys.readWithoutTakeover(call);
    } else {
      takeovers.addCall(call);
    }
  }

  @Override
  public boolean onHolderRefusal(String key, long logId) {
    return keys.findKey(key) != null || takeovers.onHolderRefusal(key, logId);
  }
}
