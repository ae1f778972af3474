package io.orgledger.internal.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.AttachRequest;
import io.orgledger.internal.proto.StreamMessage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Asks the joined members for an attachment, in the rendezvous order of the zone. All holders of a
 * zone use the same order, and a writer with a full group refuses, so the number of streams follows
 * the load. The search ends at the holder's own log, which accepts it at any load.
 */
final class WriterSearch {
  private static final long REPLY_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  private final long logId;
  private final Scheduler scheduler;
  private final StreamPeers peers;
  private final String zone;
  private final Queue<Long> candidates = new ArrayDeque<>();
  private @Nullable AttachRequest request;
  private long sentNanos;

  WriterSearch(long logId, Scheduler scheduler, StreamPeers peers, String zone) {
    this.logId = logId;
    this.scheduler = scheduler;
    this.peers = peers;
    this.zone = zone;
  }

  /** Starts a search unless one is running. */
  void startSearch(int writesPerSecond) {
    if (request == null) {
      candidates.clear();
      candidates.addAll(rankWriters());
      askNextCandidate(writesPerSecond);
    }
  }

  /** Returns the log ids of the possible stream writers, best first. */
  List<Long> rankWriters() {
    Map<Long, Long> logIdsByScore = new TreeMap<>();
    for (Member member : peers.getView().getMembers()) {
      if (member.state() == Member.State.JOINED) {
        logIdsByScore.put(Text.computeHash(zone + "/" + member.name()), member.logId());
      }
    }
    return List.copyOf(logIdsByScore.values());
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

  long getNanosSinceRequest() {
    return scheduler.getNanos() - sentNanos;
  }

  private void askNextCandidate(int writesPerSecond) {
    request = null;
    if (candidates.isEmpty()) {
      return;
    }
    AttachRequest sent =
        AttachRequest.newBuilder()
            .setRequestId(scheduler.getRandom().nextLong())
            .setLogId(logId)
            .setZone(zone)
            .setWritesPerSecond(writesPerSecond)
            .build();
    request = sent;
    sentNanos = scheduler.getNanos();
    peers.sendMessage(candidates.remove(), StreamMessage.newBuilder().setAttachRequest(sent));
    scheduler.schedule(
        REPLY_TIMEOUT_NANOS,
        () -> {
          if (sent.equals(request)) {
            askNextCandidate(writesPerSecond);
          }
        });
  }
}
