package io.orgledger.acceptance.check;

import static io.orgledger.acceptance.check.Guarantee.ANSWER_FORMAT;
import static io.orgledger.acceptance.check.Guarantee.AVAILABILITY;
import static io.orgledger.acceptance.check.Guarantee.STORE_INTEGRITY;
import static io.orgledger.acceptance.check.Guarantee.STORE_READS;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Outcome;
import io.orgledger.acceptance.history.Phase;
import java.util.List;
import java.util.Map;

/** Checks each answer by itself. */
record AnswerCheck(Findings findings) {
  private static final Map<Integer, List<String>> CODES_BY_STATUS =
      Map.of(
          404, List.of("not_found"),
          409, List.of("already_exists", "invalid_status", "condition_failed"),
          422, List.of("id_conflict"),
          429, List.of("unavailable"),
          503, List.of("unavailable"),
          504, List.of("unknown"));

  void checkCall(Call call) {
    switch (call.getKind()) {
      case FAULT, WEBHOOK -> {}
      case FSCK -> checkFsck(call);
      case READ_READINESS, LIST_ORGS, SCAN_ORGS, EXPORT -> checkAvailability(call);
      default -> {
        checkFormat(call);
        checkAvailability(call);
      }
    }
  }

  private void checkFsck(Call call) {
    findings.checkThat(
        STORE_INTEGRITY,
        call.response().path("damage_count").asLong() == 0
            && (call.phase() != Phase.FINAL || call.status() == 200),
        "fsck to find no damage",
        call);
  }

  private void checkAvailability(Call call) {
    if (call.phase() != Phase.LOAD) {
      findings.checkThat(
          call.getKind().isStoreRead() ? STORE_READS : AVAILABILITY,
          call.getOutcome().isDefinitive(),
          "a definitive answer once membership has been stable for 10 s",
          call);
    }
  }

  private void checkFormat(Call call) {
    if (call.status() <= 0) {
      return;
    }
    JsonNode response = call.response();
    Outcome outcome = call.getOutcome();
    boolean isValid = outcome != Outcome.MALFORMED;
    if (call.status() >= 400) {
      isValid &=
          CODES_BY_STATUS.getOrDefault(call.status(), List.of()).contains(call.getErrorCode())
              && response.path("status").asInt() == call.status();
    } else {
      isValid &= call.status() == (call.getKind() == Kind.CREATE_INVOICE ? 201 : 200);
      isValid &=
          call.getKind() != Kind.EVENT
              || Json.getText(response, "id").equals(call.request().requestId());
    }
    if (outcome.isDefinitive()) {
      isValid &=
          Json.getText(response, "org").equals(call.request().org())
              && response.path("round").isIntegralNumber()
              && response.path("version").isIntegralNumber();
    }
    findings.checkThat(
        ANSWER_FORMAT, isValid, "a documented status and code, with org, round and version", call);
  }
}
