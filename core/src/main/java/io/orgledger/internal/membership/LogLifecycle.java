package io.orgledger.internal.membership;

import static io.orgledger.internal.base.Invariants.checkInvariant;
import static io.orgledger.internal.store.ObjectNames.formatLogId;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.health.StallPredictor;
import io.orgledger.internal.membership.MembershipLifecycle.Host;
import io.orgledger.internal.membership.Phase.Fenced;
import io.orgledger.internal.membership.Phase.Inactive;
import io.orgledger.internal.membership.Phase.Joining;
import io.orgledger.internal.membership.Phase.SelfSealing;
import io.orgledger.internal.membership.Phase.Serving;
import io.orgledger.internal.peer.Link;
import io.orgledger.internal.peer.LocalMember;
import io.orgledger.internal.peer.MemberTable;
import io.orgledger.internal.peer.TickClock;
import io.orgledger.internal.placement.LogIds;
import io.orgledger.internal.placement.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes each of a replica's successive logs through its {@link Phase}s. */
final class LogLifecycle {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogLifecycle.class);

  /** Every erasure waits for a log that is not open yet, and is promised within 2 minutes. */
  private static final long JOIN_TIMEOUT_NANOS = SECONDS.toNanos(20);

  private static final String CUT_OFF_FAULT = "it is cut off from its peers";
  private static final String NO_CONTACT_FAULT =
      CUT_OFF_FAULT
          + " since its start: check the firewall, the advertised addresses and the TLS settings;"
          + " turning TLS on or off needs a stop of all replicas";

  private final Scheduler processScheduler;
  private final Scheduler scheduler;
  private final Lifetime lifetime;
  private final TickClock clock;
  private final LocalMember localMember;
  private final MemberTable table;
  private final ViewPublisher publisher;
  private final Gossip gossip;
  private final LogSealer sealer;
  private final MemberDirectory directory;
  private final MessageReceiver receiver;
  private final StallPredictor stalls;
  private final Supplier<@Nullable String> yieldingFault;
  private final JoinSequence joinSequence;
  private final CutOffDetector cutOffDetector;
  private final SealRequester sealRequester;
  private final PhaseFactory phaseFactory;
  private final Supplier<Host> host;
  private final RejoinBackoff rejoinBackoff;
  private final List<Runnable> stopCallbacks = new ArrayList<>();
  private Phase phase = new Inactive();
  private boolean hasOpenedLog;

  /** Whether the view of any log, and that of the current one, has had the peers' states. */
  private boolean hasLoadedView;

  private boolean viewLoaded;
  private boolean draining;

  LogLifecycle(
      Scheduler processScheduler,
      Scheduler scheduler,
      Lifetime lifetime,
      TickClock clock,
      LocalMember localMember,
      MemberTable table,
      ViewPublisher publisher,
      Gossip gossip,
      LogSealer sealer,
      MemberDirectory directory,
      MessageReceiver receiver,
      StallPredictor stalls,
      Supplier<@Nullable String> yieldingFault,
      JoinSequence joinSequence,
      CutOffDetector cutOffDetector,
      SealRequester sealRequester,
      PhaseFactory phaseFactory,
      Supplier<Host> host) {
    this.processScheduler = processScheduler;
    this.scheduler = scheduler;
    this.lifetime = lifetime;
    this.clock = clock;
    this.localMember = localMember;
    this.table = table;
    this.publisher = publisher;
    this.gossip = gossip;
    this.sealer = sealer;
    this.directory = directory;
    this.receiver = receiver;
    this.stalls = stalls;
    this.yieldingFault = yieldingFault;
    this.joinSequence = joinSequence;
    this.cutOffDetector = cutOffDetector;
    this.sealRequester = sealRequester;
    this.phaseFactory = phaseFactory;
    this.host = host;
    rejoinBackoff = new RejoinBackoff(scheduler, clock);
  }

  /** Creates the parts that exist for one phase. */
  interface PhaseFactory {
    Serving createServing();

    /** See {@link SelfSealing#winnerLogId}. */
    Fenced createFenced(long winnerLogId, long delayTicks);
  }

  void join() {
    long logId = LogIds.createPrimaryId(scheduler.getRandom(), host.get().getEngineCount());
    receiver.addOwnLog(logId);
    transitionTo(new Joining(logId, clock.getTick()));
    joinSequence.startJoin(logId, new JoinListener());
  }

  Phase getPhase() {
    return phase;
  }

  boolean hasOpenedLog() {
    return hasOpenedLog;
  }

  @Nullable String findFault() {
    if (phase instanceof SelfSealing sealing) {
      return sealing.cause();
    }
    return cutOffDetector.isCutOff() ? describeCutOff() : yieldingFault.get();
  }

  void abandonLog(String cause) {
    if (phase instanceof Serving) {
      sealOwnLog(LogSealer.Reason.UNHEALTHY, cause, 0);
    }
  }

  /** Like {@link #abandonLog}, for a replica whose own requests would wait behind its backlog. */
  void abandonLogThroughPeer(String cause) {
    if (phase instanceof Serving) {
      abandonLog(cause);
      sealRequester.requestSealNow();
    }
  }

  void finishDrain() {
    if (draining && localMember.getMember().isLive()) {
      publisher.recordState(localMember.getMember().logId(), Member.State.LEAVING);
    }
  }

  void startDrain() {
    draining = true;
    if (phase instanceof Fenced) {
      transitionTo(new Inactive());
    } else if (localMember.getMember().isLive()) {
      publisher.recordState(localMember.getMember().logId(), Member.State.DRAINING);
    }
  }

  void leave(Runnable onLeft) {
    draining = true;
    stopAfterSeal(LogSealer.Reason.LEFT, onLeft);
  }

  /** Runs the current phase's share of a tick. */
  void runTick() {
    if (phase instanceof Serving serving) {
      runServingTick(serving.log());
    } else if (phase instanceof Fenced fenced
        && fenced.policy().pollReadiness()
        && yieldingFault.get() == null) {
      join();
    } else if (phase instanceof Joining joining
        && clock.getTicksSince(joining.startTick()) >= clock.toTicks(JOIN_TIMEOUT_NANOS)) {
      receiver.refusePingsUntilOpen();
    }
    if (phase instanceof SelfSealing sealing) {
      long elapsedTicks = clock.getTicksSince(sealing.startTick());
      sealRequester.requestSealIfDue(elapsedTicks);
      if (elapsedTicks == clock.sealWaitTicks) {
        // Other keys must go elsewhere even if the store accepts no put of this root.
        publisher.recordState(localMember.getMember().logId(), Member.State.LEAVING);
      }
    }
  }

  void onMemberChanged(Member member) {
    if (member.logId() == localMember.getMember().logId()) {
      onOwnStateChanged(member);
    } else if (LogIds.getPrimaryId(member.logId()) == localMember.getMember().logId()) {
      sealIfSecondaryLogEnded();
    } else if (directory.isSuccessor(member) && !draining && !(phase instanceof Inactive)) {
      fail(directory.describeSupersession());
    }
  }

  void notifyViewChange() {
    if (hasOpenedLog) {
      if (!viewLoaded) {
        advanceOwnState();
      }
      host.get().onViewChanged(publisher.getView());
    }
  }

  void fail(String reason) {
    LOGGER.error("replica {} stops: {}", localMember.getMember().name(), reason);
    if (phase instanceof Serving) {
      // Otherwise the seals would compete with this replica's commits.
      host.get().closeLog();
    }
    stopAfterSeal(LogSealer.Reason.SUPERSEDED, () -> host.get().onFatalError(reason));
  }

  private String describeCutOff() {
    return hasLoadedView ? CUT_OFF_FAULT : NO_CONTACT_FAULT;
  }

  private void transitionTo(Phase next) {
    checkInvariant(
        phase.mayPrecede(next),
        "illegal transition from %s to %s",
        phase.getName(),
        next.getName());
    if (phase instanceof Serving serving) {
      serving.log().stop();
    }
    phase = next;
    cutOffDetector.updateCutOff(phase);
  }

  private boolean isJoining(long logId) {
    return phase instanceof Joining joining && joining.logId() == logId;
  }

  private void openLog(Member self) {
    table.merge(self, MemberTable.Source.LISTING);
    localMember.setMember(self);
    table.getMembers().forEach(publisher::publish);
    // The log may have been sealed or the replica told to drain in the meantime.
    onMemberChanged(
        publisher.recordState(self.logId(), draining ? Member.State.DRAINING : self.state()));
    sealIfSecondaryLogEnded();
    if (isJoining(self.logId())) {
      host.get().openLog(localMember.getMember(), () -> onLogOpened(self.logId()));
    }
  }

  private void onLogOpened(long logId) {
    if (!isJoining(logId)) {
      return;
    }
    Serving serving = phaseFactory.createServing();
    transitionTo(serving);
    viewLoaded = false;
    hasOpenedLog = true;
    LOGGER.info(
        "replica {} joined: log={} generation={} liveMemberCount={}",
        localMember.getMember().name(),
        formatLogId(logId),
        localMember.getMember().generation(),
        table.getRing().size());
    gossip.announceSelf();
    serving.log().start();
    scheduler.schedule(
        0,
        () -> {
          notifyViewChange();
          receiver.onLogOpened(logId);
        });
    advanceOwnState();
  }

  private void advanceOwnState() {
    if (!(phase instanceof Serving serving)) {
      return;
    }
    Member self = localMember.getMember();
    Member.State next =
        self.state().compareTo(Member.State.JOINED) < 0
            ? serving.log().getWarmUp().findNextState()
            : null;
    if (next != null) {
      publisher.recordState(self.logId(), next);
    }
    if (!viewLoaded && serving.log().getWarmUp().knowsStates()) {
      viewLoaded = true;
      hasLoadedView = true;
    }
    if (viewLoaded
        && (localMember.getMember().state() != Member.State.STANDBY
            || serving.log().getWarmUp().isConnected())) {
      host.get().onReadyForRequests();
    }
  }

  private void runServingTick(ServingLog log) {
    String fault = yieldingFault.get();
    if (fault != null) {
      sealOwnLog(LogSealer.Reason.UNHEALTHY, fault, 0);
      return;
    }
    if (host.get().hasReceivedRequest()) {
      stalls.recordActivity();
    }
    Link winner = log.runTick();
    if (winner != null) {
      sealOwnLog(LogSealer.Reason.PARTITION, describeCutOff(), winner.logId);
      return;
    }
    if (viewLoaded) {
      log.getWarmUp().connectToMembers(localMember.getMember().state());
    }
    advanceOwnState();
  }

  private void sealOwnLog(LogSealer.Reason reason, String cause, long winnerLogId) {
    LOGGER.warn("replica {} gives up its keys: {}", localMember.getMember().name(), cause);
    transitionTo(new SelfSealing(cause, winnerLogId, clock.getTick()));
    // Otherwise the seal would compete with this replica's own commits.
    host.get().closeLog();
    sealer.seal(localMember.getMember().logId(), reason, () -> {});
  }

  private void sealIfSecondaryLogEnded() {
    long logId = localMember.getMember().logId();
    if ((phase instanceof Serving || isJoining(logId))
        && table.isLive(logId)
        && LogIds.listSecondaryIds(logId).stream().anyMatch(id -> table.findMember(id) != null)) {
      sealOwnLog(LogSealer.Reason.ENGINE_FENCED, "the log of one of its engines has ended", 0);
    }
  }

  private void onOwnStateChanged(Member self) {
    boolean wasLive = localMember.getMember().isLive();
    localMember.setMember(self);
    if (phase instanceof Inactive || !wasLive) {
      return;
    }
    if (self.isLive()) {
      if (self.state().compareTo(Member.State.JOINED) > 0
          && !draining
          && !(phase instanceof SelfSealing)) {
        sealOwnLog(LogSealer.Reason.UNREADABLE_ROOT, "its peers cannot read its root", 0);
      }
      return;
    }
    if (!(phase instanceof SelfSealing) && !LogIds.listSecondaryIds(self.logId()).isEmpty()) {
      // No monitor seals the secondary logs of a process that answers their pings.
      host.get().closeLog();
      sealer.seal(self.logId(), LogSealer.Reason.ENGINE_FENCED, () -> {});
    }
    long winnerLogId = phase instanceof SelfSealing sealing ? sealing.winnerLogId() : 0;
    long delayTicks = rejoinBackoff.recordFence();
    transitionTo(draining ? new Inactive() : phaseFactory.createFenced(winnerLogId, delayTicks));
  }

  private void stopAfterSeal(LogSealer.Reason reason, Runnable onStopped) {
    long logId =
        phase instanceof Joining joining ? joining.logId() : localMember.getMember().logId();
    transitionTo(new Inactive());
    stopCallbacks.add(onStopped);
    boolean hasOpenLog =
        table.isLive(logId) || LogIds.listSecondaryIds(logId).stream().anyMatch(table::isLive);
    if (!lifetime.isActive() || !hasOpenLog) {
      processScheduler.execute(this::stop);
    } else {
      sealer.seal(logId, reason, this::stop);
    }
  }

  private void stop() {
    gossip.flushChanges();
    lifetime.close();
    List<Runnable> callbacks = List.copyOf(stopCallbacks);
    stopCallbacks.clear();
    callbacks.forEach(Runnable::run);
  }

  private final class JoinListener implements JoinSequence.Listener {
    @Override
    public boolean isJoining(long logId) {
      return LogLifecycle.this.isJoining(logId);
    }

    @Override
    public void onSuperseded(String reason) {
      fail(reason);
    }

    @Override
    public void onPredecessorsSealed(Member self) {
      openLog(self);
    }
  }
}
