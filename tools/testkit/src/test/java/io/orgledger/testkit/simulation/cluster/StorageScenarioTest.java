package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.HEAD_NAME;
import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Absent;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.simulation.HeldRequest;
import io.orgledger.testkit.simulation.StoreFault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Garbage collection, store reads that race with it, and damaged objects. */
class StorageScenarioTest {
  private static final int CHECKSUM_OFFSET = 0;
  private static final int FORMAT_VERSION_OFFSET = 4;

  private final Scenario scenario = new Scenario(ClusterSettings.TINY);
  private final SimulatedReplica a = scenario.startReplica("a");

  @Test
  void deletesNoPageWhileCheckpointFails() {
    scenario.saveWrites(a, 30);
    scenario.waitForCheckpoint();
    scenario.injectFault(request -> request.isPut(HEAD_NAME), Integer.MAX_VALUE, StoreFault.FAIL);

    scenario.saveWrites(a, 30);
    scenario.world.runFor(TIMEOUT);

    assertThat(scenario.getHead().getSnapshot().getBuffer().getLastVersion()).isEqualTo(30);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(60);
  }

  @Test
  void deletesNoRunWhileCommitFails() {
    // A stream would save the write that the failing root must lack.
    Scenario scenario = new Scenario(ClusterSettings.TINY.withoutAttachments());
    SimulatedReplica a = scenario.startReplica("a");
    for (int count = 1; count <= 10; count++) {
      scenario.injectFault(Scenario.matchCommits(a), Integer.MAX_VALUE, StoreFault.FAIL);
      Call write = scenario.submitWrite(a);
      scenario.world.runFor(Duration.ofSeconds(5));
      assertThat(scenario.readStoredVersion(KEY)).isEqualTo(4L * (count - 1));
      scenario.healAll();
      scenario.waitForResponse(write);
      scenario.saveWrites(a, 3);
    }
    assertThat(a.getMetric("log_spills_total")).isGreaterThan(5);
  }

  @ParameterizedTest
  @CsvSource({"pages/, true", "logs/, false"})
  void restartsStoreReadThatPausesAfterHead(String prefix, boolean isDeletedMeanwhile) {
    scenario.saveWrites(a, 31);
    HeldRequest get =
        scenario.store.holdNext(
            request ->
                request.clientAddress().equals(SimulatedCluster.READER_ADDRESS)
                    && request.isGet(prefix));
    Call read = scenario.cluster.submitStoreRead(KEY);
    scenario.waitUntil(get::isCaptured);
    scenario.cluster.getReaderProcess().pause();
    scenario.saveWrites(a, 30);
    scenario.waitForCheckpoint();
    scenario.world.runFor(Duration.ofSeconds(1));

    assertThat(get.release() instanceof Absent).isEqualTo(isDeletedMeanwhile);
    scenario.cluster.getReaderProcess().resume();

    assertThat(scenario.waitForResponse(read).getResponse().getVersion()).isEqualTo(61);
  }

  @Test
  void keepsGarbageBoundedThroughRepeatedCrashes() {
    GarbageCheck garbage = new GarbageCheck(scenario.cluster);
    SimulatedReplica holder = a;
    List<List<String>> unreachableByRound = new ArrayList<>();
    for (int round = 0; round < 40; round++) {
      scenario.saveWrites(holder, 20);
      scenario.waitForCheckpoint();
      scenario.injectFault(request -> request.isPut(HEAD_NAME), Integer.MAX_VALUE, StoreFault.FAIL);
      scenario.saveWrites(holder, 20);
      holder.getProcess().crash();
      scenario.healAll();
      holder = scenario.startReplica("a");
      unreachableByRound.add(garbage.listUnreachablePages(KEY));
    }
    scenario.world.runFor(TIMEOUT);

    // Each crash orphans pages, and about one round in two collects those of all earlier rounds.
    assertThat(unreachableByRound).noneMatch(List::isEmpty);
    for (int round = 0; round < 25; round++) {
      assertThat(unreachableByRound.get(round + 15))
          .as("pages orphaned by round %d, 15 rounds later", round)
          .doesNotContainAnyElementsOf(unreachableByRound.get(round));
    }
    assertThat(garbage.findLogGarbage()).isNull();
  }

  @ParameterizedTest
  @CsvSource({
    "heads/, " + CHECKSUM_OFFSET + ", checksum",
    "heads/, " + FORMAT_VERSION_OFFSET + ", format version",
    "pages/, " + CHECKSUM_OFFSET + ", checksum",
    "pages/, " + FORMAT_VERSION_OFFSET + ", format version",
    "/root, " + CHECKSUM_OFFSET + ", checksum",
    "/root, " + FORMAT_VERSION_OFFSET + ", format version",
    "/run-, " + CHECKSUM_OFFSET + ", checksum",
    "/run-, " + FORMAT_VERSION_OFFSET + ", format version"
  })
  void reportsDamagedObjectAndLeavesItUnchanged(String namePart, int offset, String cause) {
    scenario.saveWrites(a, 31);
    a.getProcess().crash();
    scenario.world.runFor(Duration.ofSeconds(1));
    Map<String, Found> damaged = damageObjects(namePart, offset);
    assertThat(damaged).isNotEmpty();
    scenario.cluster.allowDamage();
    SimulatedReplica b = scenario.startReplica("b");
    scenario.world.runFor(TIMEOUT);

    Call ownerRead = scenario.waitForResponse(scenario.cluster.submitRead(b, KEY, TIMEOUT));
    Call storeRead = scenario.waitForResponse(scenario.cluster.submitStoreRead(KEY));
    Call write = scenario.waitForResponse(scenario.submitWrite(b));

    assertThat(new Call[] {ownerRead, storeRead, write})
        .allSatisfy(
            call -> {
              assertThat(call.getStatus()).isIn(Status.STATUS_UNAVAILABLE, Status.STATUS_UNKNOWN);
              assertThat(call.getResponse().getErrorMessage()).contains(namePart, cause);
            });
    scenario.saveWrite(b, scenario.createWrite("another key"));
    assertThat(scenario.store.getObjects()).containsAllEntriesOf(damaged);
    assertThat(scenario.store.getObjects()).containsKey(ObjectNames.getHeadName(KEY));
  }

  private Map<String, Found> damageObjects(String namePart, int offset) {
    Map<String, Found> damaged = new TreeMap<>();
    scenario
        .store
        .getObjects()
        .forEach(
            (name, object) -> {
              if (name.contains(namePart)) {
                byte[] bytes = object.body().toByteArray();
                bytes[offset] ^= 0x40;
                damaged.put(name, new Found(ByteString.copyFrom(bytes), "damaged"));
              }
            });
    scenario.store.getObjects().putAll(damaged);
    return damaged;
  }

  /** MinIO 2025-01-20 can finish a put after its client's death has released the object's lock. */
  @Test
  @ExpectedFailure(message = "stale read of version 0")
  void keepsWritesIfStoreCommitsPutOfDeadHolderOverLaterOne() {
    var late = new Scenario(ClusterSettings.DEFAULT);
    SimulatedReplica a = late.startReplica("a");
    SimulatedReplica b = late.startReplica("b");
    List<ByteString> headBodies = new ArrayList<>();
    late.injectFault(
        request ->
            request.clientAddress().equals("a")
                && request.isPut(Scenario.HEAD_NAME)
                && headBodies.add(request.body()),
        Integer.MAX_VALUE,
        StoreFault.FAIL);
    late.submitWrite(a);
    late.waitUntil(() -> !headBodies.isEmpty());
    a.getProcess().crash();
    late.saveWrites(b, 3);

    late.store.getObjects().put(Scenario.HEAD_NAME, new Found(headBodies.get(0), "late"));

    assertThat(late.readStoredVersion(Scenario.KEY)).isEqualTo(3);
  }
}
