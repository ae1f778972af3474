package io.orgledger.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.SendWindow;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.network.Linger;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.ClientFrame;
import io.orgledger.internal.proto.PrefetchHint;
import io.orgledger.internal.proto.ReplicaFrame;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.tcp.ClientProtocol;
import io.orgledger.internal.tcp.Connection;
import io.orgledger.internal.tcp.Connection.CloseCause;
import io.orgledger.internal.tcp.FrameChannel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The connection to one replica, and the attempts that it has not answered. Event loop only.
 *
 * <pre>
 * CONNECTING -> READY     the first frame arrives
 * CONNECTING -> SUSPECT   no frame in time, or the connection fails
 * READY      -> SUSPECT   a ping gets no answer in time, or the connection closes
 * SUSPECT    -> READY     any frame arrives, on this connection or a new one
 * </pre>
 *
 * Requests are sent only while READY, so a replica that was never reached leaves no doubt about
 * whether a write was applied.
 */
final class ReplicaLink implements Connection.Listener<ReplicaFrame> {
  private static final int PING_TICK_COUNT = 4;
  private static final int SILENCE_TICK_COUNT = 10;
  private static final int LONG_SILENCE_TICK_COUNT = 100;
  private static final int RECONNECT_TICK_COUNT = 5;
  private static final int MAX_HINTS_PER_FRAME = 32;

  /**
   * An overloaded replica acknowledges a ping before it answers it. If its machine then fails, only
   * further bytes make the transport close the connection.
   */
  private static final int PING_REPEAT_TICK_COUNT = 40;

  /** A ping waits behind earlier requests, so each 500 KB of them allows one more tick. */
  private static final int BYTES_PER_TICK = 500_000;

  /** A replica that is cut off from its peers answers pings, but may hold requests. */
  private static final long MAX_ATTEMPT_NANOS = MILLISECONDS.toNanos(3_000);

  /** Lets the replica's "not applied" arrive before the deadline makes the result unknown. */
  private static final long RESPONSE_MARGIN_NANOS = MILLISECONDS.toNanos(100);

  /** A replica counts as saturated for this long after a silence. */
  private static final int LINGER_TICK_COUNT = 100;

  /** A replica that is not sealed by then is probably silent only towards this client. */
  private static final int NEW_SILENCE_TICK_COUNT = 30;

  private static final long RECENT_FRAME_NANOS = MILLISECONDS.toNanos(1_000);

  /** One client cannot know how many others share the replica. */
  private static final int MIN_WINDOW = 64;

  /** The number of responses over which {@link #meanAttemptNanos} is averaged. */
  private static final int AVERAGED_ATTEMPT_COUNT = 256;

  private enum State {
    CONNECTING,
    READY,
    SUSPECT
  }

  private final String address;
  private final Scheduler loop;
  private final Connector connector;
  private final Router router;
  private final WaitingCalls waitingCalls = new WaitingCalls();

  /** Null until a frame shows that the replica sends receipts, which release 0.3.0 does not. */
  private @Nullable SendWindow window;

  private Map<Long, Call> callsByAttemptId = new HashMap<>();
  private State state = State.CONNECTING;
  private @Nullable FrameChannel connection;
  private ClientFrame.@Nullable Builder batch;
  private int batchBytes;
  private long unansweredBytes;
  private long receivedBytes;
  private int silentTickCount;
  private int lingerTickCount;
  private int newSilenceTickCount;
  private boolean pingPending;
  private boolean silent;
  private boolean denied;
  private boolean removed;
  private List<Long> completedJoinerLogIds = List.of();
  private long reportedFingerprint;
  private long fetchedFingerprint;
  private long lastFrameNanos;
  private long meanAttemptNanos;
  private long connectNanos;

  /** The shortest time in which this connection has opened, or has answered an attempt. */
  private long roundTripNanos;

  ReplicaLink(String address, Scheduler loop, Connector connector, Router router) {
    this.address = address;
    this.loop = loop;
    this.connector = connector;
    this.router = router;
    openConnection();
  }

  boolean isSuspect() {
    return state == State.SUSPECT;
  }

  /** Returns whether the replica stopped answering, and may still run. */
  boolean isSilent() {
    return silent;
  }

  /** Returns whether the replica stopped answering so recently that its seal may be pending. */
  boolean isNewlySilent() {
    return silent && newSilenceTickCount > 0;
  }

  /** Returns whether the last connection failed because of the token. */
  boolean isDenied() {
    return denied;
  }

  boolean hasRecentFrame() {
    return state == State.READY && loop.getNanos() - lastFrameNanos < RECENT_FRAME_NANOS;
  }

  /** Returns whether the replica has reported that it holds no more keys for {@code joiner}. */
  boolean hasCompletedHandoff(Member joiner) {
    return completedJoinerLogIds.contains(joiner.logId());
  }

  boolean isIdle() {
    return callsByAttemptId.isEmpty() && waitingCalls.isEmpty();
  }

  /** Returns whether the replica has a view that is not {@code fingerprint} and was not fetched. */
  boolean hasOtherView(long fingerprint) {
    return state == State.READY
        && reportedFingerprint != fingerprint
        && reportedFingerprint != fetchedFingerprint;
  }

  void requestView() {
    getBatch().setViewRequested(true);
    pingPending = true;
  }

  /** Asks for a frame, which has the fingerprint of the replica's view, unless one is due. */
  void requestFrame() {
    if (state == State.READY && !pingPending) {
      sendPing();
    }
  }

  /** Sends {@code hint} if that is possible at once; a lost hint only delays a takeover. */
  void sendHint(PrefetchHint hint) {
    if (state == State.READY && getBatch().getPrefetchHintsCount() < MAX_HINTS_PER_FRAME) {
      getBatch().addPrefetchHints(hint);
    }
  }

  void sendCall(Call call, long nowNanos) {
    if (maySendCall()) {
      startAttempt(call, nowNanos);
    } else {
      waitingCalls.addCall(call, nowNanos);
    }
  }

  WaitingCalls getWaitingCalls() {
    return waitingCalls;
  }

  private boolean maySendCall() {
    return state == State.READY && (window == null || !window.isFull());
  }

  /**
   * Refuses the calls that have waited until too little of their timeout remains, since an attempt
   * that times out costs the replica as much as one that succeeds.
   */
  private void sendWaitingCalls() {
    long nowNanos = loop.getNanos();
    long requiredNanos = 3 * meanAttemptNanos + RESPONSE_MARGIN_NANOS;
    while (!waitingCalls.isEmpty() && maySendCall()) {
      Call call = waitingCalls.removeCall();
      if (call.completed) {
        continue;
      }
      if (call.deadlineNanos - nowNanos > Math.min(requiredNanos, nowNanos - call.queuedNanos)) {
        startAttempt(call, nowNanos);
      } else {
        router.refuseCall(call);
      }
    }
  }

  private void startAttempt(Call call, long nowNanos) {
    long marginNanos = RESPONSE_MARGIN_NANOS + roundTripNanos;
    // The replica gets at least half of the remaining time, and a round trip must fit in the rest.
    if (call.isTooLateForAttempt(nowNanos, marginNanos + roundTripNanos)) {
      return;
    }
    long attemptId = router.allocateAttemptId();
    call.startAttempt(attemptId, nowNanos);
    callsByAttemptId.put(attemptId, call);
    long remainingNanos = call.deadlineNanos - nowNanos;
    long timeoutNanos = Math.max(remainingNanos / 2, remainingNanos - marginNanos);
    long maxTimeoutNanos = MAX_ATTEMPT_NANOS * (call.failureCount + 1);
    ClientFrame.Builder currentBatch =
        getBatch()
            .addAttemptIds(attemptId)
            .addTimeoutsMillis(
                (int) Math.max(1, NANOSECONDS.toMillis(Math.min(timeoutNanos, maxTimeoutNanos))))
            .addRequests(call.request);
    batchBytes += call.requestBytes;
    if (window != null) {
      call.windowSequence = window.addRequest(call.requestBytes);
      if (window.isReceiptDue()) {
        currentBatch.setPing(true);
        window.onReceiptRequested(attemptId, nowNanos);
      }
    }
    if (currentBatch.getRequestsCount() >= ClientProtocol.MAX_BATCH_COUNT
        || batchBytes >= ClientProtocol.MAX_BATCH_BYTES) {
      sendBatch();
    }
  }

  /** Returns the pending calls whose current attempt is on this link. */
  List<Call> getCurrentCalls() {
    List<Call> calls = new ArrayList<>();
    callsByAttemptId.forEach(
        (attemptId, call) -> {
          if (!call.completed && call.currentAttemptId == attemptId) {
            calls.add(call);
          }
        });
    return calls;
  }

  /**
   * Counts silence in ticks, so that a pause of this process does not count as a timeout of the
   * replica.
   */
  void runTick() {
    sendWaitingCalls();
    if (updateReceivedBytes()) {
      // A large response is in transit.
      silentTickCount = 0;
    }
    newSilenceTickCount = Math.max(0, newSilenceTickCount - 1);
    lingerTickCount =
        silentTickCount >= SILENCE_TICK_COUNT
            ? LINGER_TICK_COUNT
            : Math.max(0, lingerTickCount - 1);
    if (connection == null) {
      if (++silentTickCount >= RECONNECT_TICK_COUNT) {
        openConnection();
      }
    } else if (pingPending || (!isIdle() && (batch == null || unansweredBytes > 0))) {
      // A frame that lingers here starts no silence.
      silentTickCount++;
      if (pingPending
          ? silentTickCount % PING_REPEAT_TICK_COUNT == 0
          : silentTickCount >= PING_TICK_COUNT) {
        sendPing();
      }
      if (state != State.SUSPECT
          && silentTickCount >= SILENCE_TICK_COUNT + unansweredBytes / BYTES_PER_TICK
          && (silentTickCount >= LONG_SILENCE_TICK_COUNT || router.mayDivertCalls())) {
        router.recordProblem(address + " does not answer");
        silent = true;
        newSilenceTickCount = NEW_SILENCE_TICK_COUNT;
        transitionTo(State.SUSPECT);
      }
    }
  }

  /** Closes an idle link for good. */
  void close() {
    removed = true;
    if (connection != null) {
      connection.close("no longer needed");
    }
  }

  @Override
  public ReplicaFrame decodeFrame(byte[] bytes) throws IOException {
    ReplicaFrame frame = ReplicaFrame.parseFrom(bytes);
    if (frame.getAttemptIdsCount() != frame.getResponsesCount()) {
      throw new IOException("attempt_ids and responses differ in length");
    }
    return frame;
  }

  @Override
  public void onMessage(ReplicaFrame frame) {
    if (removed) {
      return;
    }
    lastFrameNanos = loop.getNanos();
    roundTripNanos = Math.min(roundTripNanos, lastFrameNanos - connectNanos);
    silentTickCount = 0;
    updateReceivedBytes();
    unansweredBytes = 0;
    pingPending = false;
    silent = false;
    denied = false;
    completedJoinerLogIds = frame.getCompletedJoinerLogIdsList();
    reportedFingerprint = frame.getViewFingerprint();
    if (frame.hasView()) {
      fetchedFingerprint = reportedFingerprint;
      router.mergeView(ClientProtocol.decodeView(frame.getView()));
    }
    for (int index = 0; index < frame.getResponsesCount(); index++) {
      long attemptId = frame.getAttemptIds(index);
      Call call = callsByAttemptId.remove(attemptId);
      if (call != null) {
        if (call.currentAttemptId == attemptId) {
          recordResponse(call, frame.getResponses(index));
        }
        router.handleResponse(call, attemptId, frame.getResponses(index));
      }
    }
    if (window != null) {
      window.onReceipt(frame.getLastAttemptId(), MIN_WINDOW, lastFrameNanos);
    } else if (frame.hasLastAttemptId()) {
      window = new SendWindow(MIN_WINDOW);
    }
    transitionTo(State.READY);
    sendWaitingCalls();
    router.handleFrame(this);
  }

  @Override
  public void onClosed(CloseCause cause, String reason) {
    if (removed) {
      return;
    }
    connection = null;
    window = null;
    silentTickCount = 0;
    silent &= cause != CloseCause.REFUSED;
    denied = cause == CloseCause.DENIED;
    String problem = "connection to " + address + " failed: " + reason;
    router.recordProblem(problem);
    sendBatch();
    transitionTo(State.SUSPECT);
    Map<Long, Call> lostCalls = callsByAttemptId;
    callsByAttemptId = new HashMap<>();
    Response lost =
        Messages.createError(Response.Status.STATUS_UNKNOWN, ErrorCodes.UNKNOWN, problem);
    lostCalls.forEach((attemptId, call) -> router.handleResponse(call, attemptId, lost));
  }

  /** Returns whether bytes of a frame have arrived since the last call. */
  private boolean updateReceivedBytes() {
    long previousBytes = receivedBytes;
    receivedBytes = connection == null ? 0 : connection.getReceivedBytes();
    return receivedBytes > previousBytes;
  }

  private void transitionTo(State newState) {
    if (state == newState) {
      return;
    }
    boolean changesRouting = state == State.SUSPECT || newState == State.SUSPECT;
    state = newState;
    if (changesRouting) {
      router.invalidateRoutes();
    }
    dispatchWaitingCalls();
  }

  /** Routes the calls that wait for the connection or its window again. */
  void dispatchWaitingCalls() {
    router.dispatchCalls(waitingCalls.removeCalls());
  }

  private void openConnection() {
    connection = connector.connect(address, this);
    connectNanos = loop.getNanos();
    roundTripNanos = Long.MAX_VALUE;
    receivedBytes = 0;
    silentTickCount = 0;
    unansweredBytes = 0;
    sendPing();
  }

  private void sendPing() {
    getBatch().setPing(true);
    pingPending = true;
    sendBatch();
  }

  private void recordResponse(Call call, Response response) {
    long attemptNanos = lastFrameNanos - call.lastAttemptNanos;
    roundTripNanos = Math.min(roundTripNanos, attemptNanos);
    if (response.getStatus() != Response.Status.STATUS_UNAVAILABLE) {
      meanAttemptNanos += (attemptNanos - meanAttemptNanos) / AVERAGED_ATTEMPT_COUNT;
    }
    if (window != null) {
      window.onResponse(call.windowSequence);
    }
  }

  private void finishAttempt(long attemptId, Response response) {
    Call call = callsByAttemptId.remove(attemptId);
    if (call != null) {
      router.handleResponse(call, attemptId, response);
    }
  }

  /** Returns the next frame, which is normally sent at the end of this loop turn. */
  private ClientFrame.Builder getBatch() {
    if (batch == null) {
      batch = ClientFrame.newBuilder();
      View view = router.getView();
      // The lost fraction of a fleet loads the survivors, so that fraction of the linger applies.
      int memberCount =
          lingerTickCount > 0 ? view.getCandidateReplicas().size() : view.getSealedLogIds().size();
      if (memberCount > 0) {
        loop.schedule(Linger.computeNanos(memberCount), this::sendBatch);
      } else {
        loop.execute(this::sendBatch);
      }
    }
    return batch;
  }

  private void sendBatch() {
    if (batch == null) {
      return;
    }
    ClientFrame frame = batch.build();
    unansweredBytes += batchBytes;
    batch = null;
    batchBytes = 0;
    if (connection != null && connection.send(frame)) {
      connection.flush();
      return;
    }
    if (window != null) {
      // The frame may have had the only request for a receipt.
      window.reopen();
    }
    Response unsent =
        Messages.createError(
            Response.Status.STATUS_UNAVAILABLE,
            // The call is retried, so its caller sees this error only at the timeout.
            connection == null ? ErrorCodes.TIMEOUT : ErrorCodes.OVERLOADED,
            "the connection to " + address + (connection == null ? " is closed" : " is full"));
    frame.getAttemptIdsList().forEach(attemptId -> finishAttempt(attemptId, unsent));
  }
}
