package io.orgledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Limits;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.proto.ClientFrame;
import io.orgledger.internal.proto.PrefetchHint;
import io.orgledger.internal.proto.ReplicaFrame;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.tcp.ClientAccess;
import io.orgledger.internal.tcp.ClientProtocol;
import io.orgledger.internal.tcp.Connection;
import io.orgledger.internal.tcp.Connection.CloseCause;
import io.orgledger.internal.tcp.Transport;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Sends frames that {@link OrgledgerClient} never produces. */
@Timeout(30)
class ClientServerTest {
  private static final Request VALID =
      Request.newBuilder().setKey("org").setOperation("echo").setIdHigh(1).build();

  private final ScriptedReplica replica =
      new ScriptedReplica(
          1,
          "127.0.0.1",
          "secret",
          new ClientAccess("token", null, request -> ClientAccess.Level.API));
  private final EventLoop loop = new EventLoop(Throwable::printStackTrace, false);

  @AfterEach
  void closeLoops() {
    loop.close();
    replica.loop.close();
  }

  @Test
  void rejectsEachInvalidRequestAndServesTheRestOfItsFrame() throws Exception {
    List<Request> invalidRequests =
        List.of(
            VALID.toBuilder().setKey("").build(),
            VALID.toBuilder().setKey("€".repeat(86)).build(),
            VALID.toBuilder().setOperation("").build(),
            VALID.toBuilder().setKind(Request.Kind.KIND_EXPLAIN).build(),
            VALID.toBuilder().setKindValue(99).build(),
            VALID.toBuilder().clearIdHigh().build());
    ClientFrame.Builder frame =
        createFrame(invalidRequests).addAttemptIds(0).addTimeoutsMillis(-1).addRequests(VALID);
    frame.mergeFrom(createFrame(List.of(VALID)).build());

    assertThat(getErrorCodes(frame))
        .hasSize(8)
        .endsWith("")
        .filteredOn(ErrorCodes.INVALID::equals)
        .hasSize(7);
    Request oversized =
        VALID.toBuilder()
            .setInput(ByteString.copyFrom(new byte[Limits.MAX_INPUT_BYTES + 1]))
            .build();
    assertThat(getErrorCodes(createFrame(List.of(oversized))))
        .containsExactly(ErrorCodes.LIMIT_EXCEEDED);
  }

  @Test
  void closesTheConnectionOnAMalformedFrame() throws Exception {
    assertThat(sendFrame(createFrame(List.of(VALID)).addAttemptIds(2))).isEqualTo(CloseCause.LOST);
    assertThat(
            sendFrame(createFrame(Collections.nCopies(ClientProtocol.MAX_BATCH_COUNT + 1, VALID))))
        .isEqualTo(CloseCause.LOST);
    assertThat(replica.loop.isStopped()).isFalse();
  }

  @Test
  void closesTheConnectionOnTooManyHints() throws Exception {
    var hints =
        Collections.nCopies(ClientProtocol.MAX_BATCH_COUNT + 1, PrefetchHint.getDefaultInstance());
    assertThat(sendFrame(createFrame(List.of(VALID)).addAllPrefetchHints(hints)))
        .isEqualTo(CloseCause.LOST);
  }

  @Test
  void discardsAHintWithAnInvalidKey() throws Exception {
    PrefetchHint valid = PrefetchHint.newBuilder().setKey("org").build();
    PrefetchHint oversized =
        PrefetchHint.newBuilder().setKey("k".repeat(Limits.MAX_KEY_BYTES + 1)).build();
    sendFrame(
        createFrame(List.of(VALID))
            .addAllPrefetchHints(List.of(PrefetchHint.getDefaultInstance(), oversized, valid)));
    assertThat(replica.hints).containsExactly(valid);
  }

  private static ClientFrame.Builder createFrame(List<Request> requests) {
    ClientFrame.Builder frame = ClientFrame.newBuilder();
    requests.forEach(
        request -> frame.addAttemptIds(1).addTimeoutsMillis(1_000).addRequests(request));
    return frame;
  }

  private List<String> getErrorCodes(ClientFrame.Builder frame) throws Exception {
    return ((ReplicaFrame) sendFrame(frame))
        .getResponsesList().stream().map(Response::getErrorCode).toList();
  }

  /** Returns the first frame of the answer, or the cause of the close. */
  private Object sendFrame(ClientFrame.Builder frame) throws Exception {
    CompletableFuture<Object> outcome = new CompletableFuture<>();
    Connection.Listener<ReplicaFrame> listener =
        new Connection.Listener<>() {
          @Override
          public ReplicaFrame decodeFrame(byte[] bytes) throws IOException {
            return ReplicaFrame.parseFrom(bytes);
          }

          @Override
          public void onMessage(ReplicaFrame message) {
            outcome.complete(message);
          }

          @Override
          public void onClosed(CloseCause cause, String reason) {
            outcome.complete(cause);
          }
        };
    Transport transport = new Transport(loop, ByteString.copyFromUtf8("token"), null);
    loop.execute(() -> transport.connect(replica.member.address(), listener).send(frame.build()));
    return outcome.get();
  }
}
