package io.orgledger.acceptance.soak;

import static io.orgledger.acceptance.workload.Session.printProgress;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.acceptance.fault.BacklogFaults;
import io.orgledger.acceptance.fault.LocalCluster;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.soak.SoakClient.Operation;
import io.orgledger.acceptance.workload.Deployment;
import io.orgledger.acceptance.workload.Tasks;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Writes and reads change records that expand far beyond their stored size, while faults build
 * backlogs. No process may exit by itself, and every backlog must drain once the faults end.
 */
public final class MemorySoakRun implements AutoCloseable {
  private static final Duration SETTLE_TIMEOUT = Duration.ofMinutes(5);
  private static final int READER_COUNT = 8;
  private static final int HEAVY_ORG_COUNT = 2;
  private static final int LARGE_VALUE_COUNT = 64;
  private static final int SMALL_ORG_COUNT = 2000;
  private static final int LARGE_VALUE_BYTES = 6_000_000;
  private static final long PAUSE_MILLIS = 1000;

  private final LocalCluster cluster;
  private final BacklogFaults faults;
  private final SoakReport report = new SoakReport();
  private final Totals totals = new Totals(report);
  private final LoadBalancer balancer;
  private final SoakClient client;
  private final List<CompletableFuture<Void>> loads = new ArrayList<>();
  private final Random seeds;
  private volatile boolean isStopped;

  public MemorySoakRun(
      LocalCluster cluster, BacklogFaults faults, Deployment deployment, int seed) {
    this.cluster = cluster;
    this.faults = faults;
    seeds = new Random(seed);
    balancer = new LoadBalancer(deployment.replicas());
    client = new SoakClient(balancer, deployment.adminToken(), report);
  }

  /** The faults last for the first two thirds of {@code duration}. */
  public SoakReport runLoad(Duration duration) {
    if (!Tasks.waitUntil(balancer::areAllReady, SETTLE_TIMEOUT)) {
      throw new IllegalStateException("the replicas did not become ready; see their logs");
    }
    cluster.enableRestartOnExit();
    faults.startReplicator();
    checkStandby();
    faults.injectFaults();
    printProgress("injected the faults");
    readLargeValues();
    startLoads(4, this::sendLargeEvents);
    startLoads(1, this::sendSmallEvents);
    startLoads(2, random -> putValue(random, drawHeavyOrg(random), 20_000));
    startLoads(
        1,
        random -> {
          putValue(random, drawHeavyOrg(random), LARGE_VALUE_BYTES);
          Tasks.sleepMillis(PAUSE_MILLIS);
        });
    startLoads(READER_COUNT, this::readHistory);
    Tasks.sleepMillis(duration.toMillis() / 3 * 2);
    faults.removeFaults();
    printProgress("removed the faults");
    Tasks.sleepMillis(duration.toMillis() / 3);
    isStopped = true;
    loads.forEach(CompletableFuture::join);

    printProgress("waiting for the backlogs to drain");
    checkStandby();
    client.sendWithRetries(Operation.of("GET /v1/changes"));
    client.sendWithRetries(Operation.of("GET /v1/orgs/{org}/events", drawHeavyOrg(seeds)));
    for (URI replica : balancer.getReplicas()) {
      IdleCheck.checkReplica(
          replica.toString(), () -> client.readMetrics(replica), SETTLE_TIMEOUT, report);
    }
    totals.verifyTotals(client);
    cluster.getUnrequestedExits().forEach(report::addViolation);
    return report;
  }

  /** The first page of the feed has large values only while no other write precedes them. */
  private void readLargeValues() {
    for (int index = 0; index < LARGE_VALUE_COUNT; index++) {
      putValue(seeds, "large-" + index, LARGE_VALUE_BYTES);
    }
    Tasks.runInParallel(
        Collections.nCopies(2 * READER_COUNT, "GET /v1/changes"),
        route -> client.sendWithRetries(Operation.of(route)));
    printProgress("read a feed of large values");
  }

  private void startLoads(int count, Consumer<Random> step) {
    for (int index = 0; index < count; index++) {
      var random = new Random(seeds.nextLong());
      loads.add(
          Tasks.startTask(
              () -> {
                while (!isStopped) {
                  step.accept(random);
                }
              }));
    }
  }

  /** The two events fill one block, whose stored size is a thousandth of theirs. */
  private void sendLargeEvents(Random random) {
    String org = drawHeavyOrg(random);
    totals.saveEvents(client, List.of(createEvent(org, 64_000), createEvent(org, 128_000)));
  }

  private void sendSmallEvents(Random random) {
    totals.saveEvents(
        client,
        random
            .ints(200, 0, SMALL_ORG_COUNT)
            .mapToObj(index -> createEvent("small-" + index, 1500))
            .toList());
  }

  private ObjectNode createEvent(String org, int propertyBytes) {
    ObjectNode event = totals.createEvent(org, 0, 1, Instant.now());
    event.putObject("properties").put("text", "p".repeat(propertyBytes));
    return event;
  }

  private void putValue(Random random, String org, int valueBytes) {
    byte[] content = new byte[valueBytes / 4 * 3];
    random.nextBytes(content);
    ObjectNode put =
        Json.newObject(
            "type",
            "put",
            "name",
            "value-" + valueBytes,
            "value",
            Base64.getEncoder().encodeToString(content));
    client.sendWithRetries(
        Operation.of("POST /v1/orgs/{org}/transactions", org)
            .withBody(Json.newObject("operations", List.of(put))));
  }

  private void readHistory(Random random) {
    List<String> routes =
        List.of(
            "GET /v1/changes",
            "GET /v1/orgs/{org}/events?meter=absent",
            "GET /v1/orgs/{org}/changes");
    client.sendOnce(Operation.of(routes.get(random.nextInt(routes.size())), drawHeavyOrg(random)));
    Tasks.sleepMillis(PAUSE_MILLIS);
  }

  private static String drawHeavyOrg(Random random) {
    return "heavy-" + random.nextInt(HEAVY_ORG_COUNT);
  }

  private void checkStandby() {
    if (!faults.waitForStandby(SETTLE_TIMEOUT)) {
      report.addViolation(
          "the standby did not catch up within " + SETTLE_TIMEOUT.toSeconds() + " s");
    }
  }

  @Override
  public void close() {
    balancer.close();
  }
}
