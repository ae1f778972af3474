package io.orgledger.testkit.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.testkit.history.FaultSpan;
import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.Kind;
import io.orgledger.testkit.history.proto.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryCheckerTest {
  /** Small, so that the sample's keys are checked in different passes. */
  private static final int ATTEMPTS_PER_PASS = 5;

  @TempDir Path directory;
  private final SampleHistory history = new SampleHistory();

  @Test
  void acceptsCorrectHistoryAndChecksEveryProperty() throws IOException {
    Findings findings = checkHistory().getFindings();

    assertThat(findings.countViolations()).isZero();
    assertThat(Property.values())
        .filteredOn(property -> findings.getCheckedCount(property) == 0)
        .containsExactly(Property.STORE_ORDER);
  }

  @Test
  void acceptsWriteOfUnknownOutcomeThatWasApplied() throws IOException {
    history.refusedEvent.setOutcome(Outcome.DISCONNECTED);
    history.addToTotal(100);
    assertViolations();
  }

  @Test
  void acceptsOldVersionInReadThatOverlapsWrite() throws IOException {
    history.ownerRead.setStartMicros(history.retry.getStartMicros()).setVersion(1).setResult(1);
    assertViolations();
  }

  @ParameterizedTest
  @CsvSource({
    "m-0, SAVED, 9, 10, true",
    "m-0, SAVED, 10, 9, false",
    "m-1, SAVED, 9, 10, false",
    "m-0, UNAVAILABLE, 0, 9, false"
  })
  void acceptsRefusedVoidOnlyAfterDeclineOfItsInvoice(
      String declinedId, Outcome outcome, long declineVersion, long voidVersion, boolean isValid)
      throws IOException {
    history
        .addAnswer(Kind.DECLINE, outcome, 3, declineVersion)
        .setInvoiceId(declinedId)
        .setStartMicros(SampleHistory.SETTLED_MICROS);
    history
        .addAnswer(Kind.VOID, Outcome.REJECTED, 3, voidVersion)
        .setInvoiceId("m-0")
        .setErrorCode("confirmation_required")
        .setStartMicros(SampleHistory.SETTLED_MICROS);
    history.state.setVersion(Math.max(declineVersion, voidVersion));

    assertViolations(isValid ? new Property[0] : new Property[] {Property.RUN_HEALTH});
  }

  @Test
  void detectsWriteOfUnknownOutcomeAppliedTwice() throws IOException {
    history.refusedEvent.setOutcome(Outcome.UNKNOWN);
    history.addToTotal(200);
    assertViolations(Property.EXACTLY_ONCE);
  }

  @Test
  void detectsLostWriteInTotal() throws IOException {
    history.addToTotal(-1_000);
    assertViolations(Property.DURABILITY);
  }

  @Test
  void detectsLostWriteInVersion() throws IOException {
    history.state.setVersion(7);
    assertViolations(Property.DURABILITY);
  }

  @Test
  void detectsDoubleWriteInTotal() throws IOException {
    history.addToTotal(10);
    assertViolations(Property.EXACTLY_ONCE);
  }

  @Test
  void detectsDoubleWriteInAnswers() throws IOException {
    history
        .addAnswer(Kind.EVENT, Outcome.SAVED, 3, 9)
        .setId(history.firstEvent.getId())
        .setStartMicros(SampleHistory.SETTLED_MICROS);
    history.state.setVersion(9);
    assertViolations(Property.EXACTLY_ONCE);
  }

  @Test
  void detectsRejectedRetryOfAcknowledgedWrite() throws IOException {
    history.overlappingInvoice.setId(history.firstInvoice.getId());
    assertViolations(Property.EXACTLY_ONCE);
  }

  @Test
  void detectsWriteAppliedAfterItsRejection() throws IOException {
    addRetry(history.excessCredit, Outcome.SAVED, 9).setAmount(-100).setResult(600);
    history.excessCredit.setAmount(-100);
    history.state.setVersion(9).setBalance(600);
    assertThat(checkHistory().getFindings().getViolationCount(Property.EXACTLY_ONCE)).isPositive();
  }

  @Test
  void detectsDelayedAttemptAppliedAfterItsRetryWasRejected() throws IOException {
    history.excessCredit.setAmount(-701);
    addRetry(history.excessCredit, Outcome.UNKNOWN, 0).setStartMicros(0);
    history
        .addAnswer(Kind.TRANSACTION, Outcome.SAVED, 3, 9)
        .setStartMicros(SampleHistory.SETTLED_MICROS)
        .setAmount(100)
        .setResult(800);
    history.state.setVersion(9).setBalance(800);
    assertViolations();

    history.state.setVersion(10).setBalance(99);
    assertViolations(Property.CREDIT_LIMITS);
  }

  @Test
  void acceptsRepeatedRejectionOnlyWithItsFirstVersion() throws IOException {
    var retry =
        addRetry(history.excessCredit, Outcome.REJECTED, 6).setErrorCode("condition_failed");
    assertViolations();

    retry.setVersion(8);
    assertViolations(Property.EXACTLY_ONCE);
  }

  @Test
  void detectsRejectionThatSharesVersionWithWrite() throws IOException {
    history.excessCredit.setVersion(5);
    assertViolations(Property.SINGLE_HISTORY);
  }

  @Test
  void detectsRetryThatIsAnsweredAsSaved() throws IOException {
    addRetry(history.lastEvent, Outcome.SAVED, 8);
    assertViolations(Property.EXACTLY_ONCE);
  }

  @Test
  void detectsVersionThatNoClientWrote() throws IOException {
    history.deliveries.removeIf(delivery -> delivery.getKeyIndex() == 0);
    history.state.setVersion(9).getInvoicesBuilder(0).setIsCollected(false);
    assertViolations(Property.EXACTLY_ONCE);
  }

  @Test
  void detectsFork() throws IOException {
    history.addAnswer(Kind.EVENT, Outcome.SAVED, 3, 8).setStartMicros(SampleHistory.STABLE_MICROS);
    assertViolations(Property.SINGLE_HISTORY);
  }

  @Test
  void detectsWriteOrderedBeforeEarlierAcknowledgement() throws IOException {
    history.firstEvent.setStartMicros(history.refusedEvent.getStartMicros());
    assertViolations(Property.SINGLE_HISTORY);
  }

  @Test
  void detectsStaleOwnerRead() throws IOException {
    history.ownerRead.setVersion(1).setResult(1);
    assertViolations(Property.OWNER_READS);
  }

  @Test
  void detectsStaleStoreRead() throws IOException {
    history.storeRead.setVersion(1).setResult(1);
    assertViolations(Property.STORE_READS);
  }

  @Test
  void detectsReadWhoseTotalDiffersFromItsVersion() throws IOException {
    history.ownerRead.setResult(1);
    assertViolations(Property.OWNER_READS);
  }

  @Test
  void detectsRoundRegression() throws IOException {
    history.lastEvent.setRound(1);
    assertViolations(Property.ROUND_ORDER);
  }

  @Test
  void detectsRefusedEventInTotal() throws IOException {
    history.addToTotal(100);
    assertViolations(Property.REFUSALS);
  }

  @Test
  void detectsRefusedEventThatWasReadBeforeItsRetry() throws IOException {
    history.unknownEvent.setOutcome(Outcome.UNAVAILABLE);
    history.retry.setStartMicros(history.firstInvoice.getStartMicros());
    assertViolations(Property.REFUSALS);
  }

  @Test
  void detectsRefusalInStableCluster() throws IOException {
    history.refusedEvent.setStartMicros(SampleHistory.STABLE_MICROS);
    assertViolations(Property.AVAILABILITY);
  }

  @Test
  void acceptsRefusalAfterFaultsResume() throws IOException {
    history.refusedEvent.setStartMicros(SampleHistory.SETTLED_MICROS);
    assertViolations();
  }

  @Test
  void detectsKeyWithoutWriteInStableCluster() throws IOException {
    history.lastEvent.setStartMicros(SampleHistory.STABLE_MICROS - 1);
    assertViolations(Property.AVAILABILITY);
  }

  @Test
  void detectsGapInInvoiceNumbers() throws IOException {
    history.secondInvoice.setInvoiceNumber(3);
    history.state.getInvoicesBuilder(1).setNumber(3);
    assertViolations(Property.INVOICE_NUMBERS);
  }

  @Test
  void detectsLostInvoice() throws IOException {
    history.state.removeInvoices(1);
    assertViolations(Property.DURABILITY);
  }

  @Test
  void detectsInvoiceOfRefusedRequest() throws IOException {
    history.secondInvoice.setOutcome(Outcome.UNAVAILABLE);
    assertViolations(Property.REFUSALS);
  }

  @Test
  void detectsSecondMonthEndInvoice() throws IOException {
    history.header.setIsMonthEnd(true);
    assertViolations(Property.INVOICE_NUMBERS);
  }

  @Test
  void detectsUsageThatIsBothBilledAndUnbilled() throws IOException {
    history.state.setUnbilled(1_011);
    assertViolations(Property.BILLING);
  }

  @Test
  void detectsUsageBilledTwice() throws IOException {
    history.secondInvoice.setResult(11);
    history.state.setUnbilled(989).getInvoicesBuilder(1).setBilledQuantity(11).setTotal(11);
    assertViolations(Property.BILLING);
  }

  @Test
  void detectsDoubleCharge() throws IOException {
    history.addCharge("second");
    assertViolations(Property.CHARGES);
  }

  @Test
  void detectsChargeThatIsNotRecordedAsPaid() throws IOException {
    history.state.getInvoicesBuilder(0).setIsPaid(false);
    assertViolations(Property.CHARGES);
  }

  @Test
  void detectsChargeOfUnsavedInvoice() throws IOException {
    history.addCharge("second").setSubjectId("m-9");
    assertViolations(Property.CHARGES);
  }

  @Test
  void detectsExceededCreditLimit() throws IOException {
    history.credit.setAmount(1_001).setResult(1_001);
    history.state.setBalance(1_001);
    assertViolations(Property.CREDIT_LIMITS);
  }

  @Test
  void detectsRejectionWithinCreditLimit() throws IOException {
    history.excessCredit.setAmount(300);
    assertViolations(Property.CREDIT_LIMITS);
  }

  @Test
  void detectsLostTransaction() throws IOException {
    history.state.setBalance(0);
    assertViolations(Property.CREDIT_LIMITS);
  }

  @Test
  void detectsJobThatNeverRan() throws IOException {
    history.eventJobState.setJobMeterTotal(0).getJobBuilder().setRunCount(0).setNextRunMillis(1);
    assertViolations(Property.JOBS);
  }

  @Test
  void detectsDoubleJobEffect() throws IOException {
    history.eventJobState.setJobMeterTotal(10);
    assertViolations(Property.JOBS);
  }

  @Test
  void detectsJobRunWithoutItsInvoice() throws IOException {
    history.eventJobState.getJobBuilder().setCreatesInvoice(true);
    assertViolations(Property.JOBS);
  }

  @Test
  void detectsExtraWebhookOfRecurringJobInQuiescentHistory() throws IOException {
    history.header.setIsQuiescent(true);
    history.webhookJob.setResult(60_000);
    history.webhookJobState.getJobBuilder().setIsEveryMinute(true).setNextRunMillis(120_000);
    history.deliveries.add(history.deliveries.get(2).clone().setWebhookId("other"));
    assertViolations(Property.JOBS);
  }

  @Test
  void detectsSkippedRunOfRecurringJob() throws IOException {
    history.eventJob.setResult(60_000);
    history.eventJobState.getJobBuilder().setIsEveryMinute(true).setNextRunMillis(180_000);
    assertViolations(Property.JOBS);
  }

  @Test
  void detectsUndeliveredJobWebhook() throws IOException {
    history.deliveries.removeIf(delivery -> delivery.getKeyIndex() == 2);
    assertViolations(Property.JOBS);
  }

  @Test
  void detectsRejectedValidEvent() throws IOException {
    history.refusedEvent.setOutcome(Outcome.REJECTED).setErrorCode("id_conflict");
    assertViolations(Property.RUN_HEALTH);
  }

  @Test
  void refusesRunWithMissingPartition() {
    history.header.setPartitionCount(2);
    assertThatThrownBy(this::checkHistory).hasMessageContaining("each partition");
  }

  @Test
  void refusesTruncatedHistory() throws IOException {
    List<Path> files = history.writeFiles(directory);
    byte[] bytes = Files.readAllBytes(files.get(1));
    Files.write(files.get(1), Arrays.copyOf(bytes, bytes.length - 1));

    assertThatThrownBy(() -> HistoryChecker.checkRun(files, null))
        .hasMessageContaining("recorder.history is truncated");
  }

  @Test
  void reportsViolationsAndFaultsAsText() throws IOException {
    history.processFailures.add("<script>exited");
    var fault = new FaultSpan(Instant.EPOCH, Instant.ofEpochSecond(1), "<script> & kill");

    assertThat(HtmlReport.renderPage(checkHistory(), List.of(fault)))
        .contains("1 violation", "&lt;script>exited", "&lt;script> &amp; kill")
        .doesNotContain("<script", "http");
  }

  /** Adds an attempt with the id of {@code first}, after all others. */
  private Attempt.Builder addRetry(Attempt.Builder first, Outcome outcome, long version) {
    return history
        .addAnswer(first.getKind(), outcome, 3, version)
        .setId(first.getId())
        .setAmount(first.getAmount())
        .setStartMicros(SampleHistory.SETTLED_MICROS);
  }

  private CheckResult checkHistory() throws IOException {
    return HistoryChecker.checkRun(
        history.writeFiles(Files.createTempDirectory(directory, "run")), null, ATTEMPTS_PER_PASS);
  }

  private void assertViolations(Property... expected) throws IOException {
    CheckResult result = checkHistory();
    assertThat(Property.values())
        .filteredOn(property -> result.getFindings().getViolationCount(property) > 0)
        .as(result.formatText())
        .containsExactlyInAnyOrder(expected);
  }
}
