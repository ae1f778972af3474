package io.orgledger.internal.membership;

import static io.orgledger.internal.peer.TickClock.NEVER;
import static io.orgledger.internal.store.ObjectNames.formatLogId;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Backoff;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Problem;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.ScopedScheduler;
import io.orgledger.internal.health.HealthCheck;
import io.orgledger.internal.health.LocalHealthSignals;
import io.orgledger.internal.health.StallPredictor;
import io.orgledger.internal.network.Network;
import io.orgledger.internal.peer.Link;
import io.orgledger.internal.peer.LocalMember;
import io.orgledger.internal.peer.MemberTable;
import io.orgledger.internal.peer.MembershipSettings;
import io.orgledger.internal.peer.Overlay;
import io.orgledger.internal.peer.PeerLinks;
import io.orgledger.internal.peer.TickClock;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.PeerMessage;
import io.orgledger.internal.proto.SealRequest;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreHealth;
import io.orgledger.internal.time.TimeSource;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Membership by gossip, ring monitors and seals in the store. This class has the life cycle of the
 * replica's logs. The phases and their transitions are:
 *
 * <ul>
 *   <li>{@code Joining} to {@code Serving}: the host has opened the log.
 *   <li>{@code Serving} to {@code SelfSealing}: the {@link HealthCheck} finds a fault, it loses a
 *       partition, or peers cannot read its root.
 *   <li>{@code Joining}, {@code Serving} or {@code SelfSealing} to {@code Fenced}: the log is
 *       sealed. Peers do that to a log that takes too long to open.
 *   <li>{@code Fenced} to {@code Joining}: the {@link RejoinPolicy} opens, unless draining.
 *   <li>Any phase to {@code Inactive}: {@link #leave}, a fatal error, or a fence while draining.
 * </ul>
 */
public final class GossipMembership implements MembershipLifecycle {
  private static final Logger LOGGER = LoggerFactory.getLogger(GossipMembership.class);

  private static final Backoff REJOIN_TICKS = new Backoff(2, 32);

  private static final int BACKOFF_RESET_TICKS = 300;
  private static final int SEAL_REQUEST_INTERVAL_TICKS = 3;

  /** Every erasure waits for a log that is not open yet, and is promised within 2 minutes. */
  private static final long JOIN_TIMEOUT_NANOS = SECONDS.toNanos(20);

  private static final String CUT_OFF_FAULT = "it is cut off from its peers";
  private static final String NO_CONTACT_FAULT =
      CUT_OFF_FAULT
          + " since its start: check the firewall, the advertised addresses and the TLS settings;"
          + " turning TLS on or off needs a stop of all replicas";

  private sealed interface Phase {}

  private record Inactive() implements Phase {}

  private record Joining(long logId, long startTick) implements Phase {}

  private record Serving(
      RootHeartbeat heartbeat,
      FailureDetector detector,
      PartitionRule partitionRule,
      WarmUpPhase warmUp)
      implements Phase {}

  private record SelfSealing(String cause, long winnerLogId, long startTick) implements Phase {}

  private record Fenced(RejoinPolicy gate) implements Phase {}

  private final Lifetime lifetime = new Lifetime();
  private final Scheduler processScheduler;
  private final Scheduler scheduler;
  private final TickClock clock;
  private final Metrics metrics;
  private final MembershipSettings settings;
  private final LocalMember localMember;
  private final Network network;
  private final MemberTable table;
  private final ViewPublisher publisher;
  private final PeerLinks links;
  private final Gossip gossip;
  private final FormerMembers formerMembers;
  private final LogSealer sealer;
  private final MemberDirectory directory;
  private final Overlay overlay;
  private final HeartbeatRequest challenge;
  private final MessageReceiver receiver;
  private final StallPredictor stalls;
  private final LocalHealthSignals healthSignals;
  private final HealthCheck health;
  private final List<Runnable> stopCallbacks = new ArrayList<>();

  private @Nullable Host host;
  private Phase phase = new Inactive();
  private boolean cutOff;
  private boolean hasOpenedLog;
  private boolean hasLoadedView;
  private boolean viewLoaded;
  private boolean draining;

  private int repeatedFenceCount;
  private long lastFenceTick = NEVER;

  public GossipMembership(
      Scheduler processScheduler,
      Network network,
      StoreHealth store,
      TimeSource timeSource,
      Metrics metrics,
      MembershipSettings settings) {
    this.network = network;
    this.processScheduler = processScheduler;
    this.metrics = metrics;
    this.settings = settings;
    scheduler = new ScopedScheduler(processScheduler, lifetime);
    clock = new TickClock(settings);
    localMember = new LocalMember(settings.name(), settings.address());
    table = new MemberTable();
    StoreClient storeClient = new StoreClient(store, processScheduler, lifetime::isActive);
    publisher = new ViewPublisher(scheduler, localMember, table, settings, this::notifyViewChange);
    overlay = new Overlay(localMember, table);
    links =
        new PeerLinks(
            clock, localMember, table, metrics, network, this::notifyMessageLoss, this::onRefused);
    gossip = new Gossip(scheduler, clock, localMember, table, metrics, overlay, links);
    formerMembers = new FormerMembers(clock, localMember, table, links);
    sealer = new LogSealer(storeClient, table, settings, metrics, this::getHost, this::onLogSealed);
    directory = new MemberDirectory(scheduler, storeClient, table, settings, sealer, this::fail);
    challenge =
        new HeartbeatRequest(
            scheduler,
            lifetime,
            clock,
            store,
            storeClient,
            localMember,
            metrics,
            this::onChallenger);

    stalls = new StallPredictor(scheduler, clock);
    healthSignals =
        new LocalHealthSignals(
            scheduler, clock, store, localMember, () -> getHost().getCommitStallNanos());
    health =
        new HealthCheck(
            clock,
            scheduler.getRandom(),
            store,
            storeClient,
            localMember,
            overlay,
            links,
            healthSignals,
            stalls,
            timeSource,
            metrics);
    receiver =
        new MessageReceiver(
            lifetime,
            table,
            links,
            gossip,
            publisher,
            stalls,
            health,
            sealer,
            message -> getHost().onMessage(message.getSender().getLogId(), message.getOwnership()));
    table.addListener((member, source) -> onMemberChanged(member));
    metrics.getProblems().setSource("health", this::listProblems);
    metrics.setGauge("live_members", () -> table.getRing().size());
  }

  @Override
  public void start(Host host) {
    this.host = host;
    network.setListener(receiver);
    scheduler.schedule(clock.tickNanos, this::runTick);
    directory.scheduleListing();
    join();
  }

  @Override
  public View getView() {
    return hasOwnLog() ? publisher.getView() : View.EMPTY;
  }

  @Override
  public boolean isCutOff() {
    return cutOff;
  }

  @Override
  public @Nullable String findFault() {
    if (phase instanceof SelfSealing sealing) {
      return sealing.cause();
    }
    return cutOff ? describeCutOff() : health.getFault();
  }

  @Override
  public void send(long logId, OwnershipMessage message) {
    Member target = table.findMember(logId);
    if (receiver.isOwnLog(logId)) {
      long senderLogId = localMember.getMember().logId();
      scheduler.schedule(0, () -> getHost().onMessage(senderLogId, message));
    } else if (target != null) {
      links.sendOwnershipMessage(target, message);
    } else {
      reportUnresponsive(logId);
      notifyMessageLoss(logId);
    }
  }

  @Override
  public void reportUnresponsive(long logId) {
    if (!lifetime.isActive()) {
      return;
    }
    Member member = table.findMember(logId);
    if (member == null) {
      directory.lookUpLog(logId, null);
      return;
    }
    publisher.publish(member);
    if (member.isLive() && !receiver.isOwnLog(logId)) {
      links.probe(links.getLink(member));
    }
  }

  @Override
  public boolean isSuspected(long logId) {
    return phase instanceof Serving serving
        && !healthSignals.isCommitStalled()
        && serving.detector().isSuspected(logId);
  }

  @Override
  public void reportSealed(long logId) {
    recordState(logId, Member.State.SEALED);
  }

  @Override
  public void reportRetired(long logId) {
    Member member = recordState(logId, Member.State.RETIRED);
    directory.deleteMember(member);
  }

  @Override
  public void reportFenced() {
    reportSealed(localMember.getMember().logId());
  }

  @Override
  public void abandonLog(String cause) {
    if (phase instanceof Serving) {
      sealOwnLog(LogSealer.Reason.UNHEALTHY, cause, 0);
    }
  }

  @Override
  public void finishJoin() {
    if (localMember.getMember().state() == Member.State.JOINING) {
      recordState(localMember.getMember().logId(), Member.State.JOINED);
    }
  }

  @Override
  public void finishDrain() {
    if (draining && localMember.getMember().isLive()) {
      recordState(localMember.getMember().logId(), Member.State.LEAVING);
    }
  }

  @Override
  public void startDrain() {
    draining = true;
    if (phase instanceof Fenced) {
      setPhase(new Inactive());
    } else if (localMember.getMember().isLive()) {
      recordState(localMember.getMember().logId(), Member.State.DRAINING);
    }
  }

  @Override
  public void leave(Runnable onLeft) {
    draining = true;
    stopAfterSeal(LogSealer.Reason.LEFT, onLeft);
  }

  private String describeCutOff() {
    return hasLoadedView ? CUT_OFF_FAULT : NO_CONTACT_FAULT;
  }

  private void listProblems(Consumer<Problem> sink) {
    BiConsumer<Problem.Kind, @Nullable String> addProblem =
        (kind, cause) -> {
          if (cause != null && lifetime.isActive()) {
            sink.accept(new Problem(kind, null, "replica " + settings.name() + ": " + cause));
          }
        };
    addProblem.accept(Problem.Kind.UNHEALTHY, findFault());
    addProblem.accept(Problem.Kind.IMPAIRED, health.findSharedSymptom());
    addProblem.accept(Problem.Kind.SLOW_THREAD, healthSignals.describeSlowThread());
  }

  /** Before its first log the replica cannot be answered, so it must forward nothing. */
  private boolean hasOwnLog() {
    return localMember.getMember().logId() != 0;
  }

  private Host getHost() {
    return requireNonNull(host, "start has not been called");
  }

  private Member recordState(long logId, Member.State state) {
    table.advanceState(logId, state);
    Member member = requireNonNull(table.findMember(logId));
    publisher.publish(member);
    return member;
  }

  private void setPhase(Phase nextPhase) {
    if (phase instanceof Serving serving) {
      serving.detector().stop();
    }
    phase = nextPhase;
    updateCutOff();
  }

  private void join() {
    long logId = scheduler.getRandom().nextLong(1, Long.MAX_VALUE);
    receiver.addOwnLog(logId);
    setPhase(new Joining(logId, clock.getTick()));
    // Of two processes that each put their member object before listing, at least one lists the
    // other. So of two with the same name, the earlier is sealed or stops.
    directory.takeGeneration(
        logId,
        self ->
            directory.putMember(self, () -> directory.listMembers(() -> sealPredecessors(self))));
  }

  private boolean isJoining(long logId) {
    return phase instanceof Joining joining && joining.logId() == logId;
  }

  private void sealPredecessors(Member self) {
    if (isJoining(self.logId()) && table.getMembers().stream().anyMatch(directory::isSuccessor)) {
      fail(directory.describeSupersession());
    }
    List<Long> logIds =
        table.getRing().values().stream()
            .filter(member -> member.name().equals(self.name()))
            .filter(member -> member.generation() < self.generation())
            .map(Member::logId)
            .toList();
    sealLogsAndOpen(logIds.iterator(), self);
  }

  private void sealLogsAndOpen(Iterator<Long> logIds, Member self) {
    if (!isJoining(self.logId())) {
      return;
    }
    if (logIds.hasNext()) {
      long logId = logIds.next();
      sealer.seal(logId, LogSealer.Reason.SUPERSEDED, () -> sealLogsAndOpen(logIds, self));
      scheduleSuccessorChallenge(logId, self, clock.suspicionTicks);
      return;
    }
    table.merge(self, MemberTable.Source.LISTING);
    localMember.setMember(self);
    table.getMembers().forEach(publisher::publish);
    // The log may have been sealed or the replica told to drain in the meantime.
    onMemberChanged(recordState(self.logId(), draining ? Member.State.DRAINING : self.state()));
    if (isJoining(self.logId())) {
      getHost().openLog(localMember.getMember(), () -> onLogOpened(self.logId()));
    }
  }

  /** A seal can lose every compare-and-swap to a busy predecessor, so that must stop by itself. */
  private void scheduleSuccessorChallenge(long predecessorLogId, Member self, long delayTicks) {
    scheduler.schedule(
        delayTicks * clock.tickNanos,
        () -> {
          if (isJoining(self.logId()) && table.isLive(predecessorLogId)) {
            challenge.announceSuccessor(self);
            // Another challenge may replace this one before the predecessor polls.
            scheduleSuccessorChallenge(predecessorLogId, self, challenge.getAnswerTicks());
          }
        });
  }

  private void onLogOpened(long logId) {
    if (!isJoining(logId)) {
      return;
    }
    RootHeartbeat heartbeat = new RootHeartbeat(clock, getHost());
    FailureDetector detector =
        new FailureDetector(
            scheduler,
            clock,
            localMember,
            table,
            metrics,
            overlay,
            links,
            sealer,
            challenge,
            heartbeat);
    setPhase(
        new Serving(
            heartbeat,
            detector,
            new PartitionRule(
                clock, localMember, table, overlay, links, getHost(), detector, stalls),
            new WarmUpPhase(
                clock, localMember, table, gossip, links, detector, settings.standbyNanos())));
    viewLoaded = false;
    hasOpenedLog = true;
    LOGGER.info(
        "replica {} joined: log={} generation={} liveMemberCount={}",
        settings.name(),
        formatLogId(logId),
        localMember.getMember().generation(),
        table.getRing().size());
    gossip.announceSelf();
    detector.onTick();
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
        self.state().compareTo(Member.State.JOINED) < 0 ? serving.warmUp().findNextState() : null;
    if (next != null) {
      recordState(self.logId(), next);
    }
    if (!viewLoaded && serving.warmUp().knowsStates()) {
      viewLoaded = true;
      hasLoadedView = true;
      getHost().onViewLoaded();
    }
  }

  private void runTick() {
    scheduler.schedule(clock.tickNanos, this::runTick);
    clock.advanceTick();
    stalls.onTick();
    healthSignals.onTick();
    if (hasOpenedLog && !(phase instanceof Inactive)) {
      health.onTick();
    }
    if (phase instanceof Serving serving) {
      runServingTick(serving);
    } else if (phase instanceof Fenced fenced
        && fenced.gate().pollReadiness()
        && health.getFault() == null) {
      join();
    } else if (phase instanceof Joining joining
        && clock.getTicksSince(joining.startTick()) >= clock.toTicks(JOIN_TIMEOUT_NANOS)) {
      receiver.refusePingsUntilOpen();
    }
    if (phase instanceof SelfSealing sealing) {
      long elapsedTicks = clock.getTicksSince(sealing.startTick());
      requestSealIfDue(elapsedTicks);
      if (elapsedTicks == clock.sealWaitTicks) {
        // Other keys must go elsewhere even if the store accepts no put of this root.
        recordState(localMember.getMember().logId(), Member.State.LEAVING);
      }
    }
    if (hasOpenedLog && !(phase instanceof Serving) && isStoreLost()) {
      // Without a log there is no failure detector, but requests are still forwarded.
      for (Member peer : overlay.getPeers()) {
        links.monitor(links.getLink(peer), TickClock.PING_INTERVAL_TICKS, /* isNeighbor= */ false);
      }
    }
    if (hasOpenedLog
        && (phase instanceof Fenced || phase instanceof Joining || phase instanceof SelfSealing)
        && (overlay.getPeers().isEmpty() || areMostPeersSilent())) {
      formerMembers.pingIfDue();
    }
    links.onTick();
    updateCutOff();
  }

  private void runServingTick(Serving serving) {
    String fault = health.getFault();
    if (fault != null) {
      sealOwnLog(LogSealer.Reason.UNHEALTHY, fault, 0);
      return;
    }
    if (getHost().hasReceivedRequest()) {
      stalls.recordActivity();
    }
    serving.heartbeat().beginTick(healthSignals.isCommitStalled());
    challenge.pollIfDue(serving.heartbeat());
    serving.detector().onTick();
    Link winner = serving.partitionRule().findWinner();
    if (winner != null) {
      sealOwnLog(LogSealer.Reason.PARTITION, describeCutOff(), winner.logId);
      return;
    }
    serving.heartbeat().endTick();
    if (viewLoaded) {
      serving.warmUp().connectToMembers(localMember.getMember().state());
    }
    advanceOwnState();
  }

  private boolean isStoreLost() {
    return phase instanceof Serving
        ? healthSignals.isStoreLost()
        : healthSignals.hasSilentShard(clock.sealWaitTicks);
  }

  /** Links may stall for as long as a process, so a shorter silence does not count. */
  private boolean areMostPeersSilent() {
    long toleratedTicks = clock.suspicionTicks + clock.sealWaitTicks;
    List<Member> peers = overlay.getPeers();
    return 2
            * peers.stream()
                .map(links::getLink)
                .filter(
                    link -> link.refused || link.getSilentTicks(clock.getTick()) >= toleratedTicks)
                .count()
        > peers.size();
  }

  private void updateCutOff() {
    cutOff =
        (isStoreLost() && areMostPeersSilent())
            || (phase instanceof SelfSealing sealing && sealing.winnerLogId() != 0)
            || (phase instanceof Fenced fenced && fenced.gate().isCutOff());
  }

  private void sealOwnLog(LogSealer.Reason reason, String cause, long winnerLogId) {
    LOGGER.warn("replica {} gives up its keys: {}", settings.name(), cause);
    setPhase(new SelfSealing(cause, winnerLogId, clock.getTick()));
    // Otherwise the seal would compete with this replica's own commits.
    getHost().closeLog();
    sealer.seal(localMember.getMember().logId(), reason, () -> {});
  }

  /** Asks the peer that is known to reach the store first, and then the others in turn. */
  private void requestSealIfDue(long elapsedTicks) {
    List<Member> peers = overlay.getPeers();
    if (peers.isEmpty() || elapsedTicks % SEAL_REQUEST_INTERVAL_TICKS != 0) {
      return;
    }
    Member peer =
        elapsedTicks == 0
            ? health.getReference()
            : peers.get((int) (elapsedTicks / SEAL_REQUEST_INTERVAL_TICKS % peers.size()));
    if (peer != null) {
      links.send(
          links.getLink(peer),
          PeerMessage.newBuilder()
              .setSealRequest(SealRequest.newBuilder().setLogId(localMember.getMember().logId())));
    }
  }

  private void onMemberChanged(Member member) {
    if (member.logId() == localMember.getMember().logId()) {
      onOwnStateChanged(member);
    } else if (directory.isSuccessor(member) && !draining && !(phase instanceof Inactive)) {
      fail(directory.describeSupersession());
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

    repeatedFenceCount =
        clock.getTicksSince(lastFenceTick) > BACKOFF_RESET_TICKS ? 0 : repeatedFenceCount + 1;
    lastFenceTick = clock.getTick();
    long winnerLogId = phase instanceof SelfSealing sealing ? sealing.winnerLogId() : 0;
    long delayTicks = REJOIN_TICKS.sampleDelay(repeatedFenceCount, scheduler.getRandom()) + 1;
    setPhase(
        draining
            ? new Inactive()
            : new Fenced(
                new RejoinPolicy(
                    scheduler,
                    clock,
                    table,
                    overlay,
                    links,
                    sealer,
                    directory,
                    challenge,
                    winnerLogId,
                    delayTicks)));
  }

  private void fail(String reason) {
    LOGGER.error("replica {} stops: {}", settings.name(), reason);
    if (phase instanceof Serving) {
      // Otherwise the seals would compete with this replica's commits.
      getHost().closeLog();
    }
    stopAfterSeal(LogSealer.Reason.SUPERSEDED, () -> getHost().onFatalError(reason));
  }

  private void stopAfterSeal(LogSealer.Reason reason, Runnable onStopped) {
    long logId =
        phase instanceof Joining joining ? joining.logId() : localMember.getMember().logId();
    setPhase(new Inactive());
    stopCallbacks.add(onStopped);
    if (!lifetime.isActive() || !table.isLive(logId)) {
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

  private void onLogSealed(Member member) {
    if (!receiver.isOwnLog(member.logId())) {
      gossip.notifySealedMember(member);
    }
  }

  private void onChallenger(Member challenger) {
    // The challenge object may be years old, so the root decides whether its log still counts.
    // A challenger without a name is that of a format upgrade, and has no log.
    if (challenger.isLive()
        && !challenger.name().isEmpty()
        && table.findMember(challenger.logId()) == null) {
      directory.lookUpLog(challenger.logId(), challenger);
    }
  }

  private void onRefused(long logId) {
    if (phase instanceof Serving serving) {
      serving.detector().onRefused(logId);
    }
  }

  private void notifyViewChange() {
    if (hasOpenedLog) {
      if (!viewLoaded) {
        advanceOwnState();
      }
      getHost().onViewChanged(publisher.getView());
    }
  }

  private void notifyMessageLoss(long logId) {
    scheduler.schedule(0, () -> getHost().onMessagesLost(logId));
  }
}
