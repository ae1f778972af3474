package io.orgledger.testkit.bench;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.orgledger.api.Empty;
import io.orgledger.api.QueryResult;
import io.orgledger.api.RequestId;
import io.orgledger.api.StoreReader;
import io.orgledger.client.OrgledgerClient;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.testkit.load.Answer;
import io.orgledger.testkit.load.AttemptListener;
import io.orgledger.testkit.load.EpochClock;
import io.orgledger.testkit.load.Event;
import io.orgledger.testkit.load.KeySpace;
import io.orgledger.testkit.load.LoadSettings;
import io.orgledger.testkit.load.MeasuredPeriod;
import io.orgledger.testkit.load.Operation;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/**
 * A one-time invoice job on every key. Its lateness is the creation time of the stored invoice
 * minus the due time, so an execution that a crash has lost does not count. With {@link
 * #enableUsage}, the invoices bill all meters, and are verified against the load's events.
 */
public final class JobLoad implements LoadRun.WarmUpTask, AttemptListener {
  private static final int WRITE_CONCURRENCY = 1_024;
  private static final int READ_CONCURRENCY = 256;
  private static final int SIGNIFICANT_DIGITS = 3;
  private static final InvoiceRequest INVOICE =
      InvoiceRequest.newBuilder()
          .setCurrency("USD")
          .addLines(InvoiceLine.newBuilder().setDescription("Plan").setAmount(4_900))
          .build();

  private final Deployment deployment;
  private final KeySpace keys;
  private final Duration delay;
  private final Duration window;
  private final Consumer<String> progress;
  private final String jobId = LoadSettings.createMeterName();
  private final long[] schedulingRounds;
  private final Map<String, InvoiceVerifier> verifiersByKey = new ConcurrentHashMap<>();
  private InvoiceRequest invoice = INVOICE;
  private long firstDueMillis;

  /**
   * The lateness in microseconds.
   *
   * @param movedKeys the jobs of keys whose round changed after the job was scheduled
   * @param missingCount the jobs that have created no invoice
   * @param wrongInvoices describes each invoice with a wrong quantity
   */
  public record Lateness(
      Histogram allKeys,
      Histogram movedKeys,
      long missingCount,
      List<String> wrongInvoices,
      long firstDueNanos,
      long lastRunNanos) {}

  /** The jobs are due evenly over {@code window}, from {@code delay} into the measured period. */
  public JobLoad(
      Deployment deployment,
      KeySpace keys,
      Duration delay,
      Duration window,
      Consumer<String> progress) {
    this.deployment = deployment;
    this.keys = keys;
    this.delay = delay;
    this.window = window;
    this.progress = progress;
    schedulingRounds = new long[keys.getPartitionSize()];
  }

  /** Prices the preloaded meters, and reads their usage from the store. Call it before the load. */
  public void enableUsage(int meterCount) throws InterruptedException {
    InvoiceRequest.Builder request = INVOICE.toBuilder().setUsageBeforeMillis(0);
    for (int index = 0; index < meterCount; index++) {
      request.addUnitPrices(
          UnitPrice.newBuilder().setMeter(KeyHistory.METER_PREFIX + index).setPrice("1"));
    }
    invoice = request.build();
    progress.accept("Reading the unbilled usage from the store");
    var settings = KeyTasks.createAccessSettings(READ_CONCURRENCY);
    try (StoreReader reader = StoreReader.open(deployment.getStore().location(), settings)) {
      KeyTasks.runForEachKey(
          keys, READ_CONCURRENCY, progress, offset -> createVerifier(reader, getKey(offset)));
    }
  }

  private CompletableFuture<?> createVerifier(StoreReader reader, String key) {
    return reader
        .query(key, Usage.READ, Empty.INSTANCE)
        .thenAccept(
            result -> {
              Map<String, Long> quantities = new HashMap<>();
              result
                  .requireValue()
                  .meters()
                  .forEach((meter, usage) -> quantities.put(meter, usage.unbilled().longValue()));
              verifiersByKey.put(key, new InvoiceVerifier(quantities));
            });
  }

  @Override
  public void onAttempt(Operation operation, Answer answer, long answerNanos) {
    Event event = operation.event;
    InvoiceVerifier verifier = verifiersByKey.get(KeySpace.getKey(operation.keyIndex));
    if (event != null && verifier != null) {
      verifier.recordAttempt(
          event.id,
          new InvoiceVerifier.SentEvent(
              event.meter,
              event.quantity,
              event.timestamp.toEpochMilli(),
              answer.status().isSuccess() ? NANOSECONDS.toMillis(answerNanos) : Long.MAX_VALUE));
    }
  }

  /** Schedules the jobs. */
  @Override
  public void run(MeasuredPeriod period) throws IOException, InterruptedException {
    firstDueMillis = NANOSECONDS.toMillis(period.getStartNanos()) + delay.toMillis();
    try (OrgledgerClient client = deployment.createClient()) {
      KeyTasks.runForEachKey(
          keys, WRITE_CONCURRENCY, progress, offset -> scheduleJob(client, offset));
    }
    if (EpochClock.getNanos() > period.getStartNanos()) {
      throw new IllegalStateException("scheduling the jobs took longer than --warm-up");
    }
  }

  /** Reads every job's invoice from the store. */
  public Lateness readLateness() throws InterruptedException {
    progress.accept("Reading every job's invoice from the store");
    var allKeys = new Histogram(SIGNIFICANT_DIGITS);
    var movedKeys = new Histogram(SIGNIFICANT_DIGITS);
    // 0 for a job without an invoice.
    long[] runMillis = new long[keys.getPartitionSize()];
    boolean[] hasMoved = new boolean[runMillis.length];
    List<String> wrongInvoices = Collections.synchronizedList(new ArrayList<>());
    var settings = KeyTasks.createAccessSettings(READ_CONCURRENCY);
    try (StoreReader reader = StoreReader.open(deployment.getStore().location(), settings)) {
      KeyTasks.runForEachKey(
          keys,
          READ_CONCURRENCY,
          progress,
          offset ->
              readInvoice(reader, offset)
                  .thenAccept(
                      result -> {
                        if (result.status() != QueryResult.Status.REJECTED) {
                          runMillis[offset] = result.requireValue().getCreatedAtMillis();
                          hasMoved[offset] = result.round() != schedulingRounds[offset];
                          verifyInvoice(getKey(offset), result.requireValue(), wrongInvoices);
                        }
                      }));
    }
    long lastRunMillis = firstDueMillis;
    for (int offset = 0; offset < runMillis.length; offset++) {
      if (runMillis[offset] != 0) {
        long latenessMicros = (runMillis[offset] - getDueMillis(offset)) * 1_000;
        allKeys.recordValue(latenessMicros);
        if (hasMoved[offset]) {
          movedKeys.recordValue(latenessMicros);
        }
        lastRunMillis = Math.max(lastRunMillis, runMillis[offset]);
      }
    }
    return new Lateness(
        allKeys,
        movedKeys,
        runMillis.length - allKeys.getTotalCount(),
        wrongInvoices,
        firstDueMillis * 1_000_000,
        lastRunMillis * 1_000_000);
  }

  private void verifyInvoice(String key, Invoice stored, List<String> wrongInvoices) {
    InvoiceVerifier verifier = verifiersByKey.get(key);
    String mismatch = verifier == null ? null : verifier.findMismatch(stored);
    if (mismatch != null) {
      wrongInvoices.add(key + ": " + mismatch);
    }
  }

  private CompletableFuture<?> scheduleJob(OrgledgerClient client, int offset) {
    JobDefinition job =
        JobDefinition.newBuilder()
            .setId(jobId)
            .setRunAtMillis(getDueMillis(offset))
            .setInvoice(invoice)
            .build();
    return client
        .submit(getKey(offset), RequestId.of(jobId), Jobs.PUT, job)
        .thenAccept(
            result -> {
              result.requireValue();
              schedulingRounds[offset] = result.round();
            });
  }

  private CompletableFuture<QueryResult<Invoice>> readInvoice(StoreReader reader, int offset) {
    String invoiceId = jobId + "-" + Instant.ofEpochMilli(getDueMillis(offset));
    return reader.query(getKey(offset), Invoices.GET, invoiceId);
  }

  private long getDueMillis(int offset) {
    return firstDueMillis + window.toMillis() * offset / keys.getPartitionSize();
  }

  private String getKey(int offset) {
    return KeySpace.getKey(keys.getKeyIndex(offset));
  }
}
