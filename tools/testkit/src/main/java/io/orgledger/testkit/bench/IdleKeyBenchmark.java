package io.orgledger.testkit.bench;

import static io.orgledger.testkit.load.EpochClock.NANOS_PER_SECOND;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.google.errorprone.annotations.FormatMethod;
import io.orgledger.api.Empty;
import io.orgledger.api.QueryResult;
import io.orgledger.api.RequestId;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.StoreReader;
import io.orgledger.api.StoreWriter;
import io.orgledger.api.WriteResult;
import io.orgledger.client.OrgledgerClient;
import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.testkit.bench.TimedWrites.Sample;
import io.orgledger.testkit.cluster.ServerProcess;
import io.orgledger.testkit.load.EpochClock;
import io.orgledger.testkit.load.KeySpace;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Measures what idle keys cost a fleet under a steady load on its active keys: first writes, a
 * scan, jobs, the heap, a drain and a crash. Prints one line for each, and verifies the totals.
 */
public final class IdleKeyBenchmark {
  static final String METER = "calls";

  private static final int CONCURRENCY = 256;
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final Duration STEADY_PERIOD = Duration.ofSeconds(15);
  private static final int FIRST_WRITES_PER_REPLICA = 1_000;
  private static final int FIRST_WRITE_RATE_PER_REPLICA = 50;
  private static final int SCANNED_KEYS_PER_REPLICA = 4_000;
  private static final int SPREAD_JOBS_PER_REPLICA = 200;
  private static final Duration SPREAD_WINDOW = Duration.ofSeconds(10);

  /** Longer than the time by which the due index offers a key early. */
  private static final Duration BURST_GAP = Duration.ofSeconds(15);

  /** The time for scheduling the jobs and for releasing their keys, besides the idle timeout. */
  private static final Duration RELEASE_MARGIN = Duration.ofSeconds(50);

  private static final InvoiceRequest INVOICE =
      InvoiceRequest.newBuilder()
          .setCurrency("USD")
          .addLines(InvoiceLine.newBuilder().setDescription("Plan").setAmount(4_900))
          .build();

  private final Deployment deployment;
  private final FleetProbe probe;
  private final Settings settings;
  private final PrintWriter output;
  private long firstDueMillis;

  /** The counts and the rate are those of each replica. */
  public record Settings(
      int replicaCount,
      int idleKeyCount,
      int activeKeyCount,
      int burstKeyCount,
      int writesPerSecond,
      Duration idleTimeout) {
    /** The keys of the first writes and of the scan. */
    public static final int MIN_IDLE_KEY_COUNT =
        FIRST_WRITES_PER_REPLICA + SCANNED_KEYS_PER_REPLICA;
  }

  public IdleKeyBenchmark(Deployment deployment, Settings settings, PrintWriter output) {
    this.deployment = deployment;
    this.settings = settings;
    this.output = output;
    probe = new FleetProbe(deployment);
  }

  /** Imports the idle keys, each with a monthly job. Call it before the replicas start. */
  public void importIdleKeys() throws InterruptedException {
    long startNanos = System.nanoTime();
    importIdleKeys(deployment.getStore().location(), countFleet(settings.idleKeyCount));
    printLine(
        "import keys=%d seconds=%.1f",
        countFleet(settings.idleKeyCount), (System.nanoTime() - startNanos) / 1e9);
  }

  /** Imports {@code keyCount} keys, each with a monthly job that is not due for days. */
  public static void importIdleKeys(StoreLocation store, int keyCount) throws InterruptedException {
    int day = (LocalDate.now(ZoneOffset.UTC).getDayOfMonth() + 13) % 28 + 1;
    JobDefinition job =
        JobDefinition.newBuilder()
            .setId("monthly")
            .setCron("0 0 " + day + " * *")
            .setTimezone("UTC")
            .setInvoice(INVOICE)
            .build();
    try (StoreWriter writer = StoreWriter.open(store, KeyTasks.createAccessSettings(CONCURRENCY))) {
      KeyTasks.runForEachKey(
          new KeySpace(keyCount, 0, 1),
          CONCURRENCY,
          line -> {},
          index ->
              writer.importKey(
                  "imported-" + index,
                  transaction -> {
                    Jobs.importJob(transaction, job, null);
                    transaction.setPaused(false);
                  }));
    }
  }

  /** Returns whether all writes were saved, and all totals and invoices are right. */
  public boolean run() throws IOException, InterruptedException {
    Duration indexTime =
        FleetProbe.waitUntil(() -> probe.countObjects("due/", 1) == 0, TIMEOUT, "the due index");
    printLine("index seconds=%d held_keys=%d", indexTime.toSeconds(), probe.sumHeldKeys());
    List<Sample> samples = new ArrayList<>();
    try (OrgledgerClient client = deployment.createClient()) {
      createKeys(client, "released-", FIRST_WRITES_PER_REPLICA);
      scheduleJobs(client);
      createKeys(client, "active-", settings.activeKeyCount);
      int activeCount = countFleet(settings.activeKeyCount);
      deployment.setLatencyModel(LatencyModel.S3_STANDARD);
      var load =
          new TimedWrites(
              client,
              countFleet(settings.writesPerSecond),
              Long.MAX_VALUE,
              number -> "active-" + ThreadLocalRandom.current().nextInt(activeCount));
      Thread.sleep(STEADY_PERIOD.toMillis());
      long steadyNanos = EpochClock.getNanos();
      Thread.sleep(STEADY_PERIOD.toMillis());
      printLoad("steady", load, steadyNanos, "");
      samples.addAll(measureFirstWrites(client, load, "imported"));
      measureScan(client, load);
      samples.addAll(measureFirstWrites(client, load, "released"));
      measureJobs(load);
      printLine(
          "heap held_keys=%d live_mb=%d",
          probe.sumHeldKeys(), FleetProbe.measureLiveHeap(probe.getReplicas().get(0)) >> 20);
      measureFault("drain", load, /* isCrash= */ false);
      measureFault("kill", load, /* isCrash= */ true);
      load.stopSending();
      load.waitForAnswers();
      samples.addAll(load.getSamples());
    }
    List<String> crashes = deployment.findCrashes();
    crashes.forEach(output::println);
    deployment.killReplicas();
    deployment.setLatencyModel(LatencyModel.NONE);
    try (StoreReader reader =
        StoreReader.open(
            deployment.getStore().location(), KeyTasks.createAccessSettings(CONCURRENCY))) {
      boolean hasAllInvoices = printLateness(reader);
      return verifyTotals(reader, samples) && hasAllInvoices && crashes.isEmpty();
    }
  }

  private void createKeys(OrgledgerClient client, String prefix, int countPerReplica)
      throws InterruptedException {
    UsageEvent event = UsageEvent.of("setup", 1, Instant.now());
    runForEachKey(
        countPerReplica,
        index ->
            client
                .submit(Usage.newWrite(prefix + index, "first", event), TIMEOUT)
                .thenAccept(WriteResult::requireValue));
  }

  private void scheduleJobs(OrgledgerClient client) throws InterruptedException {
    // A key is released only if its job is an idle timeout away.
    firstDueMillis =
        System.currentTimeMillis()
            + settings.idleTimeout.multipliedBy(2).plus(RELEASE_MARGIN).toMillis();
    runForEachKey(
        SPREAD_JOBS_PER_REPLICA + settings.burstKeyCount,
        index -> {
          JobDefinition job =
              JobDefinition.newBuilder()
                  .setId("once")
                  .setRunAtMillis(getDueMillis(index))
                  .setInvoice(INVOICE)
                  .build();
          return client
              .submit("job-" + index, RequestId.of("once"), Jobs.PUT, job)
              .thenAccept(WriteResult::requireValue);
        });
  }

  private long getDueMillis(int index) {
    int spreadCount = countFleet(SPREAD_JOBS_PER_REPLICA);
    return firstDueMillis
        + (index < spreadCount
            ? SPREAD_WINDOW.toMillis() * index / spreadCount
            : SPREAD_WINDOW.plus(BURST_GAP).toMillis());
  }

  private List<Sample> measureFirstWrites(OrgledgerClient client, TimedWrites load, String keyKind)
      throws InterruptedException {
    long startNanos = EpochClock.getNanos();
    var writes =
        new TimedWrites(
            client,
            countFleet(FIRST_WRITE_RATE_PER_REPLICA),
            countFleet(FIRST_WRITES_PER_REPLICA),
            number -> keyKind + "-" + number);
    writes.waitForAnswers();
    // A key that was still in its first round was not idle.
    Histogram latencies = writes.getLatencies(sample -> sample.round() > 1);
    printLoad(
        "first_write_" + keyKind,
        load,
        startNanos,
        formatHistogram("first", latencies) + " writes=" + latencies.getTotalCount());
    return writes.getSamples();
  }

  /** Reads keys through their owners, as fast as the fleet admits the reads. */
  private void measureScan(OrgledgerClient client, TimedWrites load) throws InterruptedException {
    long startNanos = EpochClock.getNanos();
    int firstIndex = countFleet(FIRST_WRITES_PER_REPLICA);
    runForEachKey(
        SCANNED_KEYS_PER_REPLICA,
        index ->
            client
                .query("imported-" + (firstIndex + index), Usage.READ, Empty.INSTANCE)
                .thenAccept(QueryResult::requireValue));
    long keysPerSecond =
        countFleet(SCANNED_KEYS_PER_REPLICA)
            * NANOS_PER_SECOND
            / (EpochClock.getNanos() - startNanos);
    printLoad("scan", load, startNanos, "keys_per_second=" + keysPerSecond);
  }

  /** Ends once the keys of the jobs are idle again. */
  private void measureJobs(TimedWrites load) throws IOException, InterruptedException {
    long startNanos = (firstDueMillis - BURST_GAP.toMillis()) * 1_000_000;
    EpochClock.sleepUntil(startNanos);
    long heldCount = probe.sumHeldKeys();
    long burstNanos = getDueMillis(Integer.MAX_VALUE) * 1_000_000;
    EpochClock.sleepUntil(burstNanos + BURST_GAP.toNanos());
    printLoad("burst", load, burstNanos - SPREAD_WINDOW.toNanos(), "");
    FleetProbe.waitUntil(
        () -> probe.sumHeldKeys() <= countFleet(settings.activeKeyCount), TIMEOUT, "the releases");
    long seconds = (EpochClock.getNanos() - startNanos) / NANOS_PER_SECOND;
    printLoad(
        "jobs",
        load,
        startNanos,
        "held_keys_before=%d seconds=%d head_puts=%d"
            .formatted(
                heldCount, seconds, probe.countPuts(startNanos / NANOS_PER_SECOND, "heads")));
  }

  /** Counts the puts until the replica's log is retired. */
  private void measureFault(String name, TimedWrites load, boolean isCrash)
      throws IOException, InterruptedException {
    Thread.sleep(STEADY_PERIOD.toMillis() / 3);
    long startNanos = EpochClock.getNanos();
    List<ServerProcess> replicas = probe.getReplicas();
    ServerProcess replica = replicas.get(replicas.size() - 1);
    if (isCrash) {
      replica.kill();
    } else {
      replica.terminate();
    }
    double exitSeconds = (EpochClock.getNanos() - startNanos) / 1e9;
    FleetProbe.waitUntil(
        () -> probe.countObjects("members/", replicas.size()) < replicas.size(),
        TIMEOUT,
        "the retirement");
    double retiredSeconds = (EpochClock.getNanos() - startNanos) / 1e9;
    // The counts of the current second are not complete.
    Thread.sleep(1_000);
    long startSecond = startNanos / NANOS_PER_SECOND;
    printLoad(
        name,
        load,
        startNanos,
        "exit_s=%.1f retired_s=%.1f puts=%d head_puts=%d %s"
            .formatted(
                exitSeconds,
                retiredSeconds,
                probe.countPuts(startSecond, ""),
                probe.countPuts(startSecond, "heads"),
                formatHistogram(
                    "moved", load.getLatencies(matchFirstWritesOfRounds(load, startNanos)))));
  }

  /** Matches each key's first write in a round that it did not have at {@code startNanos}. */
  private static Predicate<Sample> matchFirstWritesOfRounds(TimedWrites load, long startNanos) {
    Map<String, Long> roundsByKey = new HashMap<>();
    Set<Sample> firstWrites = new HashSet<>();
    for (Sample sample :
        load.getSamples().stream().sorted(Comparator.comparingLong(Sample::startNanos)).toList()) {
      Long previousRound = roundsByKey.get(sample.key());
      if (previousRound == null || sample.round() > previousRound) {
        roundsByKey.put(sample.key(), sample.round());
        if (previousRound != null && sample.startNanos() >= startNanos) {
          firstWrites.add(sample);
        }
      }
    }
    return firstWrites::contains;
  }

  /** Returns whether each job has created its invoice. */
  private boolean printLateness(StoreReader reader) throws InterruptedException {
    Histogram spread = new ConcurrentHistogram(3);
    Histogram burst = new ConcurrentHistogram(3);
    int jobCount = SPREAD_JOBS_PER_REPLICA + settings.burstKeyCount;
    AtomicLong wokenCount = new AtomicLong();
    runForEachKey(
        jobCount,
        index ->
            reader
                .query(
                    "job-" + index,
                    Invoices.GET,
                    "once-" + Instant.ofEpochMilli(getDueMillis(index)))
                .thenAccept(
                    result -> {
                      if (result.status() != QueryResult.Status.REJECTED) {
                        (index < countFleet(SPREAD_JOBS_PER_REPLICA) ? spread : burst)
                            .recordValue(
                                result.requireValue().getCreatedAtMillis() - getDueMillis(index));
                        // Created, idle, woken, and idle again.
                        wokenCount.addAndGet(result.round() >= 4 ? 1 : 0);
                      }
                    }));
    long missingCount = countFleet(jobCount) - spread.getTotalCount() - burst.getTotalCount();
    printLine(
        "job_lateness %s %s woken=%d missing=%d",
        formatHistogram("spread", spread),
        formatHistogram("burst", burst),
        wokenCount.get(),
        missingCount);
    return missingCount == 0;
  }

  private boolean verifyTotals(StoreReader reader, List<Sample> samples)
      throws InterruptedException {
    List<Map.Entry<String, Long>> expected =
        List.copyOf(samples.stream().collect(groupingBy(Sample::key, counting())).entrySet());
    AtomicLong wrongCount = new AtomicLong();
    KeyTasks.runForEachKey(
        new KeySpace(expected.size(), 0, 1),
        CONCURRENCY,
        line -> {},
        index ->
            reader
                .query(expected.get(index).getKey(), Usage.READ, Empty.INSTANCE)
                .thenAccept(
                    result -> {
                      var usage = result.requireValue().meters().get(METER);
                      wrongCount.addAndGet(
                          usage != null
                                  && usage.total().longValueExact()
                                      == expected.get(index).getValue()
                              ? 0
                              : 1);
                    }));
    long failedCount = samples.stream().filter(sample -> !sample.isSaved()).count();
    printLine(
        "verification writes=%d failed=%d keys=%d wrong_keys=%d",
        samples.size(), failedCount, expected.size(), wrongCount.get());
    return failedCount == 0 && wrongCount.get() == 0;
  }

  private void runForEachKey(int countPerReplica, IntFunction<CompletableFuture<?>> task)
      throws InterruptedException {
    KeyTasks.runForEachKey(
        new KeySpace(countFleet(countPerReplica), 0, 1), CONCURRENCY, line -> {}, task);
  }

  private int countFleet(int countPerReplica) {
    return countPerReplica * settings.replicaCount;
  }

  /**
   * Prints {@code fields}, and the latency of the writes to active keys since {@code startNanos}.
   */
  private void printLoad(String phase, TimedWrites load, long startNanos, String fields)
      throws InterruptedException {
    long endNanos = EpochClock.getNanos();
    // Otherwise the slowest writes would be missing.
    Thread.sleep(2_000);
    printLine(
        "%s %s %s",
        phase,
        formatHistogram(
            "active",
            load.getLatencies(
                sample -> sample.startNanos() >= startNanos && sample.startNanos() < endNanos)),
        fields);
  }

  private static String formatHistogram(String name, Histogram millis) {
    return "%s_ms=%d/%d/%d"
        .formatted(
            name,
            millis.getValueAtPercentile(50),
            millis.getValueAtPercentile(99),
            millis.getMaxValue());
  }

  @FormatMethod
  private void printLine(String format, Object... arguments) {
    output.println(String.format(format, arguments).strip());
    output.flush();
  }
}
