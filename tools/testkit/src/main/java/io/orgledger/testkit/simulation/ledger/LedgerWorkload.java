package io.orgledger.testkit.simulation.ledger;

import io.orgledger.api.Command;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.Addition;
import io.orgledger.ledger.proto.EntryOperation;
import io.orgledger.ledger.proto.EventAction;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.TransactionRequest;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.testkit.history.RunNames;
import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.Kind;
import io.orgledger.testkit.load.KeySpace;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;

/** Open-loop usage, billing runs, transactions and jobs. */
final class LedgerWorkload {
  private static final int MAX_JOB_DELAY_MILLIS = 60_000;
  private static final int MAX_IDLE_KEY_COUNT = 6;
  private static final int MAX_AMOUNT = 600;
  private static final int MAX_EVENT_AGE_MILLIS = 48 * 3_600_000;

  /** After every event, so that an invoice bills all that precede it in its key's history. */
  private static final long PERIOD_END_MILLIS = SimulatedWorld.START_WALL_MILLIS;

  private static final String CRON = "* * * * *";

  private final SimulatedWorld world;
  private final Sampler sampler;
  private final RunNames names;
  private final RecordingClient client;
  private final int busyKeyCount;
  private final Duration meanGap;
  private final Set<Integer> keysWithJob = new HashSet<>();
  private int idleKeyCount;
  private long nextId = 1;
  private boolean stopped;

  LedgerWorkload(SimulatedWorld world, Sampler sampler, RunNames names, RecordingClient client) {
    this.world = world;
    this.sampler = sampler;
    this.names = names;
    this.client = client;
    busyKeyCount = sampler.sampleMagnitude(1, 5);
    meanGap = sampler.sampleMillis(30, 250);
  }

  int getBusyKeyCount() {
    return busyKeyCount;
  }

  /** Includes the idle keys, which follow the busy ones and get at most the request for a job. */
  int getKeyCount() {
    return busyKeyCount + MAX_IDLE_KEY_COUNT;
  }

  void start() {
    // Bursts put several requests for one key into one commit.
    world.schedule(
        sampler.sampleBoolean(0.2) ? 0 : sampler.sampleGapNanos(meanGap),
        () -> {
          if (!stopped) {
            sendOperation(sampler.random().nextInt(busyKeyCount));
            start();
          }
        });
  }

  void stop() {
    stopped = true;
  }

  /** Bills what is left on each busy key. */
  void sendClosingInvoices() {
    for (int keyIndex = 0; keyIndex < busyKeyCount; keyIndex++) {
      sendInvoice(keyIndex, createInvoiceRequest());
    }
  }

  private void sendOperation(int keyIndex) {
    switch (sampler.random().nextInt(20)) {
      case 0, 1 -> startBillingRuns(keyIndex);
      case 2, 3, 4, 5 -> sendTransaction(keyIndex);
      case 6 -> sendJob(keyIndex);
      case 7 -> sendIdleKeyJob();
      case 8 -> client.sendOwnerRead(keyIndex);
      case 9 -> client.sendStoreRead(keyIndex);
      // A run is shorter than the period of a cron job or the timeout of a webhook.
      case 10 -> world.advanceWallClocks(sampler.sampleMillis(1_000, 150_000));
      default -> sendEvent(keyIndex);
    }
  }

  /** Events are late by up to two days, and some are corrections. */
  private void sendEvent(int keyIndex) {
    int quantity = sampler.random().nextInt(-MAX_AMOUNT / 10, MAX_AMOUNT);
    Instant timestamp =
        Instant.ofEpochMilli(PERIOD_END_MILLIS)
            .minus(sampler.sampleMillis(1_000, MAX_EVENT_AGE_MILLIS));
    Attempt template = createTemplate(Kind.EVENT, keyIndex).setAmount(quantity).build();
    client.sendWrite(
        template,
        Usage.newWrite(
            KeySpace.getKey(keyIndex),
            "id-" + template.getId(),
            UsageEvent.of(names.meter(), quantity, timestamp)),
        (none, attempt) -> {});
  }

  /** Overlapping billing runs send one invoice, each with its own idempotency key. */
  private void startBillingRuns(int keyIndex) {
    InvoiceRequest request = createInvoiceRequest();
    for (int count = sampler.random().nextInt(1, 4); count > 0; count--) {
      world.schedule(
          sampler.sampleMillis(1, 1_000).toNanos(), () -> sendInvoice(keyIndex, request));
    }
  }

  private InvoiceRequest createInvoiceRequest() {
    return InvoiceRequest.newBuilder()
        .setId(names.getInvoiceId(nextId++))
        .setCurrency("USD")
        .setUsageBeforeMillis(PERIOD_END_MILLIS)
        .addUnitPrices(UnitPrice.newBuilder().setMeter(names.meter()).setPrice("1"))
        .setCollect(sampler.sampleBoolean(0.5))
        .build();
  }

  private void sendInvoice(int keyIndex, InvoiceRequest request) {
    Attempt template = createTemplate(Kind.INVOICE, keyIndex).setInvoiceId(request.getId()).build();
    client.sendWrite(
        template,
        createWrite(template, Invoices.CREATE, request),
        (invoice, attempt) ->
            attempt
                .setInvoiceNumber(invoice.getNumber())
                .setResult(
                    invoice.getLinesList().stream()
                        .map(InvoiceLine::getQuantity)
                        .mapToLong(Long::parseLong)
                        .sum()));
  }

  private void sendTransaction(int keyIndex) {
    int amount = sampler.random().nextInt(-MAX_AMOUNT, MAX_AMOUNT);
    Addition.Builder addition =
        Addition.newBuilder()
            .setAmount(Integer.toString(amount))
            .setMin("0")
            .setMax(Long.toString(RunNames.CREDIT_LIMIT));
    TransactionRequest request =
        TransactionRequest.newBuilder()
            .addOperations(
                EntryOperation.newBuilder().setName(names.getBalanceName()).setAdd(addition))
            .build();
    Attempt template = createTemplate(Kind.TRANSACTION, keyIndex).setAmount(amount).build();
    client.sendWrite(
        template,
        createWrite(template, Transactions.APPLY, request),
        (result, attempt) -> attempt.setResult(Long.parseLong(result.getSums(0))));
  }

  private void sendIdleKeyJob() {
    if (idleKeyCount < MAX_IDLE_KEY_COUNT) {
      sendJob(busyKeyCount + idleKeyCount++);
    }
  }

  private void sendJob(int keyIndex) {
    if (!keysWithJob.add(keyIndex)) {
      return;
    }
    JobDefinition.Builder job = JobDefinition.newBuilder().setId(names.getJobId());
    if (sampler.sampleBoolean(0.5)) {
      job.setCron(CRON).setTimezone("UTC");
    } else {
      job.setRunAtMillis(
          world.getWallMillis() + sampler.sampleMagnitude(100, MAX_JOB_DELAY_MILLIS));
    }
    Attempt.Builder template = createTemplate(Kind.JOB, keyIndex);
    switch (sampler.random().nextInt(3)) {
      case 0 -> job.setWebhookPayloadJson("{}");
      // Each run bills usage in competition with the billing runs.
      case 1 -> job.setInvoice(createInvoiceRequest());
      default -> {
        template.setAmount(sampler.random().nextInt(1, MAX_AMOUNT));
        job.setEvent(
            EventAction.newBuilder()
                .setMeter(names.getJobMeter())
                .setQuantity(Long.toString(template.getAmount())));
      }
    }
    client.sendWrite(
        template.build(),
        createWrite(template.build(), Jobs.PUT, job.build()),
        (saved, attempt) -> attempt.setResult(saved.getNextRunAtMillis()));
  }

  private Attempt.Builder createTemplate(Kind kind, int keyIndex) {
    return Attempt.newBuilder().setKind(kind).setKeyIndex(keyIndex).setId(nextId++);
  }

  private static <I, R> Write<R> createWrite(Attempt template, Command<I, R> command, I input) {
    return Write.of(
        KeySpace.getKey(template.getKeyIndex()),
        RequestId.of("id-" + template.getId()),
        command,
        input);
  }
}
