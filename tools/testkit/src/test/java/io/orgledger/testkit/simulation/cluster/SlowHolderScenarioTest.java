package io.orgledger.testkit.simulation.cluster;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.RequestId;
import io.orgledger.api.Transaction;
import io.orgledger.api.Write;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.peer.WeightSettings;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.testkit.simulation.CpuCosts;
import io.orgledger.testkit.simulation.Machine;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A hundred replicas forward to one holder more writes than it can save. */
@Tag("slow")
class SlowHolderScenarioTest {
  private static final int PEER_COUNT = 100;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int LOAD_SECONDS = 25;

  /** Otherwise the holder would pass its keys on, and end the overload. */
  private static final ClusterSettings SETTINGS =
      ClusterSettings.DEFAULT.withWeight(new WeightSettings(1, /* isAdaptive= */ false));

  private final Command<Empty, Empty> increment =
      Command.of("increment", 1, Codec.EMPTY, Codec.EMPTY, SlowHolderScenarioTest::incrementCount);
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final List<SimulatedReplica> peers = new ArrayList<>();
  private final SimulatedReplica holder = startReplica("slow");
  private int writeCount;

  private static final class Results {
    final List<Long> savedMillis = new ArrayList<>();
    int unknownCount;
  }

  @Test
  @ExpectedFailure(message = "writes with an unknown outcome")
  void savesOrRefusesWritesOfSlowHolderAndDelaysNoOthers() {
    for (int index = 0; index < PEER_COUNT; index++) {
      peers.add(startReplica("peer-" + index));
    }
    world.runFor(Duration.ofSeconds(10));
    List<String> slowKeys =
        IntStream.range(0, 100_000)
            .mapToObj(index -> "slow-" + index)
            .filter(this::isPlacedOnHolder)
            .limit(100)
            .toList();
    List<String> otherKeys =
        IntStream.range(0, 500)
            .mapToObj(index -> "other-" + index)
            .filter(key -> !isPlacedOnHolder(key))
            .toList();
    startWrites(slowKeys, 100, 1);
    startWrites(otherKeys, 500, 1);
    world.runFor(Duration.ofSeconds(5));
    holder.getProcess().setMachine(new Machine(CpuCosts.REFERENCE, 1));
    holder.getProcess().setContention(8);

    Results slow = startWrites(slowKeys, 400, LOAD_SECONDS);
    Results others = startWrites(otherKeys, 200, LOAD_SECONDS);
    world.runFor(TIMEOUT.plusSeconds(LOAD_SECONDS + 1));

    assertThat(others.savedMillis).hasSize(200 * LOAD_SECONDS).allMatch(millis -> millis < 500);
    assertThat(slow.unknownCount).as("writes with an unknown outcome").isZero();
  }

  private boolean isPlacedOnHolder(String key) {
    var target = holder.getEngine().getView().findTarget(Text.computeHash(key));
    return target != null && target.logId() == holder.getLogId();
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

  private Results startWrites(List<String> keys, int writesPerSecond, int seconds) {
    var results = new Results();
    for (int index = 0; index < writesPerSecond * seconds; index++) {
      String key = keys.get(index % keys.size());
      SimulatedReplica entry = peers.get(world.getRandom().nextInt(peers.size()));
      world.schedule(
          Duration.ofSeconds(index).dividedBy(writesPerSecond).toNanos(),
          () -> entry.getProcess().execute(() -> submitWrite(entry, key, results)));
    }
    return results;
  }

  private void submitWrite(SimulatedReplica entry, String key, Results results) {
    Request request =
        Messages.encodeWrite(
            Write.of(key, RequestId.of("id-" + writeCount++), increment, Empty.INSTANCE));
    long startNanos = world.getNanos();
    entry
        .getEngine()
        .submit(
            request,
            TIMEOUT.toNanos(),
            response -> {
              Response.Status status = response.getStatus();
              if (status == Response.Status.STATUS_SAVED
                  || status == Response.Status.STATUS_DUPLICATE) {
                results.savedMillis.add(NANOSECONDS.toMillis(world.getNanos() - startNanos));
              } else if (status == Response.Status.STATUS_UNKNOWN) {
                results.unknownCount++;
              }
            });
  }
}
