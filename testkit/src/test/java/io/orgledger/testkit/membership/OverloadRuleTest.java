package io.orgledger.testkit.membership;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Replicas that commit, but whose takeovers wait for seconds. */
class OverloadRuleTest {
  private static final int LARGE_REPLICA_COUNT = 72;

  @Test
  void sealsOnlySlowReplicaAndDelaysItsRejoin() {
    Fleet fleet = Fleet.start(2, LARGE_REPLICA_COUNT);
    fleet.replicas.forEach(replica -> replica.takeoverWaitNanos = SECONDS.toNanos(1));
    FakeReplica slowReplica = fleet.get(0);
    slowReplica.takeoverWaitNanos = SECONDS.toNanos(6);

    assertThat(fleet.waitUntilFirstAreSealed(1)).isLessThan(1000);

    slowReplica.takeoverWaitNanos = 0;
    fleet.runForMillis(55_000);
    assertThat(slowReplica.isServing()).isFalse();
    fleet.waitUntil(slowReplica::isServing, Duration.ofSeconds(80));
    assertThat(fleet.getSealCount("overloaded")).isEqualTo(1);
    assertThat(fleet.getSealCount()).isEqualTo(1);
  }

  @Test
  void sealsNobodyIfWholeFleetIsSlow() {
    Fleet fleet = Fleet.start(2, LARGE_REPLICA_COUNT);

    // The waits grow together, and the slowest replica's is twice that of the fastest.
    for (long millis = 100; millis <= 15_000; millis += 100) {
      for (int index = 0; index < LARGE_REPLICA_COUNT; index++) {
        fleet.get(index).takeoverWaitNanos = millis * (index % 3 + 2) * 250_000;
      }
      fleet.runForMillis(100);
    }

    assertThat(fleet.getSealCount()).isZero();
  }

  @Test
  void sealsNobodyInSmallFleet() {
    Fleet fleet = Fleet.start(2, 16);
    fleet.get(0).takeoverWaitNanos = SECONDS.toNanos(10);

    fleet.runForMillis(5000);

    assertThat(fleet.getSealCount()).isZero();
  }

  @Test
  void delaysRejoinUntilMassRecoveryEnds() {
    Fleet fleet = Fleet.start(2, LARGE_REPLICA_COUNT + 8);
    fleet.replicas.forEach(replica -> replica.recoveryNanos = SECONDS.toNanos(20));
    List<FakeReplica> fencedReplicas = fleet.replicas.subList(0, 8);

    fencedReplicas.forEach(replica -> replica.membership.reportFenced());

    fleet.runForMillis(15_000);
    assertThat(fencedReplicas).noneMatch(FakeReplica::isServing);
    fleet.waitUntilConverged();
  }
}
