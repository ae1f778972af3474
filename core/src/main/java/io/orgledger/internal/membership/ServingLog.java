package io.orgledger.internal.membership;

import io.orgledger.internal.health.LocalHealthSignals;
import io.orgledger.internal.peer.Link;
import org.jspecify.annotations.Nullable;

/** The periodic work of an open log: heartbeats, failure detection and the end of its warm-up. */
final class ServingLog {
  private final RootHeartbeat heartbeat;
  private final FailureDetector detector;
  private final PartitionRule partitionRule;
  private final WarmUpPhase warmUp;
  private final HeartbeatRequest challenge;
  private final LocalHealthSignals healthSignals;

  ServingLog(
      RootHeartbeat heartbeat,
      FailureDetector detector,
      PartitionRule partitionRule,
      WarmUpPhase warmUp,
      HeartbeatRequest challenge,
      LocalHealthSignals healthSignals) {
    this.heartbeat = heartbeat;
    this.detector = detector;
    this.partitionRule = partitionRule;
    this.warmUp = warmUp;
    this.challenge = challenge;
    this.healthSignals = healthSignals;
  }

  /** Runs once the log is announced. */
  void start() {
    detector.onTick();
  }

  void stop() {
    detector.stop();
  }

  /** Returns a link to the other side if this replica has lost a partition, and otherwise null. */
  @Nullable Link runTick() {
    heartbeat.beginTick(healthSignals.isCommitStalled());
    challenge.pollIfDue(heartbeat);
    detector.onTick();
    Link winner = partitionRule.findWinner();
    if (winner == null) {
      heartbeat.endTick();
    }
    return winner;
  }

  /** See {@link Membership#isSuspected}. */
  boolean isSuspected(long logId) {
    return !healthSignals.isCommitStalled() && detector.isSuspected(logId);
  }

  void onRefused(long logId) {
    detector.onRefused(logId);
  }

  WarmUpPhase getWarmUp() {
    return warmUp;
  }
}
