package io.orgledger.internal.tcp;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Limits;
import io.orgledger.internal.base.CpuCache;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.engine.ReplicaProtocol;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.ClientFrame;
import io.orgledger.internal.proto.PrefetchHint;
import io.orgledger.internal.proto.ReplicaFrame;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.tcp.ClientAccess.Level;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The replica's side of one connection of a Java client. It checks the requests, submits them to
 * the engine, and batches the responses.
 */
public final class ClientSession implements Connection.Listener<ClientFrame> {
  private static final int MAX_TIMEOUT_MILLIS = 60_000;

  private final Scheduler loop;
  private final ReplicaProtocol engine;
  private final ClientAccess access;
  private final Level level;
  private final BooleanSupplier isTokenValid;
  private final FrameChannel connection;
  private ReplicaFrame.@Nullable Builder batch;
  private int batchBytes;
  private long lastAttemptId;
  private boolean closed;

  /**
   * Creates a session that answers on {@code connection} and has the permissions of {@code level}.
   */
  public ClientSession(
      Scheduler loop,
      ReplicaProtocol engine,
      ClientAccess access,
      Level level,
      FrameChannel connection) {
    this(loop, engine, access, level, () -> true, connection);
  }

  /** The session ends at the first frame for which {@code isTokenValid} returns false. */
  ClientSession(
      Scheduler loop,
      ReplicaProtocol engine,
      ClientAccess access,
      Level level,
      BooleanSupplier isTokenValid,
      FrameChannel connection) {
    this.isTokenValid = isTokenValid;
    this.loop = loop;
    this.engine = engine;
    this.access = access;
    this.level = level;
    this.connection = connection;
  }

  @Override
  public ClientFrame decodeFrame(byte[] frame) throws IOException {
    return ClientProtocol.decodeClientFrame(frame);
  }

  @Override
  public void onMessage(ClientFrame frame) {
    if (!isTokenValid.getAsBoolean()) {
      connection.close("the client's token has been removed");
      return;
    }
    for (int index = 0; index < frame.getRequestsCount(); index++) {
      if (index % CpuCache.GROUP_SIZE == 0) {
        touchRequests(frame, index);
      }
      lastAttemptId = Math.max(lastAttemptId, frame.getAttemptIds(index));
      submitRequest(
          frame.getAttemptIds(index), frame.getRequests(index), frame.getTimeoutsMillis(index));
    }
    for (PrefetchHint hint : frame.getPrefetchHintsList()) {
      if (isIdentifier(hint.getKey())) {
        engine.receivePrefetchHint(hint);
      }
    }
    if (frame.getViewRequested()) {
      getBatch().setView(ClientProtocol.encodeView(engine.getView()));
    } else if (frame.getPing()) {
      getBatch();
    }
  }

  @Override
  public void onClosed(Connection.CloseCause cause, String reason) {
    closed = true;
  }

  /** Loads a group of requests, which another core has decoded. See {@link CpuCache}. */
  private static void touchRequests(ClientFrame frame, int startIndex) {
    int endIndex = Math.min(frame.getRequestsCount(), startIndex + CpuCache.GROUP_SIZE);
    int sum = 0;
    for (int index = startIndex; index < endIndex; index++) {
      sum += frame.getRequests(index).getKindValue();
    }
    for (int index = startIndex; index < endIndex; index++) {
      Request request = frame.getRequests(index);
      sum +=
          request.getKey().length() + request.getOperation().length() + request.getInput().size();
    }
    CpuCache.consumeValue(sum);
  }

  private void submitRequest(long attemptId, Request request, int timeoutMillis) {
    String problem = findProblem(request, timeoutMillis);
    Level requiredLevel = access.requiredLevel.apply(request);
    Response sizeViolation = Messages.findSizeViolation(request);
    if (problem != null) {
      rejectRequest(attemptId, ErrorCodes.INVALID, problem);
    } else if (sizeViolation != null) {
      addResponse(attemptId, sizeViolation);
    } else if (requiredLevel == Level.INTERNAL) {
      // During a rolling deploy another replica may have the command, so the client should retry.
      addResponse(
          attemptId,
          Messages.createError(
              Response.Status.STATUS_UNAVAILABLE,
              ErrorCodes.UNSUPPORTED_COMMAND,
              "this replica does not offer operation " + request.getOperation() + " to clients"));
    } else if (requiredLevel.compareTo(level) > 0) {
      rejectRequest(
          attemptId,
          ClientProtocol.FORBIDDEN,
          "the client's token does not permit operation " + request.getOperation());
    } else {
      long timeoutNanos = MILLISECONDS.toNanos(Math.min(timeoutMillis, MAX_TIMEOUT_MILLIS));
      engine.submit(request, timeoutNanos, response -> addResponse(attemptId, response));
    }
  }

  private void rejectRequest(long attemptId, String code, String message) {
    addResponse(attemptId, Messages.createError(Response.Status.STATUS_REJECTED, code, message));
  }

  private void addResponse(long attemptId, Response response) {
    if (response.getSerializedSize() >= ClientProtocol.MAX_BATCH_BYTES) {
      // A large response travels alone, so that the others can overtake it.
      sendBatch();
    }
    ReplicaFrame.Builder currentBatch = getBatch().addAttemptIds(attemptId).addResponses(response);
    batchBytes += response.getSerializedSize();
    if (currentBatch.getResponsesCount() >= ClientProtocol.MAX_BATCH_COUNT
        || batchBytes >= ClientProtocol.MAX_BATCH_BYTES) {
      sendBatch();
    }
  }

  /** Returns the frame that is sent at the end of this loop turn. */
  private ReplicaFrame.Builder getBatch() {
    if (batch == null) {
      batch = ReplicaFrame.newBuilder();
      loop.execute(this::sendBatch);
    }
    return batch;
  }

  private void sendBatch() {
    if (batch == null) {
      return;
    }
    ReplicaFrame frame =
        batch
            .setLastAttemptId(lastAttemptId)
            .setViewFingerprint(engine.getView().getFingerprint())
            .addAllCompletedJoinerLogIds(engine.getCompletedJoinerLogIds())
            .build();
    batch = null;
    batchBytes = 0;
    if (closed) {
      return;
    }
    if (connection.send(frame) || connection.send(removeResults(frame))) {
      connection.flush();
    } else {
      // The close makes the client resend; after a silent drop it would wait for its deadline.
      closed = true;
      connection.close("the client does not read its responses");
    }
  }

  /** Replaces each response that has a result by one that makes the client retry. */
  private static ReplicaFrame removeResults(ReplicaFrame frame) {
    ReplicaFrame.Builder builder = frame.toBuilder();
    for (int index = 0; index < frame.getResponsesCount(); index++) {
      Response response = frame.getResponses(index);
      if (!response.getResult().isEmpty()) {
        boolean isRead = response.getStatus() == Response.Status.STATUS_READ;
        builder.setResponses(
            index,
            Messages.createError(
                isRead ? Response.Status.STATUS_UNAVAILABLE : Response.Status.STATUS_UNKNOWN,
                isRead ? ErrorCodes.OVERLOADED : ErrorCodes.UNKNOWN,
                "the replica has no memory to send the result"));
      }
    }
    return builder.build();
  }

  private static @Nullable String findProblem(Request request, int timeoutMillis) {
    if (request.getKind() != Request.Kind.KIND_WRITE
        && request.getKind() != Request.Kind.KIND_QUERY) {
      return "kind must be a write or a query, got " + request.getKindValue();
    }
    if (!isIdentifier(request.getKey()) || !isIdentifier(request.getOperation())) {
      return "key and operation must have 1 to " + Limits.MAX_KEY_BYTES + " bytes";
    }
    if (request.getKind() == Request.Kind.KIND_WRITE
        && request.getIdHigh() == 0
        && request.getIdLow() == 0) {
      return "a write must have a request id";
    }
    return timeoutMillis > 0 ? null : "timeout must be positive, got " + timeoutMillis + " ms";
  }

  private static boolean isIdentifier(String text) {
    // One char has at most three bytes in UTF-8, so short text needs no encoding.
    return !text.isEmpty()
        && (text.length() <= Limits.MAX_KEY_BYTES / 3
            || text.getBytes(StandardCharsets.UTF_8).length <= Limits.MAX_KEY_BYTES);
  }
}
