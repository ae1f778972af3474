package io.orgledger.testkit.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One member of a large fleet keeps committing, but most of its acks are lost. */
@Tag("slow")
class LossyMemberTest {
  private static final int REPLICA_COUNT = 400;

  @Test
  void doesNotSpreadMonitoringToWholeFleet() {
    Fleet fleet = Fleet.start(1, REPLICA_COUNT);
    String lossyAddress = fleet.getAddresses(0, 1).get(0);
    Set<String> unheardAddresses = Set.copyOf(fleet.getAddresses(1, REPLICA_COUNT / 3));
    Set<String> informedAddresses = new HashSet<>();

    fleet
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              if (message.getPing().getWinnerLogId() == fleet.get(0).getLogId()) {
                informedAddresses.add(target);
              }

              String origin = message.getSender().getAddress();
              return message.hasAck()
                  && (origin.equals(lossyAddress)
                      || (target.equals(lossyAddress) && unheardAddresses.contains(origin)));
            });

    fleet.runForMillis(5000);

    assertThat(informedAddresses).isEmpty();
  }
}
