package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.Text;
import io.orgledger.internal.due.DueIndex;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.key.OwnershipSettings;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.HeldRequest;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster.ClientWrite;
import io.orgledger.testkit.simulation.model.Action.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key without requests has no holder, and the due index gets it one for its later work. */
@Tag("slow")
class IdleKeyScenarioTest {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration JOB_DELAY = Duration.ofSeconds(40);

  private final Scenario scenario =
      new Scenario(ClusterSettings.DEFAULT.withIdleTimeout(IDLE_TIMEOUT));
  private final SimulatedCluster cluster = scenario.cluster;

  @Test
  void idleKeyNeedsNoRequestInDrainOrCrash() {
    SimulatedReplica first = scenario.startReplica("a");
    SimulatedReplica second = scenario.startReplica("b");
    scenario.startReplica("c");
    scenario.saveWrites(first, 1);
    waitUntilIdle();
    scenario.world.runFor(Duration.ofSeconds(1));
    assertThat(first.holdsKey(KEY)).isFalse();
    assertThat(scenario.audit.isListed(first.getLogId(), KEY)).isFalse();
    List<StoreRequest> requests = recordRequestsOfKey();

    first.drain(TIMEOUT);
    scenario.world.runFor(TIMEOUT);
    second.getProcess().crash();
    scenario.world.runFor(Duration.ofSeconds(90));

    assertThat(requests).isEmpty();
    assertThat(new GarbageCheck(cluster).findLogGarbage()).isNull();
  }

  @Test
  void savesFirstWriteWithoutCommit() {
    SimulatedReplica replica = scenario.startReplica("a");
    scenario.saveWrite(replica, createTimer(KEY, JOB_DELAY));
    waitUntilIdle();
    assertThat(scenario.audit.getDueEntries()).hasSize(1);
    scenario.injectFault(Scenario.matchCommits(replica), Integer.MAX_VALUE, StoreFault.TIME_OUT);

    scenario.saveWrites(replica, 1);

    assertThat(scenario.getHead().getNewWriteCount()).isEqualTo(1);
    assertThat(replica.getMetric("takeovers_total{cause=\"idle\"}")).isEqualTo(1);
    assertThat(scenario.audit.getDueEntries()).hasSize(1);
    scenario.store.heal();
    scenario.waitUntil(() -> scenario.audit.getDueEntries().isEmpty());
  }

  @Test
  void firesJobOnTimeAndReleasesKeyAgain() {
    SimulatedReplica replica = scenario.startReplica("a");
    scenario.startReplica("b");
    scenario.saveWrite(replica, createTimer(KEY, JOB_DELAY));
    waitUntilIdle();
    long dueMillis = scenario.audit.getSavedDueMillis(KEY);

    waitForJob();

    assertThat(replica.getProcess().getWallMillis() - dueMillis).isBetween(0L, 500L);
    waitUntilIdle();
    assertThat(scenario.audit.getDueEntries())
        .singleElement()
        .matches(entry -> entry.getWakeMillis() > dueMillis);
  }

  /** The steps are those of the release, the wake and the firing. */
  @Test
  void firesJobOnceAfterCrashAtAnyPut() {
    boolean[] hasCrashed = {true};
    int putIndex = 0;
    for (; hasCrashed[0]; putIndex++) {
      Scenario run = new Scenario(ClusterSettings.DEFAULT.withIdleTimeout(IDLE_TIMEOUT));
      SimulatedReplica replica = run.startReplica("a");
      run.saveWrite(replica, run.cluster.createWrite(KEY, Kind.SET_TIMER, 0, 20_000, true));
      hasCrashed[0] = false;
      run.runAtRequest(
          Scenario.matchProtocolRequests(replica).and(request -> request.isPut("")),
          putIndex,
          () -> {
            hasCrashed[0] = true;
            replica.getProcess().crash();
          });
      run.world.runUntil(() -> hasCrashed[0], Duration.ofSeconds(22));
      if (hasCrashed[0]) {
        run.startReplica("b");
      }

      run.world.waitUntil(() -> run.audit.getSavedDueMillis(KEY) == 0, Duration.ofSeconds(30));
      assertThat(run.audit.getSavedVersion(KEY)).isEqualTo(2);
    }
    assertThat(putIndex).isGreaterThan(8);
  }

  @Test
  void holdsKeyWhileItsEntryCannotBeSaved() {
    SimulatedReplica replica = scenario.startReplica("a");
    String indexHeadName = ObjectNames.getHeadName(DueIndex.getIndexKey(KEY));
    scenario.injectFault(
        request -> request.isPut(indexHeadName), Integer.MAX_VALUE, StoreFault.TIME_OUT);
    scenario.saveWrite(replica, createTimer(KEY, JOB_DELAY));

    scenario.world.runFor(Duration.ofSeconds(20));

    assertThat(replica.holdsKey(KEY)).isTrue();
    assertThat(scenario.getHead().getRound()).isEqualTo(1);
    scenario.store.heal();
    waitUntilIdle();
    waitForJob();
  }

  @Test
  void firesJobThatIsSetWhileEntryIsSaved() {
    SimulatedReplica replica = scenario.startReplica("a");
    scenario.saveWrites(replica, 1);
    String indexHeadName = ObjectNames.getHeadName(DueIndex.getIndexKey(KEY));
    HeldRequest indexCreation = scenario.store.holdNext(request -> request.isGet(indexHeadName));
    scenario.waitUntil(indexCreation::isCaptured);

    scenario.saveWrite(replica, createTimer(KEY, JOB_DELAY));
    indexCreation.release();

    waitForJob();
  }

  /** The write arrives after the request of the release, which waits for another key's commit. */
  @Test
  void firesJobThatIsSetDuringRelease() {
    SimulatedReplica holder = scenario.startReplica("a");
    scenario.startReplica("b");
    List<String> keys =
        Scenario.findKeys("a", "b")
            .filter(
                key ->
                    holder
                        .getEngine()
                        .getView()
                        .findTarget(Text.computeHash(DueIndex.getIndexKey(key)))
                        .name()
                        .equals("b"))
            .limit(2)
            .toList();
    String key = keys.get(0);
    scenario.saveWrite(holder, scenario.createWrite(key));
    String indexHeadName = ObjectNames.getHeadName(DueIndex.getIndexKey(key));
    HeldRequest indexCreation = scenario.store.holdNext(request -> request.isGet(indexHeadName));
    scenario.waitUntil(indexCreation::isCaptured);
    HeldRequest commit = scenario.store.holdNext(Scenario.matchCommits(holder));
    scenario.injectFault(Scenario.matchCommits(holder), Integer.MAX_VALUE, StoreFault.TIME_OUT);
    cluster.submitWrite(holder, scenario.createWrite(keys.get(1)), TIMEOUT);
    scenario.waitUntil(commit::isCaptured);
    indexCreation.release();
    scenario.world.runFor(Duration.ofMillis(400));

    Call write = cluster.submitWrite(holder, createTimer(key, Duration.ofSeconds(3)), TIMEOUT);
    scenario.world.runFor(Duration.ofMillis(10));
    scenario.store.heal();
    commit.release();

    assertThat(scenario.waitForResponse(write).getResponse().getRound()).isEqualTo(1);
    scenario.waitUntil(() -> scenario.audit.getSavedVersion(key) == 3);
    assertThat(scenario.audit.getHead(key).getRound()).isEqualTo(2);
  }

  /** Such a write needs a commit, since only a log's listing would get the key another holder. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesWorkOfFirstWriteAfterCrash(boolean isErasure) {
    SimulatedReplica replica = scenario.startReplica("a");
    scenario.saveWrites(replica, 1);
    waitUntilIdle();

    scenario.saveWrite(
        replica,
        isErasure ? cluster.createWrite(KEY, Kind.ERASE, 0, 0, true) : createTimer(KEY, JOB_DELAY));
    replica.getProcess().crash();
    scenario.startReplica("b");

    waitForJob();
    scenario.world.waitUntil(
        () -> cluster.getErasures().findPendingErasure(List.of(KEY)) == null,
        Duration.ofMinutes(2));
  }

  @Test
  void restartsDelayOfIdleKeyAfterBackwardStep() {
    SimulatedReplica replica = scenario.startReplica("a");
    scenario.saveWrite(replica, createTimer(KEY, JOB_DELAY));
    waitUntilIdle();

    scenario.world.advanceWallClocks(Duration.ofDays(-400));

    waitForJob();
  }

  @Test
  void dropsIdOfFirstWriteAfterCrash() {
    SimulatedReplica replica = scenario.startReplica("a");
    scenario.skipTime(replica, Duration.ZERO);
    scenario.saveWrites(replica, 1);
    waitUntilIdle();
    skipDays(replica, 45);
    assertThat(scenario.audit.getDueEntries()).isEmpty();

    scenario.saveWrites(replica, 1);
    replica.getProcess().crash();
    skipDays(scenario.startReplica("b"), 45);

    assertThat(scenario.getHead().hasIdle()).isTrue();
    assertThat(scenario.getHead().getSnapshot().getBuffer().hasIds()).isFalse();
    assertThat(scenario.getHead().getSnapshot().getIdRunsList()).isEmpty();
  }

  @Test
  void dropsExpiredIdsOfIdleKey() {
    SimulatedReplica replica = scenario.startReplica("a");
    scenario.skipTime(replica, Duration.ZERO);
    scenario.saveWrites(replica, 3);
    waitUntilIdle();
    long firstIdleRound = scenario.getHead().getRound();

    skipDays(replica, 45);

    assertThat(scenario.getHead().hasIdle()).isTrue();
    assertThat(scenario.getHead().getSnapshot().getBuffer().hasIds()).isFalse();
    assertThat(scenario.getHead().getSnapshot().getIdRunsList()).isEmpty();
    assertThat(scenario.audit.getDueEntries()).isEmpty();
    assertThat((scenario.getHead().getRound() - firstIdleRound) / 2).as("wakes").isEqualTo(2);
  }

  @Test
  void pacesJobsThatAreDueAtOnce() {
    SimulatedReplica replica = scenario.startReplica("a");
    List<String> keys = IntStream.range(0, 900).mapToObj(index -> "org-" + index).toList();
    keys.forEach(
        key -> cluster.submitWrite(replica, createTimer(key, Duration.ofMinutes(10)), TIMEOUT));
    scenario.world.waitUntil(
        () -> keys.stream().allMatch(key -> scenario.audit.getHead(key).hasIdle()),
        Duration.ofMinutes(1));

    scenario.world.advanceWallClocks(Duration.ofMinutes(10));
    scenario.world.runFor(Duration.ofSeconds(3));
    assertThat(replica.getMetric("takeovers_total{cause=\"idle\"}")).isBetween(300L, 450L);
    scenario.world.runFor(Duration.ofSeconds(5));

    assertThat(keys).allMatch(key -> scenario.audit.getSavedDueMillis(key) == 0);
  }

  @Test
  void holdsErasedKeyUntilItsLastSweep() {
    SimulatedReplica replica = scenario.startReplica("a");
    scenario.saveWrites(replica, 1);
    scenario.saveWrite(replica, cluster.createWrite(KEY, Kind.ERASE, 0, 0, true));

    scenario.world.runFor(Duration.ofMinutes(29));
    assertThat(replica.holdsKey(KEY)).isTrue();

    scenario.world.runFor(Duration.ofMinutes(2));
    assertThat(scenario.getHead().hasIdle()).isTrue();
    assertThat(scenario.getHead().getSnapshot().getCompletedErasure().getSweptVersion())
        .isEqualTo(2);
  }

  @Test
  void repeatsSweepThatEndedWhileStateWasUnloaded() {
    EngineSettings defaults = ClusterSettings.DEFAULT.engine();
    var engine =
        new EngineSettings(
            defaults.log(), defaults.ownership().withMaxMemoryBytes(1), defaults.state());
    Scenario small =
        new Scenario(
            new ClusterSettings(engine, ClusterSettings.DEFAULT.listInterval(), Duration.ZERO));
    SimulatedReplica replica = small.startReplica("a");
    small.saveWrites(replica, 1);
    small.saveWrite(replica, small.cluster.createWrite(KEY, Kind.ERASE, 0, 0, true));

    small.world.waitUntil(() -> small.getHead().hasIdle(), Duration.ofHours(1));

    assertThat(small.getHead().getSnapshot().getCompletedErasure().getSweptVersion()).isEqualTo(2);
  }

  @Test
  void holdsKeysBelowFeatureLevel3() {
    scenario.world.getFeatureLevels().setLevel(FeatureLevel.LEVEL_2);
    cluster.setReleaseSampler(() -> SimulatedRelease.HOLDING);
    SimulatedReplica replica = scenario.startReplica("a");
    scenario.saveWrites(replica, 1);

    scenario.world.runFor(IDLE_TIMEOUT.multipliedBy(5));

    assertThat(replica.holdsKey(KEY)).isTrue();
    assertThat(scenario.audit.getDueEntries()).isEmpty();
  }

  @Test
  void releasesLeastRecentlyUsedKeysNearKeyLimit() {
    EngineSettings defaults = ClusterSettings.DEFAULT.engine();
    // Such a heap allows 40 keys.
    var engine =
        new EngineSettings(
            defaults.log(),
            OwnershipSettings.forHeap(40 << 12)
                .withMaxLogBytes(1 << 20)
                .withMaxMemoryBytes(1 << 20),
            defaults.state());
    Scenario small =
        new Scenario(
            new ClusterSettings(engine, ClusterSettings.DEFAULT.listInterval(), Duration.ZERO));
    SimulatedReplica replica = small.startReplica("a");

    for (int index = 0; index < 100; index++) {
      small.saveWrite(replica, small.createWrite("org-" + index));
      small.world.runFor(Duration.ofSeconds(1));
    }

    assertThat(replica.getHeldKeyCount()).isBetween(29, 36);
    assertThat(IntStream.range(71, 100)).allMatch(index -> replica.holdsKey("org-" + index));
  }

  @Test
  void movesEntriesOfGrowingPartitionToPages() {
    SimulatedReplica replica = scenario.startReplica("a");
    String indexKey = DueIndex.getIndexKey(KEY);
    List<String> keys =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "org-" + index)
            .filter(key -> DueIndex.getIndexKey(key).equals(indexKey))
            .limit(800)
            .toList();
    keys.forEach(key -> cluster.submitWrite(replica, scenario.createWrite(key), TIMEOUT));

    scenario.world.runFor(Duration.ofSeconds(30));

    assertThat(scenario.audit.getDueEntries()).hasSameSizeAs(keys);
    assertThat(scenario.audit.getHead(indexKey).getSnapshot().hasRoot()).isTrue();
  }

  private ClientWrite createTimer(String key, Duration delay) {
    return cluster.createWrite(
        key, Kind.SET_TIMER, 0, (int) delay.toMillis(), /* timestamped= */ true);
  }

  private void skipDays(SimulatedReplica replica, int dayCount) {
    for (int day = 0; day < dayCount; day++) {
      scenario.skipTime(replica, Duration.ofDays(1));
      scenario.world.runFor(Duration.ofSeconds(20));
    }
  }

  private void waitUntilIdle() {
    scenario.world.waitUntil(() -> scenario.getHead().hasIdle(), Duration.ofSeconds(20));
  }

  private void waitForJob() {
    scenario.world.waitUntil(
        () -> scenario.audit.getSavedDueMillis(KEY) == 0, JOB_DELAY.plus(TIMEOUT));
  }

  private List<StoreRequest> recordRequestsOfKey() {
    List<StoreRequest> requests = new ArrayList<>();
    scenario.store.setFaultSelector(
        request -> {
          if (request.name().equals(Scenario.HEAD_NAME)) {
            requests.add(request);
          }
          return StoreFault.NONE;
        });
    return requests;
  }
}
