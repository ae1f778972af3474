package io.orgledger.testkit.simulation.swarm;

import static java.util.stream.Collectors.toMap;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Outbox;
import io.orgledger.api.RequestId;
import io.orgledger.api.StoreWriter;
import io.orgledger.api.Write;
import io.orgledger.internal.direct.DirectStoreWriter;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import io.orgledger.testkit.simulation.ledger.StoreInspector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes what a promotion must treat specially: imports, pairs of writes of which one causes the
 * other, and charges that go to an external receiver.
 */
final class StandbyWorkload {
  private static final String DEBIT_PREFIX = "debit/";
  private static final String CREDIT_PREFIX = "credit/";
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_KEY_COUNT = 12;

  /** The message is the version that has enqueued it. */
  private static final Outbox<Long, Empty> CHARGES =
      Outbox.<Long, Empty>of(
              "account.charges", Codec.LONG, Codec.EMPTY, (transaction, id, version, none) -> {})
          .withExternalReceiver();

  private static final Command<String, Long> ADD =
      Command.of(
          "account.add",
          1,
          Codec.STRING,
          Codec.LONG,
          (transaction, name) -> transaction.add(name, 1));
  private static final Command<String, Long> CHARGE =
      Command.of(
          "account.charge",
          1,
          Codec.STRING,
          Codec.LONG,
          (transaction, id) -> {
            transaction.enqueue(CHARGES, id, transaction.getVersion());
            return transaction.getVersion();
          });

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final Sampler sampler;
  private final StoreWriter importer;
  private final Duration meanGap;
  private final List<String> keys = new ArrayList<>(List.of("account-0", "account-1", "account-2"));

  /** For each imported key, the saved versions of the earlier keys at the end of its import. */
  private final Map<String, Map<String, Long>> versionsByImportedKey = new HashMap<>();

  private final Map<String, Long> chargedVersionsByKey = new HashMap<>();
  private long requestCount;
  private boolean isStopped;

  /** Registers the application with a cluster that has no replica yet. */
  StandbyWorkload(SimulatedCluster cluster, Sampler sampler) {
    this.cluster = cluster;
    this.sampler = sampler;
    world = cluster.getWorld();
    meanGap = sampler.sampleMillis(100, 2000);
    SimulatedProcess process = world.startProcess("importer");
    importer = new DirectStoreWriter(StoreInspector.createWorkers(process, process.getStore()));
    cluster.setOtherApplication(
        Application.newBuilder()
            .addCommand(ADD)
            .addCommand(CHARGE)
            .addOutbox(
                CHARGES,
                delivery -> {
                  chargedVersionsByKey.merge(delivery.key(), delivery.message(), Math::max);
                  return CompletableFuture.completedStage(Empty.INSTANCE);
                })
            .build());
  }

  /** Returns the keys that have had a write, or an import that has succeeded. */
  List<String> getKeys() {
    return keys;
  }

  boolean isImported(String key) {
    return versionsByImportedKey.containsKey(key);
  }

  /** Returns the versions that the other keys had saved when the import of {@code key} ended. */
  Map<String, Long> getVersionsAtImport(String key) {
    return versionsByImportedKey.getOrDefault(key, Map.of());
  }

  /** Returns the highest version of {@code key} whose charge the receiver has had, or 0. */
  long getChargedVersion(String key) {
    return chargedVersionsByKey.getOrDefault(key, 0L);
  }

  /** Returns a credit of {@code entryNames} without its debit, or null. */
  static @Nullable String findMissingCause(Set<String> entryNames) {
    return entryNames.stream()
        .filter(name -> !entryNames.contains(name.replace(CREDIT_PREFIX, DEBIT_PREFIX)))
        .findFirst()
        .orElse(null);
  }

  void start() {
    world.schedule(
        sampler.sampleGapNanos(meanGap),
        () -> {
          if (!isStopped) {
            sendRequest(requestCount++);
            start();
          }
        });
  }

  void stop() {
    isStopped = true;
  }

  private void sendRequest(long number) {
    if (keys.size() < MAX_KEY_COUNT && sampler.sampleBoolean(0.1)) {
      importKey("imported-" + number);
    } else if (sampler.sampleBoolean(0.3)) {
      submitWrite(CHARGE, "charge-" + number, /* causalTime= */ 0, response -> {});
    } else {
      // Only a request with a causal time gets one in its response.
      submitWrite(
          ADD,
          DEBIT_PREFIX + number,
          /* causalTime= */ 1,
          debit -> submitWrite(ADD, CREDIT_PREFIX + number, debit.getCausalTime(), credit -> {}));
    }
  }

  private void importKey(String key) {
    int valueBytes = sampler.sampleMagnitude(1, 100_000);
    var unused =
        importer
            .importKey(
                key, valueBytes, transaction -> transaction.put("imported", new byte[valueBytes]))
            .thenRun(
                () -> {
                  versionsByImportedKey.put(
                      key,
                      keys.stream()
                          .collect(toMap(other -> other, cluster.getAudit()::getSavedVersion)));
                  keys.add(key);
                });
  }

  private void submitWrite(
      Command<String, Long> command, String id, long causalTime, Consumer<Response> onSaved) {
    List<SimulatedReplica> replicas = cluster.getLiveReplicas();
    if (replicas.isEmpty()) {
      return;
    }
    Request request =
        Messages.encodeWrite(Write.of(sampler.sampleElement(keys), RequestId.of(id), command, id));
    cluster.runWithoutJavaClient(
        () ->
            cluster.submitRequest(
                sampler.sampleElement(replicas),
                id,
                request.toBuilder().setCausalTime(causalTime).build(),
                TIMEOUT,
                response -> {
                  if (response.getStatus() == Response.Status.STATUS_SAVED) {
                    onSaved.accept(response);
                  }
                }));
  }
}
