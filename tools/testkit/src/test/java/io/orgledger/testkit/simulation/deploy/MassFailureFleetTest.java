package io.orgledger.testkit.simulation.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.deploy.FleetSimulation.Fault;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The work of the survivors when a third of a fleet is killed. */
@Tag("slow")
class MassFailureFleetTest {
  private static final int REPLICA_COUNT = 48;
  private static final int KILLED_COUNT = REPLICA_COUNT / 3;

  @Test
  void leavesDeadLogsToTheirMonitorsAndRecoverers() {
    var fleet =
        new FleetSimulation(1, new FleetSettings(REPLICA_COUNT, 200, 100, Duration.ZERO), 1);
    fleet.setTraffic(new Traffic(Traffic.Entry.HTTP, Traffic.Keys.UNIFORM));
    fleet.runSteadyLoad(Duration.ofSeconds(3));
    List<String> rootNames =
        IntStream.range(0, KILLED_COUNT)
            .mapToObj(index -> fleet.getLiveReplicas().get(3 * index).getLogId())
            .map(ObjectNames::getRootName)
            .toList();
    Set<List<String>> readersAndRoots = new HashSet<>();
    fleet
        .getStore()
        .setFaultSelector(
            request -> {
              if (rootNames.stream().anyMatch(request::isGet)) {
                readersAndRoots.add(List.of(request.clientAddress(), request.name()));
              }
              return StoreFault.NONE;
            });

    fleet.runFault(Fault.THIRD);
    fleet.finish();

    // Monitors, recoverers and stream writers make 5 to 8 readers of a log. Successors that count
    // only the sealed logs make 20.
    assertThat(readersAndRoots.size()).isBetween(KILLED_COUNT, 12 * KILLED_COUNT);
  }
}
