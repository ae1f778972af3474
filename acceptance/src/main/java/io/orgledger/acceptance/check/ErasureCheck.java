package io.orgledger.acceptance.check;

import static io.orgledger.acceptance.check.Guarantee.COVERAGE;
import static io.orgledger.acceptance.check.Guarantee.ERASED_ANSWERS;
import static io.orgledger.acceptance.check.Guarantee.ERASED_OBJECTS;

import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Outcome;
import io.orgledger.acceptance.history.Phase;
import java.util.List;
import java.util.Optional;

/** Checks that no answer and no object has erased content. An organization has one erasure. */
record ErasureCheck(Findings findings, OrgHistory history) {
  void checkErasure() {
    Optional<Call> erasure = history.listWrites(Kind.ERASE).stream().findFirst();
    for (SavedWrite write : history.writes()) {
      write.attempts().stream()
          .filter(Call::isErasedAnswer)
          .forEach(retry -> checkErasedRetry(write, retry, erasure));
    }
    if (erasure.isPresent()) {
      findings.countSituation(Situation.ERASURE, true);
      checkAnswers(erasure.get());
      checkStatuses(erasure.get());
      checkScans();
    } else {
      for (Call scan : history.listCalls(Kind.BUCKET_SCAN)) {
        findings.checkThat(
            COVERAGE,
            !scan.response().path("objects").isEmpty(),
            "a scan to find a marker that was not erased",
            scan);
      }
    }
  }

  private void checkErasedRetry(SavedWrite write, Call retry, Optional<Call> erasure) {
    findings.countSituation(Situation.ERASED_RETRY, true);
    findings.checkThat(
        ERASED_ANSWERS,
        erasure.filter(erase -> erase.getVersion() > write.getVersion()).isPresent(),
        "the code erased only for a write before an erasure",
        retry);
  }

  private void checkAnswers(Call erasure) {
    String marker = erasure.request().target();
    for (Call call : history.calls()) {
      if (call.startMicros() > erasure.endMicros() && call.response().has("version")) {
        findings.checkThat(
            ERASED_ANSWERS,
            !call.response().toString().contains(marker),
            "no erased content in an answer",
            erasure,
            call);
      }
    }
  }

  private void checkStatuses(Call erasure) {
    List<Call> reads =
        history.listCalls(Kind.READ_ERASURE).stream()
            .filter(read -> read.getOutcome().isDefinitive())
            .toList();
    boolean wasComplete = false;
    boolean isInterrupted = false;
    for (Call read : reads) {
      findings.checkEqual(
          ERASED_ANSWERS,
          "erasure_version",
          erasure.getVersion(),
          read.response().path("erasure_version").asLong(),
          read);
      findings.checkThat(
          ERASED_ANSWERS,
          !wasComplete || isComplete(read),
          "a complete erasure to stay complete",
          read);
      isInterrupted |=
          read.getRound() > erasure.getRound() && wasUnfinishedAtTakeover(erasure, read);
      wasComplete |= isComplete(read);
    }
    findings.countSituation(Situation.INTERRUPTED_ERASURE, isInterrupted);
    findings.checkThat(
        ERASED_OBJECTS,
        history.listFinalReads(Kind.READ_ERASURE).stream().anyMatch(ErasureCheck::isComplete),
        "an erasure to complete within 2 minutes of the last fault",
        erasure);
  }

  /** A later round that had answered before the completion must have recorded it. */
  private boolean wasUnfinishedAtTakeover(Call erasure, Call read) {
    if (!isComplete(read)) {
      return read.getOutcome() == Outcome.OK;
    }
    long completedMicros = Json.getTime(read.response(), "completed_at").toEpochMilli() * 1000;
    return history.calls().stream()
        .anyMatch(
            call -> call.getRound() > erasure.getRound() && call.endMicros() < completedMicros);
  }

  private void checkScans() {
    Optional<Call> completion =
        history.listCalls(Kind.READ_ERASURE).stream().filter(ErasureCheck::isComplete).findFirst();
    for (Call scan : history.listCalls(Kind.IDLE_BUCKET_SCAN)) {
      checkScan(
          scan, completion, "no erased content in the bucket after 2 minutes without a request");
    }
    for (Call scan : history.listCalls(Kind.BUCKET_SCAN)) {
      if (scan.phase() == Phase.FINAL) {
        checkScan(scan, Optional.empty(), "no erased content in the bucket after fsck --collect");
      } else if (completion.filter(read -> read.endMicros() <= scan.startMicros()).isPresent()) {
        findings.countSituation(Situation.SCAN_AFTER_COMPLETION, true);
        checkScan(scan, completion, "no erased content in the bucket once the erasure is complete");
      }
    }
    findings.checkThat(
        COVERAGE,
        !history.listFinalReads(Kind.BUCKET_SCAN).isEmpty(),
        "a final scan for each erasure");
  }

  private void checkScan(Call scan, Optional<Call> completion, String expectation) {
    boolean isClean = scan.response().path("objects").isEmpty();
    findings.checkThat(ERASED_OBJECTS, isClean, expectation, scan, completion);
  }

  private static boolean isComplete(Call read) {
    return Json.getText(read.response(), "status").equals("complete");
  }
}
