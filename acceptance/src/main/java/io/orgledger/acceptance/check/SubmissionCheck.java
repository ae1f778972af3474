package io.orgledger.acceptance.check;

import static io.orgledger.acceptance.check.Guarantee.FIRST_SUBMISSIONS;

import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Outcome;
import io.orgledger.acceptance.history.Phase;
import java.util.List;

/** Checks that a first submission is a duplicate of itself only if the key's holder changed. */
final class SubmissionCheck {
  /** A replica sends a forward again after about this long. */
  private static final long SLOW_MICROS = 2_000_000;

  private final Findings findings;
  private final OrgHistory history;
  private final RoundPeriods rounds;

  SubmissionCheck(Findings findings, OrgHistory history) {
    this.findings = findings;
    this.history = history;
    rounds = new RoundPeriods(history);
  }

  void checkSubmissions() {
    history.writes().forEach(this::checkSubmission);
    history.writes().forEach(this::countDelayedDebit);
  }

  /** {@link RequestIdCheck} and {@link OrderCheck} find a delayed attempt that was applied. */
  private void countDelayedDebit(SavedWrite write) {
    Call first = write.attempts().get(0);
    boolean isRejectedByRetry =
        first.request().body().at("/operations/0").has("min")
            && write.attempts().stream()
                .skip(1)
                .anyMatch(retry -> retry.isSavedRejection() && !retry.isRepeatedAnswer());
    if (isRejectedByRetry) {
      findings.countSituation(Situation.ABANDONED_DEBIT, first.getOutcome() == Outcome.UNKNOWN);
      findings.countSituation(
          Situation.RELEASED_DEBIT,
          first.isSavedAnswer()
              && history.listWrites(Kind.TRANSACTION).stream()
                  .anyMatch(credit -> credit.endMicros() < first.endMicros()));
    }
  }

  private void checkSubmission(SavedWrite write) {
    long acknowledgedMicros =
        write.attempts().stream()
            .filter(Call::isSavedAnswer)
            .mapToLong(Call::endMicros)
            .min()
            .orElseThrow();
    List<Call> candidates =
        write.attempts().stream()
            .filter(call -> call.startMicros() < acknowledgedMicros)
            .filter(call -> call.isSavedAnswer() || call.getOutcome() == Outcome.UNKNOWN)
            .toList();
    if (!candidates.stream().allMatch(Call::isSavedAnswer)) {
      return;
    }
    Call saved = write.call();
    long startMicros = candidates.get(0).startMicros();
    long endMicros = candidates.stream().mapToLong(Call::endMicros).max().orElseThrow();
    findings.countSituation(Situation.SELF_DUPLICATE, saved.isRepeatedAnswer());
    if (candidates.get(0).phase() != Phase.LOAD
        || rounds.isCurrentThroughout(saved.getRound(), startMicros, endMicros)) {
      findings.countSituation(
          Situation.SLOW_FIRST_SUBMISSION, endMicros - startMicros > SLOW_MICROS);
      findings.checkThat(
          FIRST_SUBMISSIONS,
          !saved.isRepeatedAnswer(),
          "no first attempt to be a duplicate without a change of holder",
          saved);
    }
  }
}
