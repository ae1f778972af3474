package io.orgledger.acceptance.fault;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.workload.Deployment;
import io.orgledger.acceptance.workload.Session;
import io.orgledger.acceptance.workload.Tasks;
import io.orgledger.harness.FreePorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** A second emulator and its replicator, which reaches the primary's store through a delay. */
public final class Standby {
  private static final Duration ROUND_TRIP = Duration.ofMillis(80);
  private static final Duration CUT_TIMEOUT = Duration.ofMinutes(2);

  /** The old primary's replicas and the replicator must exit by themselves within this time. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);

  private final LocalCluster cluster;
  private final Session session;
  private final LocalCluster.Store store;
  private final ManagedProcess replicator;

  /** Starts both processes, and returns when the standby follows. */
  public Standby(LocalCluster cluster, Session session) throws IOException {
    this.cluster = cluster;
    this.session = session;
    store = cluster.newStore("standby-store");
    cluster.startStore(store);
    int proxyPort = FreePorts.findPort();
    cluster.getLinks().openDelayProxy(proxyPort, cluster.getStore().port(), ROUND_TRIP);
    replicator = createReplicator(cluster, proxyPort, store);
    replicator.startProcess();
    waitForCut(Instant.EPOCH);
    session.addStandby(cluster.describeDeployment(store));
  }

  static ManagedProcess createReplicator(
      LocalCluster cluster, int primaryPort, LocalCluster.Store store) {
    return cluster.newProcess(
        "replicator",
        List.of(
            "replicate",
            "--store=" + LocalCluster.STORE_URL,
            "--endpoint=" + LocalCluster.formatEndpoint(primaryPort),
            "--to=" + LocalCluster.STORE_URL,
            "--to-endpoint=" + LocalCluster.formatEndpoint(store.port()),
            "--status-interval=1s",
            "--json"),
        Map.of());
  }

  /** Sends SIGKILL to the replicator, and starts it again. */
  public void restartReplicator() {
    replicator.killProcess();
    replicator.startProcess();
  }

  /**
   * Promotes the standby while the clients continue, and replaces the replicas with new ones at the
   * same HTTP addresses. With {@code isPrimaryLost}, first kills the primary's processes.
   */
  public void promoteUnderLoad(boolean isPrimaryLost) throws IOException {
    session.suspendScenarios();
    if (isPrimaryLost) {
      // A scenario's steps depend on each other, so none of them may be lost.
      waitForCut(Instant.now());
    }
    Session.printProgress(isPrimaryLost ? "killing the primary, and promoting" : "promoting");
    replicator.expectExit();
    List<ManagedProcess> oldReplicas =
        cluster.getReplicas().stream().map(LocalCluster.Replica::process).toList();
    oldReplicas.forEach(ManagedProcess::expectExit);
    if (isPrimaryLost) {
      cluster.killReplicasAndStore();
    }
    Deployment promoted = cluster.describeDeployment(store);
    session.promoteStandby(
        promoted,
        isPrimaryLost,
        () ->
            Tasks.waitUntil(
                () ->
                    replicator.hasExited()
                        && oldReplicas.stream().allMatch(ManagedProcess::hasExited),
                EXIT_TIMEOUT));
    cluster.moveToStore(store, "promoted-");
    session.resumeScenarios();
  }

  private void waitForCut(Instant time) {
    if (!Tasks.waitUntil(() -> hasCutAfter(replicator, time), CUT_TIMEOUT)) {
      throw new IllegalStateException(
          "the standby has no cut after " + time + "; see " + replicator.getLogFile());
    }
  }

  static boolean hasCutAfter(ManagedProcess replicator, Instant time) {
    try {
      return Files.readAllLines(replicator.getLogFile()).stream()
          .map(Json::parseText)
          .anyMatch(status -> isFollowing(status) && Json.getTime(status, "cut").isAfter(time));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isFollowing(JsonNode status) {
    return Json.getText(status, "state").equals("following") && status.hasNonNull("cut");
  }
}
