package io.orgledger.testkit.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.RequestId;
import io.orgledger.api.Transaction;
import io.orgledger.api.Write;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.fsck.BucketChecker;
import io.orgledger.internal.fsck.Finding;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.ledger.Ledger;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.ClusterSettings;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Consumer;

/**
 * The bucket in {@code golden/format-N.txt}, and the workload that wrote it. Each line of the file
 * has an object's name and its body in base64. A released file is never regenerated.
 */
public final class GoldenBucket {
  /** The last key's object names have two path segments. */
  static final List<String> KEYS = List.of("acme", "a/../b\n", "Zürich 😀", "k".repeat(200));

  static final int WRITE_COUNT = 90;
  static final Instant TIMER_DUE_TIME = Instant.parse("2100-01-01T00:00:00Z");
  static final Command<Long, byte[]> STEP =
      Command.of("step", 1, Codec.LONG, Codec.BYTES, GoldenBucket::runStep);

  static final Application APPLICATION =
      Application.newBuilder().addCommand(STEP).addAll(Ledger.newApplication()).build();

  static final Duration TIMEOUT = Duration.ofSeconds(30);

  final SimulatedWorld world;
  final NavigableMap<String, Found> objects;

  GoldenBucket(long seed) {
    world = new SimulatedWorld(seed);
    objects = world.getStore().getObjects();
  }

  /** Writes the current format to the file {@code arguments[0]}. */
  public static void main(String[] arguments) throws IOException {
    GoldenBucket bucket = new GoldenBucket(1);
    bucket.runWorkload();
    bucket.writeFile(Path.of(arguments[0]));
  }

  void writeFile(Path path) throws IOException {
    List<String> lines = new ArrayList<>();
    objects.forEach(
        (name, object) ->
            lines.add(
                name + " " + Base64.getEncoder().encodeToString(object.body().toByteArray())));
    Files.write(path, lines);
  }

  static GoldenBucket load(int formatVersion) {
    return load("format-" + formatVersion);
  }

  static GoldenBucket load(String fileName) {
    // With the seed of the workload, a new replica would reuse a log id.
    GoldenBucket bucket = new GoldenBucket(2);
    String resource = "/golden/" + fileName + ".txt";
    try (InputStream input = GoldenBucket.class.getResourceAsStream(resource)) {
      for (String line : new String(input.readAllBytes(), UTF_8).lines().toList()) {
        String[] fields = line.split(" ", 2);
        bucket.putObject(fields[0], ByteString.copyFrom(Base64.getDecoder().decode(fields[1])));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bucket;
  }

  void putObject(String name, ByteString body) {
    objects.put(name, new Found(body, "etag-" + body.hashCode()));
  }

  static String getEntryName(long step) {
    return "entry/é/" + step % 60;
  }

  /** Returns null for a deletion. Every eighth value is large enough for a page of its own. */
  static byte[] getValue(long step) {
    return step % 11 == 0 ? null : ("v" + step).repeat(step % 8 == 0 ? 40 : 2).getBytes(UTF_8);
  }

  static byte[] getResult(long step) {
    return (step % 3 == 0 ? "result " + step : "").getBytes(UTF_8);
  }

  private static byte[] runStep(Transaction transaction, long step) {
    if (getValue(step) == null) {
      transaction.delete(getEntryName(step));
    } else {
      transaction.put(getEntryName(step), getValue(step));
    }
    if (step == 1) {
      transaction.setTimer("timer", TIMER_DUE_TIME, STEP, 1000L);
    }
    return getResult(step);
  }

  static Write<byte[]> createWrite(String key, long step) {
    String id = "id-" + step;
    return Write.of(
        key,
        step % 2 == 0
            ? RequestId.of(id)
            : RequestId.of(id, SimulatedWorld.START_WALL_MILLIS - step),
        STEP,
        step);
  }

  SimulatedReplica startReplica(String name, ClusterSettings settings) {
    return startReplica(name, settings, APPLICATION);
  }

  /** Starts a replica with the default settings, and a memory budget of {@code memoryBytes}. */
  SimulatedReplica startReplica(String name, long memoryBytes, Application application) {
    EngineSettings defaults = ClusterSettings.DEFAULT.engine();
    return startReplica(
        name,
        new ClusterSettings(
            new EngineSettings(defaults.log(), defaults.ownership(), defaults.state(), memoryBytes),
            ClusterSettings.DEFAULT.listInterval(),
            Duration.ZERO),
        application);
  }

  private SimulatedReplica startReplica(
      String name, ClusterSettings settings, Application application) {
    SimulatedReplica replica =
        new SimulatedReplica(
            world, name, world.startProcess(name + ":7000"), settings, application);
    world.waitUntil(replica::isReady, TIMEOUT);
    return replica;
  }

  SimulatedReplica startReplicaWithoutCheckpoints(String name) {
    EngineSettings tiny = ClusterSettings.TINY.engine();
    return startReplica(
        name,
        new ClusterSettings(
            new EngineSettings(
                tiny.log(), ClusterSettings.DEFAULT.engine().ownership(), tiny.state()),
            ClusterSettings.TINY.listInterval(),
            Duration.ZERO));
  }

  Response submitStep(SimulatedReplica replica, String key, long step) {
    return submitRequest(replica, Messages.encodeWrite(createWrite(key, step)));
  }

  Response submitRequest(SimulatedReplica replica, Request request) {
    List<Response> responses = new ArrayList<>();
    startRequest(replica, request, TIMEOUT, responses::add);
    world.waitUntil(() -> !responses.isEmpty(), TIMEOUT.multipliedBy(2));
    return responses.get(0);
  }

  static void startRequest(
      SimulatedReplica replica, Request request, Duration timeout, Consumer<Response> callback) {
    replica
        .getProcess()
        .execute(() -> replica.getEngine().submit(request, timeout.toNanos(), callback));
  }

  void submitSteps(SimulatedReplica replica, int firstStep, int lastStep) {
    for (int step = firstStep; step <= lastStep; step++) {
      for (String key : KEYS) {
        assertThat(submitStep(replica, key, step).getStatus())
            .isEqualTo(Response.Status.STATUS_SAVED);
      }
    }
  }

  /** Leaves a retired log, and an open one whose root and runs have writes that no head has. */
  private void runWorkload() {
    putObject(
        ObjectNames.CLUSTER,
        ObjectFormat.CLUSTER.encode(
            ClusterRecord.newBuilder().setClusterId(1).setShardCount(1).setShardId(2).build()));
    SimulatedReplica first = startReplica("first", ClusterSettings.TINY);
    submitSteps(first, 1, 80);
    world.runFor(Duration.ofSeconds(10));
    first.getProcess().crash();
    SimulatedReplica second = startReplicaWithoutCheckpoints("second");
    submitSteps(second, 81, WRITE_COUNT);
    world.runFor(Duration.ofSeconds(30));
    second.getProcess().crash();
  }

  List<Finding> runFsck(boolean collects) {
    List<Finding> findings = new ArrayList<>();
    List<Boolean> done = new ArrayList<>();
    startFsck(collects, findings::add, () -> done.add(true));
    world.waitUntil(() -> !done.isEmpty(), Duration.ofMinutes(10));
    return findings;
  }

  void startFsck(boolean collects, Consumer<Finding> onFinding, Runnable onDone) {
    SimulatedProcess process = world.startProcess("fsck-" + world.getNanos());
    new BucketChecker(process, process.getStore(), 16, 64 << 20, collects, onFinding).start(onDone);
  }
}
