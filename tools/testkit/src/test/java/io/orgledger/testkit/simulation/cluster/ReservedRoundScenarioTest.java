package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.HEAD_NAME;
import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.StoreAccessSettings;
import io.orgledger.api.StoreWriter;
import io.orgledger.api.StoreWriter.ImportStatus;
import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.emulator.admin.LatencyModel.Lognormal;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.direct.DirectStoreWriter;
import io.orgledger.internal.direct.StoreWorker;
import io.orgledger.internal.direct.StoreWorkers;
import io.orgledger.internal.fsck.BucketChecker;
import io.orgledger.internal.fsck.Finding;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.proto.PeerMessage;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.simulation.HeldRequest;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.SimulatedZones;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Replica a drains, and reserves the key's second round for b, which is on a zonal stream. */
class ReservedRoundScenarioTest {
  private static final int REGIONAL_MILLIS = 60;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(8);
  private static final String KEY_OF_B = Scenario.findKeys("b", "a", "c").findFirst().orElseThrow();

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final SimulatedCluster cluster = scenario.cluster;
  private final SimulatedWorld world = scenario.world;
  private final List<PeerMessage> reservedOffers = new ArrayList<>();
  private final SimulatedReplica a;
  private final SimulatedReplica b;
  private final SimulatedReplica c;
  private boolean dropsOffersToB;

  ReservedRoundScenarioTest() {
    var latency = new Lognormal(REGIONAL_MILLIS, REGIONAL_MILLIS);
    scenario.store.setLatency(new LatencyModel(latency, latency, 0, 0));
    world.getZones().setSelector(address -> SimulatedZones.FIRST_SET);
    a = scenario.startReplica("a");
    b = scenario.startReplica("b");
    c = scenario.startReplica("c");
    keepSuccessorOnStream();
    scenario.saveWrites(a, 200);
    world.getNetwork().setDropFilter(this::shouldDropMessage);
  }

  @Test
  void movesKeyWithOneHeadPutForWhichNoWriteWaits() {
    List<String> headWriters = new ArrayList<>();
    scenario.store.addObserver(
        (request, previous, current) -> {
          if (request.name().equals(HEAD_NAME)) {
            headWriters.add(request.clientAddress());
          }
        });

    scenario.store.addRule(
        request -> request.isPut(HEAD_NAME), StoreFault.NONE, Duration.ofMillis(500));

    a.drain(DRAIN_TIMEOUT);
    List<Call> writes = new ArrayList<>();
    for (int index = 0; index < 100 || !b.holdsKey(KEY); index++) {
      writes.add(scenario.submitWrite(b));
      world.runFor(Duration.ofMillis(2));
    }

    writes.forEach(scenario::waitForResponse);
    assertThat(writes).allMatch(Call::isAcknowledged);
    // The release waits for one root (safety rule 64).
    assertThat(writes.stream().map(write -> write.getLatency().toMillis()))
        .allMatch(millis -> millis < 2 * REGIONAL_MILLIS);
    assertThat(writes.stream().map(write -> write.getResponse().getRound()).distinct())
        .containsExactlyInAnyOrder(1L, 2L);
    assertThat(headWriters).containsExactly("a");
    assertThat(b.getMetric("reserved_rounds_total")).isEqualTo(1);
  }

  @Test
  void keepsWritesAfterReservationOnceOnlySuccessorHasThem() {
    reserveRoundAndSaveWrite();
    scenario.waitForLogState(a.getLogId(), LogState.LOG_STATE_RETIRED);
    assertThat(scenario.getHead().getRound()).isEqualTo(2);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(201);

    b.getProcess().crash();

    assertNextWrite(c, /* round= */ 3, /* version= */ 202);
  }

  @Test
  void copiesWritesWithAcquireWhileFirstWriteWaitsForRun() {
    dropsOffersToB = true;
    reserveRoundAndSaveWrite();
    scenario.waitUntil(() -> !reservedOffers.isEmpty());
    var largeWrite = cluster.createWrite(KEY, Action.Kind.PUT, 0, 100_000, /* timestamped= */ true);

    Call write = cluster.submitWrite(b, largeWrite, TIMEOUT);
    repeatOffer();

    assertThat(scenario.waitForResponse(write).getResponse().getRound()).isEqualTo(2);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(202);
  }

  @Test
  void skipsReservedRoundAfterHolderCrash() {
    dropsOffersToB = true;
    reserveRoundAndSaveWrite();
    a.getProcess().crash();
    dropsOffersToB = false;

    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(201);
    assertNextWrite(b, /* round= */ 3, /* version= */ 202);
  }

  @Test
  void skipsReservedRoundAfterSuccessorCrash() {
    dropsOffersToB = true;
    reserveRoundAndSaveWrite();
    scenario.waitUntil(() -> !reservedOffers.isEmpty());

    b.getProcess().crash();

    assertNextWrite(c, /* round= */ 3, /* version= */ 202);
  }

  @Test
  void redirectsOfferToSuccessorThatIsNoLongerTarget() {
    dropsOffersToB = true;
    reserveRoundAndSaveWrite();
    scenario.waitUntil(() -> !reservedOffers.isEmpty());
    dropsOffersToB = false;

    ViewFilter filter =
        member -> member.name().equals("b") ? member.withState(Member.State.STANDBY) : member;
    a.setViewFilter(filter);
    c.setViewFilter(filter);

    scenario.waitUntil(() -> b.holdsKey(KEY));
    assertNextWrite(c, /* round= */ 3, /* version= */ 202);
  }

  @Test
  void savesWriteAfterHolderCrashBeforeRecovererHasOfferedKey() {
    dropsOffersToB = true;
    reserveRoundAndSaveWrite();
    // Only c recovers the log of a, and is stuck as after a crash loop. It also selects itself.
    b.setViewFilter(
        member -> member.name().equals("a") ? member.withState(Member.State.DRAINING) : member);
    c.setViewFilter(
        member -> member.name().equals("b") ? member.withState(Member.State.STANDBY) : member);
    String logPrefix = ObjectNames.getLogPrefix(a.getLogId());
    scenario.store.addRule(
        request -> request.clientAddress().equals("c") && request.isGet(logPrefix),
        StoreFault.TIME_OUT,
        Duration.ZERO);
    a.getProcess().crash();
    dropsOffersToB = false;

    Call write = scenario.saveWrite(c, scenario.createWrite(KEY));

    assertThat(write.getResponse().getVersion()).isEqualTo(202);
    assertThat(write.getLatency()).isLessThan(Duration.ofSeconds(3));
  }

  @Test
  void ignoresRepeatedOfferAfterKeyHasMovedOn() {
    a.drain(DRAIN_TIMEOUT);
    scenario.waitUntil(() -> b.holdsKey(KEY));
    assertNextWrite(b, /* round= */ 2, /* version= */ 201);

    moveKeyBackAndRepeatOffer();

    assertNextWrite(b, /* round= */ 3, /* version= */ 202);
  }

  @Test
  void ignoresLateOfferAfterOwnTakeoverHasSkippedRound() {
    dropsOffersToB = true;
    a.drain(DRAIN_TIMEOUT);
    scenario.waitUntil(() -> !reservedOffers.isEmpty());
    dropsOffersToB = false;
    assertNextWrite(b, /* round= */ 3, /* version= */ 201);

    moveKeyBackAndRepeatOffer();

    assertNextWrite(b, /* round= */ 4, /* version= */ 202);
  }

  @Test
  void readsFromStoreWhileCustodyMovesBetweenItsLogReads() {
    dropsOffersToB = true;
    reserveRoundAndSaveWrite();
    String rootName = ObjectNames.getRootName(a.getLogId());
    boolean[] isRootRequested = {false};
    Runnable removeRule =
        scenario.store.addRule(
            request -> {
              boolean matches =
                  request.clientAddress().equals(SimulatedCluster.READER_ADDRESS)
                      && request.isGet(rootName);
              isRootRequested[0] |= matches;
              return matches;
            },
            StoreFault.FAIL,
            Duration.ZERO);
    Call read = cluster.submitStoreRead(KEY);
    scenario.waitUntil(() -> isRootRequested[0] && !reservedOffers.isEmpty());
    repeatOffer();
    scenario.waitForLogState(a.getLogId(), LogState.LOG_STATE_RETIRED);
    assertThat(scenario.getHead().getRound()).isEqualTo(2);

    removeRule.run();

    assertThat(scenario.waitForResponse(read).getResponse().getVersion()).isEqualTo(201);
  }

  @Test
  void reportsReservedHeadThatNeitherLogLists() {
    storeReservedHeadThatNeitherLogLists();

    Call read = scenario.waitForResponse(cluster.submitStoreRead(KEY));

    assertThat(read.getResponse().toString()).contains("neither its log nor its predecessor");
  }

  @Test
  void fsckReportsReservedHeadThatNeitherLogLists() {
    storeReservedHeadThatNeitherLogLists();
    SimulatedProcess process = cluster.getReaderProcess();
    List<Finding> findings = new ArrayList<>();
    boolean[] done = {false};

    new BucketChecker(
            process, process.getStore(), 8, 64 << 20, /* collects= */ false, findings::add)
        .start(() -> done[0] = true);
    scenario.waitUntil(() -> done[0]);

    assertThat(findings)
        .filteredOn(finding -> finding.objectName().equals(HEAD_NAME))
        .singleElement()
        .matches(finding -> finding.kind() == Finding.Kind.UNREADABLE)
        .matches(finding -> finding.detail().contains("neither its log nor its predecessor"));
  }

  @Test
  void importSealsLogOfUnstartedRound() throws Exception {
    String key = Scenario.findKeys("a", "b", "c").skip(20).findFirst().orElseThrow();
    world
        .getNetwork()
        .setDropFilter((source, target, message) -> message.getOwnership().getOffersCount() > 0);
    scenario.sendWrite(
        a, cluster.createWrite(key, Action.Kind.ADD, 0, -1, /* timestamped= */ true));
    a.drain(DRAIN_TIMEOUT);
    scenario.waitUntil(() -> scenario.audit.findReservedHead(key) != null && !a.holdsKey(key));
    // The store audit has no imports of existing keys, and the copy has no running replica.
    SimulatedWorld copy = copyStores();

    var status =
        createStoreWriter(copy).importKey(key, 1, content -> content.put("entry", new byte[1]));
    copy.waitUntil(status::isDone, Duration.ofSeconds(60));

    assertThat(status.join()).isEqualTo(ImportStatus.CREATED);
    Map<String, Found> objects = copy.getStore().getObjects();
    String rootName = ObjectNames.getRootName(b.getLogId());
    Root root = ObjectFormat.ROOT.decode(rootName, objects.get(rootName).body(), Root.parser());
    assertThat(root.getState()).isEqualTo(LogState.LOG_STATE_SEALED);
    Head head = StoredHead.decode(key, objects.get(ObjectNames.getHeadName(key))).head();
    assertThat(head.getLogId()).isZero();
  }

  private SimulatedWorld copyStores() {
    var copy = new SimulatedWorld(2);
    copy.getStore().getObjects().putAll(scenario.store.getObjects());
    for (int index = 0; index < 3; index++) {
      copy.getZones()
          .getBucket(index)
          .getObjects()
          .putAll(world.getZones().getBucket(index).getObjects());
    }
    return copy;
  }

  private static StoreWriter createStoreWriter(SimulatedWorld world) {
    SimulatedProcess process = world.startProcess("importer");
    var memory =
        new MemoryBudget(1 << 30).getAccount("store_access", MemoryBudget.Priority.REQUEST);
    var worker =
        new StoreWorker(
            process, process.getStore(), Runnable::run, StoreAccessSettings.DEFAULT, memory);
    return new DirectStoreWriter(new StoreWorkers(List.of(worker), () -> {}));
  }

  private void storeReservedHeadThatNeitherLogLists() {
    cluster.allowDamage();
    Head head =
        scenario.getHead().toBuilder()
            .setRound(2)
            .setLogId(b.getLogId())
            .setPredecessorLogId(c.getLogId())
            .build();
    Found damaged = new Found(ObjectFormat.HEAD.encode(head, FeatureLevel.LEVEL_3), "damaged");
    scenario.store.getObjects().put(HEAD_NAME, damaged);
  }

  /** Drains a, which saves version 201 after the reserved head has landed with version 200. */
  private void reserveRoundAndSaveWrite() {
    HeldRequest put = scenario.store.holdNext(request -> request.isPut(HEAD_NAME));
    a.drain(DRAIN_TIMEOUT);
    scenario.waitUntil(put::isCaptured);
    put.release(/* responseDelay= */ Duration.ofMillis(300));
    assertThat(scenario.audit.findReservedHead(KEY)).isNotNull();
    assertNextWrite(a, /* round= */ 1, /* version= */ 201);
  }

  private void moveKeyBackAndRepeatOffer() {
    scenario.waitUntil(() -> !a.getProcess().isAlive());
    SimulatedReplica restarted = cluster.startReplica("a", "a");
    scenario.waitUntil(() -> restarted.holdsKey(KEY) && b.getMetric("custody_keys") == 0);
    repeatOffer();
    world.runFor(Duration.ofMillis(500));
  }

  /**
   * Uses a new sequence number, since the peer transport drops the duplicates that it remembers.
   */
  private void repeatOffer() {
    dropsOffersToB = false;
    PeerMessage first = reservedOffers.get(0);
    c.getProcess()
        .getNetwork()
        .send("b", first.toBuilder().setLevel3Sequence(first.getLevel3Sequence() + 50).build());
  }

  private void assertNextWrite(SimulatedReplica replica, long round, long version) {
    Call write = scenario.saveWrite(replica, scenario.createWrite(KEY));
    assertThat(write.getResponse().getRound()).as("round").isEqualTo(round);
    assertThat(write.getResponse().getVersion()).as("version").isEqualTo(version);
  }

  private void keepSuccessorOnStream() {
    if (b.getProcess().isAlive()) {
      cluster.submitWrite(b, scenario.createWrite(KEY_OF_B), TIMEOUT);
      world.schedule(Duration.ofMillis(40).toNanos(), this::keepSuccessorOnStream);
    }
  }

  private boolean shouldDropMessage(String source, String target, PeerMessage message) {
    List<Offer> offers = message.getOwnership().getOffersList();
    if (!target.equals("b") || offers.stream().noneMatch(offer -> offer.getKey().equals(KEY))) {
      return false;
    }
    if (offers.stream()
        .anyMatch(
            offer -> offer.getKey().equals(KEY) && offer.getHead().getPredecessorLogId() != 0)) {
      reservedOffers.add(message);
    }
    return dropsOffersToB;
  }
}
