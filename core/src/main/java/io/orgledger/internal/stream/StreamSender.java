package io.orgledger.internal.stream;

import static io.orgledger.internal.base.Invariants.checkInvariant;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.ScopedScheduler;
import io.orgledger.internal.placement.LogIds;
import io.orgledger.internal.proto.AttachmentId;
import io.orgledger.internal.proto.BatchTiming;
import io.orgledger.internal.proto.CloseRequest;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.RunReference;
import io.orgledger.internal.proto.StreamAppend;
import io.orgledger.internal.proto.StreamBatch;
import io.orgledger.internal.proto.StreamMessage;
import io.orgledger.internal.proto.StreamProgress;
import io.orgledger.internal.proto.WriterStatus;
import io.orgledger.internal.store.BatchCompression;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreScheduler;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The holder's side of a stream: it attaches one log, sends its batches, and decides when its root
 * is due (rules 13 and 15).
 *
 * <ul>
 *   <li>DETACHED, ATTACHED or LATE to GRANTED: a stream writer grants an attachment. One root
 *       replaces the previous attachment, whose confirmations still count.
 *   <li>GRANTED to VERIFYING: a root that names the attachment is saved.
 *   <li>VERIFYING to ATTACHED: a later read shows the writer's log unsealed.
 *   <li>ATTACHED to LATE: a batch is unconfirmed for too long, so roots save the batches too.
 *   <li>LATE to ATTACHED: the stream saves a batch before a root does. Overdue batches still get a
 *       root.
 *   <li>GRANTED, VERIFYING, ATTACHED or LATE to DETACHED: the writer closes the attachment or is
 *       lost, the log is idle, or VERIFYING or LATE times out.
 *   <li>Any to STOPPED: the log is closed.
 * </ul>
 *
 * <p>Batches are numbered from 1. In every state, {@code savedRoot.lastBatch <= lastSavedBatch <=
 * lastBatch}, {@code lastOverdueBatch <= highestSentBatch <= lastBatch}, and {@code sendCursor <=
 * lastBatch}.
 */
public final class StreamSender {
  /**
   * The timeout of VERIFYING and LATE, in which roots save the batches while the writer holds a
   * pin.
   */
  private static final long FALLBACK_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** Below the timeout of a {@link WriterSearch} for the reply. */
  private static final long SHRINK_TIMEOUT_NANOS = MILLISECONDS.toNanos(400);

  /**
   * A batch leaves this share of the put interval before its tick. The writer starts the put
   * earlier if every holder's batch has arrived.
   */
  private static final double SEND_LEAD_SHARE = 0.4;

  /**
   * A log in its own stream commits roots this many times as often. If its process dies, nobody
   * answers a close, and the seal must read every segment since the last root.
   */
  public static final int OWN_STREAM_ROOT_FACTOR = 4;

  private enum State {
    DETACHED,
    GRANTED,
    VERIFYING,
    ATTACHED,
    LATE,
    STOPPED;

    boolean allowsTransitionTo(State next) {
      return switch (next) {
        case GRANTED -> this == DETACHED || this == ATTACHED || this == LATE;
        case VERIFYING -> this == GRANTED;
        case ATTACHED -> this == VERIFYING || this == LATE;
        case LATE -> this == ATTACHED;
        case DETACHED -> this != DETACHED && this != STOPPED;
        case STOPPED -> this != STOPPED;
      };
    }
  }

  /** The log whose batches are sent. */
  public interface Listener {
    /** Segments have saved all batches up to {@code batchNumber}. */
    void onBatchesSaved(long batchNumber, long writerLogId, List<BatchTiming> timings);

    /**
     * The result of {@link StreamSender#isSending} or {@link StreamSender#isRootDue} has changed.
     */
    void onStateChanged();

    /** Moves the bulk of the next root to other objects, and then runs {@code onShrunk}. */
    void shrinkRoot(Runnable onShrunk);
  }

  private final Lifetime lifetime = new Lifetime();
  private final long logId;
  private final Scheduler scheduler;
  private final StoreClient store;
  private final StreamPeers peers;
  private final StreamSettings settings;
  private final RetentionLimit retention;
  private final AttachmentPlanner planner;
  private final FallbackBackoff backoff;
  private final Metrics.Counter fallbackCount;
  private final Metrics.Counter grantCount;

  /** The batches after the saved root. */
  private final ArrayDeque<StreamBatch> batches = new ArrayDeque<>();

  /**
   * The uncompressed size of each of {@link #batches}, which a reader of the log needs in memory.
   */
  private final ArrayDeque<Integer> batchSizes = new ArrayDeque<>();

  private final Listener listener;
  private State state = State.DETACHED;

  /** The default instance while DETACHED or STOPPED. */
  private AttachmentId attachment = AttachmentId.getDefaultInstance();

  /** The attachment that the current one has replaced. */
  private AttachmentId previousAttachment = AttachmentId.getDefaultInstance();

  /** The attachment that the latest built root names, whether or not that root is saved. */
  private AttachmentId builtAttachment = AttachmentId.getDefaultInstance();

  private Root savedRoot = Root.getDefaultInstance();

  /** The highest next slot that the writer has reported for {@link #attachment}. */
  private long reportedNextSlot;

  /** The latest markers that the writer has reported for {@link #attachment} (rule 28). */
  private List<Long> reportedMarkers = List.of();

  /** The sum of {@link #batchSizes}. */
  private long retainedBytes;

  /** The number of the newest batch. */
  private long lastBatch;

  /** A root or segments are known to have saved all batches up to this one. */
  private long lastSavedBatch;

  /** The newest batch that was sent under any attachment, and that a segment may thus have. */
  private long highestSentBatch;

  /** The last batch that was unconfirmed after {@link StreamSettings#lateNanos}. */
  private long lastLateBatch;

  /** The last batch that was still unconfirmed after the {@link #backoff} too, in any state. */
  private long lastOverdueBatch;

  /** The next message has the batches after this one. */
  private long sendCursor;

  private long stateStartNanos;
  private long lastBatchNanos;
  private long lastAppendNanos;
  private long lastRootNanos;

  /** Batches leave at this time plus multiples of the put interval. */
  private long sendPhaseNanos;

  private long putIntervalNanos;

  StreamSender(
      long logId,
      Scheduler processScheduler,
      StoreScheduler stores,
      StreamPeers peers,
      StreamSettings settings,
      RetentionLimit retention,
      Metrics metrics,
      Listener listener) {
    this.logId = logId;
    this.listener = listener;
    this.peers = peers;
    this.settings = settings;
    this.retention = retention;
    putIntervalNanos = settings.putIntervalNanos();
    scheduler = new ScopedScheduler(processScheduler, lifetime);
    store = stores.createClient(StoreScheduler.Priority.COMMIT, lifetime);
    planner = new AttachmentPlanner(logId, scheduler, peers, settings, store::getFeatureLevel);
    backoff = new FallbackBackoff(settings.lateNanos());
    grantCount = metrics.getCounter("stream_grants_total");
    fallbackCount = metrics.getCounter("stream_fallbacks_total");
    scheduler.schedule(AttachmentPlanner.TICK_NANOS, this::runTick);
  }

  /** Returns whether new batches go to a stream writer. */
  public boolean isSending() {
    return state == State.ATTACHED || state == State.LATE;
  }

  /** Returns whether the log has left a working writer, and cannot send to the next one yet. */
  public boolean isChangingWriter() {
    return (state == State.GRANTED || state == State.VERIFYING)
        && previousAttachment.getWriterLogId() != 0;
  }

  public boolean isZonal() {
    return attachment.getZonalSetId() != 0;
  }

  /** Returns whether the log is attached, and waits for a batch for longer than usual. */
  public boolean isLate() {
    return state == State.LATE || (state == State.ATTACHED && lastSavedBatch < lastLateBatch);
  }

  /** Returns whether a prompt root has shown that the writer, not the link, delays the stream. */
  public boolean isWriterStalled() {
    return state == State.LATE && backoff.hasPromptRootSince(stateStartNanos);
  }

  /** Returns whether roots have recently been as late as the stream, as on a saturated link. */
  public boolean isCongested() {
    return backoff.getDelayNanos(scheduler.getNanos()) > 0;
  }

  /** Returns whether the log must commit a root, given that none is in flight. */
  public boolean isRootDue() {
    if (!savedRoot.getAttachment().equals(attachment)) {
      return true;
    }
    if (!isSending() || (state == State.LATE && !isCongested())) {
      return lastSavedBatch < lastBatch;
    }
    return lastSavedBatch < lastOverdueBatch
        || retention.isRootDue(retainedBytes, savedRoot.getSerializedSize())
        || needsKeepAlive();
  }

  /** Returns whether a root should move the pin. No write waits for that root. */
  public boolean isRootIntervalOver() {
    return isSending() && lastBatchNanos - lastRootNanos >= getRootIntervalNanos();
  }

  private long getRootIntervalNanos() {
    boolean isOwnStream = LogIds.haveSameReplica(attachment.getWriterLogId(), logId);
    return settings.rootIntervalNanos() / (isOwnStream ? OWN_STREAM_ROOT_FACTOR : 1);
  }

  /** The batch of a root keeps an idle log attached, and the root advances its pin. */
  private boolean needsKeepAlive() {
    return scheduler.getEventNanos() - lastBatchNanos > settings.rootIntervalNanos() / 2
        && planner.expectsKeyMoves();
  }

  /** Returns the time until a batch must leave to be in the writer's next put. */
  public long getSendDelayNanos() {
    long nowNanos = scheduler.getNanos();
    return Math.floorMod(sendPhaseNanos - nowNanos - 1, putIntervalNanos) + 1;
  }

  /** Returns whether a tick without a batch needs {@link #sendEmptyAppend}. */
  public boolean sendsEveryTick() {
    StreamTier tier = isZonal() ? StreamTier.ZONAL : StreamTier.REGIONAL;
    return isSending()
        && tier.hasAppendForEveryTick(planner.getWritesPerSecond(), putIntervalNanos);
  }

  /** Tells the writer not to wait for a batch, unless an append has left for this tick. */
  public void sendEmptyAppend() {
    if (scheduler.getNanos() - lastAppendNanos > putIntervalNanos / 2) {
      sendAppend(createAppend());
    }
  }

  /** Adds the batch with the next number, and sends it if the log is attached. */
  public void appendBatch(
      long number, ByteString records, List<RunReference> runs, int writeCount) {
    checkInvariant(
        number == lastBatch + 1, "rule 13: batch %d follows batch %d", number, lastBatch);
    lastBatch = number;
    boolean compresses = isSending() && store.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_3);
    ByteString stored = compresses ? BatchCompression.compressBatch(records) : records;
    StreamBatch batch =
        StreamBatch.newBuilder().setNumber(number).setRecords(stored).addAllRuns(runs).build();
    batches.add(batch);
    batchSizes.add(batch.getSerializedSize() - stored.size() + records.size());
    retainedBytes += batchSizes.getLast();
    lastBatchNanos = scheduler.getNanos();
    planner.countWrites(writeCount);
    sendBatches();
  }

  /** Completes a root that has all batches so far. The writer reported its start slot earlier. */
  public void fillRoot(Root.Builder root) {
    lastRootNanos = scheduler.getNanos();
    backoff.recordRootStart(isLate(), lastRootNanos);
    root.setLastBatch(lastBatch);
    if (hasAttachment()) {
      root.setAttachment(attachment).setStartSlot(reportedNextSlot);
      root.addAllMarkerNumbers(reportedMarkers);
    }
    builtAttachment = root.getAttachment();
    checkInvariant(
        root.getStartSlot() <= reportedNextSlot,
        "rule 15: a root has start slot %d, but the writer has reported next slot %d",
        root.getStartSlot(),
        reportedNextSlot);
    checkIndexes();
  }

  private boolean hasAttachment() {
    return state != State.DETACHED && state != State.STOPPED;
  }

  public void onRootSaved(Root root) {
    if (savedRoot.hasAttachment() && !savedRoot.getAttachment().equals(root.getAttachment())) {
      requestClose(peers, savedRoot.getAttachment());
    }
    savedRoot = root;
    backoff.recordRootEnd(scheduler.getNanos());
    while (!batches.isEmpty() && batches.element().getNumber() <= root.getLastBatch()) {
      batches.remove();
      retainedBytes -= batchSizes.remove();
    }
    lastSavedBatch = Math.max(lastSavedBatch, root.getLastBatch());
    if (state == State.LATE) {
      // After a lost message the writer has ignored every batch, and it can continue from this
      // root.
      sendCursor = root.getLastBatch();
      sendBatches();
    } else if (state == State.GRANTED && root.getAttachment().equals(attachment)) {
      verifyWriter(attachment);
    }
  }

  /** The recoverer of a writer that is sealed later must find the root that names it (rule 18). */
  private void verifyWriter(AttachmentId verified) {
    setState(State.VERIFYING);
    StreamFormat.readRoot(
        store.createScopedClient(() -> verified.equals(attachment)),
        verified.getWriterLogId(),
        writerRoot -> {
          if (writerRoot != null && writerRoot.getState() == LogState.LOG_STATE_OPEN) {
            setState(State.ATTACHED);
            sendCursor = savedRoot.getLastBatch();
            sendBatches();
          } else {
            detach();
          }
        });
  }

  private void sendBatches() {
    if (!isSending() || sendCursor == lastBatch) {
      return;
    }
    if (retention.isExceeded(retainedBytes)) {
      detach();
      return;
    }
    StreamAppend.Builder append = createAppend();
    for (StreamBatch batch : batches) {
      if (batch.getNumber() > sendCursor) {
        append.addBatches(batch);
      }
    }
    long sentBatch = lastBatch;
    sendCursor = sentBatch;
    highestSentBatch = sentBatch;
    sendAppend(append);
    long dueNanos = scheduler.getNanos() + settings.lateNanos();
    scheduler.schedule(settings.lateNanos(), () -> checkConfirmation(sentBatch, dueNanos));
  }

  private StreamAppend.Builder createAppend() {
    return StreamAppend.newBuilder()
        .setRootLastBatch(savedRoot.getLastBatch())
        .setRootStartSlot(savedRoot.getStartSlot())
        .addAllRootMarkerNumbers(savedRoot.getMarkerNumbersList())
        .setWritesPerSecond(planner.getWritesPerSecond());
  }

  private void sendAppend(StreamAppend.Builder append) {
    lastAppendNanos = scheduler.getNanos();
    checkAppend(append);
    peers.sendMessage(
        attachment.getWriterLogId(),
        StreamMessage.newBuilder().setAttachment(attachment).setAppend(append));
  }

  private void checkConfirmation(long sentBatch, long dueNanos) {
    if (lastSavedBatch >= sentBatch) {
      return;
    }
    long nowNanos = scheduler.getNanos();
    lastLateBatch = Math.max(lastLateBatch, sentBatch);
    long remainingNanos = dueNanos + backoff.getDelayNanos(nowNanos) - nowNanos;
    if (remainingNanos > 0) {
      scheduler.schedule(remainingNanos, () -> checkConfirmation(sentBatch, dueNanos));
      return;
    }
    lastOverdueBatch = Math.max(lastOverdueBatch, sentBatch);
    if (state == State.ATTACHED) {
      fallbackCount.increment();
      setState(State.LATE);
    } else if (state == State.LATE) {
      listener.onStateChanged();
    }
  }

  private void checkAppend(StreamAppend.Builder append) {
    checkIndexes();
    checkInvariant(
        savedRoot.getAttachment().equals(attachment),
        "rule 13: batch %d is sent under attachment %d, which the saved root does not name",
        lastBatch,
        attachment.getNumber());
    checkInvariant(
        builtAttachment.equals(attachment),
        "rule 15: batch %d is sent under attachment %d, which a built root drops",
        lastBatch,
        attachment.getNumber());
    checkInvariant(
        append.getRootStartSlot() == savedRoot.getStartSlot(),
        "rule 18: an append moves the pin to slot %d, but the saved root has start slot %d",
        append.getRootStartSlot(),
        savedRoot.getStartSlot());
  }

  private void checkIndexes() {
    checkInvariant(
        savedRoot.getLastBatch() <= lastSavedBatch
            && lastSavedBatch <= lastBatch
            && lastOverdueBatch <= highestSentBatch
            && highestSentBatch <= lastBatch
            && sendCursor <= lastBatch
            && batches.size() == lastBatch - savedRoot.getLastBatch(),
        "rule 13: inconsistent batch numbers: root=%d saved=%d overdue=%d sent=%d cursor=%d last=%d retainedCount=%d",
        savedRoot.getLastBatch(),
        lastSavedBatch,
        lastOverdueBatch,
        highestSentBatch,
        sendCursor,
        lastBatch,
        batches.size());
  }

  /**
   * Writes wait for the root that replaces an attachment, and for the one after it. While the old
   * writer still serves, a grant therefore waits until those roots are small.
   */
  void receiveAttachReply(StreamMessage reply) {
    if (state != State.ATTACHED || !reply.hasAttachment() || isCongested()) {
      handleAttachReply(reply);
      return;
    }
    var delay = new Lifetime();
    Runnable handleOnce =
        delay.bindTask(
            () -> {
              delay.close();
              handleAttachReply(reply);
            });
    scheduler.schedule(SHRINK_TIMEOUT_NANOS, handleOnce);
    listener.shrinkRoot(handleOnce);
  }

  private void handleAttachReply(StreamMessage reply) {
    if (lifetime.isActive() && planner.acceptReply(reply)) {
      grantCount.increment();
      previousAttachment = attachment;
      attachment = reply.getAttachment();
      reportedNextSlot = 0;
      reportedMarkers = List.of();
      lastBatchNanos = scheduler.getNanos();
      setState(State.GRANTED);
      receiveProgress(attachment, reply.getAttachReply().getProgress());
    } else if (reply.hasAttachment()) {
      requestClose(peers, reply.getAttachment());
    }
  }

  void receiveProgress(AttachmentId id, StreamProgress progress) {
    boolean isCurrent = id.equals(attachment);
    if (!hasAttachment()
        || !(isCurrent || id.equals(previousAttachment))
        || progress.getSavedBatch() > lastBatch) {
      return;
    }
    boolean savesBatch = progress.getSavedBatch() > lastSavedBatch;
    if (isCurrent) {
      reportedNextSlot = Math.max(reportedNextSlot, progress.getNextSlot());
      reportedMarkers = StreamFormat.mergeMarkers(reportedMarkers, progress.getMarkerNumbersList());
      putIntervalNanos =
          progress.getPutIntervalNanos() > 0
              ? progress.getPutIntervalNanos()
              : settings.putIntervalNanos();
      sendPhaseNanos =
          scheduler.getNanos()
              + progress.getNextPutDelayNanos()
              - (long) (SEND_LEAD_SHARE * putIntervalNanos);
      if (progress.getClosed()) {
        replaceWriter();
      } else if (savesBatch && state == State.LATE) {
        setState(State.ATTACHED);
      }
    }
    if (savesBatch) {
      planner.recordSavedBatch();
      lastSavedBatch = progress.getSavedBatch();
      listener.onBatchesSaved(lastSavedBatch, id.getWriterLogId(), progress.getBatchTimingsList());
    }
  }

  void receiveStatus(WriterStatus status) {
    planner.recordStatus(status);
  }

  /** A reset connection shows a killed writer long before a batch is overdue. */
  void onMessagesLost(long peerLogId) {
    if (hasAttachment() && peerLogId == attachment.getWriterLogId()) {
      planner.recordUnreachable(peerLogId);
      replaceWriter();
    }
  }

  /** Stops for good, and returns the sent batches that the saved root lacks (rule 16). */
  List<StreamBatch> stopSending() {
    if (state != State.STOPPED) {
      lifetime.close();
      detach();
      setState(State.STOPPED);
    }
    List<StreamBatch> sentBatches =
        batches.stream().filter(batch -> batch.getNumber() <= highestSentBatch).toList();
    checkInvariant(
        savedRoot.getLastBatch() + sentBatches.size() >= highestSentBatch,
        "rule 16: a self-seal has %d batches after batch %d, but batch %d was sent",
        sentBatches.size(),
        savedRoot.getLastBatch(),
        highestSentBatch);
    return sentBatches;
  }

  /** Asks the writer to close {@code id}, without a reply. */
  static void requestClose(StreamPeers peers, AttachmentId id) {
    peers.sendMessage(
        id.getWriterLogId(),
        StreamMessage.newBuilder()
            .setAttachment(id)
            .setCloseRequest(CloseRequest.getDefaultInstance()));
  }

  private void runTick() {
    scheduler.schedule(AttachmentPlanner.TICK_NANOS, this::runTick);
    long nowNanos = scheduler.getNanos();
    boolean hasNewWrites = planner.sampleLoad();
    if (state == State.DETACHED) {
      planner.searchFirstWriter(hasNewWrites);
    } else if (nowNanos - lastBatchNanos > settings.rootIntervalNanos()
        || ((state == State.VERIFYING || state == State.LATE)
            && nowNanos - stateStartNanos
                > FALLBACK_TIMEOUT_NANOS + backoff.getDelayNanos(nowNanos))) {
      detach();
    } else if (!peers.getView().isLive(attachment.getWriterLogId())) {
      replaceWriter();
    } else if (isSending()) {
      planner.searchBetterWriter(attachment.getWriterLogId());
      if (needsKeepAlive()) {
        listener.onStateChanged();
      }
    }
  }

  private void replaceWriter() {
    dropAttachment();
    planner.replaceWriter();
  }

  public void detach() {
    if (hasAttachment()) {
      dropAttachment();
      planner.postponeSearch();
    }
  }

  private void dropAttachment() {
    attachment = AttachmentId.getDefaultInstance();
    setState(State.DETACHED);
  }

  private void setState(State nextState) {
    checkInvariant(
        state.allowsTransitionTo(nextState),
        "rule 13: a stream sender cannot go from %s to %s",
        state,
        nextState);
    state = nextState;
    stateStartNanos = scheduler.getNanos();
    listener.onStateChanged();
  }
}
