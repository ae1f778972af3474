package io.orgledger.internal.stream;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.AttachReply;
import io.orgledger.internal.proto.AttachRequest;
import io.orgledger.internal.proto.AttachmentId;
import io.orgledger.internal.proto.CloseReply;
import io.orgledger.internal.proto.CloseRequest;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.StreamBatch;
import io.orgledger.internal.proto.StreamMessage;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreScheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The commit stream in one process: it dispatches the messages, and fences attachments for sealers
 * (rule 16).
 */
public final class StreamService {
  /** Tombstones evict a whole group, so a live writer gets this long to answer a close. */
  private static final long CLOSE_TIMEOUT_NANOS = MILLISECONDS.toNanos(300);

  /** For this long after its log has ended, a writer still answers closes. */
  private static final long CLOSED_HOST_RETENTION_NANOS = SECONDS.toNanos(5);

  private final Scheduler scheduler;
  private final StoreScheduler stores;
  private final StreamPeers peers;
  private final StreamSettings settings;
  private final MemoryBudget memory;
  private final Metrics metrics;
  private final Map<Long, StreamHost> hostsByLogId = new HashMap<>();
  private final List<PendingClose> pendingCloses = new ArrayList<>();

  /** The sender of the latest log, which a self-seal needs after the end of that log. */
  private @Nullable StreamSender sender;

  private long latestLogId;

  private record PendingClose(AttachmentId attachment, SlotScan.Callback callback) {}

  public StreamService(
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

  /**
   * Returns the sender of this process's new log.
   *
   * @param confirmLogOpen runs its argument if a new read of the root shows the log open
   */
  public StreamSender openLog(
      long logId, Consumer<Runnable> confirmLogOpen, StreamSender.Listener listener) {
    latestLogId = logId;

    hostsByLogId.put(
        logId,
        new StreamHost(logId, confirmLogOpen, scheduler, stores, peers, settings, memory, metrics));
    sender = new StreamSender(logId, scheduler, stores, peers, settings, metrics, listener);
    return sender;
  }

  public void closeLog() {
    long logId = latestLogId;
    if (sender != null) {
      sender.stopSending();
      requireNonNull(hostsByLogId.get(logId)).close();
      scheduler.schedule(CLOSED_HOST_RETENTION_NANOS, () -> hostsByLogId.remove(logId));
    }
  }

  /** Runs {@code onPurged} once no stream of the open log has a batch from before this call. */
  public void purgeSegments(Runnable onPurged) {
    requireNonNull(hostsByLogId.get(latestLogId)).purgeSegments(onPurged);
  }

  /** Sends the holder of {@code attachment}, if it still runs, back to root commits. */
  public void requestClose(AttachmentId attachment) {
    StreamSender.requestClose(peers, attachment);
  }

  /** Fences the attachment of {@code root}, and returns the batches that its seal must include. */
  public void fenceAttachment(Root root, StoreClient store, SlotScan.Callback callback) {
    if (sender != null && root.getLogId() == latestLogId) {
      callback.onBatches().accept(sender.stopSending());
      return;
    }
    long writerLogId = root.getAttachment().getWriterLogId();
    PendingClose close = new PendingClose(root.getAttachment(), callback);
    pendingCloses.add(close);
    peers.sendMessage(
        writerLogId,
        StreamMessage.newBuilder()
            .setAttachment(root.getAttachment())
            .setCloseRequest(CloseRequest.newBuilder().setExpectsReply(true)));
    // A stream whose own log is sealed, or is being sealed here, has no group left to protect.
    boolean isWriterLive = writerLogId != root.getLogId() && peers.getView().isLive(writerLogId);
    scheduler.schedule(
        isWriterLive ? CLOSE_TIMEOUT_NANOS : 0,
        () -> {
          if (pendingCloses.remove(close)) {
            metrics.getCounter("stream_tombstone_fences_total").increment();
            new SlotStore(store).fenceSlots(root, callback);
          }
        });
  }

  public void onMessage(long senderLogId, StreamMessage message) {
    AttachmentId id = message.getAttachment();
    StreamHost host = hostsByLogId.get(id.getWriterLogId());
    StreamWriter stream = host == null ? null : host.findStream(id.getStreamNumber());
    if (message.hasAttachRequest()) {
      peers.sendMessage(senderLogId, answerAttachRequest(message.getAttachRequest()));
    } else if (message.hasCloseReply()) {
      completeCloses(id, message.getCloseReply().getBatchesList());
    } else if (message.hasAttachReply() && sender != null) {
      sender.receiveAttachReply(message);
    } else if (message.hasProgress() && sender != null) {
      sender.receiveProgress(id, message.getProgress());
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

  private void completeCloses(AttachmentId id, List<StreamBatch> batches) {
    List<PendingClose> answered =
        pendingCloses.stream().filter(close -> close.attachment().equals(id)).toList();
    pendingCloses.removeAll(answered);
    answered.forEach(close -> close.callback().onBatches().accept(batches));
  }
}
