package io.orgledger.internal.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.StreamMessage;
import io.orgledger.internal.proto.WriterStatus;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;

/**
 * Sends a writer's status to all members in rounds, one at a time so that no put waits for them.
 * The last round is one that starts without an attachment.
 */
final class WriterAnnouncer {
  private static final long MIN_ROUND_NANOS = SECONDS.toNanos(1);
  private static final long MIN_STEP_NANOS = MILLISECONDS.toNanos(5);

  /** A status outlasts a round that a backlog has slowed. */
  private static final int VALID_ROUND_COUNT = 3;

  private final Scheduler scheduler;
  private final StreamPeers peers;
  private final Supplier<WriterStatus.Builder> statusSource;
  private final Queue<Long> recipients = new ArrayDeque<>();
  private long roundNanos;
  private long stepNanos;
  private boolean lastRound;
  private boolean running;

  WriterAnnouncer(
      Scheduler scheduler, StreamPeers peers, Supplier<WriterStatus.Builder> statusSource) {
    this.scheduler = scheduler;
    this.peers = peers;
    this.statusSource = statusSource;
  }

  /** Starts the rounds unless they are running. */
  void startAnnouncing() {
    lastRound = false;
    if (!running) {
      running = true;
      scheduler.schedule(0, this::runStep);
    }
  }

  private void runStep() {
    WriterStatus.Builder status = statusSource.get();
    if (recipients.isEmpty() && !tryStartRound(status)) {
      running = false;
      return;
    }
    status.setValidNanos(VALID_ROUND_COUNT * roundNanos);
    peers.sendMessage(recipients.remove(), StreamMessage.newBuilder().setWriterStatus(status));
    scheduler.schedule(stepNanos, this::runStep);
  }

  private boolean tryStartRound(WriterStatus.Builder status) {
    List<Long> logIds =
        peers.getView().getMembers().stream().filter(Member::isLive).map(Member::logId).toList();
    if (lastRound || logIds.isEmpty()) {
      return false;
    }
    lastRound = status.getMessageWeight() == 0;
    recipients.addAll(logIds);
    roundNanos = Math.max(MIN_ROUND_NANOS, logIds.size() * MIN_STEP_NANOS);
    stepNanos = roundNanos / logIds.size();
    return true;
  }
}
