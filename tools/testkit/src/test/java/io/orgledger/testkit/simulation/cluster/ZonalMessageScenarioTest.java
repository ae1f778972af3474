package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.stream.StreamSettings;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.SimulatedZones;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** No receiver depends on a write of a sender that an accepted loss can drop (rule 64). */
class ZonalMessageScenarioTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String SENDER = "sender";
  private static final String BUSY_KEY = "busy";

  private final Scenario scenario =
      new Scenario(
          ClusterSettings.DEFAULT
              .withStream(StreamSettings.forZone("zone"))
              .withHistory(HistorySettings.DEFAULT));
  private final SimulatedWorld world = scenario.world;
  private final SimulatedReplica replica;

  /** For each received message, whether only zonal buckets had the write that sent it. */
  private final List<Boolean> zonalStates = new ArrayList<>();

  private final Command<Long, Long> receive =
      Command.of(
          "receive",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, version) -> {
            zonalStates.add(scenario.audit.isOnlyZonal(SENDER, version));
            return version;
          });
  private final Command<Long, String> send =
      Command.of(
          "send",
          1,
          Codec.LONG,
          Codec.STRING,
          (transaction, unused) -> transaction.send("receiver", receive, transaction.getVersion()));

  ZonalMessageScenarioTest() {
    scenario.cluster.setOtherApplication(
        Application.newBuilder()
            .addCommand(send)
            .addCommand(receive)
            .addMessage(receive, (transaction, receiverKey, version, code) -> {})
            .build());
    world.getZones().setSelector(address -> SimulatedZones.FIRST_SET);
    replica = scenario.startReplica("a");
    writeUntil(() -> getRoot().getAttachment().getZonalSetId() != 0);
    writeFor(Duration.ofSeconds(1));
  }

  /** The receiver would otherwise drop receipts that the sender needs again after a loss. */
  @Test
  void attemptsMessageOnlyOnceRootHasEarlierWrites() {
    for (int index = 0; index < 5; index++) {
      int expectedCount = index + 1;
      var request = Messages.encodeWrite(Write.of(SENDER, RequestId.of("send" + index), send, 0L));
      scenario.cluster.submitRequest(replica, "send", request, TIMEOUT, response -> {});
      writeUntil(() -> zonalStates.size() == expectedCount);
    }

    assertThat(getRoot().getAttachment().getZonalSetId()).isNotZero();
    assertThat(zonalStates).as("rule 64: only zonal buckets have the write").containsOnly(false);
  }

  private Root getRoot() {
    return scenario.audit.getRoot(replica.getLogId());
  }

  private void writeUntil(BooleanSupplier condition) {
    long deadlineNanos = world.getNanos() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(world.getNanos()).as("the time of the wait").isLessThan(deadlineNanos);
      scenario.saveWrite(replica, scenario.createWrite(BUSY_KEY));
    }
  }

  private void writeFor(Duration duration) {
    long endNanos = world.getNanos() + duration.toNanos();
    writeUntil(() -> world.getNanos() > endNanos);
  }
}
