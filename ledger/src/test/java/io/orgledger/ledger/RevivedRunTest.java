package io.orgledger.ledger;

import static java.time.temporal.ChronoUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.EventAction;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run that a restore revives needs confirmation if another invoice may have charged its fee. */
class RevivedRunTest extends PastReadFixture {
  private static final long FEE = 4900;

  private static final Command<String, Job> LAGGING_CANCEL = createLaggingCommand(Jobs.CANCEL);
  private static final Command<JobDefinition, Job> LAGGING_PUT = createLaggingCommand(Jobs.PUT);

  private final Instant runTime = day.plus(6, DAYS);
  private String jobId = "setup";

  @BeforeEach
  void startHolder() {
    startReplica(builder -> builder.addCommand(LAGGING_CANCEL).addCommand(LAGGING_PUT));
  }

  /** Returns {@code command} as a holder runs it whose clock is five minutes behind. */
  private static <I> Command<I, Job> createLaggingCommand(Command<I, Job> command) {
    return Command.of(
        "lagging." + command.getName(),
        1,
        command.getInputCodec(),
        command.getResultCodec(),
        (transaction, input) -> {
          InvocationHandler handler =
              (proxy, method, arguments) ->
                  method.getName().equals("getTime")
                      ? transaction.getTime().minusSeconds(300)
                      : method.invoke(transaction, arguments);
          Object lagging =
              Proxy.newProxyInstance(
                  Transaction.class.getClassLoader(), new Class<?>[] {Transaction.class}, handler);
          return command.execute((Transaction) lagging, input);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmsRunWhoseReplacementPrecedesTarget(boolean isPaidBeforeTarget) {
    putJob(createJob(FEE));
    long version = createFeeInvoice("manual", FEE);
    if (isPaidBeforeTarget) {
      version = saveCommand(ORG, Invoices.PAY, "manual");
    }
    saveCommand(ORG, Jobs.CANCEL, jobId);
    if (!isPaidBeforeTarget) {
      saveCommand(ORG, Invoices.PAY, "manual");
    }

    restoreVersion(version);

    assertRunNeedsConfirmation();
  }

  @Test
  void confirmsRunWhoseReplacementPrecedesJob() {
    createFeeInvoice("manual", FEE);
    long version = putJob(createJob(FEE));
    saveCommand(ORG, Jobs.CANCEL, jobId);
    saveCommand(ORG, Invoices.PAY, "manual");

    restoreVersion(version);

    assertRunNeedsConfirmation();
  }

  @Test
  void billsAllRunsOnceJobIsConfirmed() {
    long version = putJob(createJob(FEE).setCron("0 0 * * *").setTimezone("UTC"));
    saveCommand(ORG, Jobs.CANCEL, jobId);
    restoreVersion(version);
    assertThat(readJob().getLastError()).contains("confirm_not_charged=true");
    assertRunNeedsConfirmation();

    saveCommand(ORG, Jobs.RETRY_CONFIRMED, jobId);

    waitUntil(() -> readJob().getRunCount() >= 3);
    assertThat(readJob().getLastError()).isEmpty();
    assertThat(getInvoice("setup-" + runTime).getTotal()).isEqualTo(FEE);
  }

  @Test
  void confirmsEachRunOfPrepaidJobThatWasCancelled() {
    long version = putJob(createJob(FEE).setCron("0 0 * * *").setTimezone("UTC"));
    saveCommand(ORG, Jobs.CANCEL, jobId);
    payFeeInvoice("manual", 3 * FEE);
    restoreVersion(version);

    createFeeInvoice(runJob().getLastError().split("\"", -1)[1], 0);
    saveCommand(ORG, Jobs.RETRY, jobId);
    waitUntil(() -> readJob().getRunCount() > 0);
    waitUntil(() -> readJob().getFailureCount() > 0 || readJob().getRunCount() > 1);

    assertThat(readJob().getRunCount()).isOne();
  }

  @Test
  void confirmsRunOfRevivedEventJob() {
    long version =
        putJob(createJob(0).setEvent(EventAction.newBuilder().setMeter("api").setQuantity("1")));
    saveCommand(ORG, Jobs.CANCEL, jobId);

    restoreVersion(version);

    assertRunNeedsConfirmation();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsRunOfUnchangedJobUnlessItsInvoiceWasVoided(boolean isVoided) {
    long version = putJob(createJob(FEE));
    runJob();
    if (isVoided) {
      saveCommand(ORG, Invoices.VOID, "setup-" + runTime);
    }

    restoreVersion(version);

    assertThat(runJob().getRunCount()).isEqualTo(isVoided ? 0 : 1);
  }

  @Test
  void confirmsRunWhoseClaimWasRemoved() {
    long version = putJob(createJob(FEE));
    payFeeInvoice("manual", FEE);
    createFeeInvoice("setup-" + runTime, 0);

    restoreVersion(version);

    assertRunNeedsConfirmation();
  }

  @Test
  void confirmsEachRunUpToLastRemovedClaim() {
    Instant firstTime = day.plus(5, DAYS);
    long version = putJob(createJob(FEE).setCron("0 0 * * *").setTimezone("UTC"));
    payFeeInvoice("manual", 2 * FEE);
    createFeeInvoice("setup-" + firstTime, 0);
    createFeeInvoice("setup-" + runTime, 0);
    restoreVersion(version);
    assertRunNeedsConfirmation();

    createFeeInvoice("setup-" + firstTime + "_", 0);
    saveCommand(ORG, Jobs.RETRY, jobId);
    waitUntil(() -> readJob().getRunCount() > 0);
    waitUntil(() -> readJob().getFailureCount() > 0 || readJob().getRunCount() > 1);

    assertThat(readJob().getRunCount()).isOne();
  }

  @Test
  void confirmsRunOfUsageJobWhoseClaimWasRemoved() {
    saveEvent("e1", FEE, day);
    long version = putJob(createJob(0).setInvoice(createInvoiceRequest("", Instant.EPOCH)));
    payFeeInvoice("manual", FEE);
    createFeeInvoice("setup-" + runTime, 0);

    restoreVersion(version);

    assertRunNeedsConfirmation();
  }

  @Test
  void confirmsRunWhoseEarlierReplacementNamesAnotherRun() {
    putJob(createJob(FEE));
    long version = createFeeInvoice("other-" + day, FEE);
    saveCommand(ORG, Jobs.CANCEL, jobId);

    restoreVersion(version);

    assertRunNeedsConfirmation();
  }

  @Test
  void confirmsRunWhoseReplacementIsPendingJobOfTarget() {
    putJob(createJob(FEE));
    long version = putJob(createJob(FEE).setId("replacement"));
    saveCommand(ORG, Jobs.CANCEL, jobId);

    restoreVersion(version);

    assertRunNeedsConfirmation();
  }

  @Test
  void keepsRecordThatLaterRestoreHasReplaced() {
    long version = putJob(createJob(FEE));
    cluster.advanceClock(Duration.ofSeconds(1));
    saveCommand(ORG, Jobs.CANCEL, jobId);
    payFeeInvoice("manual", FEE);
    long restoredVersion = restoreVersion(version);
    assertRunNeedsConfirmation();
    createFeeInvoice("setup-" + runTime + "_", 0);
    saveCommand(ORG, Jobs.RETRY, jobId);
    waitUntil(() -> readJob().getRunCount() == 1);
    long completedVersion = runQuery(Jobs.GET, jobId).version();
    putJob(createJob(FEE).setRunAtMillis(runTime.plus(30, DAYS).toEpochMilli()));
    restoreVersion(completedVersion);

    restoreVersion(restoredVersion);

    assertRunNeedsConfirmation();
  }

  /** An edit has merged the runs of two days into the first or the second. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void confirmsRunThatUndoneEditHasMerged(int dayCount) {
    Instant mergedTime = day.plus(4 + dayCount, DAYS);
    long version = putJob(createJob(FEE).setCron("0 0 * * *").setTimezone("UTC"));
    putJob(createJob(2 * FEE).setRunAtMillis(mergedTime.toEpochMilli()));
    cluster.advanceClock(Duration.ofDays(2));
    waitUntil(() -> readJob().getRunCount() == 1);
    saveCommand(ORG, Invoices.PAY, "setup-" + mergedTime);

    restoreVersion(version);
    saveCommand(ORG, Organizations.RESUME, Empty.INSTANCE);
    waitUntil(() -> readJob().getFailureCount() > 0 || readJob().getRunCount() == 2);

    assertThat(readJob().getLastError()).contains("confirmation_required");
    assertThat(readJob().getRunCount()).isEqualTo(2 - dayCount);
  }

  @Test
  void confirmsRunOfRemovedJobThatIsCreatedAgain() {
    long version = saveEvent("e1", 1, day);
    putJob(createJob(FEE));
    saveCommand(ORG, Jobs.CANCEL, jobId);
    payFeeInvoice("manual", FEE);

    restoreVersion(version);
    putJob(createJob(FEE));

    assertRunNeedsConfirmation();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmsRunAfterUndoneWriteWithSameUpdateTime(boolean cancels) {
    long version = putJob(createJob(FEE));
    long updateMillis = readJob().getUpdatedAtMillis();
    if (cancels) {
      saveCommand(ORG, LAGGING_CANCEL, jobId);
    } else {
      saveCommand(ORG, LAGGING_PUT, createJob(0).build());
    }
    assertThat(readJob().getUpdatedAtMillis()).isEqualTo(updateMillis);
    payFeeInvoice("manual", FEE);

    restoreVersion(version);

    assertRunNeedsConfirmation();
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 230})
  void namesValidConfirmationForLongJobId(int idLength) {
    jobId = "j".repeat(idLength);
    long version = putJob(createJob(FEE).setRunAtMillis(runTime.toEpochMilli() + 1));
    cluster.advanceClock(Duration.ofSeconds(1));
    saveCommand(ORG, Jobs.CANCEL, jobId);
    payFeeInvoice("manual", FEE);
    restoreVersion(version);
    String invoiceId = runJob().getLastError().split("\"", -1)[1];

    createFeeInvoice(invoiceId, 0);
    saveCommand(ORG, Jobs.RETRY, jobId);

    waitUntil(() -> readJob().getRunCount() == 1);
    assertThat(getInvoice(invoiceId).getTotal()).isZero();
  }

  private static InvoiceRequest.Builder createFeeRequest(long amount) {
    return InvoiceRequest.newBuilder()
        .setCurrency("USD")
        .addLines(InvoiceLine.newBuilder().setAmount(amount));
  }

  private JobDefinition.Builder createJob(long amount) {
    return JobDefinition.newBuilder()
        .setId(jobId)
        .setRunAtMillis(runTime.toEpochMilli())
        .setInvoice(createFeeRequest(amount));
  }

  private long putJob(JobDefinition.Builder job) {
    cluster.advanceClock(Duration.ofSeconds(1));
    return saveCommand(ORG, Jobs.PUT, job.build());
  }

  private Job readJob() {
    return runQuery(Jobs.GET, jobId).requireValue();
  }

  private long createFeeInvoice(String id, long amount) {
    return saveCommand(ORG, Invoices.CREATE, createFeeRequest(amount).setId(id).build());
  }

  private void payFeeInvoice(String id, long amount) {
    createFeeInvoice(id, amount);
    saveCommand(ORG, Invoices.PAY, id);
  }

  /** Returns the job once its run has succeeded or failed. */
  private Job runJob() {
    saveCommand(ORG, Organizations.RESUME, Empty.INSTANCE);
    cluster.advanceClock(Duration.ofDays(3));
    waitUntil(() -> readJob().getFailureCount() + readJob().getRunCount() > 0);
    return readJob();
  }

  private void assertRunNeedsConfirmation() {
    assertThat(runJob().getLastError()).contains("confirmation_required");
  }
}
