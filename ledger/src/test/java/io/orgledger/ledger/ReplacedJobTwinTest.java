package io.orgledger.ledger;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.HOURS;
import static java.time.temporal.ChronoUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.PastPoint;
import io.orgledger.api.RejectedException;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.ledger.history.Restoration;
import io.orgledger.ledger.invoice.InvoicePeriods;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.EventAction;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.usage.Usage;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Jobs are created, edited, cancelled and replaced at random, and restores to any earlier version
 * are followed by any subset of the job writes. Without a confirmation of a job, no run may then
 * charge what the same run of a twin without restores does not. Each seed is one pair.
 */
@Tag("slow")
class ReplacedJobTwinTest extends PastReadFixture {
  private static final int FIRST_SEED = Integer.getInteger("restore.seed", 1);
  private static final int SEED_COUNT = Integer.getInteger("restore.count", 60);
  private static final int STEP_COUNT = 10;
  private static final List<String> JOB_IDS = List.of("a", "b", "c");

  /** No random write names this job or its invoices. */
  private static final String UNCHANGED_JOB_ID = "unchanged";

  private static final String JOB_FEE = "the fee of a job";

  private final ExecutorService executor = Executors.newCachedThreadPool();

  /** The clock is a little later. No job runs within 55 minutes after this. */
  private Instant now = Instant.now().truncatedTo(DAYS).plus(1, DAYS).plus(5, MINUTES);

  @AfterEach
  void stopExecutor() {
    executor.shutdown();
  }

  @Test
  void restoredJobsChargeOnlyWhatThoseOfTheTwinDo() {
    startReplica();
    cluster.advanceClock(Duration.between(Instant.now(), now));
    List<Pair> pairs =
        IntStream.range(0, SEED_COUNT).mapToObj(i -> new Pair(FIRST_SEED + i)).toList();
    forEachPair(pairs, Pair::createJobs);
    for (int step = 0; step < STEP_COUNT; step++) {
      forEachPair(pairs, Pair::sendRandomWrites);
      cluster.advanceClock(Duration.ofHours(2));
      now = now.plus(2, HOURS);
      forEachPair(pairs, Pair::checkRuns);
    }
    assertThat(pairs)
        .filteredOn(pair -> pair.confirmationCount > 0)
        .hasSizeGreaterThan(SEED_COUNT / 4);
  }

  private void forEachPair(List<Pair> pairs, Consumer<Pair> action) {
    assertAll(
        pairs.stream()
            .map(pair -> CompletableFuture.runAsync(() -> action.accept(pair), executor))
            .toList()
            .stream()
            .map(future -> future::join));
  }

  private final class Pair {
    private final SplittableRandom random;
    private final TwinOrganizations twins;
    private final List<Long> targetVersions = new ArrayList<>();
    private final List<Write<?>> jobWrites = new ArrayList<>();

    /** The invoices of the restored organization that got a void, which a restore may undo. */
    private final Set<Long> voidedNumbers = new HashSet<>();

    private int confirmationCount;

    Pair(int seed) {
      random = new SplittableRandom(seed);
      twins = new TwinOrganizations(cluster.getReplica(0), "seed-" + seed);
    }

    void createJobs() {
      writeBoth(
          Jobs.PUT,
          JobDefinition.newBuilder()
              .setId(UNCHANGED_JOB_ID)
              .setCron("0 */3 * * *")
              .setTimezone("UTC")
              .setInvoice(sampleRequest(JOB_FEE, 1))
              .build());
      putJob();
      putJob();
    }

    void sendRandomWrites() {
      for (int count = random.nextInt(4); count > 0; count--) {
        switch (random.nextInt(8)) {
          case 0, 1 -> putJob();
          case 2 -> jobWrites.add(writeBoth(Jobs.CANCEL, sampleElement(JOB_IDS)));
          case 3, 4 -> {
            // It replaces a run if the job has one at that time.
            String id = sampleElement(JOB_IDS) + "-" + sampleRunTime();
            writeBoth(Invoices.CREATE, sampleRequest("", random.nextInt(3)).setId(id).build());
          }
          case 5, 6 -> closeInvoice();
          default -> restoreVersion();
        }
      }
    }

    private <T> T sampleElement(List<T> elements) {
      return elements.get(random.nextInt(elements.size()));
    }

    private Instant sampleRunTime() {
      return now.truncatedTo(HOURS).plus(random.nextInt(1, 9), HOURS);
    }

    private InvoiceRequest.Builder sampleRequest(String description, long amount) {
      return InvoiceRequest.newBuilder()
          .setCurrency("USD")
          .setCollect(random.nextInt(3) == 0)
          // A job of over 512 bytes has a progress entry.
          .setMetadataJson('"' + "x".repeat(random.nextBoolean() ? 600 : 1) + '"')
          .addLines(InvoiceLine.newBuilder().setDescription(description).setAmount(amount));
    }

    private void putJob() {
      String id = sampleElement(JOB_IDS);
      JobDefinition.Builder job = JobDefinition.newBuilder().setId(id).setTimezone("UTC");
      if (random.nextInt(3) == 0) {
        job.setRunAtMillis(sampleRunTime().toEpochMilli());
      } else {
        job.setCron("0 */%d * * *".formatted(random.nextInt(1, 5)));
      }
      if (random.nextInt(4) == 0) {
        job.setEvent(EventAction.newBuilder().setMeter(id).setQuantity("1"));
      } else {
        job.setInvoice(sampleRequest(JOB_FEE, random.nextInt(1, 3)));
      }
      jobWrites.add(writeBoth(Jobs.PUT, job.build()));
    }

    private void closeInvoice() {
      List<Invoice> invoices =
          twins.listInvoices(twins.restoredOrg).stream()
              .filter(invoice -> !invoice.getId().startsWith(UNCHANGED_JOB_ID))
              .toList();
      if (invoices.isEmpty()) {
        return;
      }
      Invoice invoice = sampleElement(invoices);
      if (random.nextBoolean()) {
        writeBoth(Invoices.PAY, invoice.getId());
      } else {
        voidedNumbers.add(invoice.getNumber());
        writeBoth(Invoices.VOID, invoice.getId());
      }
    }

    /** Either organization may reject the write. */
    private <I> Write<?> writeBoth(Command<I, ?> command, I input) {
      Write<?> write = Write.of(twins.restoredOrg, RequestId.random(), command, input);
      var result = twins.submitWrite(write);
      twins.runCommand(twins.twinOrg, command, input);
      targetVersions.add(result.version());
      twins.trace.add(
          "%s version %d: %s %s %s"
              .formatted(now, result.version(), command.getName(), input, result.errorCode())
              .replaceAll("\\s+", " ")
              .replaceAll("x{600}", "large"));
      return write;
    }

    private void restoreVersion() {
      long version = sampleElement(targetVersions);
      try {
        Restoration restoration =
            Restoration.restoreOrganization(
                    history,
                    write -> cluster.getReplica(0).submit(write, TIMEOUT),
                    twins.restoredOrg,
                    PastPoint.ofVersion(version))
                .join();
        targetVersions.add(restoration.position().version());
      } catch (CompletionException e) {
        assertThat(e)
            .cause()
            .isInstanceOf(RejectedException.class)
            .hasMessageContaining("would add");
        return;
      }
      twins.trace.add("restore version " + version);
      // A write that the restore has not undone is a duplicate.
      jobWrites.stream().filter(write -> random.nextBoolean()).forEach(twins::submitWrite);
      twins.runCommand(twins.restoredOrg, Organizations.RESUME, Empty.INSTANCE);
      checkRuns();
    }

    void checkRuns() {
      for (String org : List.of(twins.twinOrg, twins.restoredOrg)) {
        twins.waitUntil(
            () ->
                twins
                    .runQuery(org, Jobs.LIST, TwinOrganizations.ALL_ITEMS)
                    .requireValue()
                    .getJobsList()
                    .stream()
                    .noneMatch(job -> isDueAfterConfirmation(org, job)));
        twins.waitForCollections(org);
      }
      List<String> twinRuns = listRunInvoices(twins.twinOrg);
      List<String> runs = listRunInvoices(twins.restoredOrg);
      assertThat(runs).as(this::describeTrace).doesNotHaveDuplicates().isSubsetOf(twinRuns);
      assertThat(twinRuns)
          .as(this::describeTrace)
          .filteredOn(run -> run.startsWith(UNCHANGED_JOB_ID))
          .isSubsetOf(runs);
      for (String meter : JOB_IDS) {
        assertThat(readTotal(twins.restoredOrg, meter))
            .as(this::describeTrace)
            .isLessThanOrEqualTo(readTotal(twins.twinOrg, meter));
      }
    }

    /** Answers the request for a run's invoice with one of 0. The run of an event job waits. */
    private boolean isDueAfterConfirmation(String org, Job job) {
      if (job.getFailureCount() > 0) {
        assertThat(org).as(job.getLastError()).isEqualTo(twins.restoredOrg);
        assertThat(job.getLastError()).contains("confirmation_required");
        String[] parts = job.getLastError().split("\"", -1);
        if (parts.length == 1) {
          return false;
        }
        confirmationCount++;
        twins.runCommand(
            org,
            Invoices.CREATE,
            InvoiceRequest.newBuilder().setId(parts[1]).setCurrency("USD").build());
        twins.runCommand(org, Jobs.RETRY, job.getDefinition().getId());
      }
      return job.hasNextRunAtMillis() && job.getNextRunAtMillis() <= now.toEpochMilli();
    }

    /** Lists the invoices that runs have issued, without the voided ones. */
    private List<String> listRunInvoices(String org) {
      return twins.listInvoices(org).stream()
          .filter(
              invoice ->
                  invoice.getLinesCount() > 0
                      && invoice.getLines(0).getDescription().equals(JOB_FEE))
          .filter(
              invoice ->
                  org.equals(twins.twinOrg)
                      ? invoice.getStatus() != Invoice.Status.STATUS_VOID
                      : !voidedNumbers.contains(invoice.getNumber()))
          .map(invoice -> InvoicePeriods.getPeriodId(invoice) + " " + invoice.getTotal())
          .toList();
    }

    private long readTotal(String org, String meter) {
      return twins
          .runQuery(org, Usage.READ, Empty.INSTANCE)
          .requireValue()
          .getTotal(meter)
          .longValueExact();
    }

    private String describeTrace() {
      return twins.restoredOrg + " after\n" + String.join("\n", twins.trace);
    }
  }
}
