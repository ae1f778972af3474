package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.api.ChangeRange;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.KeyVersion;
import io.orgledger.api.RejectedException;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.testkit.simulation.model.SimulatedHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

/**
 * A scan of a key's retained changes, of which a replica without a history has not recorded one.
 */
class HistoryGapScenarioTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Scenario scenario =
      new Scenario(ClusterSettings.DEFAULT.withHistory(HistorySettings.DEFAULT));

  @Test
  void returnsRecordsBeforeGapOrFails() {
    stopReplica(saveWrites("a", HistorySettings.DEFAULT, 3));
    stopReplica(saveWrites("b", HistorySettings.DEFAULT.withRetentionMillis(0), 1));
    saveWrites("c", HistorySettings.DEFAULT, 1);
    scenario.world.runFor(Duration.ofSeconds(20));
    HistoryReader reader =
        new SimulatedHistory(scenario.world, scenario.audit, "past-reader").getReader();
    assertThat(listVersions(reader, ChangeRange.ofVersionsAfter(0).withLastVersion(3)))
        .containsExactly(1L, 2L, 3L);

    List<Long> versions;
    try {
      versions = listVersions(reader, ChangeRange.RETAINED);
    } catch (CompletionException e) {
      assertThat(e.getCause())
          .isInstanceOfSatisfying(
              RejectedException.class,
              rejection ->
                  assertThat(rejection.getCode()).isEqualTo(ErrorCodes.HISTORY_UNAVAILABLE));
      return;
    }
    assertThat(versions).as("the retained versions").containsExactly(1L, 2L, 3L, 5L);
  }

  @Test
  void failsIfLastWriteHasNoRecord() {
    stopReplica(saveWrites("a", HistorySettings.DEFAULT, 3));
    stopReplica(saveWrites("b", HistorySettings.DEFAULT.withRetentionMillis(0), 1));
    saveWrites("c", HistorySettings.DEFAULT, 0);
    scenario.world.runFor(Duration.ofSeconds(20));
    HistoryReader reader =
        new SimulatedHistory(scenario.world, scenario.audit, "past-reader").getReader();

    assertThatThrownBy(() -> listVersions(reader, ChangeRange.RETAINED))
        .hasMessageContaining("has no record of version 4");
    assertThat(listVersions(reader, ChangeRange.RETAINED.withLastVersion(3)))
        .containsExactly(1L, 2L, 3L);
  }

  /** Returns the new replica that has saved the writes. */
  private SimulatedReplica saveWrites(String name, HistorySettings history, int writeCount) {
    scenario.cluster.setReplicaSettings(settings -> settings.withHistory(history));
    SimulatedReplica replica = scenario.startReplica(name);
    scenario.saveWrites(replica, writeCount);
    return replica;
  }

  private void stopReplica(SimulatedReplica replica) {
    replica.drain(Duration.ofSeconds(8));
    scenario.world.waitUntil(() -> !replica.getProcess().isAlive(), TIMEOUT);
  }

  private List<Long> listVersions(HistoryReader reader, ChangeRange range) {
    List<Long> versions = new ArrayList<>();
    CompletableFuture<KeyVersion> scan =
        reader.scanChanges(KEY, range, change -> versions.add(change.getVersion()));
    scenario.world.waitUntil(scan::isDone, TIMEOUT);
    scan.join();
    return versions;
  }
}
