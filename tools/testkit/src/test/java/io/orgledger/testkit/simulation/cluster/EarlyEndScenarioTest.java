package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.HEAD_NAME;
import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.proto.PeerMessage;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.HeldRequest;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A holder offers a key whose writes are saved before it has saved the release (rule 65). */
class EarlyEndScenarioTest {
  /** Too short for a seal of a log whose commits fail. */
  private static final Duration STALL = Duration.ofMillis(400);

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT.withoutAttachments());
  private final SimulatedReplica holder = scenario.startReplica("a");
  private final SimulatedReplica successor = scenario.startReplica("b");
  private final SimulatedReplica entryPoint = scenario.startReplica("c");
  private final List<Offer> offers = new ArrayList<>();

  EarlyEndScenarioTest() {
    scenario.saveWrites(holder, 1);
    scenario.world.runFor(Duration.ofSeconds(1));
    scenario.world.getNetwork().addSendObserver(this::recordOffers);
  }

  @Test
  void savesWriteAtSuccessorWhileReleaseIsUnsaved() {
    Runnable repair = failCommits(holder);
    holder.drain(TIMEOUT);
    scenario.waitUntil(() -> !offers.isEmpty());

    assertNextWrite(holder, /* round= */ 2, /* version= */ 2);

    assertThat(scenario.getHead().getPrecedesRelease()).isTrue();
    assertThat(scenario.audit.getRoot(holder.getLogId()).getState())
        .isEqualTo(LogState.LOG_STATE_OPEN);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(2);
    repair.run();
    scenario.waitForLogState(holder.getLogId(), LogState.LOG_STATE_RETIRED);
    assertThat(offers).as("the acknowledgement counts although it precedes the release").hasSize(1);
  }

  @Test
  void offersKeyOnlyAfterItsLastWriteIsSaved() {
    Runnable repair = failCommits(holder);
    Call write = scenario.submitWrite(holder);
    holder.drain(TIMEOUT);
    scenario.world.runFor(STALL);
    assertThat(offers).isEmpty();

    repair.run();

    assertThat(scenario.waitForResponse(write).getResponse().getRound()).isEqualTo(1);
    scenario.waitUntil(() -> successor.holdsKey(KEY));
    assertNextWrite(entryPoint, /* round= */ 2, /* version= */ 3);
  }

  @Test
  void offersKeyOnlyAfterItsAcquireIsSaved() {
    Runnable repair = failCommits(successor);
    holder.drain(TIMEOUT);
    scenario.waitUntil(() -> successor.holdsKey(KEY));
    successor.drain(TIMEOUT);
    scenario.world.runFor(STALL);
    assertThat(offers).allMatch(offer -> offer.getRound() == 1);

    repair.run();

    scenario.waitUntil(() -> entryPoint.holdsKey(KEY));
    assertNextWrite(entryPoint, /* round= */ 3, /* version= */ 2);
  }

  @Test
  void keepsWritesIfHolderCrashesBeforeItsRelease() {
    failCommits(holder);
    holder.drain(TIMEOUT);
    scenario.waitUntil(() -> successor.holdsKey(KEY));

    holder.getProcess().crash();

    assertNextWrite(entryPoint, /* round= */ 2, /* version= */ 2);
    scenario.waitForLogState(holder.getLogId(), LogState.LOG_STATE_RETIRED);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(2);
  }

  @Test
  void keepsWritesIfBothReplicasCrashWhileHeadPutIsDelayed() {
    failCommits(holder);
    HeldRequest put = scenario.store.holdNext(request -> request.isPut(HEAD_NAME));
    holder.drain(TIMEOUT);
    scenario.waitUntil(put::isCaptured);
    holder.getProcess().crash();
    successor.getProcess().crash();
    assertNextWrite(entryPoint, /* round= */ 2, /* version= */ 2);

    put.release();

    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(2);
    assertThat(scenario.getHead().getLogId()).isEqualTo(entryPoint.getLogId());
  }

  @Test
  void listsRoundOnceIfHolderTakesKeyBackBeforeItsRelease() {
    holder.drain(TIMEOUT);
    scenario.waitForLogState(holder.getLogId(), LogState.LOG_STATE_RETIRED);
    scenario.saveWrites(successor, 1);
    scenario.store.addRule(
        request -> request.clientAddress().equals("a") && request.isPut(HEAD_NAME),
        StoreFault.FAIL,
        Duration.ZERO);
    Runnable repair = failCommits(successor);
    SimulatedReplica joiner = scenario.cluster.startReplica("a", "a");
    scenario.waitUntil(() -> !successor.holdsKey(KEY));
    joiner.getProcess().crash();
    Call write = scenario.submitWrite(successor);
    scenario.world.runFor(STALL);
    repair.run();
    assertThat(scenario.waitForResponse(write).getResponse().getRound()).isEqualTo(3);

    scenario.saveWrite(
        successor,
        scenario.cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, /* timestamped= */ false));

    // A second entry of round 2 would stay in the log, with writes that no purge can remove.
    scenario.world.waitUntil(
        () -> scenario.getHead().getSnapshot().getCompletedErasure().getVersion() == 4,
        Duration.ofMinutes(2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsRoundThatIsAcknowledgedWhileHolderReadsItsOwnLog(boolean isDropSaved) {
    holder.drain(TIMEOUT);
    scenario.waitForLogState(holder.getLogId(), LogState.LOG_STATE_RETIRED);
    scenario.saveWrites(successor, 1);
    Runnable repairHeadPuts =
        scenario.store.addRule(
            request -> request.clientAddress().equals("a") && request.isPut(HEAD_NAME),
            StoreFault.FAIL,
            Duration.ZERO);
    Runnable repairCommits = failCommits(successor);
    SimulatedReplica joiner = scenario.cluster.startReplica("a", "a");
    scenario.waitUntil(() -> !successor.holdsKey(KEY));
    joiner.getProcess().crash();
    Call write = scenario.submitWrite(successor);
    List<HeldRequest> logReads = new ArrayList<>();
    long logId = successor.getLogId();
    String rootName = ObjectNames.getRootName(logId);
    Predicate<StoreRequest> isLogRead =
        request -> request.clientAddress().equals("b") && request.isGet(rootName);
    // The takeover reads the head and the log twice before it releases the round.
    scenario.runAtRequest(isLogRead, 1, () -> logReads.add(scenario.store.holdNext(isLogRead)));
    scenario.waitUntil(() -> !logReads.isEmpty() && logReads.get(0).isCaptured());
    Duration responseDelay = Duration.ofMillis(1400);
    logReads.get(0).release(responseDelay);
    scenario.world.schedule(responseDelay.plusMillis(10).toNanos(), scenario.store::heal);
    scenario.store.addRule(isLogRead, StoreFault.TIME_OUT, Duration.ZERO);
    repairHeadPuts.run();
    if (isDropSaved) {
      repairCommits.run();
    }
    SimulatedReplica next = scenario.cluster.startReplica("a", "a");
    scenario.waitUntil(() -> next.holdsKey(KEY));

    assertThat(scenario.waitForResponse(write).getResponse().getVersion()).isEqualTo(3);
    scenario.saveWrite(
        next, scenario.cluster.createWrite(KEY, Action.Kind.ERASE, 0, 0, /* timestamped= */ false));
    scenario.world.waitUntil(
        () -> scenario.getHead().getSnapshot().getCompletedErasure().getVersion() == 4,
        Duration.ofMinutes(2));
    assertThat(successor.getLogId()).isEqualTo(logId);
    // The round is listed again after its drop, and the answer to its next offer drops that entry.
    scenario.waitUntil(() -> !scenario.audit.isListed(logId, KEY));
    assertThat(offers)
        .filteredOn(offer -> offer.getRound() == 2)
        .last()
        .matches(offer -> !offer.getPrecedesRelease());
  }

  @Test
  void movesKeyIfEarlyOfferIsLost() {
    scenario
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) ->
                message.getOwnership().getOffersList().stream()
                    .anyMatch(Offer::getPrecedesRelease));
    Runnable repair = failCommits(holder);
    holder.drain(TIMEOUT);
    scenario.waitUntil(() -> !offers.isEmpty());
    Call write = scenario.submitWrite(holder);
    scenario.world.runFor(STALL);
    assertThat(scenario.getHead().getRound()).isEqualTo(1);

    repair.run();

    assertThat(scenario.waitForResponse(write).getResponse().getRound()).isEqualTo(2);
  }

  @Test
  void waitsForReleaseBelowFeatureLevel4() {
    var level3 = new Scenario(ClusterSettings.DEFAULT.withoutAttachments());
    level3.world.getFeatureLevels().setLevel(FeatureLevel.LEVEL_3);
    level3.world.getNetwork().addSendObserver(this::recordOffers);
    SimulatedReplica first = level3.startReplica("a");
    SimulatedReplica second = level3.startReplica("b");
    level3.saveWrites(first, 1);

    first.drain(TIMEOUT);
    level3.waitUntil(() -> second.holdsKey(KEY));

    assertThat(offers).singleElement().matches(offer -> !offer.getPrecedesRelease());
  }

  private Runnable failCommits(SimulatedReplica replica) {
    return scenario.store.addRule(Scenario.matchCommits(replica), StoreFault.FAIL, Duration.ZERO);
  }

  private void recordOffers(PeerMessage message) {
    message.getOwnership().getOffersList().stream()
        .filter(offer -> offer.getKey().equals(KEY))
        .forEach(offers::add);
  }

  private void assertNextWrite(SimulatedReplica replica, long round, long version) {
    Call write = scenario.saveWrite(replica, scenario.createWrite(KEY));
    assertThat(write.getResponse().getRound()).as("round").isEqualTo(round);
    assertThat(write.getResponse().getVersion()).as("version").isEqualTo(version);
  }
}
