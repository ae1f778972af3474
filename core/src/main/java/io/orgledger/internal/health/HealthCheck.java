package io.orgledger.internal.health;

import static io.orgledger.internal.peer.TickClock.NEVER;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.peer.LocalMember;
import io.orgledger.internal.peer.Overlay;
import io.orgledger.internal.peer.PeerLinks;
import io.orgledger.internal.peer.TickClock;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.PeerMessage;
import io.orgledger.internal.proto.ProbeRequest;
import io.orgledger.internal.proto.ProbeResult;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ShardProbe;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreHealth;
import io.orgledger.internal.store.StoreProbe;
import io.orgledger.internal.time.TimeSource;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a peer would serve this replica's keys better
 * (journal/decisions/membership/health.md).
 *
 * <p>A replica with {@link LocalHealthSignals} runs trials. In each it probes a shard, and asks its
 * peers to do the same at the same time. The first peer that succeeds is the <i>reference</i>. The
 * trial is lost if this replica takes four times as long as the reference's result took to arrive.
 * That result passes through this replica's network and queues too, so overload delays both sides,
 * and in an outage no peer succeeds. Consecutive losses to one reference are a fault.
 *
 * <p>A shard that is slow for the whole fleet is so unevenly, and some peer often wins for seconds.
 * The losses must therefore last longer if a control probe of another shard succeeds, or if a peer
 * asks about the same shard and that shard still answers.
 *
 * <p>If the shard works but one of its objects keeps failing, the next trials probe that name. They
 * also compare a body that fills a packet, if its {@link BackgroundProbes own probe} fails.
 *
 * <p>A skewed clock needs no trial; {@link ClockCheck} judges it.
 */
public final class HealthCheck {
  /** The time for a peer to answer, and the least time for this replica's own probe. */
  private static final int COMPARISON_TICKS = 4;

  /** The time for a peer's first answers to a transfer probe, which has 3 round trips. */
  private static final int TRANSFER_ANSWER_TICKS = 3 * COMPARISON_TICKS;

  private static final int FAULT_SCORE = 6;

  /** The score of a loss that neither chance nor load explains; any other counts 1. */
  private static final int CONCLUSIVE_LOSS_SCORE = 3;

  /** Bounds the cost of symptoms that every replica has. */
  private static final int CHECK_INTERVAL_TICKS = 10;

  /** A fault ends, and a replica is a reference again, this long after its last evidence. */
  private static final int RECOVERY_TICKS = 20;

  /** Replaces that time while the transfer probe fails; outlasts a peer's brief impairment. */
  private static final int TRANSFER_RECOVERY_TICKS = 120;

  /** This many trials in a row without a result take about 5 s. */
  private static final int LASTING_SYMPTOM_COMPARISON_COUNT = 8;

  /** Replaces that for the rate of the trials, if a peer has asked about the same shard. */
  private static final int SHARED_SYMPTOM_COMPARISON_COUNT = 2;

  /** From then on every replica may be probing. With this interval it stays impaired. */
  private static final int SHARED_SYMPTOM_INTERVAL_TICKS = RECOVERY_TICKS - COMPARISON_TICKS;

  /** A symptom of a shard counts as shared for this long after a peer's trial of that shard. */
  private static final int SHARED_SYMPTOM_TICKS = 100;

  /**
   * The least duration of losses that the shard may cause, for each peer that competed to be the
   * reference. With all eight it is about 5 s, and keys are promised an owner within 10 s.
   */
  private static final int FAILURE_TICKS_PER_PEER = 6;

  /** Replaces that if requests are only slow. A host withholds a core for up to 20 s. */
  private static final int SLOWNESS_TICKS_PER_PEER = 25;

  /** The serial requests of a takeover then exceed a timeout of 5 s. */
  private static final int MAX_PROBE_TICKS = 12;

  /** Consecutive losses to one reference. */
  private static final class LossSeries {
    int score;
    long startTick;

    void addLoss(int lossScore, long tick) {
      startTick = score == 0 ? tick : startTick;
      score = Math.min(FAULT_SCORE, score + lossScore);
    }

    boolean isFault(long tick, int minTicks) {
      return score == FAULT_SCORE && tick - startTick >= minTicks;
    }
  }

  private static final class ProbeComparison {
    final ProbeTarget target;
    final long startTick;
    final StoreProbe probe;
    final boolean asksPeers;
    long answerTick = NEVER;
    boolean isReferenceImpaired;
    @Nullable StoreProbe controlProbe;

    ProbeComparison(ProbeTarget target, long startTick, StoreProbe probe, boolean asksPeers) {
      this.target = target;
      this.startTick = startTick;
      this.probe = probe;
      this.asksPeers = asksPeers;
    }

    void sendAttempt() {
      if (!target.isTransfer()) {
        probe.sendAttempt();
      }
    }
  }

  private final TickClock clock;
  private final RandomGenerator random;
  private final StoreHealth store;
  private final StoreClient retryingStore;
  private final LocalMember localMember;
  private final Overlay overlay;
  private final PeerLinks links;
  private final LocalHealthSignals healthSignals;
  private final StallPredictor stalls;
  private final ClockCheck clockCheck;
  private final Metrics.Counter trialCount;
  private final BackgroundProbes backgroundProbes;
  private final PeerProbes peerProbes;

  /** The trials that follow a successful one of a whole shard. */
  private final Queue<ProbeTarget> queuedTargets = new ArrayDeque<>();

  private final LossSeries losses = new LossSeries();

  /** The latest losses, in so far as requests failed in each, and were not only slow. */
  private final LossSeries failures = new LossSeries();

  private final Map<Integer, Long> peerTrialTicksByShard = new HashMap<>();
  private @Nullable ProbeComparison comparison;
  private @Nullable Member reference;
  private @Nullable String fault;
  private boolean isDisabled;
  private boolean hasWorkingControlShard;

  /** A lost trial whose probe is timed beyond that trial, and whether the previous one was late. */
  private @Nullable ProbeComparison timedComparison;

  private boolean wasProbeOverdue;
  private String lastSymptom = "";
  private int undecidedComparisonCount;

  /** The shard whose probe had not succeeded in the latest of those trials, or -1. */
  private int undecidedShardIndex = -1;

  private ProbeTarget faultTarget = ProbeTarget.ofShard(0);
  private long lastComparisonTick = NEVER;
  private long lastLossTick = NEVER;
  private long lastImpairmentTick = NEVER;

  public HealthCheck(
      TickClock clock,
      RandomGenerator random,
      StoreHealth store,
      StoreClient retryingStore,
      LocalMember localMember,
      Overlay overlay,
      PeerLinks links,
      LocalHealthSignals healthSignals,
      StallPredictor stalls,
      TimeSource timeSource,
      Metrics metrics) {
    this.clock = clock;
    this.random = random;
    this.store = store;
    this.retryingStore = retryingStore;
    this.localMember = localMember;
    this.overlay = overlay;
    this.links = links;
    this.healthSignals = healthSignals;
    this.stalls = stalls;
    clockCheck = new ClockCheck(clock, timeSource, overlay, links);
    backgroundProbes = new BackgroundProbes(clock, random, store, retryingStore);
    peerProbes = new PeerProbes(clock, random, store, COMPARISON_TICKS);
    trialCount = metrics.getCounter("health_trials_total");
  }

  /** Returns why a peer would do better, or null if none would. */
  public @Nullable String getFault() {
    return fault != null ? fault : clockCheck.findFault();
  }

  /** Returns whether the replica cannot serve with its fault, so that its keys must leave. */
  public boolean isDisabled() {
    return (fault != null && isDisabled) || clockCheck.findFault() != null;
  }

  /** Returns a lasting symptom that no peer is known to lack, or null. */
  public @Nullable String findSharedSymptom() {
    return hasLastingSymptom()
        ? lastSymptom + ", and no peer does better"
        : clockCheck.findSharedSymptom();
  }

  private boolean hasLastingSymptom() {
    return hasUndecidedComparisons(LASTING_SYMPTOM_COMPARISON_COUNT);
  }

  /** Returns whether further trials at the full rate would only add to the load of a shard. */
  private boolean isBackingOff() {
    return hasLastingSymptom()
        || (hasUndecidedComparisons(SHARED_SYMPTOM_COMPARISON_COUNT)
            && isShared(undecidedShardIndex));
  }

  private boolean hasUndecidedComparisons(int minCount) {
    return fault == null
        && undecidedComparisonCount >= minCount
        && clock.getTicksSince(lastImpairmentTick) <= RECOVERY_TICKS;
  }

  /** Returns whether this replica could take the keys of a peer whose clock is skewed. */
  public boolean offersPreciseClock() {
    return store.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_3)
        && canTakeKeys()
        && clockCheck.isPrecise();
  }

  private boolean canTakeKeys() {
    return getFault() == null
        && localMember.getMember().state().compareTo(Member.State.JOINED) <= 0
        && !healthSignals.hasSilentShard(0);
  }

  /** Returns the peer that won the latest trial, or null. */
  public @Nullable Member getReference() {
    return reference;
  }

  /** Returns whether a shard that answers a peer does not answer this replica. */
  public boolean expectsFault() {
    return reference != null && healthSignals.hasSilentShard(1);
  }

  public void onTick() {
    backgroundProbes.onTick();
    clockCheck.onTick();
    if (healthSignals.isCommitStalled()) {
      lastImpairmentTick = clock.getTick();
    }
    int recoveryTicks =
        hasTransferFault() && hasAnsweringPeer() ? TRANSFER_RECOVERY_TICKS : RECOVERY_TICKS;
    if (clock.getTicksSince(lastLossTick) > recoveryTicks) {
      fault = null;
    }
    boolean isUrgent =
        fault != null || healthSignals.hasSilentShard(0) || healthSignals.describePauses() != null;
    // A replica that serves with its fault can get a worse one.
    boolean hasNewSymptom =
        fault != null
            && !isDisabled
            && localMember.getMember().isLive()
            && !healthSignals.isSilent(faultTarget.shardIndex(), 0)
            && healthSignals.hasSilentShard(clock.sealWaitTicks);
    if (hasNewSymptom) {
      fault = null;
      endComparisons();
    }
    if (comparison != null) {
      continueComparison(comparison);
    } else if (clock.getTicksSince(lastComparisonTick) >= getIntervalTicks(isUrgent)
        && !overlay.getPeers().isEmpty()) {
      int shardIndex = fault != null ? faultTarget.shardIndex() : healthSignals.takeSuspectShard();
      if (shardIndex >= 0) {
        queuedTargets.clear();
        // Most symptoms are single slow requests, which are not worth the peers' probes.
        startComparison(
            fault != null ? faultTarget : ProbeTarget.ofShard(shardIndex),
            /* asksPeers= */ isUrgent);
      }
    }
  }

  private int getIntervalTicks(boolean isUrgent) {
    if (isBackingOff()) {
      return SHARED_SYMPTOM_INTERVAL_TICKS;
    }
    return isUrgent ? COMPARISON_TICKS : CHECK_INTERVAL_TICKS;
  }

  private void startComparison(ProbeTarget target, boolean asksPeers) {
    trialCount.increment();
    lastComparisonTick = clock.getTick();
    StoreProbe probe =
        target.isTransfer()
            ? backgroundProbes.getOrStartProbe(target.shardIndex())
            : target.createProbe(store, retryingStore, random, () -> {});
    comparison = new ProbeComparison(target, clock.getTick(), probe, asksPeers);
    comparison.sendAttempt();
    // A fault takes a second loss, so a trial without a reference needs no control.
    if (reference != null
        && fault == null
        && !hasWorkingControlShard
        && store.getShardCount() > 1) {
      // Adjacent shards may share a machine.
      int shardIndex = (target.shardIndex() + store.getShardCount() / 2) % store.getShardCount();
      comparison.controlProbe = new ShardProbe(store, shardIndex, "", random, () -> {});
      comparison.controlProbe.sendAttempt();
    }
    if (asksPeers) {
      ProbeRequest request =
          ProbeRequest.newBuilder()
              .setTrialId(clock.getTick())
              .setShardIndex(target.shardIndex())
              .setTransfer(target.isTransfer())
              .setObjectName(target.objectName())
              .setShardSilent(healthSignals.isSilent(target.shardIndex(), 0))
              .build();
      for (Member peer : reference == null ? overlay.getPeers() : List.of(reference)) {
        links.send(links.getLink(peer), PeerMessage.newBuilder().setProbeRequest(request));
      }
    }
  }

  private void continueComparison(ProbeComparison current) {
    String pauses = healthSignals.describePauses();
    String symptom = pauses != null ? pauses : describeStoreSymptom(current);
    long elapsedTicks = clock.getTicksSince(current.startTick);
    long answerTimeoutTicks =
        current.target.isTransfer() && fault == null ? TRANSFER_ANSWER_TICKS : COMPARISON_TICKS;
    long timeoutTicks =
        hasTransferFault()
            ? COMPARISON_TICKS
            : COMPARISON_TICKS * (1 + current.answerTick - current.startTick)
                + stalls.getStallMarginTicks();
    if (symptom == null) {
      undecidedComparisonCount = 0;
      endComparisons();
      if (current.target.isWholeShard()) {
        queueTargets(current.target.shardIndex());
      }
      startQueuedComparison();
    } else if (current.answerTick == NEVER || reference == null) {
      if (elapsedTicks >= answerTimeoutTicks) {
        // An object that fails for every replica impairs only its key.
        if (current.target.isWholeShard()) {
          lastImpairmentTick = clock.getTick();
          lastSymptom = symptom;
          // A symptom becomes lasting after the same time at either rate.
          undecidedComparisonCount +=
              isBackingOff() ? SHARED_SYMPTOM_INTERVAL_TICKS / COMPARISON_TICKS : 1;
          undecidedShardIndex = current.probe.hasSucceeded() ? -1 : current.target.shardIndex();
        }
        endComparisons();
        if (!current.asksPeers || hasTransferFault()) {
          startComparison(current.target, /* asksPeers= */ true);
        } else {
          startQueuedComparison();
        }
      }
    } else if (pauses != null && !current.isReferenceImpaired) {
      recordLoss(current, CONCLUSIVE_LOSS_SCORE, symptom, reference);
    } else if (elapsedTicks < timeoutTicks) {
      // The first attempt may have met a random failure, or the end of an outage.
      current.sendAttempt();
    } else if (healthSignals.isSilent(current.target.shardIndex(), elapsedTicks)) {
      recordLoss(
          current, current.isReferenceImpaired ? 1 : CONCLUSIVE_LOSS_SCORE, symptom, reference);
    } else if (current.isReferenceImpaired) {
      endComparisons();
    } else {
      recordLoss(current, 1, symptom, reference);
    }
  }

  /** Such a fault lasts while any peer's transfer probe succeeds, however slowly. */
  private boolean hasTransferFault() {
    return fault != null
        && faultTarget.isTransfer()
        && backgroundProbes.isFailing(faultTarget.shardIndex());
  }

  /** A replica without a log has no failure detector, so its dead peers stay in the overlay. */
  private boolean hasAnsweringPeer() {
    long toleratedTicks = clock.suspicionTicks + clock.sealWaitTicks;
    return overlay.getPeers().stream()
        .map(links::getLink)
        .anyMatch(link -> !link.refused && link.getSilentTicks(clock.getTick()) < toleratedTicks);
  }

  private void queueTargets(int shardIndex) {
    String objectName = store.findFailingObject(shardIndex);
    if (objectName != null) {
      queuedTargets.add(new ProbeTarget(shardIndex, objectName, /* isTransfer= */ false));
    }
    if (store.hasFailingRetries(shardIndex) && backgroundProbes.pollProbe(shardIndex)) {
      queuedTargets.add(new ProbeTarget(shardIndex, "", /* isTransfer= */ true));
    }
  }

  private void startQueuedComparison() {
    ProbeTarget target = queuedTargets.poll();
    if (target != null) {
      startComparison(target, /* asksPeers= */ target.isTransfer());
    }
  }

  private @Nullable String describeStoreSymptom(ProbeComparison current) {
    if (current.probe.hasSucceeded()) {
      return healthSignals.describeCommitFailure();
    }
    String failure = current.probe.getLastFailure();
    return "its %s %s"
        .formatted(
            current.target.describeRequests(store.getShardCount()),
            failure == null ? "are slow or unanswered" : "fail (" + failure + ")");
  }

  private void recordLoss(ProbeComparison lost, int lossScore, String symptom, Member winner) {
    lastLossTick = clock.getTick();
    lastImpairmentTick = clock.getTick();
    int shardIndex = lost.target.shardIndex();
    boolean isPaused = healthSignals.describePauses() != null;
    // A request that is pending during a pause makes its shard look silent.
    long silentTicks = isPaused ? clock.sealWaitTicks : clock.getTicksSince(lost.startTick);
    losses.addLoss(lossScore, clock.getTick());
    boolean isSilent = healthSignals.isSilent(shardIndex, silentTicks);
    timeProbe(lost);
    if (isSilent
        || (fault != null && (wasProbeOverdue || hasFailingRequests()))
        || (!lost.probe.hasSucceeded() && lost.probe.getLastFailure() != null)
        || !lost.target.isWholeShard()
        || healthSignals.describeCommitFailure() != null) {
      failures.addLoss(lossScore, clock.getTick());
    } else {
      failures.score = 0;
    }
    hasWorkingControlShard |= lost.controlProbe != null && lost.controlProbe.hasSucceeded();
    boolean mustLast =
        fault == null
            && !isPaused
            && (hasWorkingControlShard || (isShared(shardIndex) && !isSilent));
    int peerCount = mustLast ? overlay.getPeers().size() : 0;
    boolean hasFailed = failures.isFault(clock.getTick(), peerCount * FAILURE_TICKS_PER_PEER);
    if (hasFailed || losses.isFault(clock.getTick(), peerCount * SLOWNESS_TICKS_PER_PEER)) {
      fault = symptom + ", while replica " + winner.name() + " is healthy";
      isDisabled = hasFailed;
      faultTarget = lost.target;
    }
    startComparison(lost.target, /* asksPeers= */ true);
  }

  private void timeProbe(ProbeComparison lost) {
    if (timedComparison == null
        || timedComparison.probe.hasSucceeded()
        || clock.getTicksSince(timedComparison.startTick) >= MAX_PROBE_TICKS) {
      wasProbeOverdue = timedComparison != null && !timedComparison.probe.hasSucceeded();
      timedComparison = lost;
    }
  }

  /** The trials of single objects follow a successful one, which a replica with a fault lacks. */
  private boolean hasFailingRequests() {
    return IntStream.range(0, store.getShardCount())
        .anyMatch(
            index -> store.findFailingObject(index) != null || store.hasFailingRetries(index));
  }

  private boolean isShared(int shardIndex) {
    return clock.getTicksSince(peerTrialTicksByShard.getOrDefault(shardIndex, NEVER))
        <= SHARED_SYMPTOM_TICKS;
  }

  private void endComparisons() {
    comparison = null;
    reference = null;
    hasWorkingControlShard = false;
    timedComparison = null;
    losses.score = 0;
    failures.score = 0;
  }

  /** Takes part in the trial of {@code sender}, if this replica could take its keys. */
  public void onProbeRequest(Member sender, ProbeRequest request) {
    if (Integer.compareUnsigned(request.getShardIndex(), store.getShardCount()) >= 0) {
      return;
    }
    peerTrialTicksByShard.put(request.getShardIndex(), clock.getTick());
    boolean isImpaired =
        clock.getTicksSince(lastImpairmentTick) <= RECOVERY_TICKS || healthSignals.hasRecentPause();
    // Two replicas that have each lost another shard must not yield to each other.
    if (!canTakeKeys()
        || (isImpaired && !request.getShardSilent())
        || (isBackingOff() && request.getShardIndex() == undecidedShardIndex)) {
      return;
    }
    ProbeResult result =
        ProbeResult.newBuilder()
            .setTrialId(request.getTrialId())
            .setImpaired(isImpaired)
            .setTransfer(request.getTransfer())
            .setObjectName(request.getObjectName())
            .build();
    var target =
        new ProbeTarget(request.getShardIndex(), request.getObjectName(), request.getTransfer());
    Runnable sendResult =
        () -> links.send(links.getLink(sender), PeerMessage.newBuilder().setProbeResult(result));
    if (target.isWholeShard()) {
      peerProbes.requestProbe(target.shardIndex(), sendResult);
    } else {
      target.createProbe(store, retryingStore, random, sendResult).sendAttempt();
    }
  }

  public void onProbeResult(Member sender, ProbeResult result) {
    if (comparison != null
        && (comparison.startTick == result.getTrialId() || hasTransferFault())
        && comparison.target.isTransfer() == result.getTransfer()
        && comparison.target.objectName().equals(result.getObjectName())
        && comparison.answerTick == NEVER) {
      comparison.answerTick = clock.getTick();
      comparison.isReferenceImpaired = result.getImpaired();
      reference = sender;
    }
  }
}
