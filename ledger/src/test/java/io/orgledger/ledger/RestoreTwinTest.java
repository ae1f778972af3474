package io.orgledger.ledger;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.HOURS;
import static java.time.temporal.ChronoUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.orgledger.api.Empty;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.Outbox;
import io.orgledger.api.Write;
import io.orgledger.ledger.invoice.InvoicePeriods;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.CollectionAnswer;
import io.orgledger.ledger.proto.CollectionResult;
import io.orgledger.ledger.proto.EventAction;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.ledger.proto.Webhook;
import io.orgledger.ledger.proto.WorkStatus;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.ledger.webhook.WebhookHandler;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Restores organizations after random writes, sends those writes again, and compares each
 * organization with a twin that had no restore. Each seed is one pair; {@code -Drestore.seed} is
 * the first.
 */
@Tag("slow")
class RestoreTwinTest {
  private static final int FIRST_SEED = Integer.getInteger("restore.seed", 1);
  private static final int SEED_COUNT = Integer.getInteger("restore.count", 90);
  private static final long FEE = 1_000_000;
  private static final List<String> METERS = List.of("api", "disk");
  private static final List<String> ZONES = List.of("UTC", "Asia/Kolkata", "America/Sao_Paulo");
  private static final Pattern REQUESTED_ID = Pattern.compile("create the invoice \"(.+?)\"");

  private final ExecutorService executor = Executors.newCachedThreadPool();

  /** By organization and webhook id. */
  private final Map<String, Map<String, Invoice>> collections = new ConcurrentHashMap<>();

  private final InMemoryCluster cluster =
      InMemoryCluster.start(
          Ledger.newApplication(
              new WebhookHandler() {
                @Override
                public CompletionStage<CollectionAnswer> collectInvoice(
                    Outbox.Delivery<Webhook> delivery) {
                  Invoice invoice = delivery.message().getInvoice();
                  getCollections(delivery.key()).put(invoice.getCollectionId(), invoice);
                  return CompletableFuture.completedStage(
                      CollectionAnswer.newBuilder()
                          .setResult(
                              isAccepted(invoice)
                                  ? CollectionResult.COLLECTION_RESULT_PAID
                                  : CollectionResult.COLLECTION_RESULT_DECLINED)
                          .build());
                }

                @Override
                public CompletionStage<Empty> sendJobWebhook(Outbox.Delivery<Webhook> delivery) {
                  throw new AssertionError("no job has a webhook action");
                }
              }),
          1);

  /** The clock is a little later. No job runs within 20 minutes after this. */
  private Instant now = Instant.now().truncatedTo(DAYS).plus(1, DAYS).plus(5, MINUTES);

  @BeforeEach
  void alignClock() {
    cluster.advanceClock(Duration.between(Instant.now(), now));
  }

  @AfterEach
  void closeCluster() {
    executor.shutdown();
    cluster.close();
  }

  private Map<String, Invoice> getCollections(String org) {
    return collections.computeIfAbsent(org, unused -> new ConcurrentHashMap<>());
  }

  private static boolean isAccepted(Invoice invoice) {
    return (invoice.getTotal() + invoice.getCollectionCount()) % 3 != 0;
  }

  private static InvoiceRequest.Builder createRequest(Instant before, int price) {
    InvoiceRequest.Builder request =
        InvoiceRequest.newBuilder().setCurrency("USD").setUsageBeforeMillis(before.toEpochMilli());
    METERS.forEach(
        meter ->
            request.addUnitPrices(
                UnitPrice.newBuilder().setMeter(meter).setPrice(Integer.toString(price))));
    return request;
  }

  private static IntStream streamSeeds() {
    return IntStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT);
  }

  @Test
  void repeatedWritesGiveTheInvoicesOfTheTwin() {
    forEachPair(streamSeeds().mapToObj(CallerBilling::new).toList(), CallerBilling::checkRestores);
  }

  @Test
  void secondRestoreToSameTargetGivesTheInvoicesOfTheTwin() {
    forEachPair(
        streamSeeds().mapToObj(CallerBilling::new).toList(), CallerBilling::checkRepeatedRestore);
  }

  @Test
  void restoredJobsBillNoMoreThanThoseOfTheTwin() {
    List<JobBilling> pairs = streamSeeds().mapToObj(JobBilling::new).toList();
    forEachPair(pairs, JobBilling::createJobs);
    runSteps(pairs, 2, JobBilling::sendRandomWrites);
    forEachPair(pairs, JobBilling::markTarget);
    // Request ids last for 24 hours.
    runSteps(pairs, 5, JobBilling::sendRandomWrites);
    forEachPair(pairs, JobBilling::restoreAndResume);
    forEachPair(pairs, JobBilling::checkDueRuns);
    advanceClock(pairs, Duration.ofHours(24));
    forEachPair(pairs, JobBilling::checkFinalState);
  }

  /** Each pair has a thread, since it mostly waits for commits. */
  private <T> void forEachPair(List<T> pairs, Consumer<T> action) {
    assertAll(
        pairs.stream()
            .map(pair -> CompletableFuture.runAsync(() -> action.accept(pair), executor))
            .toList()
            .stream()
            .map(future -> future::join));
  }

  private void runSteps(List<JobBilling> pairs, int stepCount, Consumer<JobBilling> action) {
    for (int step = 0; step < stepCount; step++) {
      forEachPair(pairs, action);
      advanceClock(pairs, Duration.ofHours(4));
    }
  }

  private void advanceClock(List<JobBilling> pairs, Duration duration) {
    cluster.advanceClock(duration);
    now = now.plus(duration);
    forEachPair(pairs, JobBilling::finishDueRuns);
  }

  private abstract class Billing {
    final SplittableRandom random;
    final TwinOrganizations twins;
    private int eventCount;

    Billing(int seed) {
      random = new SplittableRandom(seed);
      twins = new TwinOrganizations(cluster.getReplica(0), "seed-" + seed);
    }

    <T> T sampleElement(List<T> elements) {
      return elements.get(random.nextInt(elements.size()));
    }

    void sendEvent(String meter, Instant time) {
      String id = "event-" + ++eventCount;
      UsageEvent event = UsageEvent.of(meter, random.nextInt(1, 1000), time);
      twins.writeBoth(event.toString(), org -> Usage.newWrite(org, id, event));
    }

    /** The invoice may have any status, so some of these writes are rejected. */
    void changeInvoice(String id, boolean mayWriteOff) {
      switch (random.nextInt(mayWriteOff ? 7 : 6)) {
        case 0, 1, 2 -> twins.writeBoth("collect " + id, Invoices.COLLECT, id);
        case 3 -> twins.writeBoth("pay " + id, Invoices.PAY, id);
        case 4, 5 -> twins.writeBoth("void " + id, Invoices.VOID, id);
        default -> twins.writeBoth("write off " + id, Invoices.WRITE_OFF, id);
      }
    }

    String describeTrace() {
      return twins.restoredOrg + " after\n" + String.join("\n", twins.trace);
    }
  }

  /** A caller bills consecutive periods at changing prices, and corrects the latest invoice. */
  private final class CallerBilling extends Billing {
    private final Instant startTime = now.truncatedTo(DAYS).minus(30, DAYS);
    private final List<String> invoiceIds = new ArrayList<>();
    private Instant periodEnd = startTime;

    CallerBilling(int seed) {
      super(seed);
    }

    void checkRestores() {
      for (int cycle = 0; cycle < 2; cycle++) {
        billPeriods(random.nextInt(3));
        sendEvent("api", periodEnd.plus(random.nextInt(3000), MINUTES));
        twins.markTarget();
        billPeriods(random.nextInt(1, 5));
        twins.restoreTarget().forEach(twins::submitWrite);
        assertThat(describeState(twins.restoredOrg))
            .as(this::describeTrace)
            .isEqualTo(describeState(twins.twinOrg));
      }
    }

    void checkRepeatedRestore() {
      sendEvent("api", periodEnd.plus(random.nextInt(3000), MINUTES));
      twins.markTarget();
      billPeriods(random.nextInt(2, 5));
      twins.restoreTarget().forEach(twins::submitWrite);
      changeInvoice(sampleElement(invoiceIds), /* mayWriteOff= */ false);

      twins.restoreTarget().forEach(twins::submitWrite);

      assertThat(describeState(twins.restoredOrg))
          .as(this::describeTrace)
          .isEqualTo(describeState(twins.twinOrg));
    }

    private void billPeriods(int periodCount) {
      for (int period = 0; period < periodCount; period++) {
        periodEnd = periodEnd.plus(random.nextInt(1, 40), HOURS);
        METERS.forEach(meter -> sendEvent(meter, periodEnd.minus(random.nextInt(1, 60), MINUTES)));
        // Late events, and those of the next periods.
        for (int count = random.nextInt(6); count > 0; count--) {
          sendEvent(sampleElement(METERS), periodEnd.plus(random.nextInt(-3000, 3000), MINUTES));
        }
        String id = createInvoice();
        if (random.nextInt(3) == 0) {
          twins.writeBoth("void " + id, Invoices.VOID, id);
          createInvoice();
        }
        for (int count = random.nextInt(3); count > 0; count--) {
          changeInvoice(sampleElement(invoiceIds), /* mayWriteOff= */ true);
        }
      }
    }

    private String createInvoice() {
      String id = "invoice-" + invoiceIds.size();
      invoiceIds.add(id);
      boolean collects = random.nextInt(3) == 0;
      twins.writeBoth(
          "create %s before %s, collect=%s".formatted(id, periodEnd, collects),
          Invoices.CREATE,
          createRequest(periodEnd, random.nextInt(1, 9)).setId(id).setCollect(collects).build());
      return id;
    }

    private List<String> describeState(String org) {
      return Stream.of(
              twins.listInvoices(org).stream()
                  .map(
                      invoice ->
                          "%s %s %d"
                              .formatted(invoice.getId(), invoice.getStatus(), invoice.getTotal())),
              getCollections(org).values().stream()
                  .map(invoice -> "collection of " + invoice.getId() + " " + invoice.getTotal()),
              twins.runQuery(org, Usage.READ, Empty.INSTANCE).value().meters().entrySet().stream()
                  .map(Object::toString))
          .flatMap(lines -> lines)
          .sorted()
          .toList();
    }
  }

  private enum EditKind {
    /** Each run keeps its period. */
    MOVE,
    /** The job gets other runs. */
    REPLACE,
    ONE_TIME
  }

  /** A job bills a fee and the usage of callers and of an event job. */
  private final class JobBilling extends Billing {
    private final EditKind editKind;
    private final boolean repeatsEdits;
    private final boolean collects;
    private final boolean runsDaily;
    private final boolean createsJobLate;
    private final InvoiceLine fee;
    private int confirmationCount;

    JobBilling(int seed) {
      super(seed);
      editKind = EditKind.values()[seed % EditKind.values().length];
      createsJobLate = editKind == EditKind.ONE_TIME && random.nextInt(3) == 0;
      repeatsEdits = editKind == EditKind.REPLACE || createsJobLate || random.nextBoolean();
      collects = random.nextBoolean();
      runsDaily = random.nextBoolean();
      // A job of over 512 bytes has a progress entry.
      fee =
          InvoiceLine.newBuilder()
              .setAmount(FEE)
              .setDescription("x".repeat(random.nextBoolean() ? 600 : 1))
              .build();
      twins.trace.add(
          "%s, repeatsEdits=%s, collects=%s".formatted(editKind, repeatsEdits, collects));
    }

    void createJobs() {
      twins.writeBoth(
          "put the event job",
          Jobs.PUT,
          JobDefinition.newBuilder()
              .setId("seats")
              .setCron("45 */3 * * *")
              .setTimezone("UTC")
              .setEvent(EventAction.newBuilder().setMeter("api").setQuantity("7"))
              .build());
      if (!createsJobLate) {
        putInvoiceJob();
      }
    }

    void markTarget() {
      twins.markTarget();
      if (createsJobLate) {
        putInvoiceJob();
      }
    }

    private void putInvoiceJob() {
      JobDefinition.Builder job =
          JobDefinition.newBuilder()
              .setId("billing")
              .setTimezone("UTC")
              .setInvoice(createRequest(Instant.EPOCH, 1).addLines(fee).setCollect(collects));
      switch (editKind) {
        // A new time of day moves the runs only if there is one a day, and the job has had one.
        case MOVE -> {
          job.setCron(runsDaily ? "0 2 * * *" : "0 0,8,16 * * *");
          if (!twins.listInvoices(twins.twinOrg).isEmpty()) {
            job.setTimezone(sampleElement(ZONES));
            if (runsDaily) {
              job.setCron("0 %d * * *".formatted(random.nextInt(24)));
            }
          }
        }
        case REPLACE -> {
          // The runs of today or tomorrow, or of both.
          int weekday = now.atZone(ZoneOffset.UTC).getDayOfWeek().getValue();
          job.setCron(
              "0 */%d * * %s"
                  .formatted(
                      sampleElement(List.of(3, 4, 6, 12)),
                      sampleElement(List.of("" + weekday, "" + (weekday % 7 + 1), "*"))));
        }
        case ONE_TIME ->
            job.setRunAtMillis(
                now.truncatedTo(HOURS).plus(random.nextInt(1, 24), HOURS).toEpochMilli());
      }
      twins.writeBoth(
          "%s: put %s %s %s"
              .formatted(
                  now,
                  job.getCron(),
                  job.getTimezone(),
                  Instant.ofEpochMilli(job.getRunAtMillis())),
          Jobs.PUT,
          job.build());
    }

    void sendRandomWrites() {
      for (int count = random.nextInt(3); count > 0; count--) {
        sendEvent(sampleElement(METERS), now.minus(random.nextInt(1, 900), MINUTES));
      }
      List<Invoice> invoices = twins.listInvoices(twins.twinOrg);
      if (!invoices.isEmpty() && random.nextBoolean()) {
        changeInvoice(sampleElement(invoices).getId(), /* mayWriteOff= */ false);
      }
      boolean hasJob = twins.runQuery(twins.twinOrg, Jobs.GET, "billing").errorCode().isEmpty();
      if (hasJob
          && (editKind != EditKind.ONE_TIME || invoices.isEmpty())
          && random.nextInt(3) == 0) {
        putInvoiceJob();
        finishDueRuns();
      }
    }

    /** The voids are not repeated, since the runs may give their invoices other ids. */
    void restoreAndResume() {
      for (Write<?> write : twins.restoreTarget()) {
        String name = write.command().getName();
        if (name.equals(Jobs.PUT.getName())
            ? repeatsEdits
            : !name.equals(Invoices.VOID.getName())) {
          twins.submitWrite(write);
        }
      }
      // Moved runs keep their periods, and a one-time run is unbilled unless its invoice is kept.
      if (editKind == EditKind.MOVE
          || (editKind == EditKind.ONE_TIME && listBilledPeriods(twins.restoredOrg).isEmpty())) {
        twins.runCommand(twins.restoredOrg, Jobs.RETRY_CONFIRMED, "billing");
      }
      twins.runCommand(twins.restoredOrg, Organizations.RESUME, Empty.INSTANCE);
      finishDueRuns();
    }

    void finishDueRuns() {
      for (String org : List.of(twins.restoredOrg, twins.twinOrg)) {
        twins.waitUntil(
            () ->
                twins
                    .runQuery(org, Jobs.LIST, TwinOrganizations.ALL_ITEMS)
                    .value()
                    .getJobsList()
                    .stream()
                    .noneMatch(job -> isDueAfterConfirmation(org, job)));
        twins.waitForCollections(org);
      }
    }

    /** Answers a request for confirmation with an invoice of 0. */
    private boolean isDueAfterConfirmation(String org, Job job) {
      if (job.getStatus() == WorkStatus.WORK_STATUS_FAILED) {
        Matcher matcher = REQUESTED_ID.matcher(job.getLastError());
        assertThat(matcher.find() && org.equals(twins.restoredOrg)).as(job.getLastError()).isTrue();
        var request = InvoiceRequest.newBuilder().setId(matcher.group(1)).setCurrency("USD");
        if (twins.runCommand(org, Invoices.CREATE, request.build()).isSaved()) {
          twins.trace.add("confirm " + request.getId());
          confirmationCount++;
        }
        twins.runCommand(org, Jobs.RETRY, "billing");
      }
      return job.hasNextRunAtMillis() && job.getNextRunAtMillis() <= now.toEpochMilli();
    }

    private List<String> listBilledPeriods(String org) {
      return twins.listInvoices(org).stream()
          .filter(invoice -> invoice.getLinesList().contains(fee))
          .map(InvoicePeriods::getPeriodId)
          .sorted()
          .toList();
    }

    void checkDueRuns() {
      if (editKind == EditKind.REPLACE) {
        assertThat(listBilledPeriods(twins.restoredOrg).size())
            .as(this::describeTrace)
            .isLessThanOrEqualTo(listBilledPeriods(twins.twinOrg).size());
      }
    }

    void checkFinalState() {
      List<String> periods = listBilledPeriods(twins.restoredOrg);
      List<String> twinPeriods = listBilledPeriods(twins.twinOrg);
      assertThat(periods).as(this::describeTrace).doesNotHaveDuplicates();
      if (editKind == EditKind.MOVE) {
        // The schedules may differ, and so may the runs that are not due yet.
        int commonCount = Math.min(periods.size(), twinPeriods.size());
        assertThat(commonCount).as(this::describeTrace).isPositive();
        assertThat(periods.subList(0, commonCount))
            .as(this::describeTrace)
            .isEqualTo(twinPeriods.subList(0, commonCount));
        assertThat(confirmationCount).as(this::describeTrace).isZero();
      } else if (editKind == EditKind.ONE_TIME) {
        assertThat(periods).as(this::describeTrace).hasSameSizeAs(twinPeriods);
      }
      for (Invoice paid : twins.listInvoices(twins.restoredOrg)) {
        assertThat(getCollections(twins.restoredOrg).values())
            .filteredOn(invoice -> invoice.getId().equals(paid.getId()) && isAccepted(invoice))
            .as(this::describeTrace)
            .hasSizeLessThan(2);
      }
      assertThat(billAllUsage(twins.restoredOrg))
          .as(this::describeTrace)
          .isEqualTo(billAllUsage(twins.twinOrg));
    }

    /** Returns the amount of the usage on all invoices that are not void. */
    private long billAllUsage(String org) {
      twins.runCommand(org, Invoices.CREATE, createRequest(now, 1).setId("final").build());
      return twins.listInvoices(org).stream()
          .filter(invoice -> invoice.getStatus() != Invoice.Status.STATUS_VOID)
          .flatMap(invoice -> invoice.getLinesList().stream())
          .filter(line -> !line.equals(fee))
          .mapToLong(InvoiceLine::getAmount)
          .sum();
    }
  }
}
