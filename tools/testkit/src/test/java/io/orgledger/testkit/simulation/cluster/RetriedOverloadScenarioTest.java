package io.orgledger.testkit.simulation.cluster;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.RequestId;
import io.orgledger.api.Transaction;
import io.orgledger.api.Write;
import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.peer.WeightSettings;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.testkit.simulation.CpuCosts;
import io.orgledger.testkit.simulation.Machine;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Callers that retry overload replica b, which gets a tenth of a reference core. */
@Tag("slow")
class RetriedOverloadScenarioTest {
  private static final List<String> SLOW_KEYS =
      Scenario.findKeys("b", "a", "c").limit(200).toList();
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** About 4,500 writes. */
  private static final int MAX_CLIENT_BYTES = 2 << 20;

  private static final int BATCHES_PER_SECOND = 50;
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** Otherwise b would pass its keys to a, which has unlimited CPU, and end the overload. */
  private static final ClusterSettings SETTINGS =
      ClusterSettings.DEFAULT.withWeight(new WeightSettings(1, /* isAdaptive= */ false));

  private enum Interface {
    FORWARDS(1000),
    JAVA_CLIENT(200);

    /** The outstanding writes that saturate b. */
    final int saturatingCount;

    Interface(int saturatingCount) {
      this.saturatingCount = saturatingCount;
    }
  }

  private final Command<Empty, Empty> increment =
      Command.of(
          "increment", 1, Codec.EMPTY, Codec.EMPTY, RetriedOverloadScenarioTest::incrementCount);
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedReplica a = startReplica("a");
  private final SimulatedReplica b = startReplica("b");
  private final SimulatedClient client =
      new SimulatedClient(world, world.startProcess("client"), a.getAddress(), MAX_CLIENT_BYTES);
  private int writeCount;

  /** The writes of one load. {@code latencies} are those of the saved ones, in milliseconds. */
  private static final class Results {
    final List<Long> latencies = new ArrayList<>();
    int unknownCount;
    int refusedCount;
  }

  @BeforeEach
  void loadKeys() {
    world.getStore().setLatency(LatencyModel.S3_STANDARD);
    world.runFor(Duration.ofSeconds(5));
    startWrites(Interface.JAVA_CLIENT, SLOW_KEYS, SLOW_KEYS.size(), 1);
    world.runFor(TIMEOUT);
    b.getProcess().setMachine(new Machine(CpuCosts.REFERENCE, 1));
    b.getProcess().setContention(10);
  }

  @ParameterizedTest
  @EnumSource
  void keepsGoodputUnderTwiceItsCapacityAndRecovers(Interface route) {
    int capacity = measureCapacity(route);
    Results overload = startWrites(route, SLOW_KEYS, 2 * capacity, 10);
    world.runFor(Duration.ofSeconds(5));
    int earlierCount = overload.latencies.size();
    world.runFor(Duration.ofSeconds(5));
    int writesPerSecond = (overload.latencies.size() - earlierCount) / 5;
    world.runFor(Duration.ofSeconds(5));
    Results later = startWrites(route, SLOW_KEYS, 50, 1);
    world.runFor(TIMEOUT);

    assertThat(writesPerSecond).as("goodput").isGreaterThan(capacity * 9 / 10);
    assertThat(overload.unknownCount).as("attempts with an unknown outcome").isZero();
    assertThat(later.latencies).hasSize(50).allMatch(millis -> millis < 300);
  }

  @Test
  void servesOtherKeysOfHolderWhileClientFloodsOneKey() {
    Interface route = Interface.JAVA_CLIENT;
    startWrites(route, SLOW_KEYS.subList(0, 1), 2500, 5);
    Results others = startWrites(route, SLOW_KEYS.subList(1, SLOW_KEYS.size()), 50, 5);
    world.runFor(Duration.ofSeconds(8));

    assertThat(others.latencies).hasSize(250).allMatch(millis -> millis < 1500);
  }

  @Test
  void savesLargeWriteOfKeyWhoseBacklogIsWithinItsShare() {
    String key = SLOW_KEYS.get(0);
    for (int index = 0; index < 2500; index++) {
      client.submitRequest(createRequest(key), Duration.ofSeconds(30), response -> {});
    }
    world.runFor(Duration.ofMillis(1100));
    List<Response> responses = new ArrayList<>();

    // The command ignores its input.
    Request large =
        createRequest(key).toBuilder().setInput(ByteString.copyFrom(new byte[100_000])).build();
    client.submitRequest(large, Duration.ofSeconds(30), responses::add);
    world.waitUntil(() -> !responses.isEmpty(), Duration.ofSeconds(31));

    assertThat(responses).extracting(Response::getErrorCode).containsExactly("");
  }

  @Test
  void relievesOverloadedHolderThroughJoinerThatIsOverHalfBusy() {
    List<String> movingKeys = Scenario.findKeys("c", "b", "a").limit(1000).toList();
    b.getProcess().setContention(1);
    startWrites(Interface.JAVA_CLIENT, movingKeys, 250, 4);
    world.runFor(Duration.ofSeconds(5));
    b.getProcess().setContention(3);
    startWrites(Interface.JAVA_CLIENT, SLOW_KEYS, 3000, 9);

    SimulatedReplica c = startReplica("c");
    c.getProcess().setExternalCpuLoad(0.6);
    world.runFor(Duration.ofSeconds(8));

    assertThat(c.getHeldKeyCount()).isEqualTo(movingKeys.size());
  }

  @Test
  void keepsClientMemoryForTheKeysOfOtherHolders() {
    startReplica("c");
    world.runFor(Duration.ofSeconds(5));
    startWrites(Interface.JAVA_CLIENT, SLOW_KEYS, 3000, 6);
    List<String> otherKeys = Scenario.findKeys("a", "b", "c").limit(50).toList();
    Results others = startWrites(Interface.JAVA_CLIENT, otherKeys, 200, 6);
    world.runFor(Duration.ofSeconds(9));

    assertThat(others.latencies).hasSize(1200).allMatch(millis -> millis < 500);
  }

  @Test
  void refusesForwardsThatHaveWaitedForHalfTheirTimeout() {
    List<Response> responses = new ArrayList<>();
    for (int index = 0; index < 8000; index++) {
      submitAttempt(
          Interface.FORWARDS,
          createRequest(SLOW_KEYS.get(index % SLOW_KEYS.size())),
          responses::add);
    }
    world.runFor(TIMEOUT.plusSeconds(1));

    assertThat(responses)
        .hasSize(8000)
        .extracting(Response::getErrorCode)
        .containsOnly("", ErrorCodes.OVERLOADED);
  }

  @Test
  void refusesNoForwardWhileBacklogIsBelowTwoSeconds() {
    int capacity = measureCapacity(Interface.FORWARDS);
    b.getProcess().setContention(3);
    Results results = startWrites(Interface.FORWARDS, SLOW_KEYS, 5 * capacity, 2);
    world.runFor(Duration.ofSeconds(6));

    assertThat(Collections.max(results.latencies)).isGreaterThan(700);
    assertThat(results.refusedCount + results.unknownCount).isZero();
  }

  @Test
  void sendsQueuedForwardsAfterReceiptsWereLost() {
    world
        .getNetwork()
        .setDropFilter((source, target, message) -> message.getOwnership().getForwardsCount() > 0);
    b.getProcess().setContention(1);
    Results results = startWrites(Interface.FORWARDS, SLOW_KEYS, 1000, 1);
    world.runFor(Duration.ofMillis(700));
    world.getNetwork().setDropFilter((source, target, message) -> false);
    world.runFor(TIMEOUT);

    assertThat(results.latencies).hasSize(1000);
    assertThat(results.refusedCount + results.unknownCount).isZero();
  }

  /** Returns the writes that b saves each second in a closed loop. */
  private int measureCapacity(Interface route) {
    long endNanos = world.getNanos() + Duration.ofSeconds(6).toNanos();
    for (int count = 0; count < route.saturatingCount; count++) {
      repeatWrites(route, endNanos);
    }
    world.runFor(Duration.ofSeconds(1));
    int earlierCount = writeCount;
    world.runFor(Duration.ofSeconds(8));
    return (writeCount - earlierCount) / 5;
  }

  private void repeatWrites(Interface route, long endNanos) {
    submitAttempt(
        route,
        createRequest(SLOW_KEYS.get(writeCount % SLOW_KEYS.size())),
        response -> {
          assertThat(response.getStatus()).isEqualTo(Response.Status.STATUS_SAVED);
          if (world.getNanos() < endNanos) {
            repeatWrites(route, endNanos);
          }
        });
  }

  private Request createRequest(String key) {
    return Messages.encodeWrite(
        Write.of(key, RequestId.of("id-" + writeCount++), increment, Empty.INSTANCE));
  }

  private static Empty incrementCount(Transaction transaction, Empty input) {
    transaction.add("count", 1);
    return input;
  }

  private SimulatedReplica startReplica(String name) {
    Application application = Application.newBuilder().addCommand(increment).build();
    var replica =
        new SimulatedReplica(world, name, world.startProcess(name), SETTINGS, application);
    world.waitUntil(replica::isReady, Scenario.TIMEOUT);
    return replica;
  }

  private Results startWrites(
      Interface route, List<String> keys, int writesPerSecond, int seconds) {
    var results = new Results();
    for (int index = 0; index < writesPerSecond * seconds; index++) {
      Request request = createRequest(keys.get(index % keys.size()));
      long batch = (long) index * BATCHES_PER_SECOND / writesPerSecond;
      world.schedule(
          Duration.ofSeconds(batch).dividedBy(BATCHES_PER_SECOND).toNanos(),
          () -> submitWrite(route, request, world.getNanos(), 1, results));
    }
    return results;
  }

  /** The Java client retries by itself. */
  private void submitWrite(
      Interface route, Request request, long startNanos, int attempt, Results results) {
    Consumer<Response> callback =
        response -> {
          switch (response.getStatus()) {
            case STATUS_SAVED, STATUS_DUPLICATE -> {
              results.latencies.add(NANOSECONDS.toMillis(world.getNanos() - startNanos));
              return;
            }
            case STATUS_UNKNOWN -> results.unknownCount++;
            default -> results.refusedCount++;
          }
          if (route == Interface.FORWARDS && attempt < MAX_ATTEMPT_COUNT) {
            world.schedule(
                Duration.ofMillis(200L << attempt).toNanos(),
                () -> submitWrite(route, request, startNanos, attempt + 1, results));
          }
        };
    submitAttempt(route, request, callback);
  }

  private void submitAttempt(Interface route, Request request, Consumer<Response> callback) {
    if (route == Interface.FORWARDS) {
      a.getProcess().execute(() -> a.getEngine().submit(request, TIMEOUT.toNanos(), callback));
    } else {
      client.submitRequest(request, TIMEOUT, callback);
    }
  }
}
