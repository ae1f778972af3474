package io.orgledger.internal.engine;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.CpuCache;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.health.FailedCommit;
import io.orgledger.internal.membership.Membership;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.StreamBatch;
import io.orgledger.internal.routing.ErrorResponses;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An engine with a thread of its own, as its node sees it. The two threads exchange tasks and
 * immutable values. What either reads synchronously from the other is a copy, which a periodic poll
 * refreshes.
 */
final class SecondaryEngine implements EngineHandle {
  static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /**
   * Twice the default command timeout: the seal moves the keys of all engines, whereas a quarantine
   * ends the stall of one. A pause of the whole process counts as one poll.
   */
  private static final long MAX_MISSED_POLL_COUNT = SECONDS.toNanos(2) / POLL_INTERVAL_NANOS;

  /** Bounds the memory for request counts while the node does not poll. */
  private static final int MAX_COUNTED_REQUEST_COUNT = 1 << 16;

  /** The heap of a request or response in a mailbox, besides its input or result. */
  private static final int ITEM_BYTES = 512;

  private final int index;
  private final Membership membership;
  private final LogEngine.Listener listener;
  private final Mailbox toEngine;
  private final Mailbox toNode;
  private final MemoryBudget.Account mailboxMemory;
  private final EngineSide engineSide = new EngineSide();
  private final LogEngine engine;

  /** Written by the node before each task, so that a message never overtakes its sender's state. */
  private volatile View latestView = View.EMPTY;

  /** Replaced by the node, and never changed. */
  private volatile Set<Long> sharedSuspectIds = Set.of();

  // Confined to the node's thread.
  private long latestLogId;
  private Status status = new Status(null, false, List.of());
  private boolean isPollPending;
  private long missedPollCount;

  /** The state of the engine at its latest poll. */
  record Status(
      @Nullable FailedCommit failedCommit,
      boolean hasReceivedRequest,
      List<Long> completedJoinerLogIds) {}

  /** {@code membership} and {@code listener} are called on the thread of {@code node}. */
  SecondaryEngine(
      int index,
      EngineAssembler assembler,
      EngineAssembler node,
      Membership membership,
      LogEngine.Listener listener) {
    this.index = index;
    this.membership = membership;
    this.listener = listener;
    toEngine = node.openMailbox(assembler, this::prependViewUpdate);
    toNode = assembler.openMailbox(node, UnaryOperator.identity());
    mailboxMemory = assembler.getMemory().getAccount("mailboxes", MemoryBudget.Priority.REQUEST);
    engine = assembler.createEngine(/* isPrimary= */ false, engineSide, engineSide);
  }

  /** The engine's view changes only between its events. */
  private Runnable prependViewUpdate(Runnable task) {
    latestView = membership.getView();
    return () -> {
      engineSide.view = latestView;
      task.run();
    };
  }

  /** Returns the engine, for calls on its own thread. */
  LogEngine getEngine() {
    return engine;
  }

  Status getStatus() {
    return status;
  }

  @Override
  public void runTask(Consumer<LogEngine> task) {
    toEngine.post(() -> task.accept(engine));
  }

  @Override
  public void runStep(BiConsumer<LogEngine, Runnable> step, Runnable onDone) {
    toEngine.post(() -> step.accept(engine, () -> toNode.post(onDone)));
  }

  @Override
  public void openLog(Member self, Runnable onOpen) {
    latestLogId = self.logId();
    runStep(
        (unused, onSaved) -> {
          engineSide.logId = self.logId();
          engine.openLog(self, onSaved);
        },
        onOpen);
  }

  @Override
  public void submit(Request request, long timeoutNanos, Consumer<Response> callback) {
    MemoryBudget.Reservation reservation =
        mailboxMemory.tryReserve(
            ITEM_BYTES + MemoryBudget.getArrayBytes(request.getInput().size()));
    if (reservation == null) {
      callback.accept(ErrorResponses.OVERLOADED);
      return;
    }
    toEngine.postInBatch(
        () -> {
          reservation.release();
          engine.submit(request, timeoutNanos, response -> postResponse(response, callback));
        });
  }

  /** Called on the engine's thread. */
  private void postResponse(Response response, Consumer<Response> callback) {
    MemoryBudget.Reservation reservation = mailboxMemory.createReservation();
    reservation.resize(ITEM_BYTES + MemoryBudget.getArrayBytes(response.getResult().size()));
    toNode.postInBatch(
        () -> {
          reservation.release();
          callback.accept(response);
        });
  }

  @Override
  public void deliverMessage(long senderLogId, OwnershipMessage message) {
    toEngine.postMessage(message, () -> engine.onMessage(senderLogId, message));
  }

  /**
   * Returns whether {@code logId} is the latest log, and the engine has answered its last poll in
   * time.
   */
  boolean isResponsiveWriterOf(long logId) {
    return logId == latestLogId && missedPollCount == 0;
  }

  /**
   * Passes the result of {@link StreamService#stopOwnLog} for the latest log to {@code callback}.
   */
  void stopLog(long logId, Consumer<List<StreamBatch>> callback) {
    toEngine.post(
        () -> {
          List<StreamBatch> batches = requireNonNull(engine.getStreams().stopOwnLog(logId));
          toNode.post(() -> callback.accept(batches));
        });
  }

  /** Exchanges the copies, and reports the log as failed if the engine's thread is stalled. */
  void pollEngine(Set<Long> suspectedLogIds) {
    sharedSuspectIds = suspectedLogIds;
    if (isPollPending) {
      if (++missedPollCount >= MAX_MISSED_POLL_COUNT) {
        listener.onLogFailed("the thread of its engine " + index + " is stalled");
      }
      return;
    }
    isPollPending = true;
    boolean isCutOff = membership.isCutOff();
    toEngine.postUrgently(() -> engineSide.answerPoll(isCutOff));
  }

  /** The prefetch hints after a kill must not wait for the next poll. */
  private void shareSuspicion(long logId) {
    if (!sharedSuspectIds.contains(logId) && membership.isSuspected(logId)) {
      Set<Long> extended = new HashSet<>(sharedSuspectIds);
      extended.add(logId);
      sharedSuspectIds = extended;
    }
  }

  private void finishPoll(Status newStatus, long[] heldKeyHashes) {
    isPollPending = false;
    missedPollCount = 0;
    status = newStatus;
    for (long keyHash : heldKeyHashes) {
      membership.countHeldRequest(keyHash);
    }
  }

  /** The engine's membership and listener. Confined to the engine's thread. */
  private final class EngineSide implements Membership, LogEngine.Listener {
    private View view = View.EMPTY;
    private long logId;
    private boolean isCutOff;

    private long[] heldKeyHashes = new long[CpuCache.GROUP_SIZE];
    private int heldRequestCount;

    void answerPoll(boolean isProcessCutOff) {
      isCutOff = isProcessCutOff;

      var current =
          new Status(
              engine.findFailedCommit(),
              engine.hasReceivedRequest(),
              engine.getCompletedJoinerLogIds());
      long[] keyHashes = Arrays.copyOf(heldKeyHashes, heldRequestCount);
      heldRequestCount = 0;
      toNode.postUrgently(() -> finishPoll(current, keyHashes));
    }

    /** Runs {@code task} on the node's thread, unless the node has replaced this log by then. */
    private void postForCurrentLog(Runnable task) {
      long postingLogId = logId;
      toNode.post(
          () -> {
            if (postingLogId == latestLogId) {
              task.run();
            }
          });
    }

    @Override
    public View getView() {
      return view;
    }

    @Override
    public boolean isCutOff() {
      return isCutOff;
    }

    @Override
    public void send(long targetLogId, OwnershipMessage message) {
      OwnershipMessage sent = EngineMembership.addEngineIndexes(message, index, targetLogId);
      // The size is memoized, which takes its computation off the node's thread.
      int unused = sent.getSerializedSize();
      long senderLogId = logId;
      toNode.postMessage(
          sent,
          () -> {
            if (senderLogId == latestLogId) {
              membership.send(targetLogId, sent);
              shareSuspicion(targetLogId);
            } else {
              // The receiver would take it for a message of the next log.
              runTask(current -> current.onMessagesLost(targetLogId));
            }
          });
    }

    @Override
    public void reportUnresponsive(long reportedLogId) {
      toNode.post(() -> membership.reportUnresponsive(reportedLogId));
    }

    @Override
    public boolean isSuspected(long otherLogId) {
      return sharedSuspectIds.contains(otherLogId);
    }

    @Override
    public void reportSealed(long sealedLogId) {
      toNode.post(() -> membership.reportSealed(sealedLogId));
    }

    @Override
    public void reportRetired(long retiredLogId) {
      toNode.post(() -> membership.reportRetired(retiredLogId));
    }

    @Override
    public void countHeldRequest(long keyHash) {
      if (heldRequestCount == MAX_COUNTED_REQUEST_COUNT) {
        return;
      }
      if (heldRequestCount == heldKeyHashes.length) {
        heldKeyHashes = Arrays.copyOf(heldKeyHashes, 2 * heldRequestCount);
      }
      heldKeyHashes[heldRequestCount++] = keyHash;
    }

    @Override
    public void finishJoin() {
      postForCurrentLog(membership::finishJoin);
    }

    @Override
    public void onFenced(long fencedLogId) {
      toNode.post(() -> listener.onFenced(fencedLogId));
    }

    @Override
    public void onLogFailed(String cause) {
      postForCurrentLog(() -> listener.onLogFailed(cause));
    }

    @Override
    public void onFatalError(String reason) {
      toNode.post(() -> listener.onFatalError(reason));
    }

    @Override
    public void onKeyAcquired(String key, long round) {
      toNode.postInBatch(() -> listener.onKeyAcquired(key, round));
    }

    @Override
    public void onKeyLost(String key, long round) {
      toNode.postInBatch(() -> listener.onKeyLost(key, round));
    }
  }
}
