package io.orgledger.acceptance.check;

import static io.orgledger.acceptance.check.SampleHistory.formatPosition;

import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Phase;
import io.orgledger.acceptance.history.Request;

/** A debit that stays rejected after a credit, and requests that are refused. */
final class RejectionSample {
  private RejectionSample() {}

  static void addSteps(SampleHistory history) {
    history.startOrg("debit");
    history.addRejection(
        "rejected debit",
        Kind.TRANSACTION,
        "{'operations':[{'type':'add','name':'n','amount':-30,'min':0}]}",
        "condition_failed",
        formatPosition(1, 1));
    history.addWrite(
        "credit",
        Kind.TRANSACTION,
        "",
        "{'operations':[{'type':'add','name':'n','amount':100}]}",
        "'results':[{'value':'100'}]," + formatPosition(1, 2));
    history.addRetry("delayed debit", "rejected debit");
    history.addStep(
        "dry run",
        Request.ofRead(Kind.DRY_RUN_ERASE, "debit"),
        400,
        "'status':400,'code':'invalid'");
    history.setPhase(Phase.FINAL);
    history.addRead("debit usage", Kind.READ_USAGE, "'meters':{}," + formatPosition(1, 2));
  }
}
