package io.orgledger.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Handoff;
import io.orgledger.api.Replica;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class WarmUpTest {
  @Test
  void savesWritesAndHandsOffKeys() {
    try (WarmUp warmUp = new WarmUp()) {
      Replica successor = warmUp.exercisePaths(WarmUp.Size.SHORT, Duration.ofSeconds(30)).holder();

      assertThat(successor.getRecentHandoffs().join())
          .extracting(Handoff::cause)
          .contains("created", "released");
      assertThat(successor.getMetrics().join())
          .containsEntry("held_keys", (long) WarmUp.Size.SHORT.keyCount)
          .containsEntry("store_failures_total", 0L);
    }
  }

  @Test
  void takesOverKeysOfKilledStreamWriter() {
    try (WarmUp warmUp = new WarmUp()) {
      WarmUp.Fleet fleet = warmUp.exercisePaths(WarmUp.Size.SHORT, Duration.ofSeconds(30));

      Replica successor = warmUp.exerciseFailover(fleet, WarmUp.Size.SHORT);

      assertThat(successor.getRecentHandoffs().join())
          .extracting(Handoff::cause)
          .contains("sealed");
    }
  }
}
