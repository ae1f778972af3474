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
import java.util.regex.Pattern;

/** Checks each answer by itself. */
record AnswerCheck(Findings findings) {
  private static final Map<Integer, List<String>> CODES_BY_STATUS =
      Map.of(
          400, List.of("invalid"),
          404, List.of("not_found"),
          409, List.of("already_exists", "invalid_status", "condition_failed", "erased"),
          410, List.of("erased"),
          422, List.of("id_conflict"),
          429, List.of("unavailable"),
          503, List.of("unavailable"),
          504, List.of("unknown"));

  /** The command line has one exit code for all failures, so only its message shows a timeout. */
  private static final Pattern TIMEOUT_MESSAGE =
      Pattern.compile(
          "cannot read cluster in |the store gave no usable answer|checkpoints deleted a page");

  /** An export continues after a damaged organization, and may still end with a timeout. */
  private static final Pattern DAMAGED_ORG_MESSAGE = Pattern.compile("(?m)^org ");

  void checkCall(Call call) {
    if (call.getKind().isStoreRead() && call.status() == Call.NO_RESPONSE) {
      checkCommandFailure(call);
    }
    switch (call.getKind()) {
      case FAULT, RESTORE, WEBHOOK, BUCKET_SCAN, IDLE_BUCKET_SCAN -> {}
      case INIT ->
          findings.checkThat(
              STORE_INTEGRITY,
              call.status() == 200 || call.phase() == Phase.LOAD,
              "init to accept an existing cluster",
              call);
      case DRY_RUN_TRANSACTION, DRY_RUN_ERASE, READ_USAGE_SINCE -> checkRefusal(call);
      case PROMOTE -> checkPromotion(call);
      case FSCK -> checkFsck(call);
      case UNREQUESTED_EXIT ->
          findings.checkThat(AVAILABILITY, false, "no unrequested exit of a process", call);
      case READ_READINESS, READ_MEMBERS, EXPORT -> checkAvailability(call);
      case LIST_ORGS, SCAN_ORGS -> {
        checkListingStatus(call);
        checkAvailability(call);
      }
      default -> {
        checkFormat(call);
        checkQuarantine(call);
        checkAvailability(call);
      }
    }
  }

  private void checkCommandFailure(Call call) {
    String stderr = call.response().asText();
    findings.checkThat(
        STORE_INTEGRITY,
        TIMEOUT_MESSAGE.matcher(stderr).find() && !DAMAGED_ORG_MESSAGE.matcher(stderr).find(),
        "get and export to fail only with a timeout",
        call);
  }

  private void checkRefusal(Call call) {
    if (call.getOutcome().isDefinitive()) {
      findings.checkThat(
          Guarantee.UNKNOWN_PARAMETERS,
          call.status() == 400 && isDocumentedError(call) && call.getVersion() == 0,
          "400 with no version for an unknown parameter",
          call);
    }
  }

  private void checkListingStatus(Call call) {
    if (call.status() > 0) {
      findings.checkThat(
          ANSWER_FORMAT,
          call.status() == 200 || (!call.getOutcome().isDefinitive() && isDocumentedError(call)),
          "a fleet listing to have status 200, or a documented 429, 503 or 504",
          call);
    }
  }

  private static boolean isDocumentedError(Call call) {
    return CODES_BY_STATUS.getOrDefault(call.status(), List.of()).contains(call.getErrorCode())
        && call.response().path("status").asInt() == call.status();
  }

  private void checkPromotion(Call call) {
    JsonNode response = call.response();
    findings.checkEqual(
        Guarantee.NO_LOST_WRITE,
        "lossless",
        call.request().target().equals("planned"),
        response.path("lossless").asBoolean(),
        call);
    findings.checkThat(
        AVAILABILITY,
        response.path("old_processes_exited").asBoolean(),
        "the replicator and the old primary's replicas to exit",
        call);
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

  /** No command of the workload blocks, and a pause or kill of its process must not count. */
  private void checkQuarantine(Call call) {
    if (call.getOutcome() == Outcome.UNAVAILABLE
        && call.response().toString().contains("quarantined")) {
      findings.checkThat(AVAILABILITY, false, "no quarantined operation", call);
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
      isValid &= isDocumentedError(call);
    } else {
      isValid &= call.status() == (call.getKind() == Kind.CREATE_INVOICE ? 201 : 200);
      isValid &=
          call.getKind() != Kind.EVENT
              || Json.getText(response, "id").equals(call.request().requestId());
    }
    boolean isRefusedBeforeOwner = call.status() == 400 && call.getVersion() == 0;
    isValid &= call.status() != 400 || InvoiceModel.hasFuturePeriod(call);
    if (outcome.isDefinitive() && !isRefusedBeforeOwner) {
      isValid &=
          Json.getText(response, "org").equals(call.request().org())
              && response.path("round").isIntegralNumber()
              && response.path("version").isIntegralNumber();
    }
    if (call.getKind().isPastRead() && outcome.isDefinitive()) {
      findings.countSituation(Situation.PAST_READ, true);
      isValid &= call.request().target().equals(Long.toString(call.getVersion()));
    }
    if (call.getKind() == Kind.EVENT && outcome == Outcome.REJECTED) {
      findings.checkThat(
          Guarantee.USAGE, RequestIdCheck.isConflict(call), "a valid event to be accepted", call);
    }
    findings.checkThat(
        ANSWER_FORMAT, isValid, "a documented status and code, with org, round and version", call);
  }
}
