package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * One key gets scattered writes on two replicas. With pages of 1 KiB instead of 64 KiB, its 3.8 MB
 * have as many leaves as a key of 240 MB.
 */
@Tag("slow")
class CheckpointStarvationTest {
  private static final int SMALL_PAGE_BYTES = 1 << 10;
  private static final int ENTRY_COUNT = 15_000;
  private static final int VALUE_BYTES = 240;
  private static final int ENTRY_STRIDE = 25;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration MEASURED_DURATION = Duration.ofMinutes(2);

  private static final Command<Long, Long> PUT_ENTRIES =
      Command.of(
          "put_entries",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, firstIndex) -> {
            for (long index = firstIndex; index < ENTRY_COUNT; index += ENTRY_STRIDE) {
              transaction.put("entry-" + index, new byte[VALUE_BYTES]);
            }
            return 0L;
          });

  private final SimulatedWorld world = new SimulatedWorld(1);

  /** In the order of their starts. The last two are running. */
  private final List<SimulatedReplica> replicas = new ArrayList<>();

  private long writeCount;

  @Test
  void completesCheckpointOfManyLeavesWithoutRestarts() {
    checkCheckpointCompletes(SMALL_PAGE_BYTES, /* restartsReplicas= */ false);
  }

  @Test
  void completesCheckpointOfFewLeavesDuringRestarts() {
    checkCheckpointCompletes(StateSettings.DEFAULT.pageBytes(), /* restartsReplicas= */ true);
  }

  @Test
  void completesCheckpointOfManyLeavesDuringRestarts() {
    checkCheckpointCompletes(SMALL_PAGE_BYTES, /* restartsReplicas= */ true);
  }

  private void checkCheckpointCompletes(int pageBytes, boolean restartsReplicas) {
    ClusterSettings settings = createSettings(pageBytes);
    startReplica("a", settings);
    startReplica("b", settings);
    saveWrites(ENTRY_STRIDE);
    world.runFor(Duration.ofMinutes(1));
    long initialCheckpointCount = countCheckpoints();
    assertThat(initialCheckpointCount).isPositive();
    world.getStore().setLatency(LatencyModel.S3_STANDARD);
    // These exceed checkpointBytes, so a checkpoint is running at the first drain.
    saveWrites(6);

    long endNanos = world.getNanos() + MEASURED_DURATION.toNanos();
    while (world.getNanos() < endNanos) {
      if (restartsReplicas) {
        restartOldestReplica(settings);
      }
      saveWrites(3);
    }

    assertThat(countCheckpoints() - initialCheckpointCount)
        .as("completed checkpoints")
        .isPositive();
  }

  private long countCheckpoints() {
    return replicas.stream().mapToLong(replica -> replica.getMetric("checkpoints_total")).sum();
  }

  private static ClusterSettings createSettings(int pageBytes) {
    EngineSettings defaults = ClusterSettings.DEFAULT.engine();
    var state =
        new StateSettings(
            defaults.state().cacheBytes(),
            defaults.state().headBufferBytes(),
            pageBytes,
            defaults.state().idBlockCount(),
            defaults.state().idPageCount(),
            defaults.state().maxStateBytes(),
            defaults.state().collectionPeriod());
    return new ClusterSettings(
        new EngineSettings(defaults.log(), defaults.ownership(), state),
        ClusterSettings.DEFAULT.listInterval(),
        Duration.ZERO);
  }

  private void startReplica(String name, ClusterSettings settings) {
    Application application = Application.newBuilder().addCommand(PUT_ENTRIES).build();
    var replica =
        new SimulatedReplica(world, name, world.startProcess(name), settings, application);
    world.waitUntil(replica::isReady, Scenario.TIMEOUT);
    replicas.add(replica);
  }

  private void restartOldestReplica(ClusterSettings settings) {
    SimulatedReplica oldest = replicas.get(replicas.size() - 2);
    oldest.drain(DRAIN_TIMEOUT);
    long deadlineNanos = world.getNanos() + 2 * DRAIN_TIMEOUT.toNanos();
    while (oldest.getProcess().isAlive()) {
      assertThat(world.getNanos()).as("time during the drain").isLessThan(deadlineNanos);
      saveWrites(1);
    }
    startReplica(oldest.getName(), settings);
  }

  /** Saves {@code count} writes through the newest replica, and waits for 1 s after each. */
  private void saveWrites(int count) {
    SimulatedReplica replica = replicas.get(replicas.size() - 1);
    for (int index = 0; index < count; index++) {
      // 7 is coprime to ENTRY_STRIDE, and above the entry count of a small leaf.
      long firstIndex = 7 * writeCount % ENTRY_STRIDE;
      Request request =
          Messages.encodeWrite(
              Write.of(Scenario.KEY, RequestId.of("id-" + writeCount++), PUT_ENTRIES, firstIndex));
      List<Response> responses = new ArrayList<>();
      replica
          .getProcess()
          .execute(
              () ->
                  replica.getEngine().submit(request, Scenario.TIMEOUT.toNanos(), responses::add));
      world.waitUntil(() -> !responses.isEmpty(), Scenario.TIMEOUT.plusSeconds(1));
      assertThat(responses.get(0).getStatus()).isEqualTo(Response.Status.STATUS_SAVED);
      world.runFor(Duration.ofSeconds(1));
    }
  }
}
