package io.orgledger.acceptance.workload;

import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Phase;
import io.orgledger.acceptance.history.Recorder;
import io.orgledger.acceptance.history.Request;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;

/**
 * The steps of one run, to be called in the order of their declaration. A wait that times out does
 * not end the run: the checker reports what is missing from the history.
 */
public final class Session {
  private static final Duration READINESS_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration STABILITY_PERIOD = Duration.ofSeconds(10);

  /** Covers several deliveries that were lost with their holder, at 30 s plus backoff each. */
  private static final Duration DELIVERY_TIMEOUT = Duration.ofMinutes(2);

  private static final int JOB_THREAD_COUNT = 2;
  private static final int SCENARIO_THREAD_COUNT = 2;
  private static final int PAST_READ_ORG_COUNT = 16;
  private static final int FINAL_STORE_READ_COUNT = 4;

  private final Deployment deployment;
  private final Recorder recorder;
  private final MockProvider provider;
  private final Random random;
  private final Organizations organizations = new Organizations();
  private final ApiClient client;
  private final RetryingClient retryingClient;
  private final JobScheduler jobs;
  private final JobScenarios jobScenarios;
  private final Settlements settlements;
  private final ErasureObserver erasureObserver;
  private final Erasures erasures;
  private final List<DelayedDebits> debits = new ArrayList<>();
  private final StoreCommands store;
  private final List<CompletableFuture<Void>> loops = new ArrayList<>();
  private final List<String> probedOrgs = new ArrayList<>();

  /** Each step of a scenario or store command holds the read lock. */
  private final ReadWriteLock scenarioLock = new ReentrantReadWriteLock(/* fair= */ true);

  private volatile boolean isLoadRunning;

  public Session(Deployment deployment, Recorder recorder, MockProvider provider, long seed) {
    this.deployment = deployment;
    this.recorder = recorder;
    this.provider = provider;
    random = new Random(seed);
    client = new ApiClient(deployment, recorder);
    retryingClient = new RetryingClient(client, deployment.replicas());
    jobs = new JobScheduler(retryingClient, organizations);
    jobScenarios = new JobScenarios(retryingClient, organizations);
    settlements = new Settlements(retryingClient, organizations, provider);
    erasureObserver =
        new ErasureObserver(retryingClient, new BucketScanner(List.of(deployment)), recorder);
    erasures = new Erasures(retryingClient, organizations, erasureObserver);
    store = new StoreCommands(deployment, recorder);
  }

  public static void printProgress(String message) {
    System.err.println(Instant.now().truncatedTo(ChronoUnit.SECONDS) + " " + message);
  }

  /** Starts {@code writerCount} writers, half as many readers, the scenarios and store reads. */
  public void startLoad(int writerCount) {
    waitForReadiness();
    RequestFactory factory = new RequestFactory(random);
    retryingClient.sendRequests(
        retryingClient.pickReplica(),
        organizations.getDormant().stream().map(factory::newEvent).toList());
    erasures.writeControlContent(random);
    store.runInit();
    isLoadRunning = true;
    for (int index = 0; index < writerCount; index++) {
      startLoop(newWorker(index)::sendWrite, 0);
    }
    for (int index = 0; index < writerCount / 2; index++) {
      startLoop(newWorker(index)::sendRead, 10);
    }
    for (int index = 0; index < JOB_THREAD_COUNT; index++) {
      Random jobRandom = new Random(random.nextLong());
      startScenarioLoop(() -> jobs.scheduleJobs(jobRandom), 300);
    }
    startScenarios();
    Random storeRandom = new Random(random.nextLong());
    startScenarioLoop(() -> readRandomStoreObject(storeRandom), 0);
    // A listing needs no start of a JVM, so its intervals are much shorter than those of a command.
    FleetListings listings = new FleetListings(retryingClient, recorder, () -> isLoadRunning);
    startScenarioLoop(
        () -> listings.listOrgs(Kind.LIST_ORGS, Set.copyOf(organizations.getActive())), 100);
    startScenarioLoop(() -> listings.listOrgs(Kind.SCAN_ORGS, organizations.collectAll()), 1000);
    startScenarioLoop(() -> settlements.collectAndSettle(ThreadLocalRandom.current()), 0);
    var restores = new Restores(retryingClient, organizations, store);
    Random restoreRandom = new Random(random.nextLong());
    startScenarioLoop(() -> restores.runScenario(restoreRandom), 4000);
    printProgress("load started");
  }

  private void startScenarios() {
    for (URI replica : deployment.replicas()) {
      DelayedDebits replicaDebits =
          new DelayedDebits(client, deployment.replicas(), replica, organizations);
      debits.add(replicaDebits);
      startLoop(replicaDebits::sendDebit, 100);
    }
    AtomicInteger scenarioIndex = new AtomicInteger();
    for (int index = 0; index < SCENARIO_THREAD_COUNT; index++) {
      Random jobRandom = new Random(random.nextLong());
      startScenarioLoop(
          () -> jobScenarios.runScenario(scenarioIndex.getAndIncrement(), jobRandom), 300);
      Random erasureRandom = new Random(random.nextLong());
      startScenarioLoop(() -> erasures.writeAndErase(erasureRandom), 100);
    }
    startScenarioLoop(erasureObserver::scanForCompletedErasures, 100);
  }

  /** Returns the name of the organization's holder, which has just begun its erasure. */
  public String eraseNewOrg() {
    return erasures.eraseNewOrg(random);
  }

  /** Returns when only the writers, readers and debits still run. */
  public void suspendScenarios() {
    scenarioLock.writeLock().lock();
  }

  /** Makes erasures' scans search the stores of both clusters. */
  public void addStandby(Deployment standby) {
    erasureObserver.setScanner(new BucketScanner(List.of(deployment, standby)));
  }

  /** Call it while the scenarios are suspended. */
  public void promoteStandby(
      Deployment promoted, boolean isPrimaryLost, BooleanSupplier waitForOldProcesses) {
    store.runPromote(promoted, isPrimaryLost, waitForOldProcesses);
    erasureObserver.setScanner(new BucketScanner(List.of(promoted)));
  }

  public void resumeScenarios() {
    waitForReadiness();
    printProgress("the promoted cluster is ready");
    scenarioLock.writeLock().unlock();
  }

  /** Tests the 10 s bound, and reads every organization. All faults must have ended. */
  public void stopLoadAndReadOwners() {
    isLoadRunning = false;
    printProgress("load stopped; waiting for stable membership");
    waitForReadiness();
    Tasks.sleepMillis(STABILITY_PERIOD.toMillis());
    recorder.setPhase(Phase.PROBE);
    List<URI> replicas = pollReadiness();
    // Waiting for the clients' retries first would extend the bound.
    if (!replicas.isEmpty()) {
      probeKeys(replicas);
    }
    loops.forEach(CompletableFuture::join);
    debits.forEach(DelayedDebits::waitForRequests);
    if (!replicas.isEmpty()) {
      readFinalState();
      Tasks.waitUntil(() -> listJoiningReplicas(replicas).isEmpty(), JOIN_TIMEOUT);
      readHolders(replicas, listJoiningReplicas(replicas));
    }
  }

  private void probeKeys(List<URI> replicas) {
    retryingClient.setReplicas(replicas);
    probedOrgs.addAll(organizations.getActive());
    probedOrgs.addAll(organizations.getDormant());
    replicas.forEach(replica -> probedOrgs.add(organizations.createName()));
    RequestFactory factory = new RequestFactory(random);
    for (URI replica : replicas) {
      retryingClient.sendRequests(replica, probedOrgs.stream().map(factory::newEvent).toList());
    }
    readHolders(replicas, listJoiningReplicas(replicas));
  }

  private void readHolders(List<URI> replicas, List<String> joiningNames) {
    Tasks.runInParallel(
        organizations.getActive(),
        org -> {
          Request read = Request.ofRead(Kind.READ_OWNER, org, String.join(",", joiningNames));
          replicas.forEach(replica -> client.sendRequest(replica, read));
        });
  }

  /** Returns the members that are {@code standby} or {@code joining} in any replica's view. */
  private List<String> listJoiningReplicas(List<URI> replicas) {
    return replicas.stream()
        .map(replica -> client.sendRequest(replica, Request.ofRead(Kind.READ_MEMBERS, "")))
        .flatMap(call -> Json.getElements(call.response(), "members").stream())
        .filter(member -> Set.of("standby", "joining").contains(Json.getText(member, "state")))
        .map(member -> Json.getText(member, "name"))
        .distinct()
        .toList();
  }

  /** Waits for jobs and webhooks, and then reads every organization through its owner. */
  private void readFinalState() {
    printProgress("waiting for jobs, webhooks and erasures");
    erasures.eraseRemainingOrgs();
    // No request may reach an idle organization before these two waits end.
    erasureObserver.waitForRemoval();
    Tasks.waitUntil(
        () -> provider.getReceivedJobIds().containsAll(jobs.getWebhookJobIds()), DELIVERY_TIMEOUT);
    recorder.setPhase(Phase.SETTLE);
    retryingClient.resolveWrites();
    jobs.cancelCronJobs();
    jobScenarios.finishScenarios();
    settlements.finishSettlements();
    erasureObserver.waitForCompletion();
    Set<String> busyOrgs = ConcurrentHashMap.newKeySet();
    busyOrgs.addAll(organizations.getActive());
    busyOrgs.addAll(organizations.getScenarioOrgs());
    List<String> orgsWithJobs = List.copyOf(busyOrgs);
    Tasks.waitUntil(
        () -> {
          Tasks.runInParallel(List.copyOf(busyOrgs), org -> removeIfFinished(busyOrgs, org));
          return busyOrgs.isEmpty();
        },
        DELIVERY_TIMEOUT);

    recorder.setPhase(Phase.FINAL);
    erasureObserver.readFinalStatuses();
    Tasks.runInParallel(orgsWithJobs, this::readListings);
    Tasks.runInParallel(
        organizations.getActive().subList(0, PAST_READ_ORG_COUNT), this::readPastState);
    probedOrgs.addAll(organizations.getScenarioOrgs());
    probedOrgs.addAll(organizations.getRestoredOrgs());
    Tasks.runInParallel(probedOrgs, org -> readOrg(Kind.READ_USAGE, org));
  }

  /** Needs no replica. */
  public void readFinalStore() {
    printProgress("reading the store");
    store.runInit();
    store.runFsck();
    erasureObserver.scanForAllMarkers();
    store.runExport(probedOrgs);
    for (String org : organizations.getActive().subList(0, FINAL_STORE_READ_COUNT)) {
      store.readUsage(org);
    }
    store.readEntries(organizations.getActive().get(0));
  }

  private Worker newWorker(int index) {
    URI replica = deployment.replicas().get(index % deployment.replicas().size());
    return new Worker(
        client, retryingClient, organizations, replica, new Random(random.nextLong()));
  }

  private void startLoop(Runnable step, long delayMillis) {
    loops.add(
        Tasks.startTask(
            () -> {
              while (isLoadRunning) {
                step.run();
                Tasks.sleepMillis(delayMillis);
              }
            }));
  }

  private void startScenarioLoop(Runnable step, long delayMillis) {
    startLoop(
        () -> {
          scenarioLock.readLock().lock();
          try {
            step.run();
          } finally {
            scenarioLock.readLock().unlock();
          }
        },
        delayMillis);
  }

  private void readRandomStoreObject(Random storeRandom) {
    switch (storeRandom.nextInt(12)) {
      case 0 -> store.runFsck();
      case 1 -> store.runExport(organizations.getActive());
      case 2, 3, 4 -> store.readEntries(organizations.pickActive(storeRandom));
      default -> store.readUsage(organizations.pickActive(storeRandom));
    }
  }

  private void waitForReadiness() {
    Tasks.waitUntil(
        () -> pollReadiness().size() == deployment.replicas().size(), READINESS_TIMEOUT);
  }

  private List<URI> pollReadiness() {
    List<URI> readyReplicas = new CopyOnWriteArrayList<>();
    Tasks.runInParallel(
        deployment.replicas(),
        replica -> {
          if (client.sendRequest(replica, Request.ofRead(Kind.READ_READINESS, "")).status()
              == 200) {
            readyReplicas.add(replica);
          }
        });
    return readyReplicas;
  }

  private void removeIfFinished(Set<String> busyOrgs, String org) {
    boolean hasPendingJob =
        Json.getElements(readOrg(Kind.LIST_JOBS, org).response(), "jobs").stream()
            .anyMatch(job -> job.hasNonNull("next_run_at"));
    if (!hasPendingJob
        && readOrg(Kind.LIST_DELIVERIES, org).response().path("deliveries").isEmpty()) {
      busyOrgs.remove(org);
    }
  }

  private void readListings(String org) {
    List.of(Kind.LIST_JOBS, Kind.LIST_DELIVERIES, Kind.LIST_ENTRIES)
        .forEach(kind -> readOrg(kind, org));
    String cursor = "";
    do {
      Call page = retryingClient.sendRequest(Request.ofRead(Kind.LIST_INVOICES, org, cursor));
      cursor = page.response().path("next_cursor").asText("");
    } while (!cursor.isEmpty());
  }

  /** Reads a version from the time of the faults. */
  private void readPastState(String org) {
    long version = random.nextLong(1 + readOrg(Kind.READ_USAGE, org).getVersion());
    for (Kind kind : Worker.PAST_KINDS) {
      retryingClient.sendRequest(Request.ofRead(kind, org, Long.toString(version)));
    }
  }

  private Call readOrg(Kind kind, String org) {
    return retryingClient.sendRequest(Request.ofRead(kind, org));
  }
}
