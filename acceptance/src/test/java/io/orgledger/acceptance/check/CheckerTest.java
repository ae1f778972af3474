package io.orgledger.acceptance.check;

import static io.orgledger.acceptance.check.Guarantee.ANSWER_FORMAT;
import static io.orgledger.acceptance.check.Guarantee.APPLIED_ONCE;
import static io.orgledger.acceptance.check.Guarantee.AVAILABILITY;
import static io.orgledger.acceptance.check.Guarantee.COLLECTIONS;
import static io.orgledger.acceptance.check.Guarantee.COVERAGE;
import static io.orgledger.acceptance.check.Guarantee.ERASED_ANSWERS;
import static io.orgledger.acceptance.check.Guarantee.ERASED_OBJECTS;
import static io.orgledger.acceptance.check.Guarantee.FINAL_REJECTIONS;
import static io.orgledger.acceptance.check.Guarantee.FIRST_SUBMISSIONS;
import static io.orgledger.acceptance.check.Guarantee.IDLE_JOBS;
import static io.orgledger.acceptance.check.Guarantee.ID_CONFLICTS;
import static io.orgledger.acceptance.check.Guarantee.INVOICES;
import static io.orgledger.acceptance.check.Guarantee.JOBS;
import static io.orgledger.acceptance.check.Guarantee.JOB_EDITS;
import static io.orgledger.acceptance.check.Guarantee.JOB_ORDER;
import static io.orgledger.acceptance.check.Guarantee.LINEARIZABLE;
import static io.orgledger.acceptance.check.Guarantee.NOT_APPLIED;
import static io.orgledger.acceptance.check.Guarantee.NO_LOST_WRITE;
import static io.orgledger.acceptance.check.Guarantee.ONE_HISTORY;
import static io.orgledger.acceptance.check.Guarantee.ONE_OWNER_PER_ROUND;
import static io.orgledger.acceptance.check.Guarantee.ROUND_ORDER;
import static io.orgledger.acceptance.check.Guarantee.STORE_INTEGRITY;
import static io.orgledger.acceptance.check.Guarantee.STORE_READS;
import static io.orgledger.acceptance.check.Guarantee.TRANSACTIONS;
import static io.orgledger.acceptance.check.Guarantee.UNKNOWN_PARAMETERS;
import static io.orgledger.acceptance.check.Guarantee.USAGE;
import static io.orgledger.acceptance.check.Guarantee.WEBHOOKS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.History;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Phase;
import io.orgledger.acceptance.history.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Shows that each check can fail, by putting one defect at a time into a correct history. */
final class CheckerTest {
  /** A defect, with a part of the message that must report it. */
  record Defect(Guarantee guarantee, String expectedMessage, Consumer<SampleHistory> edit) {
    @Override
    public String toString() {
      return guarantee + ": " + expectedMessage;
    }
  }

  private static final String CORRUPTION_MESSAGE = "cannot read a: object heads/a: bad checksum";
  private static final String TIMEOUT_MESSAGE =
      "cannot read b: the store gave no usable answer for 30000 ms";
  private static final String INTERNAL_ERROR = "{'status':500,'code':'unknown'}";

  @TempDir Path directory;

  static List<Defect> listDefects() {
    return Stream.of(listLedgerDefects(), listJobEditDefects(), listErasureDefects())
        .flatMap(List::stream)
        .toList();
  }

  private static List<Defect> listLedgerDefects() {
    return List.of(
        inResponse(NO_LOST_WRITE, "last saved write", "final usage", "/version", "4"),
        inResponse(USAGE, "meters", "past usage", "/meters/api/total", "'3'"),
        inResponse(ANSWER_FORMAT, "documented", "past usage", "/version", "2"),
        inResponse(USAGE, "restored meters", "restored usage", "/meters/api/total", "'3'"),
        inResponse(USAGE, "meters", "resent usage", "/meters/api/total", "'5'"),
        inResponse(APPLIED_ONCE, "listed events", "resent events", "/events/1/id", "'e1'"),
        inResponse(ROUND_ORDER, "not to decrease", "restore", "/round", "2"),
        inResponse(ROUND_ORDER, "not to decrease", "undone event", "/round", "2"),
        inResponse(LINEARIZABLE, "include every version", "restore", "/version", "1"),
        inResponse(LINEARIZABLE, "include every version", "resent usage", "/version", "3"),
        inResponse(LINEARIZABLE, "a write to follow", "resent event", "/version", "3"),
        inResponse(ONE_HISTORY, "each version", "resent event", "/version", "5"),
        inResponse(APPLIED_ONCE, "a duplicate", "kept retry", "/status", "'saved'"),
        inResponse(NO_LOST_WRITE, "last saved write", "last restored usage", "/version", "3"),
        new Defect(AVAILABILITY, "a restore", history -> history.removeStep("resent events")),
        inResponse(ONE_HISTORY, "each version", "pay", "/version", "3"),
        inResponse(ONE_HISTORY, "each version", "transaction", "/version", "9"),
        inResponse(ROUND_ORDER, "not to decrease", "pay", "/round", "1"),
        inResponse(ROUND_ORDER, "not to decrease", "usage", "/round", "3"),
        inResponse(ONE_OWNER_PER_ROUND, "one holder", "second owner", "/replica", "'r2'"),
        inResponse(STORE_READS, "include every version", "export", "/version", "0"),
        inResponse(STORE_READS, "include every version", "listed org", "/version", "0"),
        inResponse(ANSWER_FORMAT, "documented", "listed org", "/round", "null"),
        inResponse(STORE_READS, "include every version", "store read", "/version", "4"),
        new Defect(
            STORE_READS, "definitive", history -> failStep(history, "store read", Phase.FINAL)),
        new Defect(
            AVAILABILITY, "definitive", history -> failStep(history, "first probe", Phase.PROBE)),
        inResponse(AVAILABILITY, "one holder", "second probe", "/replica", "'r3'"),
        new Defect(AVAILABILITY, "one holder", history -> moveDuringProbe(history, "r1", 4)),
        new Defect(AVAILABILITY, "one holder", history -> moveDuringProbe(history, "r3", 3)),
        new Defect(
            AVAILABILITY,
            "every join to end",
            history ->
                history
                    .setTarget("second probe", "r3")
                    .editStep("second probe", step -> step.phase = Phase.FINAL)),
        inResponse(ROUND_ORDER, "not to decrease", "resolving retry", "/round", "3"),
        new Defect(
            FIRST_SUBMISSIONS,
            "no first attempt",
            history ->
                history
                    .setMember("first event", "/status", "'duplicate'")
                    .editStep("first event", step -> step.phase = Phase.PROBE)),
        inResponse(APPLIED_ONCE, "first round", "retry", "/round", "2"),
        inResponse(APPLIED_ONCE, "be a duplicate", "retry", "/status", "'saved'"),
        inResponse(APPLIED_ONCE, "be a duplicate", "retry", "/version", "2"),
        inResponse(FINAL_REJECTIONS, "both applied and rejected", "retry", "/status", "'rejected'"),
        new Defect(
            FINAL_REJECTIONS,
            "both applied and rejected",
            history ->
                history.editStep(
                    "delayed debit",
                    step -> {
                      step.status = 200;
                      step.replayed = false;
                    })),
        new Defect(
            FINAL_REJECTIONS,
            "be a duplicate",
            history -> history.editStep("delayed debit", step -> step.replayed = false)),
        inResponse(FINAL_REJECTIONS, "be a duplicate", "delayed debit", "/version", "2"),
        inResponse(FINAL_REJECTIONS, "first round", "delayed debit", "/round", "2"),
        inResponse(ONE_HISTORY, "each version", "void", "/version", "5"),
        // The debit was applied after its answer was lost.
        inResponse(NOT_APPLIED, "no version beyond", "debit usage", "/version", "3"),
        new Defect(
            FIRST_SUBMISSIONS,
            "without a change of holder",
            history -> history.editStep("exact invoice", step -> step.replayed = true)),
        new Defect(
            UNKNOWN_PARAMETERS,
            "400",
            history -> history.editStep("dry run", step -> step.status = 200)),
        inResponse(UNKNOWN_PARAMETERS, "no version", "dry run", "/version", "3"),
        inResponse(USAGE, "meters", "returned usage", "/meters/api/unbilled", "'0'"),
        inResponse(USAGE, "meters", "written off usage", "/meters/api/unbilled", "'5'"),
        inResponse(INVOICES, "lines", "reissued invoice", "/lines", "[]"),
        inResponse(INVOICES, "lines", "exact invoice", "/lines", "[]"),
        inResponse(INVOICES, "usage.deferred", "deferring invoice", "/usage/deferred", "[]"),
        inResponse(INVOICES, "written_off", "write-off", "/usage/written_off", "false"),
        inResponse(INVOICES, "unpriced_meters", "exact invoice", "/unpriced_meters", "['api']"),
        inRequest(
            INVOICES, "error code", "exact invoice", "/usage/before", "'2027-01-07T11:00:00Z'"),
        new Defect(
            INVOICES, "error code", history -> history.setMember("collection of 0", "/code", "''")),
        inRequest(TRANSACTIONS, "error code", "rejected debit", "/operations/0/min", "-30"),
        inResponse(LINEARIZABLE, "include every version", "owner read", "/version", "4"),
        inResponse(LINEARIZABLE, "a write to follow", "void", "/version", "3"),
        new Defect(
            LINEARIZABLE, "a write to follow", history -> history.moveBefore("owner read", "pay")),
        // The write was applied by the attempt that was answered "not applied".
        inResponse(LINEARIZABLE, "a write to follow", "unknown event", "/status", "'unavailable'"),
        // The webhook left before its write.
        new Defect(
            LINEARIZABLE,
            "include every version",
            history -> history.moveBefore("declined charge", "read before collection")),
        inResponse(NOT_APPLIED, "no version beyond", "final usage", "/version", "9"),
        inRequest(ID_CONFLICTS, "content differs", "retry", "/quantity", "9"),
        inRequest(ID_CONFLICTS, "content differs", "conflict", "/quantity", "'2.0'"),
        new Defect(
            ID_CONFLICTS, "unsaved id", history -> history.setRequestId("conflict", "unused")),
        inResponse(USAGE, "meters", "usage", "/meters/api/total", "'7'"),
        inResponse(USAGE, "meters", "store read", "/meters/api/unbilled", "'5'"),
        inResponse(USAGE, "valid event", "unavailable event", "/status", "'rejected'"),
        inResponse(INVOICES, "number", "invoice", "/number", "2"),
        inResponse(INVOICES, "currency", "invoice", "/currency", "'EUR'"),
        inResponse(INVOICES, "status", "invoice", "/status", "'paid'"),
        inResponse(INVOICES, "lines", "invoice", "/lines/0/amount", "3"),
        inResponse(INVOICES, "lines", "invoice", "/lines/0/quantity", "'4'"),
        inResponse(INVOICES, "total", "invoice", "/total", "3"),
        inResponse(INVOICES, "the invoice", "invoices", "/invoices/0/lines", "[]"),
        inResponse(INVOICES, "the status", "invoices", "/invoices/0/status", "'open'"),
        inResponse(INVOICES, "were created", "invoices", "/invoices/0/id", "'other'"),
        inResponse(INVOICES, "listed numbers", "invoices", "/invoices", "[]"),
        inResponse(INVOICES, "error code", "overlapping run", "/version", "2"),
        inResponse(INVOICES, "error code", "void", "/version", "3"),
        inResponse(TRANSACTIONS, "the sums", "transaction", "/results/0/value", "'8'"),
        inResponse(TRANSACTIONS, "entries", "entries", "/entries/0/value", "'8'"),
        inRequest(TRANSACTIONS, "error code", "transaction", "/operations/0/max", "3"),
        inRequest(TRANSACTIONS, "error code", "transaction above max", "/operations/0/max", "8"),
        inRequest(
            TRANSACTIONS,
            "error code",
            "transaction",
            "/conditions",
            "[{'name':'n','exists':true}]"),
        inResponse(COLLECTIONS, "charged once", "declined charge", "/status", "'paid'"),
        new Defect(
            COLLECTIONS,
            "a new webhook id only",
            history -> history.setRequestId("resent charge", "s2")),
        inResponse(
            COLLECTIONS,
            "status and payments",
            "settled invoices",
            "/invoices/0/collection/payments",
            "[]"),
        inResponse(INVOICES, "error code", "early settlement", "/detail", "'is paid'"),
        inResponse(
            COLLECTIONS,
            "attempt's deadline",
            "early settlement",
            "/detail",
            SampleHistory.formatAttemptDetail("10:01:59")),
        inResponse(
            COLLECTIONS,
            "attempt's deadline",
            "early settlement",
            "/detail",
            SampleHistory.formatAttemptDetail("10:03:31")),
        inResponse(COLLECTIONS, "only during a collection", "early settlement", "/version", "8"),
        inResponse(
            COLLECTIONS, "unanswered webhook_id", "resend", "/collection/webhook_id", "'s2'"),
        inResponse(INVOICES, "number", "settled collection", "/number", "2"),
        inResponse(INVOICES, "the invoice", "settled invoices", "/invoices/0/total", "9"),
        inResponse(COLLECTIONS, "status and webhook_id", "settlement", "/status", "'collecting'"),
        inResponse(COLLECTIONS, "status and webhook_id", "resend", "/status", "'open'"),
        inRequest(COLLECTIONS, "saved collection", "charge", "/data/invoice/total", "9"),
        new Defect(
            COLLECTIONS,
            "saved collection",
            history -> history.setRequestId("repeated charge", "w9")),
        inResponse(
            COLLECTIONS, "new webhook_id", "second collection", "/collection/webhook_id", "'w1'"),
        inResponse(
            COLLECTIONS, "to end", "collected invoices", "/invoices/0/status", "'collecting'"),
        inResponse(COLLECTIONS, "the status", "collected invoices", "/invoices/0/status", "'open'"),
        new Defect(
            COLLECTIONS,
            "the status",
            history -> history.removeStep("charge").removeStep("repeated charge")),
        inResponse(JOBS, "be listed", "jobs", "/jobs", "[]"),
        inResponse(JOBS, "run_count", "jobs", "/jobs/0/run_count", "2"),
        inResponse(JOBS, "run_count", "cancellation", "/run_count", "1"),
        inResponse(JOBS, "each minute", "cron job", "/next_run_at", "'2027-01-07T09:58:00Z'"),
        inResponse(JOBS, "total of tick", "job usage", "/meters/tick/total", "'4.5'"),
        inResponse(JOBS, "job's invoices", "job invoices", "/invoices", "[]"),
        new Defect(
            JOBS, "one id each", history -> history.setRequestId("repeated job webhook", "w9")),
        new Defect(IDLE_JOBS, "without traffic", history -> history.removeStep("job webhook")),
        inResponse(WEBHOOKS, "signature", "charge", "/signature_valid", "false"),
        inRequest(WEBHOOKS, "repeated body", "repeated charge", "/timestamp", "'later'"),
        inRequest(WEBHOOKS, "payload", "job webhook", "/data/payload", "2"),
        inResponse(WEBHOOKS, "empty outbox", "deliveries", "/deliveries", "[{}]"),
        inResponse(STORE_INTEGRITY, "no damage", "fsck", "/damage_count", "1"),
        new Defect(STORE_INTEGRITY, "no damage", history -> failStep(history, "fsck", Phase.FINAL)),
        inResponse(ANSWER_FORMAT, "documented", "first event", "/id", "'b'"),
        inResponse(ANSWER_FORMAT, "documented", "owner read", "/round", "null"),
        inResponse(ANSWER_FORMAT, "documented", "void", "/code", "'other'"),
        new Defect(
            ANSWER_FORMAT,
            "documented",
            history -> history.editStep("usage", step -> step.status = 500)),
        createLoadDefect(ANSWER_FORMAT, "fleet listing", Kind.LIST_ORGS, 500, INTERNAL_ERROR),
        createLoadDefect(ANSWER_FORMAT, "fleet listing", Kind.SCAN_ORGS, 500, INTERNAL_ERROR),
        createLoadDefect(
            AVAILABILITY, "unrequested exit", Kind.UNREQUESTED_EXIT, 200, "{'exit_code':0}"),
        createLoadDefect(
            AVAILABILITY,
            "quarantined",
            Kind.EVENT,
            200,
            "{'status':'unavailable','error':{'code':'quarantined'}}"),
        createLoadDefect(
            COVERAGE, "stream writer", Kind.FAULT, 200, "{'hits_stream_writer':false}"),
        createLoadDefect(
            STORE_INTEGRITY, "timeout", Kind.STORE_USAGE, Call.NO_RESPONSE, CORRUPTION_MESSAGE),
        createLoadDefect(
            STORE_INTEGRITY, "timeout", Kind.EXPORT, Call.NO_RESPONSE, CORRUPTION_MESSAGE),
        createLoadDefect(
            STORE_INTEGRITY,
            "timeout",
            Kind.EXPORT,
            Call.NO_RESPONSE,
            "org 'a': " + CORRUPTION_MESSAGE + "\n" + TIMEOUT_MESSAGE),
        new Defect(COVERAGE, "final read", history -> history.removeStep("final usage")),
        inResponse(STORE_INTEGRITY, "output of init", "second init", "/cluster_id", "'2'"),
        new Defect(
            STORE_INTEGRITY,
            "existing cluster",
            history -> failStep(history, "second init", Phase.FINAL)),
        new Defect(COVERAGE, "UNKNOWN_PARAMETERS", history -> history.removeStep("dry run")));
  }

  private static List<Defect> listJobEditDefects() {
    return List.of(
        // Due runs got the new quantity.
        inResponse(JOB_EDITS, "total of seats", "catch-up usage", "/meters/seats/total", "'10'"),
        // Another spelling dropped the due runs.
        inResponse(
            JOB_EDITS, "next_run_at", "new spelling", "/next_run_at", "'2027-01-07T10:03:00Z'"),
        inResponse(JOB_EDITS, "job's invoices", "catch-up invoices", "/invoices", "[]"),
        inResponse(
            JOB_EDITS,
            "no future run",
            "new quantity",
            "/earlier_runs_until",
            "'2027-01-07T10:04:00Z'"),
        // A completed job ran again.
        inResponse(JOB_EDITS, "run_count", "completed jobs", "/jobs/0/run_count", "2"),
        inResponse(JOB_EDITS, "total of fee", "completed usage", "/meters/fee/total", "'18'"),
        inResponse(JOB_EDITS, "error code", "earlier time", "/code", "''"),
        // A new time zone skipped a day, or billed it twice.
        inResponse(
            JOB_EDITS, "next_run_at", "eastward move", "/next_run_at", "'2027-01-08T09:30:00Z'"),
        inResponse(
            JOB_EDITS, "next_run_at", "westward move", "/next_run_at", "'2027-01-07T11:30:00Z'"),
        inResponse(JOB_EDITS, "total of daily", "time zone invoices", "/invoices/0/total", "1"),
        // An invoice ran before an earlier event.
        inResponse(JOB_ORDER, "total of bill", "catch-up invoices", "/invoices/0/total", "0"),
        new Defect(
            JOBS,
            "valid job",
            history -> history.editStep("one-time job", step -> step.status = 409)));
  }

  private static List<Defect> listErasureDefects() {
    String page = ErasureSample.formatObjects("pages/a/1-1", /* isLate= */ false);
    String latePage = ErasureSample.formatObjects("pages/a/1-1", /* isLate= */ true);
    String lateRun = ErasureSample.formatObjects("logs/a/run-3", /* isLate= */ true);
    String lateRoot = ErasureSample.formatObjects("logs/a/root", /* isLate= */ true);
    return List.of(
        inResponse(ERASED_ANSWERS, "no erased content", "erased retry", "/detail", "'marker-1'"),
        inResponse(ERASED_ANSWERS, "only for a write before", "delayed debit", "/code", "'erased'"),
        inResponse(ERASED_ANSWERS, "erasure_version", "pending erasure", "/erasure_version", "3"),
        inResponse(ERASED_ANSWERS, "stay complete", "final erasure", "/status", "'pending'"),
        inResponse(ERASED_OBJECTS, "to complete", "final erasure", "/status", "'pending'"),
        inResponse(ERASED_OBJECTS, "once the erasure is complete", "scan", "/objects", page),
        inResponse(ERASED_OBJECTS, "once the erasure is complete", "scan", "/objects", lateRoot),
        inResponse(ERASED_OBJECTS, "without a request", "idle scan", "/objects", page),
        inResponse(ERASED_OBJECTS, "once the erasure is complete", "scan", "/objects", lateRun),
        inResponse(ERASED_OBJECTS, "without a request", "idle scan", "/objects", latePage),
        inResponse(ERASED_OBJECTS, "after fsck", "final scan", "/objects", latePage),
        inResponse(USAGE, "meters", "erased usage", "/meters", "{'api':{'total':'1'}}"),
        inResponse(TRANSACTIONS, "entries", "erased entries", "/entries", "[{'name':'n'}]"),
        inResponse(INVOICES, "number", "later invoice", "/number", "1"),
        new Defect(
            FINAL_REJECTIONS,
            "both applied and rejected",
            history -> history.editStep("erased retry", step -> step.status = 409)),
        inResponse(COVERAGE, "not erased", "control scan", "/objects", "[]"),
        new Defect(COVERAGE, "final scan", history -> history.removeStep("final scan")));
  }

  @Test
  void acceptsCorrectHistory() throws IOException {
    assertThat(findViolations(new SampleHistory())).isEmpty();
  }

  @Test
  void acceptsDuplicateOfItselfIfHolderMayHaveChanged() throws IOException {
    SampleHistory history = new SampleHistory().setMember("first event", "/status", "'duplicate'");

    assertThat(findViolations(history)).isEmpty();
  }

  @Test
  void acceptsStoreTimeoutsDuringLoad() throws IOException {
    SampleHistory history =
        new SampleHistory()
            .addLoadCall(Kind.STORE_USAGE, Call.NO_RESPONSE, TIMEOUT_MESSAGE)
            .addLoadCall(Kind.EXPORT, Call.NO_RESPONSE, TIMEOUT_MESSAGE)
            .addLoadCall(Kind.LIST_ORGS, 503, "{'status':503,'code':'unavailable'}");

    assertThat(findViolations(history)).isEmpty();
  }

  @Test
  void acceptsStreamRunWithOneFaultOfStreamWriter() throws IOException {
    SampleHistory history =
        new SampleHistory()
            .addLoadCall(Kind.FAULT, 200, "{'hits_stream_writer':false}")
            .addLoadCall(Kind.FAULT, 200, "{'hits_stream_writer':true}");

    assertThat(findViolations(history)).isEmpty();
  }

  @Test
  void acceptsHandoffToJoiningReplicaDuringProbe() throws IOException {
    SampleHistory history = new SampleHistory();
    moveDuringProbe(history, "r1,r3", 4);

    assertThat(findViolations(history)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listDefects")
  void reportsDefect(Defect defect) throws IOException {
    SampleHistory history = new SampleHistory();
    defect.edit().accept(history);

    assertThat(findViolations(history))
        .filteredOn(violation -> violation.guarantee() == defect.guarantee())
        .map(violation -> violation.detail().lines().findFirst().orElseThrow())
        .anySatisfy(message -> assertThat(message).contains(defect.expectedMessage()));
  }

  @Test
  void hasDefectForEveryGuarantee() {
    assertThat(listDefects()).map(Defect::guarantee).contains(Guarantee.values());
  }

  private static Defect inResponse(
      Guarantee guarantee, String message, String label, String pointer, String json) {
    return new Defect(guarantee, message, history -> history.setMember(label, pointer, json));
  }

  private static Defect inRequest(
      Guarantee guarantee, String message, String label, String pointer, String json) {
    return new Defect(
        guarantee, message, history -> history.setRequestMember(label, pointer, json));
  }

  private static Defect createLoadDefect(
      Guarantee guarantee, String message, Kind kind, int status, String output) {
    return new Defect(guarantee, message, history -> history.addLoadCall(kind, status, output));
  }

  /** Makes the second probe name the holder {@code r3} at {@code round}. */
  private static void moveDuringProbe(SampleHistory history, String joiningNames, int round) {
    history
        .setTarget("second probe", joiningNames)
        .setMember("second probe", "/replica", "'r3'")
        .setMember("second probe", "/round", Integer.toString(round));
  }

  private static void failStep(SampleHistory history, String label, Phase phase) {
    history.editStep(
        label,
        step -> {
          step.status = Call.NO_RESPONSE;
          step.phase = phase;
        });
  }

  private List<Violation> findViolations(SampleHistory history) throws IOException {
    Path file = directory.resolve("history.jsonl.gz");
    try (Recorder recorder = new Recorder(file)) {
      history.toCalls().forEach(recorder::recordCall);
    }
    Checker checker = new Checker();
    History.readGroups(file, checker::checkGroup);
    checker.checkCoverage();
    return checker.getViolations();
  }
}
