package io.orgledger.testkit.simulation.cluster;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.execution.Messages;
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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A burst of writes to a few keys, none of which is heavy, shares a link with other keys. */
class BurstIsolationScenarioTest {
  private static final int BURST_WRITE_COUNT = 30_000;
  private static final int BURST_KEY_COUNT = 8;
  private static final int OTHER_KEY_COUNT = 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private static final Command<Empty, Empty> INCREMENT =
      Command.of(
          "increment",
          1,
          Codec.EMPTY,
          Codec.EMPTY,
          (transaction, input) -> {
            transaction.add("count", 1);
            return input;
          });

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedReplica entry = startReplica("entry");
  private final SimulatedReplica holder = startReplica("holder");
  private int writeCount;

  @Test
  void forwardsOtherKeysWritesAheadOfBurst() {
    world.runFor(Duration.ofSeconds(10));
    List<String> keys =
        IntStream.range(0, 1000)
            .mapToObj(index -> "key-" + index)
            .filter(this::isPlacedOnHolder)
            .limit(BURST_KEY_COUNT + OTHER_KEY_COUNT)
            .toList();
    keys.forEach(key -> startWrite(key, /* delayMillis= */ 0, new ArrayList<>()));
    world.runFor(Duration.ofSeconds(1));
    holder.getProcess().setMachine(new Machine(CpuCosts.REFERENCE, 1));
    List<Long> burstMillis = new ArrayList<>();
    List<Long> otherMillis = new ArrayList<>();

    for (int index = 0; index < BURST_WRITE_COUNT; index++) {
      startWrite(keys.get(index % BURST_KEY_COUNT), /* delayMillis= */ 0, burstMillis);
    }
    for (int index = 0; index < OTHER_KEY_COUNT; index++) {
      startWrite(
          keys.get(BURST_KEY_COUNT + index), /* delayMillis= */ 10L * (index + 1), otherMillis);
    }
    world.runFor(TIMEOUT);

    assertThat(burstMillis).hasSize(BURST_WRITE_COUNT);
    assertThat(otherMillis).hasSize(OTHER_KEY_COUNT);
    assertThat(Collections.max(otherMillis)).isLessThan(Collections.max(burstMillis) / 2);
  }

  private boolean isPlacedOnHolder(String key) {
    var target = holder.getEngine().getView().findTarget(Text.computeHash(key));
    return target != null && target.logId() == holder.getLogId();
  }

  private SimulatedReplica startReplica(String name) {
    Application application = Application.newBuilder().addCommand(INCREMENT).build();
    var replica =
        new SimulatedReplica(
            world, name, world.startProcess(name), ClusterSettings.DEFAULT, application);
    world.waitUntil(replica::isReady, Scenario.TIMEOUT);
    return replica;
  }

  private void startWrite(String key, long delayMillis, List<Long> savedMillis) {
    Request request =
        Messages.encodeWrite(
            Write.of(key, RequestId.of("id-" + writeCount++), INCREMENT, Empty.INSTANCE));
    long delayNanos = Duration.ofMillis(delayMillis).toNanos();
    long startNanos = world.getNanos() + delayNanos;
    Consumer<Response> callback =
        response -> {
          if (response.getStatus() == Response.Status.STATUS_SAVED) {
            savedMillis.add(NANOSECONDS.toMillis(world.getNanos() - startNanos));
          }
        };
    world.schedule(
        delayNanos,
        () ->
            entry
                .getProcess()
                .execute(() -> entry.getEngine().submit(request, TIMEOUT.toNanos(), callback)));
  }
}
