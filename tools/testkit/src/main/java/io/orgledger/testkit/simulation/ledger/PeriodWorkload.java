package io.orgledger.testkit.simulation.ledger;

import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Outbox.RetryPolicy;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.ledger.Organizations;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.CollectionResult;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.Settlement;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.testkit.audit.Violation;
import io.orgledger.testkit.history.RunNames;
import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.Kind;
import io.orgledger.testkit.load.KeySpace;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * An operator's work on one key: invoices whose periods end at any time, voids and reissues, and
 * settlements that compete with the provider's answers. It has a meter of its own, which no job
 * bills, so that the checker knows the version of every write that affects it.
 */
final class PeriodWorkload {
  private static final int KEY_INDEX = 0;
  private static final String KEY = KeySpace.getKey(KEY_INDEX);

  /** Above the ids of the other workloads. */
  private static final long FIRST_ID = 1L << 40;

  private static final int MAX_QUANTITY = 600;

  /** Events and period ends are on a grid, so that they often coincide. */
  private static final long TIME_STEP_MILLIS = 50_000;

  /** Keeps every total positive, so that each invoice can be collected. */
  private static final long FEE = 1_000_000;

  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(30);

  private final SimulatedWorld world;
  private final Sampler sampler;
  private final RunNames names;
  private final RecordingClient client;
  private final SimulatedReceiver receiver;
  private final Duration meanGap;
  private final int timeStepCount;
  private final List<String> collectedInvoiceIds = new ArrayList<>();
  private long nextId = FIRST_ID;
  private boolean stopped;

  PeriodWorkload(
      SimulatedWorld world,
      Sampler sampler,
      RunNames names,
      RecordingClient client,
      SimulatedReceiver receiver) {
    this.world = world;
    this.sampler = sampler;
    this.names = names;
    this.client = client;
    this.receiver = receiver;
    meanGap = sampler.sampleMillis(100, 800);
    timeStepCount = sampler.sampleMagnitude(20, 4_000);
  }

  void start() {
    world.schedule(
        sampler.sampleGapNanos(meanGap),
        () -> {
          if (!stopped) {
            if (sampler.sampleBoolean(0.75)) {
              sendEvent();
            } else {
              startInvoice();
            }
            start();
          }
        });
  }

  void stop() {
    stopped = true;
  }

  /**
   * Declines a collection whose attempt has timed out, and then lets the provider answer. It runs
   * on the recovered cluster, where no crash can excuse a lost answer.
   */
  void settleBeforeLateAnswer() {
    String id = names.getPeriodInvoiceId(nextId++);
    receiver.holdAnswers(id);
    sendInvoice(id, sampleTime(), /* collects= */ true);
    client.resolveWrites();
    Violation.check(
        world.runUntil(receiver::hasHeldAnswer, STEP_TIMEOUT),
        "ledger: invoice %s is not collected",
        id);
    sendDecline(id);
    // The pause keeps a further attempt from starting.
    sendWrite(createTemplate(Kind.PAUSE), Organizations.PAUSE, Empty.INSTANCE);
    client.resolveWrites();
    world.advanceWallClocks(RetryPolicy.DEFAULT.attemptTimeout());
    sendDecline(id);
    if (sampler.sampleBoolean(0.3)) {
      sendCollect(id);
    } else if (sampler.sampleBoolean(0.3)) {
      client.resolveWrites();
      sendWrite(createTemplate(Kind.VOID).setInvoiceId(id), Invoices.VOID_CONFIRMED, id);
    }
    client.resolveWrites();
    receiver.releaseAnswers();
    world.runFor(STEP_TIMEOUT.dividedBy(2));
    sendWrite(createTemplate(Kind.PAUSE), Organizations.RESUME, Empty.INSTANCE);
  }

  /** Collects the invoices that are open again, which resolves each id whose answer was lost. */
  void collectOpenInvoices() {
    for (String id : collectedInvoiceIds) {
      sendWrite(createTemplate(Kind.COLLECT).setInvoiceId(id), Invoices.COLLECT_CONFIRMED, id);
    }
  }

  private void sendEvent() {
    int quantity = sampler.random().nextInt(-MAX_QUANTITY / 10, MAX_QUANTITY);
    long millis = sampleTime();
    Attempt template =
        createTemplate(Kind.PERIOD_EVENT).setAmount(quantity).setTimeMillis(millis).build();
    UsageEvent event =
        UsageEvent.of(names.getPeriodMeter(), quantity, Instant.ofEpochMilli(millis));
    client.sendWrite(
        template, Usage.newWrite(KEY, "id-" + template.getId(), event), (none, attempt) -> {});
  }

  /** The steps do not wait for each other, so some find the invoice in another status. */
  private void startInvoice() {
    String id = names.getPeriodInvoiceId(nextId++);
    long beforeMillis = sampleTime();
    boolean collects = sampler.sampleBoolean(0.5);
    sendInvoice(id, beforeMillis, collects);
    if (collects) {
      collectedInvoiceIds.add(id);
      scheduleStep(50, 3_000, () -> sendDecline(id));
      scheduleStep(1_000, 6_000, () -> sendCollect(id));
    }
    if (sampler.sampleBoolean(0.6)) {
      scheduleStep(300, 4_000, () -> voidAndReissue(id, beforeMillis));
    }
  }

  private void voidAndReissue(String id, long beforeMillis) {
    boolean writesOff = sampler.sampleBoolean(0.2);
    sendWrite(
        createTemplate(writesOff ? Kind.WRITE_OFF : Kind.VOID).setInvoiceId(id),
        writesOff ? Invoices.WRITE_OFF : Invoices.VOID,
        id);
    scheduleStep(
        100, 2_000, () -> sendInvoice(names.getPeriodInvoiceId(nextId++), beforeMillis, false));
  }

  private void scheduleStep(int minMillis, int maxMillis, Runnable step) {
    world.schedule(
        sampler.sampleMillis(minMillis, maxMillis).toNanos(),
        () -> {
          if (!stopped) {
            step.run();
          }
        });
  }

  private void sendInvoice(String id, long beforeMillis, boolean collects) {
    InvoiceRequest request =
        InvoiceRequest.newBuilder()
            .setId(id)
            .setCurrency("USD")
            .addLines(InvoiceLine.newBuilder().setAmount(FEE))
            .setUsageBeforeMillis(beforeMillis)
            .addUnitPrices(UnitPrice.newBuilder().setMeter(names.getPeriodMeter()).setPrice("1"))
            .setCollect(collects)
            .build();
    sendWrite(
        createTemplate(Kind.PERIOD_INVOICE).setInvoiceId(id).setTimeMillis(beforeMillis),
        Invoices.CREATE,
        request,
        (invoice, attempt) ->
            attempt
                .setResult(invoice.getTotal() - FEE)
                .setHasDeferredUsage(invoice.getDeferredUsageCount() > 0));
  }

  private void sendCollect(String id) {
    sendWrite(createTemplate(Kind.COLLECT).setInvoiceId(id), Invoices.COLLECT, id);
  }

  private void sendDecline(String id) {
    long sentNanos = world.getNanos();
    sendWrite(
        createTemplate(Kind.DECLINE).setInvoiceId(id),
        Invoices.SETTLE,
        Settlement.newBuilder()
            .setInvoiceId(id)
            .setResult(CollectionResult.COLLECTION_RESULT_DECLINED)
            .build(),
        (invoice, attempt) ->
            attempt
                .setWebhookId(invoice.getCollectionId())
                .setOverlapsAttempt(
                    receiver.isInFlightSince(invoice.getCollectionId(), sentNanos)));
  }

  /** Returns a time before the run. */
  private long sampleTime() {
    return SimulatedWorld.START_WALL_MILLIS
        - TIME_STEP_MILLIS * sampler.random().nextInt(timeStepCount);
  }

  private Attempt.Builder createTemplate(Kind kind) {
    return Attempt.newBuilder().setKind(kind).setKeyIndex(KEY_INDEX).setId(nextId++);
  }

  private <I> void sendWrite(Attempt.Builder template, Command<I, ?> command, I input) {
    sendWrite(template, command, input, (result, attempt) -> {});
  }

  private <I, R> void sendWrite(
      Attempt.Builder template,
      Command<I, R> command,
      I input,
      BiConsumer<R, Attempt.Builder> resultRecorder) {
    client.sendWrite(
        template.build(),
        Write.of(KEY, RequestId.of("id-" + template.getId()), command, input),
        resultRecorder);
  }
}
