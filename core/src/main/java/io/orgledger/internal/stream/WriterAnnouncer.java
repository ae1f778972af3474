package io.orgledger.internal.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.StreamMessage;
import io.orgledger.internal.proto.WriterStatus;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;

/**
 * Sends a writer's status to all members in rounds, a few at a time so that no put waits for them.
 * The last round is one that starts without an attachment.
 */
final class WriterAnnouncer {
  private static final long STEP_NANOS = MILLISECONDS.toNanos(100);
  private static final int MIN_STEPS_PER_ROUND = 10;
  private static final int MAX_MESSAGES_PER_STEP = 20;

  /** A status outlasts one lost message. */
  private static final double VALID_ROUND_COUNT = 2.5;

  private final Scheduler scheduler;
  private final StreamPeers peers;
  private final Supplier<WriterStatus.Builder> statusSource;
  private final Queue<Long> recipients = new ArrayDeque<>();
  private int roundStepCount;
  private int remainingStepCount;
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
    if (remainingStepCount == 0) {
      if (lastRound) {
        running = false;
        return;
      }
      lastRound = status.getAttachmentCount() == 0;
      List<Member> members = peers.getView().getMembers();
      members.stream().filter(Member::isLive).map(Member::logId).forEach(recipients::add);
      roundStepCount = Math.max(MIN_STEPS_PER_ROUND, recipients.size() / MAX_MESSAGES_PER_STEP + 1);
      remainingStepCount = roundStepCount;
    }
    status.setValidNanos((long) (VALID_ROUND_COUNT * roundStepCount * STEP_NANOS));
    int messageCount = (recipients.size() + remainingStepCount - 1) / remainingStepCount;
    for (int index = 0; index < messageCount; index++) {
      peers.sendMessage(recipients.remove(), StreamMessage.newBuilder().setWriterStatus(status));
    }
    remainingStepCount--;
    scheduler.schedule(STEP_NANOS, this::runStep);
  }
}
