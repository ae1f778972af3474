package io.orgledger.internal.membership;

import static java.util.Objects.requireNonNull;

import io.orgledger.api.Replica;
import io.orgledger.internal.balance.Advertiser;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Problem;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.ScopedScheduler;
import io.orgledger.internal.health.HealthCheck;
import io.orgledger.internal.health.LocalHealthSignals;
import io.orgledger.internal.health.StallPredictor;
import io.orgledger.internal.membership.Phase.Fenced;
import io.orgledger.internal.membership.Phase.Inactive;
import io.orgledger.internal.membership.Phase.Serving;
import io.orgledger.internal.network.Network;
import io.orgledger.internal.peer.LocalMember;
import io.orgledger.internal.peer.MemberTable;
import io.orgledger.internal.peer.MembershipSettings;
import io.orgledger.internal.peer.Overlay;
import io.orgledger.internal.peer.PeerLinks;
import io.orgledger.internal.peer.TickClock;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreHealth;
import io.orgledger.internal.time.TimeSource;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Membership by gossip, ring monitors and seals in the store. This class assembles the parts, runs
 * their tick, and passes messages and reports to them. {@link LogLifecycle} has the state machine.
 */
public final class GossipMembership implements MembershipLifecycle {
  private final Lifetime lifetime = new Lifetime();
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
  private final LogSealer sealer;
  private final MemberDirectory directory;
  private final Overlay overlay;
  private final HeartbeatRequest challenge;
  private final MessageReceiver receiver;
  private final StallPredictor stalls;
  private final LocalHealthSignals healthSignals;
  private final HealthCheck health;
  private final CutOffDetector cutOffDetector;
  private final LogLifecycle lifecycle;
  private final Advertiser advertiser;
  private final ClockExchange clocks;
  private @Nullable Host host;

  public GossipMembership(
      Scheduler processScheduler,
      Network network,
      StoreHealth store,
      TimeSource timeSource,
      Metrics metrics,
      MembershipSettings settings) {
    this.network = network;
    this.metrics = metrics;
    this.settings = settings;
    scheduler = new ScopedScheduler(processScheduler, lifetime);
    clock = new TickClock(settings);
    localMember = new LocalMember(settings.name(), settings.address());
    table = new MemberTable(scheduler::getWallMillis);
    StoreClient storeClient = new StoreClient(store, processScheduler, lifetime::isActive);
    publisher = new ViewPublisher(scheduler, localMember, table, settings, this::notifyViewChange);
    overlay = new Overlay(localMember, table);
    links =
        new PeerLinks(
            clock, localMember, table, metrics, network, this::notifyMessageLoss, this::onRefused);
    advertiser =
        new Advertiser(
            scheduler,
            clock,
            store,
            settings,
            localMember,
            table,
            overlay,
            links,
            metrics,
            this::onStarved);
    gossip = new Gossip(scheduler, clock, localMember, table, metrics, overlay, links);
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
            table,
            metrics,
            this::onChallenger);

    stalls = new StallPredictor(scheduler, clock);
    healthSignals =
        new LocalHealthSignals(
            scheduler,
            clock,
            store,
            localMember,
            () -> getHost().getCommitStallNanos(),
            () -> getHost().findFailedSecondaryCommit());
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
    clocks = new ClockExchange(scheduler, clock, store, timeSource);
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
            advertiser,
            clocks,
            message -> getHost().onMessage(message.getSender().getLogId(), message.getOwnership()));
    cutOffDetector =
        new CutOffDetector(
            clock,
            overlay,
            links,
            healthSignals,
            new FormerMembers(clock, localMember, table, links));
    lifecycle =
        new LogLifecycle(
            processScheduler,
            scheduler,
            lifetime,
            clock,
            localMember,
            table,
            publisher,
            gossip,
            sealer,
            directory,
            receiver,
            stalls,
            this::findYieldingFault,
            new JoinSequence(scheduler, clock, table, directory, sealer, challenge),
            cutOffDetector,
            new SealRequester(localMember, overlay, links, health),
            new Phases(),
            this::getHost);
    table.addListener((member, source) -> lifecycle.onMemberChanged(member));
    metrics.getProblems().setSource("health", this::listProblems);
    metrics.setGauge("live_members", () -> table.getRing().size());
  }

  @Override
  public void start(Host host) {
    this.host = host;
    network.setListener(receiver);
    scheduler.schedule(clock.tickNanos, this::runTick);
    directory.scheduleListing();
    lifecycle.join();
  }

  @Override
  public View getView() {
    return hasOwnLog() ? publisher.getView() : View.EMPTY;
  }

  @Override
  public boolean isCutOff() {
    return cutOffDetector.isCutOff();
  }

  @Override
  public @Nullable String findFault() {
    String fault = lifecycle.findFault();
    return fault == null && advertiser.isWithdrawn() ? Replica.WITHDRAWN_REASON : fault;
  }

  @Override
  public void countHeldRequest(long keyHash) {
    advertiser.getRequestCounter().countRequest(keyHash);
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
  public void reportUnresponsive(long reportedLogId) {
    long logId = table.resolveLogId(reportedLogId);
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
    return lifecycle.getPhase() instanceof Serving serving
        && serving.log().isSuspected(table.resolveLogId(logId));
  }

  @Override
  public void reportSealed(long logId) {
    publisher.recordState(logId, Member.State.SEALED);
  }

  @Override
  public void reportRetired(long logId) {
    Member member = publisher.recordState(logId, Member.State.RETIRED);
    directory.deleteMember(member);
  }

  @Override
  public void abandonLog(String cause) {
    lifecycle.abandonLog(cause);
  }

  @Override
  public void finishJoin() {
    if (localMember.getMember().state() == Member.State.JOINING) {
      publisher.recordState(localMember.getMember().logId(), Member.State.JOINED);
    }
  }

  @Override
  public void finishDrain() {
    lifecycle.finishDrain();
  }

  @Override
  public void startDrain() {
    advertiser.onDrainStarting();
    lifecycle.startDrain();
  }

  @Override
  public void leave(Runnable onLeft) {
    lifecycle.leave(onLeft);
  }

  private void listProblems(Consumer<Problem> sink) {
    BiConsumer<Problem.Kind, @Nullable String> addProblem =
        (kind, cause) -> {
          if (cause != null && lifetime.isActive()) {
            sink.accept(new Problem(kind, null, "replica " + settings.name() + ": " + cause));
          }
        };
    addProblem.accept(
        Problem.Kind.UNHEALTHY, advertiser.hasShedMostKeys() ? findFault() : lifecycle.findFault());
    addProblem.accept(
        Problem.Kind.IMPAIRED,
        health.getFault() != null && findYieldingFault() == null
            ? health.getFault() + ", but it keeps its keys until its peers have the capacity"
            : health.findSharedSymptom());
    addProblem.accept(Problem.Kind.SLOW_THREAD, healthSignals.describeSlowThread());
  }

  /** Returns the fault for which the replica gives up its keys, or null. */
  private @Nullable String findYieldingFault() {
    return health.isDisabled() || advertiser.mayYieldForFault() ? health.getFault() : null;
  }

  /** Before its first log the replica cannot be answered, so it must forward nothing. */
  private boolean hasOwnLog() {
    return localMember.getMember().logId() != 0;
  }

  private Host getHost() {
    return requireNonNull(host, "start has not been called");
  }

  private void runTick() {
    scheduler.schedule(clock.tickNanos, this::runTick);
    clock.advanceTick();
    stalls.onTick();
    clocks.onTick();
    healthSignals.onTick();
    if (lifecycle.hasOpenedLog() && !(lifecycle.getPhase() instanceof Inactive)) {
      health.onTick();
    }
    lifecycle.runTick();
    advertiser.onTick(health.getFault() != null);
    if (lifecycle.hasOpenedLog()) {
      cutOffDetector.pingPeers(lifecycle.getPhase());
    }
    links.onTick();
    cutOffDetector.updateCutOff(lifecycle.getPhase());
  }

  private void onStarved(String cause) {
    lifecycle.abandonLogThroughPeer(cause);
  }

  private void fail(String reason) {
    lifecycle.fail(reason);
  }

  private void onLogSealed(Member member) {
    if (!receiver.isOwnLog(member.logId())) {
      // Before this replica's own work on the new view, since every successor waits for the news.
      gossip.flushChanges();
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
    if (lifecycle.getPhase() instanceof Serving serving) {
      serving.log().onRefused(logId);
    }
  }

  private void notifyViewChange() {
    lifecycle.notifyViewChange();
  }

  private void notifyMessageLoss(long logId) {
    scheduler.schedule(0, () -> getHost().onMessagesLost(logId));
  }

  private final class Phases implements LogLifecycle.PhaseFactory {
    @Override
    public Serving createServing() {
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
      return new Serving(
          new ServingLog(
              heartbeat,
              detector,
              new PartitionRule(
                  clock, localMember, table, overlay, links, getHost(), detector, stalls),
              new WarmUpPhase(
                  clock, localMember, table, gossip, links, detector, settings.standbyNanos()),
              challenge,
              healthSignals));
    }

    @Override
    public Fenced createFenced(long winnerLogId, long delayTicks) {
      return new Fenced(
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
              delayTicks));
    }
  }
}
