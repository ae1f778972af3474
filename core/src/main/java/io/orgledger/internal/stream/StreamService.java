package io.orgledger.internal.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.AttachmentId;
import io.orgledger.internal.proto.CloseRequest;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.StreamBatch;
import io.orgledger.internal.proto.StreamMessage;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The commit stream as a log and a sealer use it: it has the log's sender, and fences attachments
 * (rule 16). It reaches the writers of its own process only through a {@link StreamHostInbox}.
 */
public final class StreamService {
  /** Tombstones evict a whole group, so a live writer gets this long to answer a close. */
  private static final long CLOSE_TIMEOUT_NANOS = MILLISECONDS.toNanos(300);

  private static final long CLOSE_POLL_NANOS = MILLISECONDS.toNanos(10);

  /** Fences that start within this time of a first one share their slot requests. */
  private static final long SHARING_PERIOD_NANOS = MILLISECONDS.toNanos(1000);

  private final Scheduler scheduler;
  private final StoreScheduler stores;
  private final StreamPeers peers;
  private final StreamSettings settings;
  private final RetentionLimit retention;
  private final StreamHostInbox hosts;
  private final Metrics metrics;
  private final List<PendingClose> pendingCloses = new ArrayList<>();

  /** The sender of the latest log, which a self-seal needs after the end of that log. */
  private @Nullable StreamSender sender;

  private @Nullable SharedSlotRequests slotRequests;
  private long latestLogId;

  private record PendingClose(
      AttachmentId attachment, StoreClient store, SlotScan.Callback callback) {}

  public StreamService(
      Scheduler scheduler,
      StoreScheduler stores,
      StreamPeers peers,
      StreamSettings settings,
      StreamHostInbox hosts,
      MemoryBudget memory,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.stores = stores;
    this.peers = peers;
    this.settings = settings;
    retention = new RetentionLimit(memory.getLimitBytes());
    this.hosts = hosts;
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
    hosts.onLogOpened(logId, confirmLogOpen);
    sender =
        new StreamSender(logId, scheduler, stores, peers, settings, retention, metrics, listener);
    return sender;
  }

  public void closeLog() {
    if (sender != null) {
      sender.stopSending();
      hosts.onLogClosed(latestLogId);
    }
  }

  /** Runs {@code onPurged} once no stream of the open log has a batch from before this call. */
  public void purgeSegments(Runnable onPurged) {
    hosts.purgeSegments(latestLogId, onPurged);
  }

  /** Sends the holder of {@code attachment}, if it still runs, back to root commits. */
  public void requestClose(AttachmentId attachment) {
    StreamSender.requestClose(peers, attachment);
  }

  /**
   * Fences the attachment of {@code root}, and returns the batches that its seal must include,
   * unless {@code store} becomes inactive first.
   *
   * @param isUrgent whether to save round trips with more puts; see {@link SlotScan#fenceUrgently}
   */
  public void fenceAttachment(
      Root root, StoreClient store, boolean isUrgent, SlotScan.Callback callback) {
    List<StreamBatch> sentBatches = stopOwnLog(root.getLogId());
    if (sentBatches != null) {
      callback.onBatches().accept(sentBatches);
      return;
    }
    long writerLogId = root.getAttachment().getWriterLogId();
    PendingClose close = new PendingClose(root.getAttachment(), store, callback);
    pendingCloses.add(close);
    peers.sendMessage(
        writerLogId,
        StreamMessage.newBuilder()
            .setAttachment(root.getAttachment())
            .setCloseRequest(CloseRequest.newBuilder().setExpectsReply(true)));
    awaitClose(
        close,
        root,
        scheduler.getNanos() + CLOSE_TIMEOUT_NANOS,
        () -> fenceSlots(root, store, isUrgent, callback));
  }

  /**
   * Returns the batches that a self-seal must include; null unless {@code logId} is the latest log.
   */
  public @Nullable List<StreamBatch> stopOwnLog(long logId) {
    return sender != null && logId == latestLogId ? sender.stopSending() : null;
  }

  private void fenceSlots(
      Root root, StoreClient store, boolean isUrgent, SlotScan.Callback callback) {
    metrics.getCounter("stream_tombstone_fences_total").increment();
    if (slotRequests == null) {
      slotRequests = new SharedSlotRequests(/* retainsContents= */ true);
      scheduler.schedule(SHARING_PERIOD_NANOS, () -> slotRequests = null);
    }
    new SlotStore(store).fenceSlots(root, isUrgent, slotRequests, callback);
  }

  /** Runs {@code onUnanswered} at the deadline, or once the writer seems to have failed too. */
  private void awaitClose(
      PendingClose close, Root root, long deadlineNanos, Runnable onUnanswered) {
    long writerLogId = root.getAttachment().getWriterLogId();
    // The stream of a failed writer has no group left to protect.
    boolean expectsReply =
        scheduler.getNanos() - deadlineNanos < 0
            && writerLogId != root.getLogId()
            && peers.getView().isLive(writerLogId)
            && !peers.isSuspected(writerLogId);
    scheduler.schedule(
        expectsReply ? CLOSE_POLL_NANOS : 0,
        () -> {
          if (expectsReply && pendingCloses.contains(close)) {
            awaitClose(close, root, deadlineNanos, onUnanswered);
          } else if (pendingCloses.remove(close) && close.store().isActive()) {
            onUnanswered.run();
          }
        });
  }

  /** Receives the messages for which {@link StreamHostInbox#isRecipient} is false. */
  public void onMessage(StreamMessage message) {
    AttachmentId id = message.getAttachment();
    if (message.hasCloseReply()) {
      completeCloses(id, message.getCloseReply().getBatchesList());
    } else if (message.hasAttachReply() && sender != null) {
      sender.receiveAttachReply(message);
    } else if (message.hasProgress() && sender != null) {
      sender.receiveProgress(id, message.getProgress());
    } else if (message.hasWriterStatus() && sender != null) {
      sender.receiveStatus(message.getWriterStatus());
    }
  }

  /** Reports that messages to or from the process of {@code logId} may have been lost. */
  public void onMessagesLost(long logId) {
    if (sender != null) {
      sender.onMessagesLost(logId);
    }
  }

  private void completeCloses(AttachmentId id, List<StreamBatch> batches) {
    List<PendingClose> answered =
        pendingCloses.stream().filter(close -> close.attachment().equals(id)).toList();
    pendingCloses.removeAll(answered);
    answered.stream()
        .filter(close -> close.store().isActive())
        .forEach(close -> close.callback().onBatches().accept(batches));
  }
}
