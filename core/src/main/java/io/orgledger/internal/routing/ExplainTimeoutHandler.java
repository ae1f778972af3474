package io.orgledger.internal.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.ProblemRegistry;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.KeyDiagnostics;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import java.util.List;

/** Answers an {@code explain} request that is stuck like its key, with this replica's problems. */
final class ExplainTimeoutHandler {
  /** Later hops wait less, so that the replica nearest to the cause answers. */
  private static final long FIRST_HOP_WAIT_NANOS = SECONDS.toNanos(2);

  private final Scheduler scheduler;
  private final ProblemRegistry problems;
  private final CallResponder responder;

  ExplainTimeoutHandler(Scheduler scheduler, ProblemRegistry problems, CallResponder responder) {
    this.scheduler = scheduler;
    this.problems = problems;
    this.responder = responder;
  }

  void watchCall(Call call) {
    if (isExplain(call)) {
      scheduler.schedule(
          FIRST_HOP_WAIT_NANOS / Math.max(1L, 1L + call.hopCount), () -> tryAnswer(call));
    }
  }

  /** Returns false, and does nothing, for another request or if there is no problem. */
  boolean tryAnswer(Call call) {
    if (!isExplain(call) || call.isAnswered()) {
      return false;
    }
    List<String> descriptions = problems.describeProblems(call.getKey());
    if (descriptions.isEmpty()) {
      return false;
    }
    KeyDiagnostics diagnostics = KeyDiagnostics.newBuilder().addAllProblems(descriptions).build();
    Response response =
        Response.newBuilder()
            .setStatus(Response.Status.STATUS_READ)
            .setResult(diagnostics.toByteString())
            .build();
    responder.expireCall(call, response, /* retry= */ false);
    return true;
  }

  private static boolean isExplain(Call call) {
    return call.request.getKind() == Request.Kind.KIND_EXPLAIN;
  }
}
