package io.orgledger.testkit.simulation.recovery;

import static io.orgledger.testkit.audit.Violation.check;

import com.google.protobuf.ByteString;
import io.orgledger.api.Application;
import io.orgledger.api.Empty;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.StoreReader;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.internal.direct.DirectHistoryReader;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.fsck.BucketChecker;
import io.orgledger.internal.fsck.Finding;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.stream.StreamSettings;
import io.orgledger.ledger.Organizations;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.SimulatedZones;
import io.orgledger.testkit.simulation.cluster.ClusterSettings;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import io.orgledger.testkit.simulation.ledger.StoreInspector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One cluster in a world of its own, with blocking calls. It has no store audit, since that counts
 * an accepted loss as a violation.
 */
final class SimulatedRegion {
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration CLUSTER_POLL_INTERVAL = Duration.ofSeconds(2);

  final SimulatedWorld world;
  final ClusterSettings settings =
      ClusterSettings.DEFAULT
          .withStream(StreamSettings.forZone("zone"))
          .withIdleTimeout(Duration.ofSeconds(4))
          .withHistory(HistorySettings.DEFAULT);
  final HistoryReader history;
  final StoreReader storeReader;

  private final Sampler sampler;
  private final Application application;
  private final List<SimulatedReplica> replicas = new ArrayList<>();
  private int processCount;

  /** Starts replicas on a bucket with {@code objects}, at the wall time {@code startMillis}. */
  SimulatedRegion(
      Sampler sampler, Application application, Map<String, Found> objects, long startMillis) {
    this.sampler = sampler;
    this.application = application;
    world = new SimulatedWorld(sampler.random().nextLong());
    world.advanceWallClocks(Duration.ofMillis(startMillis - SimulatedWorld.START_WALL_MILLIS));
    objects.forEach((name, found) -> putObject(name, found.body()));
    world.getZones().setSelector(address -> SimulatedZones.FIRST_SET);
    SimulatedProcess reader = startProcess("reader");
    history =
        new DirectHistoryReader(
            () -> StoreInspector.createWorkers(reader, reader.getStore()), 64 << 20);
    storeReader = StoreInspector.createReader(reader, reader.getStore());
    for (int count = sampler.random().nextInt(1, 4); count > 0; count--) {
      startReplica();
    }
    pollClusterRecord();
    replaceDueMarkers();
  }

  /** Stands for the monitor of due markers, which a simulated replica lacks. */
  private void replaceDueMarkers() {
    Set<String> names = world.getStore().getObjects().keySet();
    List<String> markerNames =
        names.stream().filter(name -> name.startsWith(ObjectNames.DUE_MARKER_PREFIX)).toList();
    ObjectNames.parseMarkerNames(ObjectNames.DUE_MARKER_PREFIX, markerNames)
        .forEach(key -> runQuery(key, Organizations.IS_PAUSED, Empty.INSTANCE));
    markerNames.forEach(names::remove);
  }

  SimulatedProcess startProcess(String role) {
    return world.startProcess(role + "-" + processCount++);
  }

  void startReplica() {
    SimulatedProcess process = startProcess("replica");
    var replica = new SimulatedReplica(world, process.getAddress(), process, settings, application);
    replica.setClusterRecord(getClusterRecord());
    replicas.add(replica);
  }

  List<SimulatedReplica> getLiveReplicas() {
    return replicas.stream().filter(replica -> replica.getProcess().isAlive()).toList();
  }

  List<SimulatedReplica> getStoppedReplicas() {
    return replicas.stream().filter(replica -> !replica.getProcess().isAlive()).toList();
  }

  /** Kills or drains one replica, and starts another. */
  void replaceReplica() {
    SimulatedReplica replica =
        sampler.sampleElement(getLiveReplicas().stream().filter(r -> !r.isDraining()).toList());
    startReplica();
    if (sampler.sampleBoolean(0.5)) {
      replica.getProcess().crash();
    } else {
      replica.drain(Duration.ofSeconds(20));
    }
  }

  ClusterRecord getClusterRecord() {
    return world.getFeatureLevels().getClusterRecord();
  }

  void putObject(String name, ByteString body) {
    world.getStore().getObjects().put(name, new Found(body, "external-" + world.getEventCount()));
  }

  private void pollClusterRecord() {
    getLiveReplicas().forEach(replica -> replica.setClusterRecord(getClusterRecord()));
    world.schedule(CLUSTER_POLL_INTERVAL.toNanos(), this::pollClusterRecord);
  }

  /** Sends one attempt. A crash drops {@code callback}. */
  void submitRequest(Request request, Consumer<Response> callback) {
    sampler
        .sampleElement(getLiveReplicas())
        .submitOverHttp(request, REQUEST_TIMEOUT.toNanos(), callback);
  }

  /** Resends {@code write} until it is saved or rejected. */
  <R> WriteResult<R> sendWrite(Write<R> write) {
    return Messages.decodeWriteResult(
        sendRequest(Messages.encodeWrite(write)), write.command().getResultCodec());
  }

  <R> WriteResult<R> saveWrite(Write<R> write) {
    WriteResult<R> result = sendWrite(write);
    check(result.isSaved(), "key=%s: %s gets %s", write.key(), write.command().getName(), result);
    return result;
  }

  <I, R> QueryResult<R> runQuery(String key, Query<I, R> query, I input) {
    return Messages.decodeQueryResult(
        sendRequest(Messages.encodeQuery(key, query, input)), query.getResultCodec());
  }

  private Response sendRequest(Request request) {
    List<Response> responses = new ArrayList<>();
    waitUntil(
        () -> {
          responses.clear();
          List<Response> attemptResponses = new ArrayList<>();
          submitRequest(request, attemptResponses::add);
          world.runUntil(() -> !attemptResponses.isEmpty(), REQUEST_TIMEOUT.plusSeconds(1));
          responses.addAll(attemptResponses);
          return responses.stream()
              .map(Response::getStatus)
              .anyMatch(
                  status ->
                      status != Response.Status.STATUS_UNKNOWN
                          && status != Response.Status.STATUS_UNAVAILABLE);
        },
        () -> request.getOperation() + " of key=" + request.getKey() + ", after " + responses);
    return responses.get(0);
  }

  /** Throws the cause with which {@code future} fails, if that is unchecked. */
  <T> T awaitResult(CompletableFuture<T> future) {
    check(world.runUntil(future::isDone, TIMEOUT), "liveness: a read of the store has not ended");
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Polls {@code condition}, which may itself run the world. */
  void waitUntil(BooleanSupplier condition, Supplier<String> subject) {
    long deadlineNanos = world.getNanos() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      check(world.getNanos() < deadlineNanos, "liveness: timeout of %s", subject.get());
      world.runFor(POLL_INTERVAL);
    }
  }

  /** Checks that fsck reports no damage. */
  void checkBucket() {
    SimulatedProcess process = startProcess("fsck");
    List<Finding> findings = new ArrayList<>();
    var completion = new CompletableFuture<Boolean>();
    var checker =
        new BucketChecker(
            process, process.getStore(), 8, 64 << 20, /* collects= */ false, findings::add);
    process.execute(() -> checker.start(() -> completion.complete(true)));
    awaitResult(completion);
    findings.removeIf(finding -> !finding.kind().isDamage());
    check(findings.isEmpty(), "fsck reports %s", findings);
  }
}
