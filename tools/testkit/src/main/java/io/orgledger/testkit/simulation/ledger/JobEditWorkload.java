package io.orgledger.testkit.simulation.ledger;

import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.ledger.Organizations;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.EventAction;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.testkit.history.RunNames;
import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.Kind;
import io.orgledger.testkit.load.KeySpace;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * One key with an event job and an invoice job that bills it. A sequential client pauses and
 * resumes the key, and replaces or cancels and recreates the invoice job.
 */
final class JobEditWorkload {
  /** Above the ids of the other workloads. */
  private static final long FIRST_ID = 2L << 40;

  private static final int MAX_QUANTITY = 600;
  private static final List<String> MINUTE_FIELDS = List.of("*/%d", "0/%d", "0-59/%d");
  private static final List<String> ZONES = List.of("UTC", "Etc/UTC", "Asia/Kolkata", "-08:00");

  private final SimulatedWorld world;
  private final Sampler sampler;
  private final RunNames names;
  private final RecordingClient client;
  private final int keyIndex;
  private long nextId = FIRST_ID;
  private long lastAnsweredId;
  private long lastFee;
  private boolean paused;
  private boolean stopped;

  JobEditWorkload(
      SimulatedWorld world, Sampler sampler, RunNames names, RecordingClient client, int keyIndex) {
    this.world = world;
    this.sampler = sampler;
    this.names = names;
    this.client = client;
    this.keyIndex = keyIndex;
  }

  /** Both jobs are created in a pause, so that neither has run before the other exists. */
  void start() {
    sendPause(true, () -> sendEventJob(() -> sendEdit(this::sendRandomStep)));
  }

  void stop() {
    stopped = true;
  }

  /** Adds the write that lets the jobs catch up. The client sends it after the unanswered one. */
  void sendFinalResume() {
    sendPause(false, () -> {});
  }

  private void sendRandomStep() {
    int choice = sampler.random().nextInt(4);
    if (choice == 0) {
      sendPause(!paused, this::sendRandomStep);
    } else if (choice == 1 && paused) {
      // Only in a pause, since the event job would otherwise overtake the resumed runs.
      sendWrite(
          Attempt.newBuilder().setKind(Kind.JOB_CANCEL),
          Jobs.CANCEL,
          names.getJobId(),
          JobEditWorkload::recordEdit,
          () -> sendEdit(this::sendRandomStep));
    } else {
      sendEdit(this::sendRandomStep);
    }
  }

  private void sendPause(boolean pauses, Runnable nextStep) {
    paused = pauses;
    sendWrite(
        Attempt.newBuilder().setKind(Kind.PAUSE),
        pauses ? Organizations.PAUSE : Organizations.RESUME,
        Empty.INSTANCE,
        (none, attempt) -> {},
        nextStep);
  }

  private void sendEventJob(Runnable nextStep) {
    int quantity = sampler.random().nextInt(1, MAX_QUANTITY);
    JobDefinition job =
        JobDefinition.newBuilder()
            .setId(names.getEventJobId())
            .setCron("* * * * *")
            .setTimezone("UTC")
            .setEvent(
                EventAction.newBuilder()
                    .setMeter(names.getJobMeter())
                    .setQuantity(Integer.toString(quantity)))
            .build();
    sendWrite(
        Attempt.newBuilder().setKind(Kind.EVENT_JOB).setAmount(quantity),
        Jobs.PUT,
        job,
        (saved, attempt) -> attempt.setResult(saved.getNextRunAtMillis()),
        nextStep);
  }

  private void sendEdit(Runnable nextStep) {
    String minutes =
        sampler.sampleElement(MINUTE_FIELDS).formatted(RunNames.EDITED_JOB_PERIOD_MINUTES);
    JobDefinition job =
        JobDefinition.newBuilder()
            .setId(names.getJobId())
            .setCron(minutes + " * * * *")
            .setTimezone(sampler.sampleElement(ZONES))
            .setInvoice(
                InvoiceRequest.newBuilder()
                    .setCurrency("USD")
                    .addLines(InvoiceLine.newBuilder().setAmount(++lastFee))
                    .setUsageBeforeMillis(0)
                    .addUnitPrices(
                        UnitPrice.newBuilder().setMeter(names.getJobMeter()).setPrice("1")))
            .build();
    sendWrite(
        Attempt.newBuilder().setKind(Kind.JOB_EDIT).setAmount(lastFee),
        Jobs.PUT,
        job,
        JobEditWorkload::recordEdit,
        nextStep);
  }

  private static void recordEdit(Job job, Attempt.Builder attempt) {
    attempt.setEditMillis(job.getUpdatedAtMillis()).setLastRunMillis(job.getLastRunAtMillis());
  }

  /** Runs {@code nextStep} a while after the first answer. */
  private <I, R> void sendWrite(
      Attempt.Builder template,
      Command<I, R> command,
      I input,
      BiConsumer<R, Attempt.Builder> resultRecorder,
      Runnable nextStep) {
    long id = nextId++;
    client.sendWrite(
        template.setKeyIndex(keyIndex).setId(id).build(),
        Write.of(KeySpace.getKey(keyIndex), RequestId.of("id-" + id), command, input),
        (result, attempt) -> {
          resultRecorder.accept(result, attempt);
          if (id > lastAnsweredId) {
            lastAnsweredId = id;
            scheduleStep(nextStep);
          }
        });
  }

  private void scheduleStep(Runnable step) {
    world.schedule(
        sampler.sampleMillis(10, 3_000).toNanos(),
        () -> {
          if (!stopped) {
            step.run();
          }
        });
  }
}
