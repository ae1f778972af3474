package io.orgledger.testkit.bench;

import static io.orgledger.testkit.load.EpochClock.NANOS_PER_SECOND;

import io.orgledger.emulator.admin.AdminClient;
import io.orgledger.testkit.bench.ResourceUsage.Group;
import io.orgledger.testkit.cluster.ServerProcess;
import io.orgledger.testkit.load.EpochClock;
import io.orgledger.testkit.load.MeasuredPeriod;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Collects the CPU time and store counts of each second, and replicas' counters on demand. */
final class ResourceMonitor implements AutoCloseable {
  static final String REPLICA_CPU = "replicas";
  static final String STORE_CPU = "store";
  static final String GENERATOR_CPU = "generator";
  static final String LOCAL_MACHINE = "all/localhost";

  private static final Logger LOG = LoggerFactory.getLogger(ResourceMonitor.class);
  private static final int SCRAPE_THREAD_COUNT = 16;

  /** A scrape is late after this fraction of the measured period, plus one second. */
  private static final double MAX_SCRAPE_DELAY_FRACTION = 0.03;

  private final Deployment deployment;
  private final MeasuredPeriod period;
  private final boolean monitorsServers;
  private final ResourceUsage usage = new ResourceUsage();
  private final Map<List<Object>, Long> previousValues = new HashMap<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final ExecutorService scrapers = Executors.newFixedThreadPool(SCRAPE_THREAD_COUNT);
  private final List<StoreMonitor> storeMonitors;
  private final Set<URI> failedUrls = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Long> startScrapeDelayNanos;

  /**
   * Starts sampling.
   *
   * @param monitorsServers true in only one of a run's generator processes
   */
  ResourceMonitor(Deployment deployment, MeasuredPeriod period, boolean monitorsServers) {
    this.deployment = deployment;
    this.period = period;
    this.monitorsServers = monitorsServers;
    storeMonitors =
        monitorsServers
            ? List.of(
                startStoreMonitor(deployment.getEmulators(), Group.STORE),
                startStoreMonitor(deployment.getZonalEmulators(), Group.ZONAL_STORE))
            : List.of();
    long startSecond = period.startEpochSecond();
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    runAtSecond(startSecond, () -> started.complete(true));
    // The first sample of a counter is its whole value, and belongs to no second of the run.
    // Scrapes must not overlap, since an older value after a newer one looks like a restart.
    startScrapeDelayNanos =
        CompletableFuture.allOf(scrapeReplicas(deployment.getReplicaUrls(), 0), started)
            .thenCompose(unused -> scrapeReplicas(deployment.getReplicaUrls(), startSecond - 1))
            .thenApply(unused -> EpochClock.getNanos() - period.getStartNanos());
    for (long second = startSecond; second <= period.getEndEpochSecond(); second++) {
      long previousSecond = second - 1;
      runAtSecond(second, () -> sampleSecond(previousSecond));
    }
  }

  /** Records the counters of a replica that is about to stop. */
  void scrapeReplica(URI url) {
    scrapeReplicas(List.of(url), period.startEpochSecond()).join();
  }

  /** Waits for the end of the period, and takes the last samples. */
  ResourceUsage finish() throws InterruptedException {
    timer.shutdown();
    timer.awaitTermination(
        period.durationSeconds() + period.warmUpSeconds() + 60, TimeUnit.SECONDS);
    long startDelayNanos = startScrapeDelayNanos.join();
    scrapeReplicas(deployment.getReplicaUrls(), period.startEpochSecond()).join();
    if (monitorsServers && deployment.getLocalCluster() == null) {
      addScrapeWarnings(Math.max(startDelayNanos, EpochClock.getNanos() - period.getEndNanos()));
    }
    for (StoreMonitor storeMonitor : storeMonitors) {
      storeMonitor.finish();
    }
    return usage;
  }

  @Override
  public void close() {
    timer.shutdownNow();
    scrapers.shutdownNow();
    storeMonitors.forEach(StoreMonitor::close);
  }

  private StoreMonitor startStoreMonitor(List<AdminClient> emulators, Group group) {
    return new StoreMonitor(
        emulators.stream().<StoreMonitor.HistorySource>map(admin -> admin::getHistory).toList(),
        group,
        period,
        usage);
  }

  /** Local replicas need none, since the operating system reports their CPU time. */
  private void addScrapeWarnings(long delayNanos) {
    String prefix = "cpu.replicas_us_per_write, seals and replica_counters are inexact: ";
    long delaySeconds = delayNanos / NANOS_PER_SECOND;
    if (delaySeconds > 1 + period.durationSeconds() * MAX_SCRAPE_DELAY_FRACTION) {
      usage.addWarning(prefix + "replicas were scraped up to " + delaySeconds + " s late");
    }
    if (!failedUrls.isEmpty()) {
      usage.addWarning(prefix + "a scrape failed for " + failedUrls.size() + " of the replicas");
    }
  }

  private void runAtSecond(long epochSecond, Runnable task) {
    long delayNanos = epochSecond * NANOS_PER_SECOND - EpochClock.getNanos();
    timer.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }

  private void sampleSecond(long second) {
    Duration ownCpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    recordCpuTime(GENERATOR_CPU, this, ownCpuTime, second);
    for (ServerProcess process : deployment.getReplicaProcesses()) {
      recordCpuTime(REPLICA_CPU, process, process.getCpuTime(), second);
    }
    for (ServerProcess process : deployment.getStoreProcesses()) {
      recordCpuTime(STORE_CPU, process, process.getCpuTime(), second);
    }
    if (deployment.getLocalCluster() != null) {
      sampleMachine(second);
    }
  }

  private void sampleMachine(long second) {
    try {
      MachineCpu.parseTicks(Files.readAllLines(Path.of("/proc/stat")).get(0))
          .forEach(
              (group, ticks) -> recordCounters(group, group, Map.of(LOCAL_MACHINE, ticks), second));
    } catch (IOException e) {
      LOG.debug("only Linux reports the machine's CPU time", e);
    }
  }

  private CompletableFuture<Void> scrapeReplicas(List<URI> urls, long second) {
    return CompletableFuture.allOf(
        urls.stream()
            .filter(url -> monitorsServers)
            .map(url -> CompletableFuture.runAsync(() -> recordReplica(url, second), scrapers))
            .toArray(CompletableFuture<?>[]::new));
  }

  private void recordReplica(URI url, long second) {
    try {
      recordCounters(
          Group.REPLICA, url, deployment.getOperationsClient().getReplicaCounters(url), second);
    } catch (IOException e) {
      failedUrls.add(url);
      LOG.warn("The report lacks a replica's counters: {}", e.getMessage());
    }
  }

  private void recordCpuTime(String name, Object source, Duration cpuTime, long second) {
    recordCounters(Group.CPU, source, Map.of(name, cpuTime.toNanos() / 1_000), second);
  }

  private synchronized void recordCounters(
      Group group, Object source, Map<String, Long> counters, long second) {
    counters.forEach(
        (name, value) -> {
          Long previous = previousValues.put(List.of(source, name), value);
          // A counter that fell belongs to a restarted process.
          long increase = previous == null || value < previous ? value : value - previous;
          usage.addAmount(group, name, second, increase);
        });
  }
}
