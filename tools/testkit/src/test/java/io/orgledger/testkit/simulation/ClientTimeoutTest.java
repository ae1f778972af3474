package io.orgledger.testkit.simulation;

import static io.orgledger.internal.proto.Response.Status.STATUS_REJECTED;
import static io.orgledger.internal.proto.Response.Status.STATUS_SAVED;
import static io.orgledger.internal.proto.Response.Status.STATUS_UNAVAILABLE;
import static io.orgledger.internal.proto.Response.Status.STATUS_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.client.internal.Call;
import io.orgledger.client.internal.ClientEngine;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.loop.ResultCallbacks;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.ClientFrame;
import io.orgledger.internal.proto.ClientView;
import io.orgledger.internal.proto.ReplicaFrame;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.tcp.ClientProtocol;
import io.orgledger.internal.tcp.Connection;
import io.orgledger.internal.tcp.FrameChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the Java client reports at a call's timeout, against scripted replicas in virtual time. */
class ClientTimeoutTest {
  private static final String KEY = "org";
  private static final Command<String, String> ECHO =
      Command.of("echo", 1, Codec.STRING, Codec.STRING, (transaction, input) -> input);
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(400);
  private static final Response SAVED = Response.newBuilder().setStatus(STATUS_SAVED).build();
  private static final Response UNKNOWN = Messages.createError(STATUS_UNKNOWN, "unknown", "");
  private static final Response REJECTED = Messages.createError(STATUS_REJECTED, "no_credit", "");
  private static final Response UNSUPPORTED =
      Messages.createError(STATUS_UNAVAILABLE, ErrorCodes.UNSUPPORTED_COMMAND, "");

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedProcess process = world.startProcess("client");
  private final ClientView.Builder clientView = ClientView.newBuilder();
  private final List<Request> attempts = new ArrayList<>();
  private final List<String> attemptAddresses = new ArrayList<>();
  private List<Response> responses = List.of();
  private Duration roundTrip = Duration.ofMillis(1);
  private boolean answersAtAttemptTimeout;
  private ClientEngine client;
  private View view;

  @ParameterizedTest
  @CsvSource({"1,false", "40,false", "150,false", "1,true", "40,true", "150,true"})
  void reportsARefusedWriteAsUnavailableAtEveryTimeout(int roundTripMillis, boolean isHeld) {
    roundTrip = Duration.ofMillis(roundTripMillis);
    answersAtAttemptTimeout = isHeld;
    startClient(1);

    for (int timeoutMillis = 400; timeoutMillis < 2000; timeoutMillis += 3) {
      assertThat(runScript(Duration.ofMillis(timeoutMillis), UNSUPPORTED))
          .as("result with a timeout of %d ms", timeoutMillis)
          .isEqualTo(UNSUPPORTED);
    }
  }

  @Test
  void retriesWithinATimeoutThatIsShorterThanTheMargin() {
    startClient(1);

    assertThat(runScript(Duration.ofMillis(50), UNSUPPORTED, UNSUPPORTED, SAVED)).isEqualTo(SAVED);
  }

  @Test
  void retriesUntilTheDeadlineOnceAnAttemptIsUnresolved() {
    roundTrip = Duration.ofMillis(150);
    startClient(1);

    assertThat(runScript(Duration.ofMillis(500), UNKNOWN, UNSUPPORTED, SAVED)).isEqualTo(SAVED);
  }

  @Test
  void reportsUnknownIfAnAttemptIsUnresolved() {
    startClient(1);

    assertThat(runScript(SHORT_TIMEOUT, UNKNOWN, REJECTED).getStatus()).isEqualTo(STATUS_UNKNOWN);
    assertThat(runScript(SHORT_TIMEOUT, UNKNOWN, UNSUPPORTED).getStatus())
        .isEqualTo(STATUS_UNKNOWN);
    assertThat(runScript(SHORT_TIMEOUT).getStatus()).isEqualTo(STATUS_UNKNOWN);
  }

  @Test
  void backsOffAtTheOwnerAfterRefusalsForOverload() {
    startClient(3);
    Response overloaded = Messages.createError(STATUS_UNAVAILABLE, ErrorCodes.OVERLOADED, "");

    assertThat(runScript(Duration.ofSeconds(2), overloaded)).isEqualTo(overloaded);
    assertThat(attemptAddresses)
        .hasSizeBetween(2, 5)
        .containsOnly(view.getPlacement().findPreferredOwner(Text.computeHash(KEY)).address());
  }

  @Test
  void refusesRequestsPastThePendingLimitUntilACallExpires() {
    startClient(1);
    CompletableFuture<Response> pending = submitWrite(SHORT_TIMEOUT);

    assertThat(waitForResult(submitWrite(SHORT_TIMEOUT)).getErrorCode())
        .isEqualTo(ErrorCodes.OVERLOADED);
    waitForResult(pending);
    assertThat(runScript(SHORT_TIMEOUT, SAVED)).isEqualTo(SAVED);
  }

  private void startClient(int replicaCount) {
    for (int logId = 1; logId <= replicaCount; logId++) {
      String name = "replica-" + logId;
      clientView.addMembersBuilder().setLogId(logId).setName(name).setAddress(name);
    }
    view = new View(ClientProtocol.decodeView(clientView.build()));
    client =
        new ClientEngine(
            process,
            ScriptedChannel::new,
            List.of("replica-1"),
            /* maxPendingBytes= */ 1,
            new ResultCallbacks());
    world.runFor(Duration.ofSeconds(1));
  }

  /** Answers the attempts of one write with {@code script}, whose last element repeats. */
  private Response runScript(Duration timeout, Response... script) {
    attempts.clear();
    responses = List.of(script);
    Response result = waitForResult(submitWrite(timeout));
    assertThat(attempts).hasSizeGreaterThanOrEqualTo(script.length).containsOnly(attempts.get(0));
    return result;
  }

  private CompletableFuture<Response> submitWrite(Duration timeout) {
    var result = new CompletableFuture<Response>();
    client.submitCalls(
        List.of(
            new Call(
                Messages.encodeWrite(Write.of(KEY, RequestId.of("id"), ECHO, "")),
                process.getNanos() + timeout.toNanos(),
                Runnable::run,
                (index, response) -> result.complete(response),
                0)));
    return result;
  }

  private Response waitForResult(CompletableFuture<Response> result) {
    world.waitUntil(result::isDone, Duration.ofSeconds(3));
    return result.join();
  }

  private final class ScriptedChannel implements FrameChannel {
    private final String address;
    private final Connection.Listener<ReplicaFrame> listener;

    ScriptedChannel(String address, Connection.Listener<ReplicaFrame> listener) {
      this.address = address;
      this.listener = listener;
    }

    @Override
    public boolean send(MessageLite message) {
      ClientFrame frame = (ClientFrame) message;
      if (frame.getPing() || frame.getViewRequested()) {
        sendAnswer(Duration.ZERO, ReplicaFrame.newBuilder().setView(clientView));
      }
      for (int index = 0; index < frame.getRequestsCount(); index++) {
        attempts.add(frame.getRequests(index));
        attemptAddresses.add(address);
        if (!responses.isEmpty()) {
          sendAnswer(
              Duration.ofMillis(answersAtAttemptTimeout ? frame.getTimeoutsMillis(index) : 0),
              ReplicaFrame.newBuilder()
                  .addAttemptIds(frame.getAttemptIds(index))
                  .addResponses(responses.get(Math.min(attempts.size(), responses.size()) - 1)));
        }
      }
      return true;
    }

    private void sendAnswer(Duration delay, ReplicaFrame.Builder answer) {
      ReplicaFrame frame = answer.setViewFingerprint(view.getFingerprint()).build();
      process.schedule(delay.plus(roundTrip).toNanos(), () -> listener.onMessage(frame));
    }

    @Override
    public void flush() {}

    @Override
    public void close(String reason) {}
  }
}
