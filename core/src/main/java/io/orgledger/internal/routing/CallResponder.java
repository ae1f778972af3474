package io.orgledger.internal.routing;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.ForwardResponse;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.routing.Call.Location;

/** Answers each call once, to its local caller or its peer, and frees what the call occupies. */
final class CallResponder {
  private final Scheduler scheduler;
  private final AdmissionController admission;
  private final PendingCalls pending;
  private final ForwardTable forwardedCalls;
  private final PeerOutbox outbox;
  private final WriteTimer timer;

  CallResponder(
      Scheduler scheduler,
      AdmissionController admission,
      PendingCalls pending,
      ForwardTable forwardedCalls,
      PeerOutbox outbox,
      WriteTimer timer) {
    this.timer = timer;
    this.scheduler = scheduler;
    this.admission = admission;
    this.pending = pending;
    this.forwardedCalls = forwardedCalls;
    this.outbox = outbox;
  }

  static boolean isRefusal(Status status) {
    return status == Status.STATUS_REJECTED || status == Status.STATUS_UNAVAILABLE;
  }

  void finishCall(Call call, Response response, boolean retry) {
    if (releaseIfAnswered(call)) {
      return;
    }
    releaseCall(call);
    answerCall(call, response, retry);
  }

  /**
   * Answers a call without its outcome. One that waits for the store keeps its capacity until the
   * owner returns it, or an outage would fill the owner's queues without bound.
   */
  void expireCall(Call call, Response refusal, boolean retry) {
    if (call.location == Location.LOCAL) {
      call.location = Location.EXPIRED;
      answerCall(call, refusal, retry);
    } else {
      finishCall(call, refusal, retry);
    }
  }

  /** Returns whether {@code call} is answered, and frees the capacity of an expired one. */
  boolean releaseIfAnswered(Call call) {
    if (call.location == Location.EXPIRED) {
      releaseCall(call);
    }
    return call.isAnswered();
  }

  private void releaseCall(Call call) {
    call.location = Location.ANSWERED;
    pending.remove(call);
    admission.removeCall(call);
  }

  private void answerCall(Call call, Response response, boolean retry) {
    if (call.forwardId != 0) {
      forwardedCalls.removeCall(call);
    }
    // A refusal says nothing about the unresolved attempts. A restore can end even a conflict.
    boolean uncertain =
        isRefusal(response.getStatus()) && call.unresolvedCount > 0 && call.isWrite();
    sendAnswer(call, uncertain ? ErrorResponses.toUnknown(response) : response, retry);
  }

  /**
   * Makes a peer's waiting call stand for its resend, which would otherwise run a second time. The
   * earlier attempt is refused, and the later one stays unresolved at the sender (safety rule 5).
   */
  void replaceAttempt(Call call, int attempt) {
    outbox
        .getMessage(call.senderLogId, 0)
        .addAnswers(createAnswer(call, ErrorResponses.COLD_KEY_BACKLOG));
    call.senderAttempt = attempt;
  }

  /** Sends an answer without any bookkeeping, which suffices for a call that was not admitted. */
  void sendAnswer(Call call, Response response, boolean retry) {
    if (call.callback != null) {
      if (call.timing != null) {
        timer.finishWrite(call, call.timing, response);
      }
      call.callback.accept(response);
      return;
    }
    ForwardResponse.Builder answer = createAnswer(call, response).setRetry(retry);
    if (call.timing != null) {
      answer.setStageTimes(timer.describeStages(call.timing));
    }
    outbox.getMessage(call.senderLogId, response.getResult().size()).addAnswers(answer);
  }

  private ForwardResponse.Builder createAnswer(Call call, Response response) {
    return ForwardResponse.newBuilder()
        .setForwardId(call.senderForwardId)
        .setAttempt(call.senderAttempt)
        .setServiceMillis((int) NANOSECONDS.toMillis(scheduler.getEventNanos() - call.arrivalNanos))
        .setResponse(response);
  }
}
