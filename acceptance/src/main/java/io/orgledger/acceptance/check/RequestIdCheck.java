package io.orgledger.acceptance.check;

import static io.orgledger.acceptance.check.Guarantee.APPLIED_ONCE;
import static io.orgledger.acceptance.check.Guarantee.FINAL_REJECTIONS;
import static io.orgledger.acceptance.check.Guarantee.ID_CONFLICTS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Outcome;
import io.orgledger.acceptance.history.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Checks the attempts of each request id against each other, and derives the saved writes. */
record RequestIdCheck(Findings findings) {
  static boolean isConflict(Call call) {
    return call.getErrorCode().equals("id_conflict");
  }

  /** Takes {@code calls} in the order of their start, and returns writes in version order. */
  List<SavedWrite> findSavedWrites(List<Call> calls) {
    Map<String, List<Call>> attemptsById = new LinkedHashMap<>();
    for (Call call : calls) {
      if (call.getKind().isWrite()) {
        attemptsById.computeIfAbsent(call.request().requestId(), id -> new ArrayList<>()).add(call);
      }
    }
    return attemptsById.values().stream()
        .flatMap(attempts -> checkAttempts(attempts).stream())
        .sorted(Comparator.comparingLong(SavedWrite::getVersion))
        .toList();
  }

  private Optional<SavedWrite> checkAttempts(List<Call> attempts) {
    List<Call> savedAnswers = attempts.stream().filter(Call::isSavedAnswer).toList();
    if (savedAnswers.isEmpty()) {
      for (Call call : attempts) {
        findings.checkThat(ID_CONFLICTS, !isConflict(call), "no conflict with an unsaved id", call);
      }
      return Optional.empty();
    }
    Call saved = Collections.min(savedAnswers, Comparator.comparing(Call::isRepeatedAnswer));
    List<Object> content = getContent(saved.request());
    List<Call> equalAttempts =
        attempts.stream().filter(call -> getContent(call.request()).equals(content)).toList();
    for (Call call : attempts) {
      if (call != saved && call.getOutcome().isDefinitive()) {
        checkRetry(saved, call, equalAttempts.contains(call));
      }
    }
    findings.countSituation(Situation.SAVED_REJECTION, saved.isSavedRejection());
    // An attempt that was answered "not applied" is never the one that saved the write.
    Call firstCandidate =
        saved.isRepeatedAnswer()
            ? equalAttempts.stream()
                .filter(call -> call.getOutcome() == Outcome.UNKNOWN || call.isSavedAnswer())
                .findFirst()
                .orElseThrow()
            : saved;
    return Optional.of(new SavedWrite(saved, firstCandidate.startMicros(), equalAttempts));
  }

  private void checkRetry(Call saved, Call retry, boolean hasSameContent) {
    if (!hasSameContent || isConflict(retry)) {
      findings.checkThat(
          ID_CONFLICTS,
          !hasSameContent && isConflict(retry),
          "id_conflict exactly if the content differs",
          saved,
          retry);
      return;
    }
    boolean hasRejection = saved.isSavedRejection() || retry.isSavedRejection();
    Guarantee guarantee = hasRejection ? FINAL_REJECTIONS : APPLIED_ONCE;
    findings.countSituation(Situation.REPEATED_REJECTION, hasRejection);
    if (!findings.checkThat(
            guarantee,
            saved.getOutcome().isSuccess() == retry.getOutcome().isSuccess(),
            "no id to be both applied and rejected",
            saved,
            retry)
        || retry.isErasedAnswer()) {
      return;
    }
    findings.checkThat(
        guarantee,
        retry.isRepeatedAnswer() && getResult(retry).equals(getResult(saved)),
        "a retry to be a duplicate with the first result and version",
        saved,
        retry);
    findings.checkThat(
        guarantee,
        retry.getRound() == saved.getRound(),
        "a duplicate to have the first round",
        saved,
        retry);
  }

  /** Returns a value that is equal for all spellings of one request. */
  private static List<Object> getContent(Request request) {
    JsonNode body = request.body();
    if (request.kind() != Kind.EVENT) {
      return List.of(request);
    }
    return List.of(
        Json.getText(body, "meter"),
        Json.getDecimal(body, "quantity").stripTrailingZeros(),
        Json.getTime(body, "timestamp"),
        body.path("properties"));
  }

  private static JsonNode getResult(Call call) {
    ObjectNode result = call.response().deepCopy();
    return result.without(
        call.getKind() == Kind.EVENT ? List.of("round", "index", "status") : List.of("round"));
  }
}
