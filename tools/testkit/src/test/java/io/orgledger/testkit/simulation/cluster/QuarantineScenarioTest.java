package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.proto.QuarantineEntry;
import io.orgledger.internal.proto.QuarantineRecord;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.StoreFault;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Commands that block their holders. */
class QuarantineScenarioTest {
  private static final String KEY =
      Scenario.findKeys("e", "d", "c", "b", "a").findFirst().orElseThrow();
  private static final Duration POLL_TIME = Duration.ofSeconds(6);

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final BlockingCommands commands = scenario.cluster.getBlockingCommands();
  private final List<SimulatedReplica> replicas =
      Stream.of("a", "b", "c", "d", "e").map(scenario::startReplica).toList();

  @Test
  void timerThatNeverReturnsBlocksAtMostTwoHolders() {
    sendRequest(commands.encodeSetTimer(KEY, Duration.ofDays(1)));

    scenario.world.runFor(Duration.ofMinutes(1));

    assertThat(replicas)
        .filteredOn(replica -> replica.getProcess().getState() == SimulatedProcess.State.PAUSED)
        .hasSizeBetween(1, 2);
    assertThat(sendRequest(commands.encodeSetTimer(KEY, Duration.ZERO)))
        .matches(Call::isAcknowledged);
    scenario.saveWrites(replicas.get(0), 1);
  }

  @Test
  void sealedHolderFiresNoQuarantinedTimerAfterPause() {
    SimulatedProcess holder = replicas.get(4).getProcess();
    sendRequest(commands.encodeSetTimer(KEY, Duration.ofDays(1)));
    holder.pause();
    scenario.world.runFor(TIMEOUT);
    int runCount = commands.getRunCount(KEY);
    assertThat(runCount).as("blocked holders in the pause").isBetween(1, 2);

    holder.resume();
    scenario.world.runFor(TIMEOUT);

    assertThat(commands.getRunCount(KEY))
        .as("blocked holders after the resume")
        .isEqualTo(runCount);
  }

  @Test
  void sealedHolderRunsNoQuarantinedRequestAfterPause() {
    sendRequest(commands.encodeSetTimer(KEY, Duration.ZERO));
    SimulatedProcess holder = replicas.get(4).getProcess();
    holder.pause();
    scenario.cluster.submitRequest(
        replicas.get(4),
        "waiting request",
        commands.encodeBlock(KEY, Duration.ofSeconds(3)),
        Duration.ofMinutes(1),
        unused -> {});
    sendBlockingCommand();
    scenario.world.runFor(TIMEOUT);
    int runCount = commands.getRunCount(KEY);
    assertThat(runCount).as("blocked holders in the pause").isBetween(1, 2);

    holder.resume();
    scenario.world.runFor(TIMEOUT);

    assertThat(commands.getRunCount(KEY))
        .as("blocked holders after the resume")
        .isEqualTo(runCount);
  }

  @Test
  void sealedHolderWithoutStoreAndPeersFiresNoTimerAfterPause() {
    SimulatedProcess holder = replicas.get(4).getProcess();
    sendRequest(commands.encodeSetTimer(KEY, Duration.ofDays(1)));
    holder.pause();
    scenario.isolateReplica(replicas.get(4));
    scenario.world.runFor(TIMEOUT);
    int runCount = commands.getRunCount(KEY);

    holder.resume();
    scenario.world.runFor(TIMEOUT);

    assertThat(commands.getRunCount(KEY)).isPositive().isEqualTo(runCount);
  }

  @Test
  void replicaReadsEntryThatWasStoredWhileItOpenedItsLog() {
    scenario.injectFault(
        request -> request.clientAddress().equals("f") && request.isPut(ObjectNames.LOG_PREFIX),
        Integer.MAX_VALUE,
        StoreFault.FAIL);
    SimulatedReplica joiner = scenario.cluster.startReplica("f", "f");
    scenario.world.runFor(Duration.ofSeconds(1));
    QuarantineRecord record =
        QuarantineRecord.newBuilder()
            .addEntries(
                QuarantineEntry.newBuilder().setKey(KEY).setOperation(BlockingCommands.NAME))
            .build();
    scenario
        .store
        .getObjects()
        .put(ObjectNames.QUARANTINE, new Found(ObjectFormat.QUARANTINE.encode(record), "entry"));

    scenario.store.heal();
    scenario.waitUntil(joiner::isReady);
    scenario.world.runFor(Duration.ofMillis(100));

    assertThat(joiner.getMetric("quarantined_operations")).isOne();
  }

  @Test
  void retriedCommandOfThreeSecondsBlocksAtMostTwoHolders() {
    for (int attempt = 0; attempt < 5; attempt++) {
      assertThat(sendBlockingCommand().isAcknowledged()).isFalse();
    }

    assertThat(commands.getRunCount(KEY)).isBetween(1, 2);
  }

  @Test
  void runningReplicasKeepEntriesOfCorruptObjectAndApplyRelease() {
    sendBlockingCommand();
    scenario.world.runFor(TIMEOUT);
    int runCount = commands.getRunCount(KEY);

    scenario.store.getObjects().put(ObjectNames.QUARANTINE, new Found(ByteString.EMPTY, "corrupt"));
    scenario.world.runFor(POLL_TIME);
    assertThat(sendBlockingCommand().getResponse().getErrorCode())
        .isEqualTo(ErrorCodes.QUARANTINED);
    assertThat(commands.getRunCount(KEY)).isEqualTo(runCount);

    scenario.store.getObjects().remove(ObjectNames.QUARANTINE);
    scenario.world.runFor(POLL_TIME);
    assertThat(replicas).allMatch(replica -> replica.getMetric("quarantined_operations") == 0);
  }

  private Call sendBlockingCommand() {
    return sendRequest(commands.encodeBlock(KEY, Duration.ofSeconds(3)));
  }

  private Call sendRequest(Request request) {
    return scenario.waitForResponse(
        scenario.cluster.submitRequest(replicas.get(0), "request", request, TIMEOUT, unused -> {}));
  }
}
