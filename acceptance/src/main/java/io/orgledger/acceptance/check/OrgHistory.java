package io.orgledger.acceptance.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Outcome;
import io.orgledger.acceptance.history.Phase;
import java.util.List;
import java.util.Set;

/**
 * Everything that is known about one organization.
 *
 * @param calls in the order of their start
 * @param writes in the order of their versions
 */
record OrgHistory(List<Call> calls, List<SavedWrite> writes) {
  private static final Set<Kind> UNVERSIONED_KINDS =
      Set.of(Kind.WEBHOOK, Kind.BUCKET_SCAN, Kind.IDLE_BUCKET_SCAN);

  List<Call> listCalls(Kind kind) {
    return calls.stream().filter(call -> call.getKind() == kind).toList();
  }

  /** Returns the writes that were applied, without the saved rejections. */
  List<Call> listWrites(Kind kind) {
    return writes.stream()
        .map(SavedWrite::call)
        .filter(call -> call.getKind() == kind && call.getOutcome().isSuccess())
        .toList();
  }

  List<Call> listFinalReads(Kind kind) {
    return listCalls(kind).stream()
        .filter(call -> call.phase() == Phase.FINAL && call.getOutcome() == Outcome.OK)
        .toList();
  }

  /** Returns the elements of all pages of a final listing. */
  List<JsonNode> listFinalElements(Kind kind, String memberName) {
    return listFinalReads(kind).stream()
        .flatMap(call -> Json.getElements(call.response(), memberName).stream())
        .toList();
  }

  /** Returns the answers that describe the state at their version without changing it. */
  List<Call> listObservations() {
    return calls.stream()
        .filter(call -> isObservation(call) && !call.getKind().isPastRead())
        .toList();
  }

  /** Like {@link #listObservations}, with the reads of versions that were no longer current. */
  List<Call> listAllObservations() {
    return calls.stream().filter(OrgHistory::isObservation).toList();
  }

  /** Returns whether a restore reported {@code version}. Its failed attempts can precede it. */
  boolean isRestoredVersion(long version) {
    return listCalls(Kind.RESTORE).stream()
        .anyMatch(call -> call.getVersion() == version && call.status() == 200);
  }

  boolean hasSettlements() {
    return calls.stream().anyMatch(call -> call.getKind() == Kind.SETTLE);
  }

  /** Jobs and webhook deliveries take versions that no client sees. */
  boolean hasBackgroundWrites() {
    return writes.stream()
        .map(SavedWrite::call)
        .anyMatch(call -> call.getKind() == Kind.PUT_JOB || call.response().has("collection"));
  }

  private static boolean isObservation(Call call) {
    return (call.getOutcome() == Outcome.OK || call.getOutcome() == Outcome.REJECTED)
        && !call.getKind().isWrite()
        && !UNVERSIONED_KINDS.contains(call.getKind());
  }
}
