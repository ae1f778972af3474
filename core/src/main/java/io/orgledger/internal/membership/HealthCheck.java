package io.orgledger.internal.membership;

import static io.orgledger.internal.membership.TickClock.NEVER;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.PeerMessage;
import io.orgledger.internal.proto.ProbeRequest;
import io.orgledger.internal.proto.ProbeResult;
import io.orgledger.internal.store.ShardProbe;
import io.orgledger.internal.store.StoreMonitor;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a peer would serve this replica's keys better (journal/health.md).
 *
 * <p>A replica with {@link Symptoms} runs trials. In each it probes a shard, and asks its peers to
 * do the same at the same time. The first peer that succeeds is the <i>reference</i>. The trial is
 * lost if this replica takes four times as long as the reference's result took to arrive. That
 * result passes through this replica's network and queues too, so overload delays both sides, and
 * in an outage no peer succeeds. Consecutive losses to one reference are a fault.
 *
 * <p>If the shard works but one of its objects keeps failing, the next trials probe that name.
 */
final class HealthCheck {
  /** The time for a peer to answer, and the least time for this replica's own probe. */
  private static final int TRIAL_TICKS = 4;

  private static final int FAULT_SCORE = 6;

  /** The score of a loss that neither chance nor load explains; any other counts 1. */
  private static final int CONCLUSIVE_LOSS_SCORE = 3;

  /** Bounds the cost of symptoms that every replica has. */
  private static final int CHECK_INTERVAL_TICKS = 10;

  /** A fault ends, and a replica is a reference again, this long after its last evidence. */
  private static final int RECOVERY_TICKS = 20;

  /** This many trials in a row without a result take about 5 s. */
  private static final int LASTING_SYMPTOM_TRIAL_COUNT = 8;

  private static final class Trial {
    final int shardIndex;

    /** Empty for a trial of the shard as a whole. */
    final String objectName;

    final long startTick;
    final ShardProbe probe;
    final boolean asksPeers;
    long answerTick = NEVER;
    boolean isReferenceImpaired;

    Trial(int shardIndex, String objectName, long startTick, ShardProbe probe, boolean asksPeers) {
      this.objectName = objectName;
      this.shardIndex = shardIndex;
      this.startTick = startTick;
      this.probe = probe;
      this.asksPeers = asksPeers;
    }
  }

  private final TickClock clock;
  private final RandomGenerator random;
  private final StoreMonitor store;
  private final LocalMember localMember;
  private final Overlay overlay;
  private final PeerLinks links;
  private final Symptoms symptoms;
  private final StallPredictor stalls;
  private final Metrics.Counter trialCount;
  private @Nullable Trial trial;
  private @Nullable Member reference;
  private int score;
  private @Nullable String fault;
  private String lastSymptom = "";
  private int undecidedTrialCount;
  private int faultShardIndex;
  private String faultObjectName = "";
  private long lastTrialTick = NEVER;
  private long lastLossTick = NEVER;
  private long lastImpairmentTick = NEVER;

  HealthCheck(
      TickClock clock,
      RandomGenerator random,
      StoreMonitor store,
      LocalMember localMember,
      Overlay overlay,
      PeerLinks links,
      Symptoms symptoms,
      StallPredictor stalls,
      Metrics metrics) {
    this.clock = clock;
    this.random = random;
    this.store = store;
    this.localMember = localMember;
    this.overlay = overlay;
    this.links = links;
    this.symptoms = symptoms;
    this.stalls = stalls;
    trialCount = metrics.getCounter("health_trials_total");
  }

  /** Returns why a peer would do better, or null if none would. */
  @Nullable String getFault() {
    return fault;
  }

  /** Returns a lasting symptom that no peer is known to lack, or null. */
  @Nullable String findSharedSymptom() {
    return fault == null
            && undecidedTrialCount >= LASTING_SYMPTOM_TRIAL_COUNT
            && clock.getTicksSince(lastImpairmentTick) <= RECOVERY_TICKS
        ? lastSymptom + ", and no peer does better"
        : null;
  }

  /** Returns the peer that won the latest trial, or null. */
  @Nullable Member getReference() {
    return reference;
  }

  /** Returns whether a shard that answers a peer does not answer this replica. */
  boolean expectsFault() {
    return reference != null && symptoms.hasSilentShard(1);
  }

  void onTick() {
    if (symptoms.isCommitStalled()) {
      lastImpairmentTick = clock.getTick();
    }
    if (clock.getTicksSince(lastLossTick) > RECOVERY_TICKS) {
      fault = null;
    }
    boolean isUrgent =
        fault != null || symptoms.hasSilentShard(0) || symptoms.describePauses() != null;
    if (trial != null) {
      continueTrial(trial);
    } else if (clock.getTicksSince(lastTrialTick) >= (isUrgent ? TRIAL_TICKS : CHECK_INTERVAL_TICKS)
        && !overlay.getPeers().isEmpty()) {
      int shardIndex = fault != null ? faultShardIndex : symptoms.takeSuspectShard();
      if (shardIndex >= 0) {
        // Most symptoms are single slow requests, which are not worth the peers' probes.
        startTrial(shardIndex, fault != null ? faultObjectName : "", /* asksPeers= */ isUrgent);
      }
    }
  }

  private void startTrial(int shardIndex, String objectName, boolean asksPeers) {
    trialCount.increment();
    lastTrialTick = clock.getTick();
    var probe = new ShardProbe(store, shardIndex, objectName, random, () -> {});
    trial = new Trial(shardIndex, objectName, clock.getTick(), probe, asksPeers);
    probe.sendAttempt();
    if (asksPeers) {
      ProbeRequest request =
          ProbeRequest.newBuilder()
              .setTrialId(clock.getTick())
              .setShardIndex(shardIndex)
              .setObjectName(objectName)
              .setShardSilent(symptoms.isSilent(shardIndex, 0))
              .build();
      for (Member peer : reference == null ? overlay.getPeers() : List.of(reference)) {
        links.send(links.getLink(peer), PeerMessage.newBuilder().setProbeRequest(request));
      }
    }
  }

  private void continueTrial(Trial current) {
    String pauses = symptoms.describePauses();
    String symptom = pauses != null ? pauses : describeStoreSymptom(current);
    long elapsedTicks = clock.getTicksSince(current.startTick);
    long timeoutTicks =
        TRIAL_TICKS * (1 + current.answerTick - current.startTick) + stalls.getStallMarginTicks();
    if (symptom == null) {
      undecidedTrialCount = 0;
      endTrials();
      String objectName =
          current.objectName.isEmpty() ? store.findFailingObject(current.shardIndex) : null;
      if (objectName != null) {
        startTrial(current.shardIndex, objectName, /* asksPeers= */ false);
      }
    } else if (current.answerTick == NEVER || reference == null) {
      if (elapsedTicks >= TRIAL_TICKS) {
        // An object that fails for every replica impairs only its key.
        if (current.objectName.isEmpty()) {
          lastImpairmentTick = clock.getTick();
          lastSymptom = symptom;
          undecidedTrialCount++;
        }
        endTrials();
        if (!current.asksPeers) {
          startTrial(current.shardIndex, current.objectName, /* asksPeers= */ true);
        }
      }
    } else if (pauses != null && !current.isReferenceImpaired) {
      recordLoss(current, CONCLUSIVE_LOSS_SCORE, symptom, reference);
    } else if (elapsedTicks < timeoutTicks) {
      // The first attempt may have met a random failure, or the end of an outage.
      current.probe.sendAttempt();
    } else if (symptoms.isSilent(current.shardIndex, elapsedTicks)) {
      recordLoss(
          current, current.isReferenceImpaired ? 1 : CONCLUSIVE_LOSS_SCORE, symptom, reference);
    } else if (current.isReferenceImpaired) {
      endTrials();
    } else {
      recordLoss(current, 1, symptom, reference);
    }
  }

  private @Nullable String describeStoreSymptom(Trial current) {
    if (current.probe.hasSucceeded()) {
      return symptoms.describeCommitFailure();
    }
    String failure = current.probe.getLastFailure();
    return "its requests to store shard %d of %d%s %s"
        .formatted(
            current.shardIndex + 1,
            store.getShardCount(),
            current.objectName.isEmpty()
                ? ""
                : " under " + current.objectName.substring(0, current.objectName.indexOf('/') + 1),
            failure == null ? "are slow or unanswered" : "fail (" + failure + ")");
  }

  private void recordLoss(Trial lost, int lossScore, String symptom, Member winner) {
    lastLossTick = clock.getTick();
    lastImpairmentTick = clock.getTick();
    score = Math.min(FAULT_SCORE, score + lossScore);
    if (score == FAULT_SCORE) {
      fault = symptom + ", while replica " + winner.name() + " is healthy";
      faultShardIndex = lost.shardIndex;
      faultObjectName = lost.objectName;
    }
    startTrial(lost.shardIndex, lost.objectName, /* asksPeers= */ true);
  }

  private void endTrials() {
    trial = null;
    reference = null;
    score = 0;
  }

  /** Takes part in the trial of {@code sender}, if this replica could take its keys. */
  void onProbeRequest(Member sender, ProbeRequest request) {
    boolean isImpaired =
        clock.getTicksSince(lastImpairmentTick) <= RECOVERY_TICKS || symptoms.hasRecentPause();
    // Two replicas that have each lost another shard must not yield to each other.
    if (fault != null
        || localMember.getMember().state().compareTo(Member.State.JOINED) > 0
        || symptoms.hasSilentShard(0)
        || (isImpaired && !request.getShardSilent())
        || Integer.compareUnsigned(request.getShardIndex(), store.getShardCount()) >= 0) {
      return;
    }
    ProbeResult result =
        ProbeResult.newBuilder()
            .setTrialId(request.getTrialId())
            .setImpaired(isImpaired)
            .setObjectName(request.getObjectName())
            .build();
    new ShardProbe(
            store,
            request.getShardIndex(),
            request.getObjectName(),
            random,
            () ->
                links.send(links.getLink(sender), PeerMessage.newBuilder().setProbeResult(result)))
        .sendAttempt();
  }

  void onProbeResult(Member sender, ProbeResult result) {
    if (trial != null
        && trial.startTick == result.getTrialId()
        && trial.objectName.equals(result.getObjectName())
        && trial.answerTick == NEVER) {
      trial.answerTick = clock.getTick();
      trial.isReferenceImpaired = result.getImpaired();
      reference = sender;
    }
  }
}
