package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.HEAD_NAME;
import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.HeldRequest;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster.ClientWrite;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The head put of a takeover saves the writes that wait for it (safety rule 22). */
class HeadWriteScenarioTest {
  private static final String HEAD_WRITE_COUNTER = "takeover_writes_total";

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT.withoutAttachments());
  private final SimulatedCluster cluster = scenario.cluster;
  private final SimulatedReplica holder = scenario.startReplica("a");
  private final SimulatedReplica successor = scenario.startReplica("b");
  private final SimulatedReplica entryPoint = scenario.startReplica("c");

  HeadWriteScenarioTest() {
    scenario.saveWrites(holder, 1);
    scenario.world.runFor(Duration.ofSeconds(1));
  }

  @Test
  void savesWriteThatWaitedForReleaseWithoutCommit() {
    // Only a key with an unsaved write waits for its release (safety rule 65).
    HeldRequest commit = scenario.store.holdNext(Scenario.matchCommits(holder));
    scenario.submitWrite(holder);
    scenario.waitUntil(commit::isCaptured);
    scenario.submitWrite(holder);
    boolean[] isReleasing = {false};
    holder.drain(TIMEOUT);
    scenario.world.runFor(Duration.ofMillis(20));
    scenario.runAtRequest(Scenario.matchCommits(holder), 0, () -> isReleasing[0] = true);
    commit.release();
    scenario.waitUntil(() -> isReleasing[0]);
    scenario.store.addRule(Scenario.matchCommits(successor), StoreFault.TIME_OUT, Duration.ZERO);

    Call call = scenario.waitForResponse(scenario.submitWrite(holder));

    assertThat(call.getStatus()).isEqualTo(Status.STATUS_SAVED);
    assertThat(call.getResponse().getRound()).isEqualTo(2);
    assertThat(scenario.getHead().getNewWriteCount()).isEqualTo(1);
    assertThat(scenario.audit.isListed(successor.getLogId(), KEY)).isFalse();
  }

  @Test
  void keepsWritesOfHeadIfSuccessorCrashesBeforeItsAcquire() {
    scenario.store.addRule(
        request -> Scenario.matchCommits(successor).test(request) && successor.holdsKey(KEY),
        StoreFault.TIME_OUT,
        Duration.ZERO);
    holder.getProcess().crash();
    ClientWrite write = scenario.createWrite(KEY);
    scenario.saveWrite(entryPoint, write);
    assertThat(scenario.getHead().getNewWriteCount()).isEqualTo(1);
    assertThat(scenario.audit.isListed(successor.getLogId(), KEY)).isFalse();

    successor.getProcess().crash();
    scenario.store.heal();
    Call nextWrite = scenario.saveWrite(entryPoint, scenario.createWrite(KEY));
    Call retry = scenario.sendWrite(entryPoint, write);

    assertThat(nextWrite.getResponse().getVersion()).isEqualTo(3);
    assertThat(retry.getStatus()).isEqualTo(Status.STATUS_DUPLICATE);
    assertThat(retry.getResponse().getRound()).isEqualTo(2);
    assertThat(entryPoint.getMetric(HEAD_WRITE_COUNTER))
        .as("the crashed successor's log does not list the key")
        .isZero();
  }

  @Test
  void loadsPagesOfFirstWriteBeforeHeadPut() {
    scenario.saveWrite(holder, cluster.createWrite(KEY, Action.Kind.PUT, 1, 600_000, true));
    scenario.waitForCheckpoint();
    int[] pageReadCount = {0};
    scenario.store.setFaultSelector(
        request -> {
          pageReadCount[0] += request.isGet(ObjectNames.PAGE_PREFIX) ? 1 : 0;
          return StoreFault.NONE;
        });
    holder.getProcess().crash();

    scenario.saveWrite(entryPoint, cluster.createWrite(KEY, Action.Kind.PUT, 1, 100, true));

    assertThat(pageReadCount[0]).isPositive();
    assertThat(successor.getMetric(HEAD_WRITE_COUNTER)).isEqualTo(1);
  }

  @Test
  void commitsWritesBeyondSizeLimitToLog() {
    holder.getProcess().crash();

    List<Call> calls =
        Stream.of(0, 1, 2, 3)
            .map(index -> cluster.createWrite(KEY, Action.Kind.PUT, index, 6_000, true))
            .map(write -> cluster.submitWrite(successor, write, TIMEOUT))
            .toList();

    calls.forEach(scenario::waitForResponse);
    assertThat(calls).allMatch(Call::isAcknowledged);
    assertThat(successor.getMetric(HEAD_WRITE_COUNTER)).isEqualTo(2);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(5);
  }

  @Test
  void commitsWriteThatSetsTimerToLog() {
    holder.getProcess().crash();

    scenario.saveWrite(entryPoint, cluster.createWrite(KEY, Action.Kind.SET_TIMER, 0, 5_000, true));

    assertThat(successor.getMetric(HEAD_WRITE_COUNTER)).isZero();
    assertThat(scenario.audit.getSavedDueMillis(KEY)).isPositive();
  }

  @Test
  void answersUnknownWhileHeadPutMayLand() {
    long holderLogId = holder.getLogId();
    holder.getProcess().crash();
    scenario.waitUntil(() -> !successor.getEngine().getView().isLive(holderLogId));
    HeldRequest put = scenario.store.holdNext(request -> request.isPut(HEAD_NAME));
    scenario.store.addRule(
        request -> put.isCaptured() && request.isPut(HEAD_NAME),
        StoreFault.TIME_OUT,
        Duration.ZERO);

    Call call = cluster.submitWrite(successor, scenario.createWrite(KEY), Duration.ofMillis(500));

    assertThat(scenario.waitForResponse(call).getStatus()).isEqualTo(Status.STATUS_UNKNOWN);
    scenario.store.heal();
    put.release();
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(2);
  }
}
