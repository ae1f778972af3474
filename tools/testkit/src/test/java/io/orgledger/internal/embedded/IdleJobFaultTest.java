package io.orgledger.internal.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.QueryResult;
import io.orgledger.api.Replica;
import io.orgledger.internal.direct.DirectStoreWriter;
import io.orgledger.internal.due.DueIndex;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.execution.ScheduleStatus;
import io.orgledger.internal.proto.DueEntry;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.transfer.DueIndexClient;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.cluster.ClusterSettings;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import io.orgledger.testkit.simulation.ledger.StoreInspector;
import io.orgledger.testkit.simulation.model.Action;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * The jobs of keys without a holder, after damage or a crash. Simulated replicas lack the monitors
 * of a {@link RunningReplica}, so this test starts them, which needs their package.
 */
@Tag("slow")
class IdleJobFaultTest {
  private static final String WAITING_KEYS = "keys whose job has not run";
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration JOB_DELAY = Duration.ofMinutes(2);
  private static final Command<Empty, Empty> JOB =
      Command.of("job", 1, Codec.EMPTY, Codec.EMPTY, (transaction, none) -> Empty.INSTANCE);

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedStore store = world.getStore();
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, ClusterSettings.DEFAULT.withIdleTimeout(Duration.ofSeconds(4)));

  IdleJobFaultTest() {
    cluster.setOtherApplication(
        Application.newBuilder().addCommand(JOB).addQuery(ScheduleStatus.QUERY).build());
  }

  @Test
  void runsJobsOfPartitionWhoseFirstLeafIsDamaged() {
    assertJobsRunWithDamagedLeaf(/* isFirstLeaf= */ true);
  }

  @Test
  void runsJobsOfPartitionWhoseLaterLeafIsDamaged() {
    assertJobsRunWithDamagedLeaf(/* isFirstLeaf= */ false);
  }

  @Test
  void runsJobThatIsScheduledAfterDamageIsFound() {
    assertJobsRunWithDamagedLeaf(/* isFirstLeaf= */ false);
    String key =
        generateKeys()
            .filter(name -> DueIndex.getIndexKey(name).equals(DueIndex.INDEX_KEYS.get(0)))
            .skip(500)
            .findFirst()
            .orElseThrow();

    cluster.submitWrite(
        cluster.getLiveReplicas().get(0),
        cluster.createWrite(
            key, Action.Kind.SET_TIMER, 0, (int) JOB_DELAY.toMillis(), /* timestamped= */ true),
        TIMEOUT);

    assertJobsRun(List.of(key));
  }

  @Test
  void runsJobsOfIdleKeysAfterCrash() {
    assertJobsRunAfterCrash(/* damagesRoot= */ false);
  }

  @Test
  void runsJobsOfIdleKeysWhileRootOfCrashedReplicaIsDamaged() {
    assertJobsRunAfterCrash(/* damagesRoot= */ true);
  }

  @Test
  void runsJobOfImportedKeyAfterCrashOfItsFirstHolder() {
    assertImportedJobRunsAfterCrash(StoreFault.NONE);
  }

  @Test
  void runsJobOfImportedKeyWhoseFirstHolderCrashesBeforeItsAcquire() {
    assertImportedJobRunsAfterCrash(StoreFault.TIME_OUT);
  }

  private void assertJobsRunWithDamagedLeaf(boolean isFirstLeaf) {
    String indexKey = DueIndex.INDEX_KEYS.get(0);
    List<String> keys =
        generateKeys()
            .filter(key -> DueIndex.getIndexKey(key).equals(indexKey))
            .limit(500)
            .toList();
    SimulatedReplica first = startReplica("a");
    createIdleJobs(first, keys);
    first.drain(TIMEOUT);
    world.runFor(TIMEOUT);
    List<DueEntry> entries =
        cluster.getAudit().getDueEntries().stream()
            .sorted(Comparator.comparing(DueIndex::formatEntryName))
            .toList();
    String firstLeafName = findLeafName(indexKey, entries.get(0));
    String laterLeafName = findLeafName(indexKey, entries.get(entries.size() / 2));
    assertThat(laterLeafName).isNotEqualTo(firstLeafName);
    damageObject(isFirstLeaf ? firstLeafName : laterLeafName);

    startMonitors(startReplica("a"));

    assertJobsRun(keys);
  }

  private void assertJobsRunAfterCrash(boolean damagesRoot) {
    List<String> keys = generateKeys().limit(20).toList();
    SimulatedReplica crashing = startReplica("a");
    SimulatedReplica survivor = startReplica("b");
    startMonitors(survivor);
    createIdleJobs(survivor, keys);

    crashing.getProcess().crash();
    if (damagesRoot) {
      damageObject(ObjectNames.getRootName(crashing.getLogId()));
    }

    assertJobsRun(keys);
  }

  private void assertImportedJobRunsAfterCrash(StoreFault commitFault) {
    String key = "imported";
    SimulatedReplica first = startReplica("a");
    SimulatedProcess importer = world.startProcess("importer");
    var status =
        new DirectStoreWriter(StoreInspector.createWorkers(importer, importer.getStore()))
            .importKey(
                key,
                1,
                content -> {
                  content.setTimerAfter("timer", Duration.ofSeconds(20), JOB, Empty.INSTANCE);
                  content.setPaused(false);
                });
    world.waitUntil(status::isDone, TIMEOUT);
    assertThat(store.getObjects()).containsKey(ObjectNames.getDueMarkerName(key));
    // These writes attach the log to a stream, whose reads do not wait for a pending commit.
    for (int count = 0; count < 100; count++) {
      cluster.submitWrite(
          first,
          cluster.createWrite("busy", Action.Kind.ADD, 0, 1, /* timestamped= */ true),
          TIMEOUT);
      world.runFor(Duration.ofMillis(20));
    }
    store.addRule(
        request -> request.clientAddress().equals("a") && request.isPut(ObjectNames.LOG_PREFIX),
        commitFault,
        Duration.ZERO);
    var unused = queryScheduleStatus(first, key);
    world.waitUntil(() -> first.holdsKey(key), TIMEOUT);
    startMonitors(first);
    world.runFor(Duration.ofSeconds(1));

    first.getProcess().crash();
    startMonitors(startReplica("b"));

    assertJobsRun(List.of(key));
  }

  private static Stream<String> generateKeys() {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "org-%0200d".formatted(index));
  }

  private void createIdleJobs(SimulatedReplica replica, List<String> keys) {
    int delayMillis = (int) JOB_DELAY.toMillis();
    for (String key : keys) {
      cluster.submitWrite(
          replica,
          cluster.createWrite(key, Action.Kind.SET_TIMER, 0, delayMillis, /* timestamped= */ true),
          TIMEOUT);
    }
    world.runFor(Duration.ofSeconds(30));
    assertThat(keys).allMatch(key -> cluster.getAudit().getHead(key).hasIdle());
  }

  /** Version 1 of each key has the timer, and version 2 its run. */
  private void assertJobsRun(List<String> keys) {
    world.runFor(JOB_DELAY.plusMinutes(1));

    assertThat(keys.stream().filter(key -> cluster.getAudit().getSavedVersion(key) < 2).count())
        .as(WAITING_KEYS)
        .isZero();
  }

  private String findLeafName(String indexKey, DueEntry entry) {
    return store.getObjects().entrySet().stream()
        .filter(object -> object.getKey().startsWith(ObjectNames.getPagePrefix(indexKey)))
        .filter(object -> object.getValue().body().toStringUtf8().contains(entry.getKey()))
        .findFirst()
        .orElseThrow()
        .getKey();
  }

  private void damageObject(String name) {
    cluster.allowDamage();
    store.getObjects().put(name, new Found(ByteString.copyFromUtf8("x"), "damaged"));
  }

  private SimulatedReplica startReplica(String name) {
    SimulatedReplica replica = cluster.startReplica(name, name);
    world.waitUntil(replica::isReady, TIMEOUT);
    world.runFor(Duration.ofMillis(500));
    return replica;
  }

  private void startMonitors(SimulatedReplica replica) {
    SimulatedProcess process = replica.getProcess();
    var markers =
        new ImportMarkers(
            process,
            new StoreClient(process.getStore(), process, () -> true),
            createFacade(replica),
            replica.getEngine()::getView);
    var index = new DueIndexClient(process, replica.getEngine()::submit);
    process.execute(
        () -> {
          new DueImportMonitor(markers, index).pollMarkers();
          new DueIndexMonitor(markers, index).schedulePoll();
        });
  }

  /** Returns the methods of {@link Replica} that the monitors call. */
  private static Replica createFacade(SimulatedReplica replica) {
    return (Replica)
        Proxy.newProxyInstance(
            Replica.class.getClassLoader(),
            new Class<?>[] {Replica.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "isReady" -> replica.isReady();
                  case "getName" -> replica.getName();
                  case "getMetrics" ->
                      CompletableFuture.completedFuture(
                          new TreeMap<>(
                              Stream.of("corrupt_objects_total", "unreadable_roots_total")
                                  .collect(Collectors.toMap(name -> name, replica::getMetric))));
                  case "query" -> queryScheduleStatus(replica, (String) arguments[0]);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  private static CompletableFuture<QueryResult<ScheduleStatus>> queryScheduleStatus(
      SimulatedReplica replica, String key) {
    var result = new CompletableFuture<Response>();
    Request request = Messages.encodeQuery(key, ScheduleStatus.QUERY, Empty.INSTANCE);
    replica.submitOverHttp(request, TIMEOUT.toNanos(), result::complete);
    return result.thenApply(
        response -> Messages.decodeQueryResult(response, ScheduleStatus.QUERY.getResultCodec()));
  }
}
