package io.orgledger.acceptance.soak;

import static io.orgledger.acceptance.workload.Session.printProgress;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.acceptance.fault.LocalCluster;
import io.orgledger.acceptance.soak.SoakClient.Operation;
import io.orgledger.acceptance.workload.Deployment;
import io.orgledger.acceptance.workload.MockProvider;
import io.orgledger.acceptance.workload.Tasks;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets tenants send bursts on every route while replicas are killed. No replica may exit by itself,
 * totals must be exact, and the small writes of other organizations must keep their latency.
 */
public final class SoakRun implements AutoCloseable {
  private static final Duration SETTLE_TIMEOUT = Duration.ofMinutes(3);
  private static final int KILL_INTERVAL_SECONDS = 120;
  private static final int PRELOAD_BATCH_SIZE = 20;

  private final LocalCluster cluster;
  private final MockProvider provider;
  private final Settings settings;
  private final SoakReport report = new SoakReport();
  private final Totals totals = new Totals(report);
  private final Set<String> dueJobIds = ConcurrentHashMap.newKeySet();
  private final Map<String, Consumer<Sampler>> burstsByName = new TreeMap<>();
  private final LoadBalancer balancer;
  private final SoakClient client;
  private final SmallWrites smallWrites;
  private final Random burstRandom;
  private final List<String> burstQueue = new ArrayList<>();
  private int burstCount;

  /**
   * The flags of a run.
   *
   * @param tenantCount the number of bursts that run at once
   * @param maxP99Millis the bound of the small writes' p99, or 0 for none
   */
  public record Settings(
      Duration duration, int seed, int tenantCount, int coldOrgCount, int maxP99Millis) {}

  private record Burst(String name, Sampler sampler) {}

  public SoakRun(
      LocalCluster cluster, Deployment deployment, MockProvider provider, Settings settings) {
    this.cluster = cluster;
    this.provider = provider;
    this.settings = settings;
    burstRandom = new Random(settings.seed());
    balancer = new LoadBalancer(deployment.replicas());
    client = new SoakClient(balancer, deployment.adminToken(), report);
    smallWrites = new SmallWrites(new SoakClient(balancer, deployment.apiToken(), report), totals);
    Bursts bursts = new Bursts(client, totals, dueJobIds);
    SlowClients slowClients = new SlowClients(balancer, deployment.apiToken());
    burstsByName.put("cold-events", bursts::sendColdEvents);
    burstsByName.put("hot-events", bursts::sendHotEvents);
    burstsByName.put("late-events", bursts::sendLateEvents);
    burstsByName.put("values", bursts::sendValues);
    burstsByName.put("transactions", bursts::sendTransactions);
    burstsByName.put("invoices", bursts::sendInvoices);
    burstsByName.put("jobs", bursts::sendJobs);
    burstsByName.put("fleet-listings", bursts::sendFleetListings);
    burstsByName.put("diagnostics", bursts::sendDiagnostics);
    burstsByName.put("erasure", bursts::sendErasure);
    burstsByName.put("stalled-uploads", slowClients::stallUploads);
    burstsByName.put(
        "unread-answers",
        sampler ->
            slowClients.ignoreAnswers(sampler, bursts.putValue(sampler, sampler.drawHeavyOrg())));
  }

  public SoakReport runLoad() {
    preloadOrgs();
    cluster.enableRestartOnExit();
    long deadlineNanos = System.nanoTime() + settings.duration().toNanos();
    List<CompletableFuture<Void>> tasks = new ArrayList<>();
    for (int index = 0; index < settings.tenantCount(); index++) {
      tasks.add(Tasks.startTask(() -> runBursts(deadlineNanos)));
    }
    tasks.add(Tasks.startTask(this::killReplicas));
    report.checkLatencies(
        smallWrites.measureLatenciesMillis(settings.duration()), settings.maxP99Millis());
    tasks.forEach(CompletableFuture::join);
    checkOutcome();
    return report;
  }

  private void preloadOrgs() {
    if (!Tasks.waitUntil(balancer::areAllReady, SETTLE_TIMEOUT)) {
      throw new IllegalStateException("the replicas did not become ready; see their logs");
    }
    smallWrites.createOrgs();
    Map<Integer, List<ObjectNode>> batches =
        IntStream.range(0, settings.coldOrgCount())
            .boxed()
            .collect(
                Collectors.groupingBy(
                    index -> index / PRELOAD_BATCH_SIZE,
                    Collectors.mapping(
                        index -> totals.createEvent("cold-" + index, 0, 1, Instant.now()),
                        Collectors.toList())));
    Tasks.runInParallel(batches.values(), events -> totals.saveEvents(client, events));
    printProgress("created " + settings.coldOrgCount() + " organizations");
  }

  private void runBursts(long deadlineNanos) {
    for (Burst burst = drawBurst(deadlineNanos); burst != null; burst = drawBurst(deadlineNanos)) {
      long startNanos = System.nanoTime();
      requireNonNull(burstsByName.get(burst.name())).accept(burst.sampler());
      printProgress(
          "%s took %.1f s: %s"
              .formatted(
                  burst.name(),
                  (System.nanoTime() - startNanos) / 1e9,
                  burst.sampler().describeSizes()));
    }
  }

  /** Returns null after the deadline, once every type of burst has run. */
  private synchronized @Nullable Burst drawBurst(long deadlineNanos) {
    if (burstCount >= burstsByName.size() && System.nanoTime() - deadlineNanos >= 0) {
      return null;
    }
    if (burstQueue.isEmpty()) {
      burstQueue.addAll(burstsByName.keySet());
      Collections.shuffle(burstQueue, burstRandom);
    }
    burstCount++;
    return new Burst(
        burstQueue.remove(0), new Sampler(burstRandom.nextLong(), settings.coldOrgCount()));
  }

  /** Kills a replica in the middle of each interval. */
  private void killReplicas() {
    Random random = new Random(settings.seed());
    long killCount = Math.max(1, settings.duration().toSeconds() / KILL_INTERVAL_SECONDS);
    long halfIntervalMillis = settings.duration().toMillis() / killCount / 2;
    for (long count = 0; count < killCount; count++) {
      Tasks.sleepMillis(halfIntervalMillis);
      int index = random.nextInt(cluster.getReplicaCount());
      printProgress("killing replica-" + index);
      cluster.restartReplica(index);
      Tasks.sleepMillis(halfIntervalMillis);
    }
    report.addSummary("kills: " + killCount);
  }

  private synchronized void checkOutcome() {
    report.addSummary("bursts: %d, webhook jobs: %d".formatted(burstCount, dueJobIds.size()));
    if (!Tasks.waitUntil(
        () -> provider.getReceivedJobIds().containsAll(dueJobIds), SETTLE_TIMEOUT)) {
      dueJobIds.removeAll(provider.getReceivedJobIds());
      report.addViolation("%d webhook jobs were not delivered".formatted(dueJobIds.size()));
    }
    for (URI replica : balancer.getReplicas()) {
      IdleCheck.checkReplica(
          replica.toString(), () -> client.readMetrics(replica), SETTLE_TIMEOUT, report);
    }
    printProgress("killing all replicas, so that the totals come from the store");
    IntStream.range(0, cluster.getReplicaCount()).forEach(cluster::restartReplica);
    totals.verifyTotals(client);
    report.checkRoutes(client.sendWithRetries(Operation.of("GET /openapi.json")).parseBody());
    cluster.getUnrequestedExits().forEach(report::addViolation);
  }

  @Override
  public void close() {
    balancer.close();
  }
}
