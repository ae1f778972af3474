package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.StoreFault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The seals of replicas that are killed at the same time. */
@Tag("slow")
class MassSealScenarioTest {
  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);

  @Test
  void sealsRunOfDeadMembersAtOnceFromItsPredecessorThatHasLostMostPeers() {
    List<SimulatedReplica> ring = startRing(20);
    SimulatedReplica monitor = ring.get(3);
    List<SimulatedReplica> run = ring.subList(4, 10);

    ring.subList(0, 3).forEach(replica -> replica.getProcess().crash());
    run.forEach(replica -> replica.getProcess().crash());
    waitForSeals(run, Duration.ofMillis(300));

    assertThat(run).allMatch(dead -> getRoot(dead).getSealedBy().equals(monitor.getName()));
  }

  @Test
  void readsSlotsOfDeadWriterOnceForSeveralLogsWithoutWaitingForItsClose() {
    List<SimulatedReplica> ring = startRing(8);
    runLoad(ring.get(0), Duration.ofSeconds(5));
    int index =
        IntStream.range(1, ring.size() - 1)
            .filter(first -> shareRemoteWriter(ring.subList(first - 1, first + 2)))
            .findFirst()
            .orElseThrow();
    SimulatedReplica monitor = ring.get(index - 1);
    List<SimulatedReplica> holders = ring.subList(index, index + 2);
    long writerLogId = getWriterLogId(holders.get(0));
    // Each rejected attempt of a tombstone also reads its slot, so only the segments count.
    Set<String> storedNames = Set.copyOf(scenario.store.getObjects().keySet());
    List<String> readSlotNames = new ArrayList<>();
    scenario.store.setFaultSelector(
        request -> {
          if (request.clientAddress().equals(monitor.getAddress())
              && storedNames.contains(request.name())
              && request.isGet(ObjectNames.getSlotPrefix(writerLogId))) {
            readSlotNames.add(request.name());
          }
          return StoreFault.NONE;
        });

    ring.stream()
        .filter(replica -> replica.getLogId() == writerLogId || holders.contains(replica))
        .forEach(replica -> replica.getProcess().crash());
    waitForSeals(holders, Duration.ofMillis(300));

    assertThat(readSlotNames).isNotEmpty().doesNotHaveDuplicates();
  }

  /** Returns whether all but the first of {@code replicas} use one writer that is none of them. */
  private boolean shareRemoteWriter(List<SimulatedReplica> replicas) {
    long writerLogId = getWriterLogId(replicas.get(1));
    return writerLogId != 0
        && writerLogId == getWriterLogId(replicas.get(2))
        && replicas.stream().noneMatch(replica -> replica.getLogId() == writerLogId);
  }

  private long getWriterLogId(SimulatedReplica replica) {
    return getRoot(replica).getAttachment().getWriterLogId();
  }

  private Root getRoot(SimulatedReplica replica) {
    return scenario.audit.getRoot(replica.getLogId());
  }

  private void waitForSeals(List<SimulatedReplica> replicas, Duration timeout) {
    scenario.world.waitUntil(
        () ->
            replicas.stream().allMatch(dead -> getRoot(dead).getState() != LogState.LOG_STATE_OPEN),
        timeout);
  }

  private void runLoad(SimulatedReplica entryPoint, Duration duration) {
    for (int index = 0; index < duration.toMillis() / 2; index++) {
      scenario.cluster.submitWrite(entryPoint, scenario.createWrite("key-" + index % 200), TIMEOUT);
      scenario.world.runFor(Duration.ofMillis(2));
    }
  }

  /** Returns the replicas in the order of the ring. */
  private List<SimulatedReplica> startRing(int replicaCount) {
    return IntStream.range(0, replicaCount)
        .mapToObj(index -> scenario.startReplica("r" + index))
        .sorted(Comparator.comparingLong(SimulatedReplica::getLogId))
        .toList();
  }
}
