package io.orgledger.testkit.simulation.cluster;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.key.OwnershipSettings;
import io.orgledger.internal.log.LogSettings;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Work that waits for objects whose requests keep failing holds nothing that other keys need. */
class FailingObjectScenarioTest {
  private static final List<String> FAILING_KEYS = createKeys("failing-", 400);
  private static final List<String> HEALTHY_KEYS = createKeys("healthy-", 10);
  private static final OwnershipSettings FREQUENT_CHECKPOINTS =
      OwnershipSettings.forHeap(512 << 20).withCheckpointPeriodNanos(ofSeconds(1).toNanos());

  private Scenario scenario = new Scenario(ClusterSettings.DEFAULT);

  @AfterEach
  void checkRecovery() {
    scenario.store.heal();
    SimulatedReplica replica = scenario.cluster.getLiveReplicas().get(0);
    saveWrites(replica, FAILING_KEYS, Scenario.TIMEOUT);
  }

  @ParameterizedTest
  @EnumSource(names = {"FAIL", "TIME_OUT", "THROTTLE"})
  void createsKeysWhileRunsOfSealedLogFail(StoreFault fault) {
    scenario =
        new Scenario(
            new ClusterSettings(
                new EngineSettings(
                    ClusterSettings.TINY.engine().log(),
                    OwnershipSettings.forHeap(512 << 20),
                    StateSettings.DEFAULT),
                ClusterSettings.DEFAULT.listInterval(),
                Duration.ZERO));
    SimulatedReplica a = scenario.startReplica("a");
    SimulatedReplica b = scenario.startReplica("b");
    List<String> keys = Scenario.findKeys("a", "b").limit(400).toList();
    saveWrites(a, keys, Scenario.TIMEOUT);
    String runPrefix = ObjectNames.getRunPrefix(a.getLogId());
    addFault(request -> request.isGet(runPrefix), fault);
    a.getProcess().crash();
    scenario.world.runFor(ofSeconds(2));
    submitWrites(b, keys, ofSeconds(1));
    scenario.world.runFor(ofSeconds(6));

    saveWrites(b, HEALTHY_KEYS, ofSeconds(1));

    scenario.store.heal();
    saveWrites(b, keys, Scenario.TIMEOUT);
  }

  @ParameterizedTest
  @CsvSource({"GET, FAIL", "GET, TIME_OUT", "PUT, FAIL", "PUT, TIME_OUT"})
  void createsKeysWhileHeadsOfAnotherShardFail(StoreRequest.Method method, StoreFault fault) {
    scenario.store.setShardCount(2);
    SimulatedReplica a = scenario.startReplica("a");
    int healthyShardIndex = scenario.store.getShardIndex(ObjectNames.getRootName(a.getLogId()));
    Predicate<String> isHealthy = name -> scenario.store.getShardIndex(name) == healthyShardIndex;
    Predicate<String> isHealthyKey = key -> isHealthy.test(ObjectNames.getHeadName(key));
    addFault(
        request ->
            request.method() == method
                && ObjectNames.isHeadName(request.name())
                && !isHealthy.test(request.name()),
        fault);
    submitWrites(
        a,
        createKeys("failing-", 1500).stream().filter(isHealthyKey.negate()).toList(),
        ofSeconds(30));
    scenario.world.runFor(ofSeconds(4));

    saveWrites(a, HEALTHY_KEYS.stream().filter(isHealthyKey).toList(), ofSeconds(1));
  }

  @ParameterizedTest
  @CsvSource({"heads/, FAIL", "pages/, FAIL", "pages/, TIME_OUT"})
  void checkpointsWhilePutsOfOtherKeysFail(String prefix, StoreFault fault) {
    SimulatedReplica a = startWithCheckpointedKeys(FREQUENT_CHECKPOINTS);
    addFault(matchFailingKeys().and(request -> request.isPut(prefix)), fault);
    saveWrites(a, FAILING_KEYS.subList(0, 100), Scenario.TIMEOUT);
    scenario.world.runFor(ofSeconds(15));

    saveWrites(a, HEALTHY_KEYS, ofSeconds(1));
    scenario.world.runFor(ofSeconds(3));

    assertThat(HEALTHY_KEYS)
        .allMatch(
            key ->
                scenario.audit.getHead(key).getSnapshot().getBuffer().getLastVersion()
                    == scenario.audit.getSavedVersion(key));
  }

  @ParameterizedTest
  @CsvSource({"heads/, FAIL", "pages/, FAIL", "pages/, TIME_OUT"})
  void firesTimersWhileLoadsOfOtherKeysFail(String prefix, StoreFault fault) {
    SimulatedReplica a = startWithCheckpointedKeys(FREQUENT_CHECKPOINTS.withMaxMemoryBytes(1));
    setTimers(a, FAILING_KEYS.subList(0, 100), 5_000);
    setTimers(a, HEALTHY_KEYS, 20_000);
    scenario.world.runFor(ofSeconds(4));
    addFault(matchFailingKeys().and(request -> request.isGet(prefix)), fault);
    long version = scenario.audit.getSavedVersion(HEALTHY_KEYS.get(0));

    scenario.world.runFor(ofSeconds(18));

    assertThat(scenario.audit.getSavedVersion(FAILING_KEYS.get(0))).isEqualTo(version);
    assertThat(HEALTHY_KEYS).allMatch(key -> scenario.audit.getSavedVersion(key) > version);
  }

  @ParameterizedTest
  @CsvSource({"heads/, 399", "heads/, 0", "pages/, 0"})
  void releasesExpiredCallsWhileLaterOnesWait(String prefix, int keyIndex) {
    SimulatedReplica a = startWithCheckpointedKeys(FREQUENT_CHECKPOINTS.withMaxMemoryBytes(1));
    addFault(matchFailingKeys().and(request -> request.isGet(prefix)), StoreFault.FAIL);
    String key = FAILING_KEYS.get(keyIndex);
    scenario.cluster.submitRead(a, key, ofSeconds(3));
    IntStream.range(0, 100).forEach(unused -> scenario.cluster.submitRead(a, key, ofMillis(200)));

    scenario.world.runFor(ofSeconds(2));
    assertThat(a.getMetric("pending_requests")).isOne();
    scenario.world.runFor(ofSeconds(3));
    assertThat(a.getMetric("pending_requests")).isZero();
    assertThat(a.getMemoryBudget().getReservedBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"heads/", "pages/"})
  void scansKeysWhileReadsOfOtherKeysFail(String prefix) {
    SimulatedReplica a = startWithCheckpointedKeys(FREQUENT_CHECKPOINTS.withMaxMemoryBytes(1));
    addFault(matchFailingKeys().and(request -> request.isGet(prefix)), StoreFault.FAIL);
    FAILING_KEYS
        .subList(0, 40)
        .forEach(key -> scenario.cluster.submitNoTakeoverRead(a, key, ofSeconds(30)));

    Call read =
        scenario.waitForResponse(
            scenario.cluster.submitNoTakeoverRead(a, HEALTHY_KEYS.get(0), ofSeconds(5)));

    assertThat(read.getStatus()).isEqualTo(Status.STATUS_READ);
  }

  /** The failing pages need three times the memory that page loads may hold. */
  @ParameterizedTest
  @EnumSource(names = {"FAIL", "TIME_OUT"})
  void readsLargeValuesWhilePagesOfOtherKeysFail(StoreFault fault) {
    var engine =
        new EngineSettings(
            LogSettings.DEFAULT,
            FREQUENT_CHECKPOINTS,
            new StateSettings(0, 192, /* pageBytes= */ 100_000, 2, 32, 256L << 20, 2),
            4 << 20);
    scenario =
        new Scenario(
            new ClusterSettings(engine, ClusterSettings.DEFAULT.listInterval(), Duration.ZERO));
    SimulatedReplica a = scenario.startReplica("a");
    List<String> failingKeys = FAILING_KEYS.subList(0, 40);
    for (List<String> keys : List.of(failingKeys, HEALTHY_KEYS)) {
      for (String key : keys) {
        var write =
            scenario.cluster.createWrite(key, Action.Kind.PUT, 0, 100_000, /* timestamped= */ true);
        scenario.waitForResponse(scenario.cluster.submitWrite(a, write, Scenario.TIMEOUT));
        scenario.world.runFor(ofMillis(300));
      }
    }
    scenario.world.runFor(ofSeconds(4));
    addFault(matchFailingKeys().and(request -> request.isGet("pages/")), fault);
    for (int index = 0; index < 200; index++) {
      scenario.cluster.submitRead(a, failingKeys.get(index % failingKeys.size()), ofSeconds(3));
      scenario.world.runFor(ofMillis(50));
    }

    Call read = scenario.cluster.submitRead(a, HEALTHY_KEYS.get(0), ofMillis(500));

    assertThat(scenario.waitForResponse(read).getStatus()).isEqualTo(Status.STATUS_READ);
    scenario.world.runFor(ofSeconds(7));
    assertThat(a.getMetric("pending_requests")).isZero();
    assertThat(a.getMemoryBudget().getReservedBytes()).isZero();

    List<Call> reads =
        failingKeys.stream()
            .map(key -> scenario.cluster.submitRead(a, key, ofSeconds(30)))
            .toList();
    scenario.world.runFor(ofSeconds(5));
    scenario.store.heal();
    assertThat(reads)
        .allMatch(call -> scenario.waitForResponse(call).getStatus() == Status.STATUS_READ);
  }

  @Test
  void releasesRetryMemoryOfScanWhenLogIsSealed() {
    SimulatedReplica a = startWithCheckpointedKeys(FREQUENT_CHECKPOINTS.withMaxMemoryBytes(1));
    addFault(matchFailingKeys().and(request -> request.isGet("pages/")), StoreFault.FAIL);
    scenario.cluster.submitRead(a, FAILING_KEYS.get(0), ofSeconds(2));
    scenario.world.runFor(ofSeconds(3));
    scenario.store.heal();
    scenario.store.addRule(request -> request.isGet("pages/"), StoreFault.NONE, ofMillis(2500));
    scenario.cluster.submitNoTakeoverRead(a, FAILING_KEYS.get(0), ofSeconds(5));
    scenario.world.runFor(ofMillis(300));

    scenario.cluster.sendSeal(a.getLogId());
    scenario.world.runFor(ofMillis(300));
    submitWrites(a, HEALTHY_KEYS, Scenario.TIMEOUT);
    submitWrites(a, List.of("new-key"), Scenario.TIMEOUT);
    scenario.world.runFor(ofSeconds(5));
    scenario.store.heal();
    scenario.world.runFor(Duration.ofMinutes(2));

    assertThat(a.getMemoryBudget().getReservedBytes()).isZero();
  }

  /** 40 reads exceed the slots. */
  @ParameterizedTest
  @CsvSource({"heads/, 1", "pages/, 1", "heads/, 40", "pages/, 40"})
  void scansKeysWhoseFirstRequestTimesOut(String prefix, int keyCount) {
    SimulatedReplica a = startWithCheckpointedKeys(FREQUENT_CHECKPOINTS.withMaxMemoryBytes(1));
    List<String> keys = FAILING_KEYS.subList(0, keyCount);
    Set<String> unaffectedKeys = new HashSet<>(keys);
    scenario.injectFault(
        request ->
            request.isGet(prefix)
                && unaffectedKeys.removeIf(
                    key ->
                        request.isGet(ObjectNames.getHeadName(key))
                            || request.isGet(ObjectNames.getPagePrefix(key))),
        keyCount,
        StoreFault.TIME_OUT);

    List<Call> reads =
        keys.stream()
            .map(key -> scenario.cluster.submitNoTakeoverRead(a, key, Scenario.TIMEOUT))
            .toList();

    assertThat(reads)
        .allMatch(call -> scenario.waitForResponse(call).getStatus() == Status.STATUS_READ);
    assertThat(unaffectedKeys).isEmpty();
  }

  @Test
  void endsScanOfKeyWhoseRequestsKeepTimingOut() {
    SimulatedReplica a = startWithCheckpointedKeys(FREQUENT_CHECKPOINTS.withMaxMemoryBytes(1));
    addFault(matchFailingKeys().and(request -> request.isGet("pages/")), StoreFault.TIME_OUT);

    Call read = scenario.cluster.submitNoTakeoverRead(a, FAILING_KEYS.get(0), ofSeconds(30));

    assertThat(scenario.waitForResponse(read).getResponse().getErrorCode())
        .isEqualTo(ErrorCodes.STORE_READ_FAILED);
  }

  @Test
  void scansKeyRightAfterItsFailuresHaveEnded() {
    SimulatedReplica a = startWithCheckpointedKeys(FREQUENT_CHECKPOINTS.withMaxMemoryBytes(1));
    addFault(matchFailingKeys(), StoreFault.FAIL);
    scenario.cluster.submitRead(a, FAILING_KEYS.get(0), ofSeconds(2));
    scenario.world.runFor(ofSeconds(3));
    scenario.store.heal();
    scenario.store.addRule(matchFailingKeys(), StoreFault.NONE, ofMillis(200));

    Call read = scenario.cluster.submitNoTakeoverRead(a, FAILING_KEYS.get(0), ofSeconds(5));

    assertThat(scenario.waitForResponse(read).getStatus()).isEqualTo(Status.STATUS_READ);
  }

  /**
   * Returns a replica that holds the healthy keys and the first 100 failing ones, with no cache.
   */
  private SimulatedReplica startWithCheckpointedKeys(OwnershipSettings ownership) {
    var engine =
        new EngineSettings(LogSettings.DEFAULT, ownership, StateSettings.TINY.withCacheBytes(0));
    scenario =
        new Scenario(
            new ClusterSettings(engine, ClusterSettings.DEFAULT.listInterval(), Duration.ZERO));
    SimulatedReplica replica = scenario.startReplica("a");
    for (List<String> keys : List.of(FAILING_KEYS.subList(0, 100), HEALTHY_KEYS)) {
      submitActions(replica, keys, Action.Kind.PUT, 1000);
    }
    scenario.world.runFor(ofSeconds(4));
    return replica;
  }

  private void setTimers(SimulatedReplica replica, List<String> keys, int delayMillis) {
    submitActions(replica, keys, Action.Kind.SET_TIMER, delayMillis);
  }

  private void submitActions(
      SimulatedReplica replica, List<String> keys, Action.Kind kind, int amount) {
    for (String key : keys) {
      for (int index = 0; index < 4; index++) {
        var write = scenario.cluster.createWrite(key, kind, index, amount, /* timestamped= */ true);
        scenario.cluster.submitWrite(replica, write, Scenario.TIMEOUT);
      }
    }
  }

  private void addFault(Predicate<StoreRequest> filter, StoreFault fault) {
    scenario.store.addRule(filter, fault, Duration.ZERO);
  }

  private static Predicate<StoreRequest> matchFailingKeys() {
    Set<String> headNames = FAILING_KEYS.stream().map(ObjectNames::getHeadName).collect(toSet());
    Set<String> pagePrefixes =
        FAILING_KEYS.stream().map(ObjectNames::getPagePrefix).collect(toSet());
    return request ->
        headNames.contains(request.name())
            || pagePrefixes.contains(
                request.name().substring(0, request.name().lastIndexOf('/') + 1));
  }

  private List<Call> submitWrites(SimulatedReplica replica, List<String> keys, Duration timeout) {
    return keys.stream()
        .map(key -> scenario.cluster.submitWrite(replica, scenario.createWrite(key), timeout))
        .toList();
  }

  private void saveWrites(SimulatedReplica replica, List<String> keys, Duration timeout) {
    List<Call> calls = submitWrites(replica, keys, timeout);
    calls.forEach(scenario::waitForResponse);
    assertThat(calls.stream().filter(Call::isAcknowledged).count())
        .isPositive()
        .isEqualTo(keys.size());
  }

  private static List<String> createKeys(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }
}
