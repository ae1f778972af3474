package io.orgledger.internal.stream;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.AttachReply;
import io.orgledger.internal.proto.AttachRequest;
import io.orgledger.internal.proto.AttachmentId;
import io.orgledger.internal.proto.CloseReply;
import io.orgledger.internal.proto.StreamBatch;
import io.orgledger.internal.proto.StreamMessage;
import io.orgledger.internal.store.StoreScheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The stream writers of one process: a {@link StreamHost} for each of its recent logs. */
public final class StreamHostService implements StreamHostInbox {
  /** For this long after its log has ended, a writer still answers closes. */
  private static final long CLOSED_HOST_RETENTION_NANOS = SECONDS.toNanos(5);

  private final Scheduler scheduler;
  private final StoreScheduler stores;
  private final StreamPeers peers;
  private final StreamSettings settings;
  private final MemoryBudget memory;
  private final Metrics metrics;
  private final Map<Long, StreamHost> hostsByLogId = new HashMap<>();
  private long latestLogId;

  public StreamHostService(
      Scheduler scheduler,
      StoreScheduler stores,
      StreamPeers peers,
      StreamSettings settings,
      MemoryBudget memory,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.stores = stores;
    this.peers = peers;
    this.settings = settings;
    this.memory = memory;
    this.metrics = metrics;
  }

  @Override
  public void onLogOpened(long logId, Consumer<Runnable> confirmLogOpen) {
    latestLogId = logId;
    hostsByLogId.put(
        logId,
        new StreamHost(logId, confirmLogOpen, scheduler, stores, peers, settings, memory, metrics));
  }

  @Override
  public void onLogClosed(long logId) {
    requireNonNull(hostsByLogId.get(logId)).close();
    scheduler.schedule(CLOSED_HOST_RETENTION_NANOS, () -> hostsByLogId.remove(logId));
  }

  @Override
  public void purgeSegments(long logId, Runnable onPurged) {
    requireNonNull(hostsByLogId.get(logId)).purgeSegments(onPurged);
  }

  @Override
  public void onMessage(long senderLogId, StreamMessage message) {
    AttachmentId id = message.getAttachment();
    StreamHost host = hostsByLogId.get(id.getWriterLogId());
    StreamWriter stream = host == null ? null : host.findStream(id.getStreamNumber());
    if (message.hasAttachRequest()) {
      peers.sendMessage(senderLogId, answerAttachRequest(message.getAttachRequest()));
    } else if (message.hasAppend() && stream != null) {
      stream.receiveAppend(id, message.getAppend());
    } else if (message.hasCloseRequest() && stream != null) {
      // Only the process that has the stream in memory knows its batches.
      List<StreamBatch> batches = stream.closeAttachment(id);
      if (message.getCloseRequest().getExpectsReply()) {
        peers.sendMessage(
            senderLogId,
            StreamMessage.newBuilder()
                .setAttachment(id)
                .setCloseReply(CloseReply.newBuilder().addAllBatches(batches)));
      }
    }
  }

  private StreamMessage.Builder answerAttachRequest(AttachRequest request) {
    StreamHost host = hostsByLogId.get(latestLogId);
    StreamMessage.Builder grant = host == null ? null : host.tryGrantAttachment(request);
    return grant != null
        ? grant
        : StreamMessage.newBuilder()
            .setAttachReply(AttachReply.newBuilder().setRequestId(request.getRequestId()));
  }
}
