package io.orgledger.acceptance.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Outcome;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Runs all checks, one organization at a time, and formats the report. */
public final class Checker {
  private static final int MAX_PRINTED_PER_GUARANTEE = 3;

  private final Findings findings = new Findings();
  private final Map<Kind, Map<Outcome, Long>> callCounts = new EnumMap<>(Kind.class);
  private long roundCount;
  private long orgCount;

  /** The promotion without the primary, if the run has one. */
  private @Nullable Call primaryLoss;

  /** Checks all calls of one organization, or all calls that have none. Those come first. */
  public void checkGroup(List<Call> group) {
    List<Call> calls = group.stream().sorted(Comparator.comparingLong(Call::startMicros)).toList();
    AnswerCheck answerCheck = new AnswerCheck(findings);
    for (Call call : calls) {
      callCounts
          .computeIfAbsent(call.getKind(), kind -> new EnumMap<>(Outcome.class))
          .merge(call.getOutcome(), 1L, Long::sum);
      answerCheck.checkCall(call);
    }
    checkClusterIds(calls);
    checkStreamCoverage(calls);
    calls.stream()
        .filter(call -> call.getKind() == Kind.PROMOTE)
        .filter(call -> call.request().target().equals("primary-loss"))
        .forEach(call -> primaryLoss = call);
    List<Call> orgCalls =
        calls.stream()
            .filter(call -> !call.request().org().isEmpty() || call.getKind() == Kind.WEBHOOK)
            .filter(call -> !call.getKind().hasUnknownParameter())
            .toList();
    if (orgCalls.isEmpty()) {
      return;
    }
    orgCount++;
    roundCount +=
        calls.stream().mapToLong(Call::getRound).filter(round -> round > 0).distinct().count();
    InvoiceNumbers numbers = InvoiceNumbers.createWithoutGap(findings);
    PrimaryLossCheck lossCheck = null;
    if (primaryLoss != null) {
      lossCheck = new PrimaryLossCheck(findings, primaryLoss, orgCalls);
      orgCalls = lossCheck.checkCut();
      numbers = lossCheck.createInvoiceNumbers();
    }
    var requestIds = new RequestIdCheck(findings);
    if (orgCalls.stream().anyMatch(call -> call.getKind() == Kind.RESTORE)) {
      new RestoreCheck(findings, requestIds, orgCalls).checkRestore();
      return;
    }
    OrgHistory history = new OrgHistory(orgCalls, requestIds.findSavedWrites(orgCalls));
    new OrderCheck(findings, history).checkOrder();
    new SubmissionCheck(findings, history).checkSubmissions();
    new ReplayCheck(findings, history, numbers, lossCheck).replayHistory();
    if (history.hasSettlements()) {
      new SettlementCheck(findings, history).checkSettlements();
    }
    new WebhookCheck(findings, history).checkWebhooks();
    new JobCheck(findings, history).checkJobs();
    new ErasureCheck(findings, history).checkErasure();
  }

  private void checkClusterIds(List<Call> calls) {
    List<Call> inits =
        calls.stream().filter(call -> call.getKind() == Kind.INIT && call.status() == 200).toList();
    Map<String, Call> firstByEndpoint = new HashMap<>();
    for (Call init : inits) {
      findings.checkEqual(
          Guarantee.STORE_INTEGRITY,
          "the output of init",
          firstByEndpoint.computeIfAbsent(init.request().target(), endpoint -> init).response(),
          init.response(),
          init);
    }
  }

  /** Only the faults of a local run have {@code hits_stream_writer}. */
  private void checkStreamCoverage(List<Call> calls) {
    List<Boolean> hits =
        calls.stream()
            .filter(call -> call.getKind() == Kind.FAULT)
            .map(call -> call.response().path("hits_stream_writer"))
            .filter(JsonNode::isBoolean)
            .map(JsonNode::asBoolean)
            .toList();
    hits.forEach(hit -> findings.countSituation(Situation.STREAM_WRITER_FAULT, hit));
    if (!hits.isEmpty()) {
      findings.checkThat(
          Guarantee.COVERAGE, hits.contains(true), "at least one fault of a stream writer");
    }
  }

  /** Reports each guarantee that the history gave no occasion to check. Call it last. */
  public void checkCoverage() {
    findings.checkThat(
        Guarantee.COVERAGE,
        primaryLoss == null || findings.getSituationCount(Situation.LOST_WITH_PRIMARY) > 0,
        "the loss of the primary to lose a write");
    for (Guarantee guarantee : Guarantee.values()) {
      findings.checkThat(
          Guarantee.COVERAGE,
          findings.getAssertionCount(guarantee) > 0,
          "at least one assertion of " + guarantee);
    }
  }

  public List<Violation> getViolations() {
    return findings.getViolations();
  }

  public String formatReport() {
    StringBuilder details = new StringBuilder();
    StringBuilder table = new StringBuilder();
    callCounts.forEach((kind, counts) -> table.append("%-21s %s%n".formatted(kind, counts)));
    table.append('\n');
    for (Situation situation : Situation.values()) {
      table.append(
          "%8d %s%n".formatted(findings.getSituationCount(situation), situation.getDescription()));
    }
    table.append("%n%-21s %10s %10s%n".formatted("guarantee", "assertions", "violations"));
    for (Guarantee guarantee : Guarantee.values()) {
      List<Violation> violations =
          getViolations().stream().filter(violation -> violation.guarantee() == guarantee).toList();
      violations.stream()
          .limit(MAX_PRINTED_PER_GUARANTEE)
          .forEach(violation -> details.append(guarantee + ": " + violation.detail() + "\n"));
      table.append(
          "%-21s %10d %10d%n"
              .formatted(guarantee, findings.getAssertionCount(guarantee), violations.size()));
    }
    return "%s%s%d organizations, %d rounds: %d violations%n"
        .formatted(details, table, orgCount, roundCount, getViolations().size());
  }
}
