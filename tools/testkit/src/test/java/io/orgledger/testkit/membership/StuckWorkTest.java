package io.orgledger.testkit.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.KeyDiagnostics;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest.Method;
import io.orgledger.testkit.simulation.cluster.Call;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster.ClientWrite;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Stuck work is counted and explained, and a permanent error is not retried at full rate. */
class StuckWorkTest {
  private static final String KEY = LoadedCluster.getKey(0);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final LoadedCluster loaded = new LoadedCluster(1, 3);
  private final SimulatedStore store = loaded.world.getStore();
  private final SimulatedReplica holder =
      loaded.replicas.stream().filter(replica -> replica.holdsKey(KEY)).findFirst().orElseThrow();
  private final List<SimulatedReplica> peers =
      loaded.replicas.stream().filter(replica -> !replica.holdsKey(KEY)).toList();

  @Test
  void reportsNothingThroughACrashAndRandomFailures() throws Exception {
    store.addRule(
        request -> loaded.world.getRandom().nextInt(10) == 0, StoreFault.THROTTLE, Duration.ZERO);
    holder.getProcess().crash();

    loaded.runLoad(peers, Duration.ofSeconds(20));

    assertThat(explainKey()).isEmpty();
    assertThat(sumMetric("problem_episodes_total")).isZero();
  }

  @Test
  void namesRootThatAcceptsNoPutFromAnyReplica() throws Exception {
    String rootName = ObjectNames.getRootName(holder.getLogId());
    store.addRule(request -> request.isPut(rootName), StoreFault.THROTTLE, Duration.ZERO);

    loaded.runLoad(loaded.replicas, TIMEOUT);

    assertThat(holder.getEngine().findUnreadyReason()).contains(rootName, "status 503");
    assertThat(explainKey()).anyMatch(text -> text.matches("PUT " + rootName + " .*status 503"));
    assertResolvedByRepair("root_put", loaded.replicas);
  }

  @Test
  void namesHeadOfStuckTakeover() throws Exception {
    String headName = ObjectNames.getHeadName(KEY);
    store.addRule(request -> request.isPut(headName), StoreFault.FORBID, Duration.ZERO);
    holder.getProcess().crash();

    loaded.runLoad(peers, TIMEOUT);

    assertThat(explainKey()).singleElement().asString().contains(headName, "status 403");
    assertResolvedByRepair("head_put", peers);
  }

  @Test
  void refusesHolderReadOfStuckKeyAndReportsNoVersionZero() {
    String headName = ObjectNames.getHeadName(KEY);
    assertThat(readHolder().getVersion()).isPositive();
    store.addRule(request -> request.isPut(headName), StoreFault.FORBID, Duration.ZERO);
    holder.getProcess().crash();

    loaded.runLoad(peers, TIMEOUT);

    assertThat(readHolder().getStatus()).isEqualTo(Response.Status.STATUS_UNAVAILABLE);
  }

  @Test
  void namesSlowStoreThatAllReplicasShare() throws Exception {
    store.addRule(request -> true, StoreFault.NONE, Duration.ofMillis(600));

    loaded.runLoad(loaded.replicas, TIMEOUT);

    assertThat(explainKey()).singleElement().asString().contains("are slow", "no peer does better");
    assertResolvedByRepair("impaired", loaded.replicas);
  }

  @Test
  void givesUpDeletionsWithoutPermission() throws Exception {
    store.addRule(request -> request.method() == Method.DELETE, StoreFault.FORBID, Duration.ZERO);
    for (int count = 0; count < 10; count++) {
      assertThat(sendWrite(createPut(200_000))).matches(Call::isAcknowledged);
    }
    loaded.world.runFor(TIMEOUT);
    assertThat(explainKey()).isNotEmpty().allMatch(text -> text.matches("DELETE .*status 403"));
    long deleteCount = store.getRequestCount(Method.DELETE);

    loaded.world.runFor(TIMEOUT);

    assertThat(store.getRequestCount(Method.DELETE)).isEqualTo(deleteCount);
  }

  private void assertResolvedByRepair(String kind, List<SimulatedReplica> liveReplicas) {
    assertThat(sumMetric("problems{kind=\"" + kind)).isPositive();
    store.heal();
    loaded.world.runFor(Fleet.RECOVERY_TIMEOUT);
    loaded.assertEveryWriteSucceeds(liveReplicas);
    loaded.world.runFor(TIMEOUT);
    assertThat(sumMetric("problems{")).isZero();
    assertThat(sumMetric("problem_episodes_total{kind=\"" + kind)).isPositive();
  }

  private ClientWrite createPut(int sizeBytes) {
    return loaded.cluster.createWrite(KEY, Action.Kind.PUT, 0, sizeBytes, /* timestamped= */ false);
  }

  private Call sendWrite(ClientWrite write) {
    return waitForResponse(loaded.cluster.submitWrite(peers.get(0), write, TIMEOUT));
  }

  private List<String> explainKey() throws InvalidProtocolBufferException {
    Call call =
        loaded.cluster.submitRequest(
            peers.get(0), "explain", Messages.encodeExplain(KEY), TIMEOUT, response -> {});
    return KeyDiagnostics.parseFrom(waitForResponse(call).getResponse().getResult())
        .getProblemsList();
  }

  private Response readHolder() {
    Call call =
        loaded.cluster.submitRequest(
            peers.get(0), "holder", Messages.encodeHolderRead(KEY), TIMEOUT, response -> {});
    return waitForResponse(call).getResponse();
  }

  private Call waitForResponse(Call call) {
    loaded.world.waitUntil(call::isDone, TIMEOUT.multipliedBy(2));
    return call;
  }

  private long sumMetric(String prefix) {
    return loaded.cluster.getLiveReplicas().stream()
        .mapToLong(replica -> replica.getMetric(prefix))
        .sum();
  }
}
