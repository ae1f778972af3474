package io.orgledger.testkit.check;

import io.orgledger.testkit.history.HistoryReader;
import io.orgledger.testkit.history.HistoryWriter;
import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.FinalInvoice;
import io.orgledger.testkit.history.proto.FinalJob;
import io.orgledger.testkit.history.proto.FinalState;
import io.orgledger.testkit.history.proto.Header;
import io.orgledger.testkit.history.proto.HistoryRecord;
import io.orgledger.testkit.history.proto.Kind;
import io.orgledger.testkit.history.proto.Outcome;
import io.orgledger.testkit.history.proto.StablePeriod;
import io.orgledger.testkit.history.proto.WebhookDelivery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A correct history for tests to damage. Key 0 has usage, transactions and two invoices; keys 1 and
 * 2 each have a job. Each attempt starts after the previous one has ended.
 */
final class SampleHistory {
  static final long STABLE_MICROS = 1_000_000;
  static final long SETTLED_MICROS = 2_000_000;

  private final List<Attempt.Builder> attempts = new ArrayList<>();
  final List<WebhookDelivery.Builder> deliveries = new ArrayList<>();
  final List<String> processFailures = new ArrayList<>();
  final Header.Builder header =
      Header.newBuilder().setMeter("m").setKeyCount(1).setPartitionCount(1);

  final Attempt.Builder firstEvent = addAnswer(Kind.EVENT, Outcome.SAVED, 1, 1).setAmount(1);
  final Attempt.Builder unknownEvent = addAnswer(Kind.EVENT, Outcome.UNKNOWN, 0, 0).setAmount(10);
  final Attempt.Builder retry =
      addAnswer(Kind.EVENT, Outcome.DUPLICATE, 2, 2).setAmount(10).setId(unknownEvent.getId());
  final Attempt.Builder refusedEvent =
      addAnswer(Kind.EVENT, Outcome.UNAVAILABLE, 0, 0).setAmount(100);
  final Attempt.Builder ownerRead = addAnswer(Kind.OWNER_READ, Outcome.READ, 2, 2).setResult(11);
  final Attempt.Builder storeRead = addAnswer(Kind.STORE_READ, Outcome.READ, 2, 2).setResult(11);
  final Attempt.Builder firstInvoice =
      addAnswer(Kind.INVOICE, Outcome.SAVED, 2, 3)
          .setInvoiceId("m-0")
          .setInvoiceNumber(1)
          .setResult(11);
  final Attempt.Builder overlappingInvoice =
      addAnswer(Kind.INVOICE, Outcome.REJECTED, 2, 4)
          .setInvoiceId("m-0")
          .setErrorCode("already_exists");
  final Attempt.Builder credit =
      addAnswer(Kind.TRANSACTION, Outcome.SAVED, 2, 5).setAmount(700).setResult(700);
  final Attempt.Builder excessCredit =
      addAnswer(Kind.TRANSACTION, Outcome.REJECTED, 2, 6)
          .setAmount(400)
          .setErrorCode("condition_failed");
  final Attempt.Builder secondInvoice =
      addAnswer(Kind.INVOICE, Outcome.SAVED, 2, 7).setInvoiceId("m-1").setInvoiceNumber(2);
  final Attempt.Builder lastEvent =
      addAnswer(Kind.EVENT, Outcome.SAVED, 3, 8).setAmount(1_000).setStartMicros(STABLE_MICROS);
  final Attempt.Builder eventJob =
      addAnswer(Kind.JOB, Outcome.SAVED, 1, 1).setKeyIndex(1).setAmount(5);
  final Attempt.Builder webhookJob = addAnswer(Kind.JOB, Outcome.SAVED, 1, 1).setKeyIndex(2);

  final FinalState.Builder state =
      FinalState.newBuilder()
          .setRound(3)
          .setVersion(8)
          .setTotal(1_011)
          .setUnbilled(1_000)
          .setBalance(700)
          .addInvoices(
              FinalInvoice.newBuilder()
                  .setId("m-0")
                  .setNumber(1)
                  .setBilledQuantity(11)
                  .setTotal(11)
                  .setIsCollected(true)
                  .setIsPaid(true))
          .addInvoices(FinalInvoice.newBuilder().setId("m-1").setNumber(2));
  final FinalState.Builder eventJobState = createJobState(1).setJobMeterTotal(5);
  final FinalState.Builder webhookJobState = createJobState(2);

  SampleHistory() {

    webhookJobState.getJobBuilder().setSendsWebhook(true);
    addCharge("first");
    addCharge("first");
    deliveries.add(
        WebhookDelivery.newBuilder().setKeyIndex(2).setSubjectId("m-job").setWebhookId("run"));
  }

  /** Adds an attempt on key 0, with a new id. */
  Attempt.Builder addAnswer(Kind kind, Outcome outcome, long round, long version) {
    Attempt.Builder attempt =
        Attempt.newBuilder()
            .setKind(kind)
            .setId(attempts.size())
            .setStartMicros(attempts.size() * 10L)
            .setDurationMicros(5)
            .setOutcome(outcome)
            .setRound(round)
            .setVersion(version);
    attempts.add(attempt);
    return attempt;
  }

  WebhookDelivery.Builder addCharge(String webhookId) {
    WebhookDelivery.Builder delivery =
        WebhookDelivery.newBuilder()
            .setWebhookId(webhookId)
            .setSubjectId("m-0")
            .setInvoiceNumber(1)
            .setInvoiceTotal(11)
            .setIsCharged(true);
    deliveries.add(delivery);
    return delivery;
  }

  /** Adds {@code quantity} to the final total, as unbilled usage. */
  void addToTotal(long quantity) {
    state.setTotal(state.getTotal() + quantity).setUnbilled(state.getUnbilled() + quantity);
  }

  /** Writes a recorder's file and a provider's file. */
  List<Path> writeFiles(Path directory) throws IOException {
    try (var history = HistoryWriter.createFile(directory.resolve("recorder.history"))) {
      history.writeRecord(HistoryRecord.newBuilder().setHeader(header));
      attempts.forEach(history::writeAttempt);
      history.writeRecord(
          HistoryRecord.newBuilder()
              .setStablePeriod(
                  StablePeriod.newBuilder()
                      .setStartMicros(STABLE_MICROS)
                      .setEndMicros(SETTLED_MICROS)));
      history.writeRecord(HistoryRecord.newBuilder().setSettledMicros(SETTLED_MICROS));
      processFailures.forEach(
          text -> history.writeRecord(HistoryRecord.newBuilder().setProcessFailure(text)));
      for (FinalState.Builder finalState : List.of(state, eventJobState, webhookJobState)) {
        history.writeRecord(HistoryRecord.newBuilder().setFinalState(finalState));
      }
    }
    try (var history = HistoryWriter.createFile(directory.resolve("provider.history"))) {
      deliveries.forEach(item -> history.writeRecord(HistoryRecord.newBuilder().setWebhook(item)));
    }
    return HistoryReader.findFiles(List.of(directory));
  }

  private static FinalState.Builder createJobState(int keyIndex) {
    return FinalState.newBuilder()
        .setKeyIndex(keyIndex)
        .setRound(1)
        .setVersion(2)
        .setJob(FinalJob.newBuilder().setRunCount(1));
  }
}
