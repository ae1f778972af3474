package io.orgledger.internal.key;

import io.orgledger.internal.base.ProblemRegistry;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.KeyDiagnostics;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.quarantine.QuarantineTable;
import io.orgledger.internal.state.KeyState;
import java.util.function.Supplier;

/** Answers the requests of {@code orgledger explain}. */
final class KeyExplainer {
  private final String replicaName;
  private final Supplier<View> view;
  private final QuarantineTable quarantine;
  private final ProblemRegistry problems;

  KeyExplainer(
      String replicaName,
      Supplier<View> view,
      QuarantineTable quarantine,
      ProblemRegistry problems) {
    this.problems = problems;
    this.quarantine = quarantine;
    this.replicaName = replicaName;
    this.view = view;
  }

  static boolean isDiagnosticRequest(Request request) {
    return request.getKind() == Request.Kind.KIND_EXPLAIN
        || request.getKind() == Request.Kind.KIND_HOLDER;
  }

  Response explainHeldKey(HeldKey held, KeyState state) {
    return createResponse(held.getKey(), held.createDiagnostics(state).setHolder(replicaName))
        .setRound(held.getRound())
        .setVersion(state.getVersion())
        .build();
  }

  Response explainAbsentKey(String key) {
    return createResponse(key, KeyDiagnostics.newBuilder()).build();
  }

  private Response.Builder createResponse(String key, KeyDiagnostics.Builder diagnostics) {
    Member preferred = view.get().getPlacement().findPreferredOwner(Text.computeHash(key));
    diagnostics.setPreferredOwner(preferred == null ? "" : preferred.name());
    diagnostics.addAllQuarantine(quarantine.listEntries(key));
    diagnostics.addAllProblems(problems.describeProblems(key));
    return Response.newBuilder()
        .setStatus(Response.Status.STATUS_READ)
        .setResult(diagnostics.build().toByteString());
  }
}
