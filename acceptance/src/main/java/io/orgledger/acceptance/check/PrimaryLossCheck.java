package io.orgledger.acceptance.check;

import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * Checks one organization against the cut of a promotion without the primary, and separates the
 * answers that were lost with the primary from those that the other checks must explain.
 *
 * @param promotion the {@link Kind#PROMOTE} call, which began after the primary's last answer
 * @param calls all calls of the organization
 */
record PrimaryLossCheck(Findings findings, Call promotion, List<Call> calls) {
  /** The recorder's clock is monotonic, and so does not follow adjustments of the wall clock. */
  private static final long MAX_CLOCK_ERROR_MICROS = 1_000_000;

  /** Returns the calls without the lost answers. */
  List<Call> checkCut() {
    long cutMicros =
        ChronoUnit.MICROS.between(Instant.EPOCH, Json.getTime(promotion.response(), "cut"));
    String cut = "cut " + Json.getText(promotion.response(), "cut") + " at " + getCutVersion();
    for (Call call : calls) {
      if (isLost(call)) {
        findings.countSituation(Situation.LOST_WITH_PRIMARY, call.isSavedAnswer());
        findings.checkThat(
            Guarantee.NO_LOST_WRITE,
            call.endMicros() > cutMicros,
            "the standby to have every version that was seen before its cut",
            cut,
            call);
      } else if (isFromPrimary(call) && call.isSavedAnswer() && !call.isRepeatedAnswer()) {
        findings.checkThat(
            Guarantee.ONE_HISTORY,
            call.startMicros() <= cutMicros,
            "the standby to have no write that began after its cut",
            cut,
            call);
      }
    }
    return calls.stream().filter(call -> !isLost(call)).toList();
  }

  /** Checks what {@code entry_version} adds to the versions after the cut in {@code read}. */
  void checkVersionOffset(long offset, Call read) {
    findings.checkThat(
        Guarantee.TRANSACTIONS,
        offset % 1000 == 0
            && offset >= promotion.startMicros() - MAX_CLOCK_ERROR_MICROS
            && offset <= promotion.endMicros() + MAX_CLOCK_ERROR_MICROS,
        "entry_version to add the millisecond of the promotion, in epoch microseconds",
        "an offset of " + offset,
        read);
  }

  InvoiceNumbers createInvoiceNumbers() {
    long lastLostNumber =
        calls.stream()
            .filter(call -> isLost(call) && call.getKind() == Kind.CREATE_INVOICE)
            .mapToLong(call -> call.response().path("number").asLong())
            .max()
            .orElse(0);
    return new InvoiceNumbers(findings, getCutVersion(), lastLostNumber);
  }

  private boolean isLost(Call call) {
    return isFromPrimary(call) && call.getVersion() > getCutVersion();
  }

  /** The promoted cluster has no replica until the promotion has ended. */
  private boolean isFromPrimary(Call call) {
    return call.startMicros() < promotion.startMicros();
  }

  long getCutVersion() {
    return promotion.response().path("versions").path(calls.get(0).request().org()).asLong();
  }
}
