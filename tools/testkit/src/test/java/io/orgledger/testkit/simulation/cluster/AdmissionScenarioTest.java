package io.orgledger.testkit.simulation.cluster;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.RequestId;
import io.orgledger.api.Transaction;
import io.orgledger.api.Write;
import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.emulator.admin.LatencyModel.Lognormal;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.peer.WeightSettings;
import io.orgledger.internal.proto.ForwardResponse;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.testkit.simulation.CpuCosts;
import io.orgledger.testkit.simulation.Machine;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replica a forwards the writes of several tenants to replica b, which has one reference core. */
class AdmissionScenarioTest {
  private static final List<String> KEYS = Scenario.findKeys("b", "a").limit(10_000).toList();
  private static final int LOADED_KEY_COUNT = 200;
  private static final int LOAD_SECONDS = 4;

  /** Otherwise b would pass its keys to a, which has unlimited CPU, and end the overload. */
  private static final ClusterSettings SETTINGS =
      ClusterSettings.DEFAULT.withWeight(new WeightSettings(1, /* isAdaptive= */ false));

  private long commandNanos;
  private final Command<Empty, Empty> increment =
      Command.of("increment", 1, Codec.EMPTY, Codec.EMPTY, this::incrementCount);
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedReplica a = startReplica("a");
  private final SimulatedReplica b = startReplica("b");
  private int writeCount;

  /** The latencies in milliseconds of one tenant's writes. */
  private record Results(List<Long> saved, List<Long> refused, List<Response> failed) {}

  @BeforeEach
  void loadKeys() {
    world.getStore().setLatency(LatencyModel.S3_STANDARD);
    world.runFor(Duration.ofSeconds(5));
    startLoadedWrites(LOADED_KEY_COUNT / LOAD_SECONDS);
    finishLoad();
    b.getProcess().setMachine(new Machine(CpuCosts.REFERENCE, 1));
  }

  @Test
  void servesLoadedKeysDuringABurstOfColdKeys() {
    Results cold = startWrites(2400, index -> KEYS.get(LOADED_KEY_COUNT + index));
    Results loaded = startLoadedWrites(100);
    finishLoad();

    assertThat(loaded.saved()).hasSize(100 * LOAD_SECONDS);
    assertThat(getP99(loaded.saved())).isLessThan(300);
    assertThat(getP99(cold.refused())).isLessThan(100);
  }

  @Test
  void answersEveryAdmittedWriteOfABurstOfNewKeys() {
    Results cold = startWrites(2400, index -> KEYS.get(LOADED_KEY_COUNT + index));
    startLoadedWrites(100);
    finishLoad();

    assertThat(cold.failed()).as("admitted writes without an answer").isEmpty();
  }

  @Test
  void servesLoadedKeysWhileColdKeysThatWereDelayedOnTheLinkAreTakenOver() {
    var cold = new Results(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    b.getProcess().pause();
    a.getProcess()
        .execute(() -> KEYS.subList(LOADED_KEY_COUNT, 5000).forEach(key -> submitWrite(key, cold)));
    world.runFor(Duration.ofMillis(200));
    b.getProcess().resume();
    world.runFor(Duration.ofMillis(1100));

    Results loaded = startLoadedWrites(100);
    finishLoad();

    assertThat(loaded.refused()).isEmpty();
  }

  @Test
  void admitsFurtherWritesOfColdKeysThatAlreadyWait() {
    Results cold = startWrites(2400, index -> KEYS.get(LOADED_KEY_COUNT + index % 900));
    finishLoad();

    assertThat(cold.saved()).hasSize(2400 * LOAD_SECONDS);
  }

  @Test
  void leavesNoOutcomeUnknownInOneBatchOfTooManyNewKeys() {
    var cold = new Results(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    a.getProcess()
        .execute(() -> KEYS.subList(LOADED_KEY_COUNT, 5000).forEach(key -> submitWrite(key, cold)));
    finishLoad();

    assertThat(cold.saved()).hasSizeGreaterThan(1500);
    assertThat(cold.failed()).extracting(Response::getErrorCode).containsOnly(ErrorCodes.TIMEOUT);
  }

  @Test
  @ExpectedFailure(message = "writes that timed out")
  void refusesExcessOfOneBatchOfNewKeysBeforeTimeout() {
    Results cold = submitBatchOfNewKeys();
    finishLoad();

    assertThat(cold.saved()).hasSizeGreaterThan(1500);
    assertThat(cold.failed().size()).as("writes that timed out").isZero();
  }

  @Test
  void savesBatchOfNewKeysIfHolderAcceleratesBeforeTimeout() {
    Results cold = submitBatchOfNewKeys();
    world.runFor(Duration.ofSeconds(3));
    b.getProcess().setContention(0.2);
    finishLoad();

    assertThat(cold.saved().size()).isEqualTo(5000 - LOADED_KEY_COUNT);
  }

  private Results submitBatchOfNewKeys() {
    var cold = new Results(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    a.getProcess()
        .execute(() -> KEYS.subList(LOADED_KEY_COUNT, 5000).forEach(key -> submitWrite(key, cold)));
    return cold;
  }

  @Test
  void keepsOneCallForResendsThatWaitForColdKey() {
    List<Response.Status> answers = new ArrayList<>();
    world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              for (ForwardResponse answer : message.getOwnership().getAnswersList()) {
                answers.add(answer.getResponse().getStatus());
              }
              return false;
            });
    Results cold = startWrites(250, index -> KEYS.get(LOADED_KEY_COUNT + index));
    b.getProcess().setContention(2);
    finishLoad();

    assertThat(cold.saved()).hasSize(250 * LOAD_SECONDS);
    assertThat(getP99(cold.saved())).as("p99, which causes resends").isGreaterThan(2000);
    assertThat(answers.stream().filter(Response.Status.STATUS_DUPLICATE::equals).count())
        .as("resends that ran, having arrived after the takeover")
        .isLessThan(250);
  }

  @Test
  void refusesOnlyTheKeyThatSaturatesItsHolder() {
    assertThat(getP99(runFloodOfOneKey().subList(300, 400)))
        .as("in the last second")
        .isLessThan(500);
  }

  @Test
  void servesOtherKeysFromTheStartOfAFlood() {
    assertThat(getP99(runFloodOfOneKey())).as("p99 during the whole flood").isLessThan(500);
  }

  /** Returns the latencies in milliseconds of the writes to the other keys. */
  private List<Long> runFloodOfOneKey() {
    b.getProcess().setContention(4);
    Results flood = startWrites(8000, index -> KEYS.get(LOADED_KEY_COUNT));
    Results loaded = startLoadedWrites(100);
    finishLoad();

    assertThat(flood.refused()).isNotEmpty();
    assertThat(loaded.saved()).hasSize(100 * LOAD_SECONDS);
    return loaded.saved();
  }

  @Test
  void reportsOverloadAndRefusesAtOnceWhenAllKeysSaturateTheHolder() {
    b.getProcess().setContention(4);
    Results results = startLoadedWrites(9000);
    world.waitUntil(a.getEngine()::arePeersOverloaded, Duration.ofSeconds(2));
    finishLoad();

    assertThat(results.failed()).isEmpty();
    assertThat(getP99(results.refused())).isLessThan(5);
    assertThat(results.saved().get(results.saved().size() - 1)).isLessThan(1000);
    assertThat(a.getEngine().arePeersOverloaded()).isFalse();
  }

  @Test
  void refusesNothingBecauseOfASlowStore() {
    world
        .getStore()
        .setLatency(new LatencyModel(new Lognormal(500, 550), new Lognormal(18, 45), 0, 80));
    Results results = startLoadedWrites(5000);
    finishLoad();

    assertThat(results.saved().size()).isEqualTo(5000 * LOAD_SECONDS);
  }

  @Test
  void servesOrRefusesOneBatchOfExpensiveWritesToManyKeys() {
    startWrites(250, KEYS::get);
    finishLoad();
    long logId = b.getLogId();
    commandNanos = Duration.ofMillis(20).toNanos();
    var results = new Results(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());

    b.getProcess().execute(() -> KEYS.subList(0, 1000).forEach(key -> submitWrite(key, results)));
    world.runFor(Scenario.TIMEOUT);

    assertThat(results.saved().size() + results.refused().size()).isEqualTo(1000);
    assertThat(results.saved()).hasSizeGreaterThan(100);
    assertThat(results.saved().get(0)).isLessThan(500);
    assertThat(b.getLogId()).isEqualTo(logId);
  }

  private Empty incrementCount(Transaction transaction, Empty input) {
    b.getProcess().chargeCpu(commandNanos);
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

  private Results startLoadedWrites(int writesPerSecond) {
    return startWrites(writesPerSecond, index -> KEYS.get(index % LOADED_KEY_COUNT));
  }

  /** Submits the writes in 50 batches a second, whatever their results. */
  private Results startWrites(int writesPerSecond, IntFunction<String> keySelector) {
    var results = new Results(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    int batchSize = writesPerSecond / 50;
    for (int batch = 0; batch < 50 * LOAD_SECONDS; batch++) {
      int start = batch * batchSize;
      Runnable submitBatch =
          () -> {
            for (int index = start; index < start + batchSize; index++) {
              submitWrite(keySelector.apply(index), results);
            }
          };
      world.schedule(
          Duration.ofMillis(20L * batch).toNanos(), () -> a.getProcess().execute(submitBatch));
    }
    return results;
  }

  /** Refuses the write itself while the replica is overloaded, as the HTTP server does. */
  private void submitWrite(String key, Results results) {
    if (a.getEngine().arePeersOverloaded()) {
      results.refused().add(0L);
      return;
    }
    Request request =
        Messages.encodeWrite(
            Write.of(key, RequestId.of("id-" + writeCount++), increment, Empty.INSTANCE));
    long startNanos = world.getNanos();
    a.getEngine()
        .submit(
            request,
            Scenario.TIMEOUT.toNanos(),
            response -> {
              long latencyMillis = NANOSECONDS.toMillis(world.getNanos() - startNanos);
              if (response.getStatus() == Response.Status.STATUS_SAVED) {
                results.saved().add(latencyMillis);
              } else if (response.getErrorCode().equals(ErrorCodes.OVERLOADED)) {
                results.refused().add(latencyMillis);
              } else {
                results.failed().add(response);
              }
            });
  }

  private void finishLoad() {
    world.runFor(Scenario.TIMEOUT.plusSeconds(LOAD_SECONDS + 1));
  }

  private static long getP99(List<Long> latencies) {
    return latencies.stream().sorted().toList().get(latencies.size() * 99 / 100);
  }
}
