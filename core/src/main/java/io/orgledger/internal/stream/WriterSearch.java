package io.orgledger.internal.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.AttachRequest;
import io.orgledger.internal.proto.StreamMessage;
import io.orgledger.internal.stream.WriterSelector.Candidate;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Asks one candidate after another for an attachment, until one grants it. */
final class WriterSearch {
  private static final long REPLY_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  private final long logId;
  private final Scheduler scheduler;
  private final StreamPeers peers;
  private final String zone;
  private final Queue<Candidate> candidates = new ArrayDeque<>();
  private @Nullable AttachRequest request;

  WriterSearch(long logId, Scheduler scheduler, StreamPeers peers, String zone) {
    this.logId = logId;
    this.scheduler = scheduler;
    this.peers = peers;
    this.zone = zone;
  }

  boolean isRunning() {
    return request != null;
  }

  /** Starts a search, which replaces a running one. */
  void startSearch(List<Candidate> newCandidates, int writesPerSecond) {
    candidates.clear();
    candidates.addAll(newCandidates);
    askNextCandidate(writesPerSecond);
  }

  /** Returns whether {@code reply} grants the current request, and continues after a refusal. */
  boolean acceptReply(StreamMessage reply) {
    AttachRequest answered = request;
    if (answered == null || answered.getRequestId() != reply.getAttachReply().getRequestId()) {
      return false;
    }
    request = null;
    if (!reply.hasAttachment()) {
      askNextCandidate(answered.getWritesPerSecond());
    }
    return reply.hasAttachment();
  }

  private void askNextCandidate(int writesPerSecond) {
    request = null;
    Candidate candidate = candidates.poll();
    if (candidate == null) {
      return;
    }
    AttachRequest sent =
        AttachRequest.newBuilder()
            .setRequestId(scheduler.getRandom().nextLong())
            .setLogId(logId)
            .setZone(zone)
            .setWritesPerSecond(writesPerSecond)
            .setRequiresGroup(candidate.requiresGroup())
            .setRequiresSpareCpu(candidate.requiresSpareCpu())
            .setLeavesOwnStream(candidate.leavesOwnStream())
            .build();
    request = sent;
    peers.sendMessage(candidate.logId(), StreamMessage.newBuilder().setAttachRequest(sent));
    scheduler.schedule(
        REPLY_TIMEOUT_NANOS,
        () -> {
          if (sent.equals(request)) {
            askNextCandidate(writesPerSecond);
          }
        });
  }
}
