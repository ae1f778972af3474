package io.orgledger.testkit.membership;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Many replicas of a large fleet are fenced at once. */
class MassRecoveryRejoinTest {
  @Test
  void delaysRejoinUntilMassRecoveryEnds() {
    Fleet fleet = Fleet.start(2, 80);
    fleet.replicas.forEach(replica -> replica.recoveryNanos = SECONDS.toNanos(20));
    List<FakeReplica> fencedReplicas = fleet.replicas.subList(0, 8);

    fencedReplicas.forEach(replica -> replica.membership.reportFenced());

    fleet.runForMillis(15_000);
    assertThat(fencedReplicas).noneMatch(FakeReplica::isServing);
    fleet.waitUntilConverged();
  }
}
