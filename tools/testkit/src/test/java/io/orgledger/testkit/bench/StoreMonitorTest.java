package io.orgledger.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.emulator.admin.RequestHistory;
import io.orgledger.emulator.admin.RequestHistory.Counts;
import io.orgledger.emulator.admin.RequestType;
import io.orgledger.testkit.bench.ResourceUsage.Group;
import io.orgledger.testkit.bench.StoreMonitor.HistorySource;
import io.orgledger.testkit.load.EpochClock;
import io.orgledger.testkit.load.MeasuredPeriod;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class StoreMonitorTest {
  private static final HistorySource UNREACHABLE =
      startSecond -> {
        throw new IOException("connection refused");
      };

  private final MeasuredPeriod period = new MeasuredPeriod(EpochClock.getSecond() - 60, 10, 0);
  private final ResourceUsage usage = new ResourceUsage();

  @Test
  void countsOnlyTheMeasuredPeriodWhenEveryPollIsLate() throws InterruptedException {
    runMonitor(second -> createHistory(second, 0), second -> createHistory(second, 0));

    long lastSecond = period.getEndEpochSecond() - 1;
    assertThat(usage.getSums(Group.STORE, 0, Long.MAX_VALUE)).containsEntry("PUT", 140L);
    assertThat(usage.getSums(Group.STORE_DIRECTORY, lastSecond, lastSecond + 1))
        .containsEntry("logs.PUT", 14L);
    assertThat(usage.getWarnings()).isEmpty();
  }

  @Test
  void warnsWhenEmulatorIsUnreachableOrHasRestarted() throws InterruptedException {
    runMonitor(UNREACHABLE, second -> createHistory(period.startEpochSecond() + 4, 0));

    assertThat(usage.getWarnings()).singleElement().asString().contains("14 of 20");
  }

  @Test
  void warnsWhenEmulatorClockDiffers() throws InterruptedException {
    runMonitor(second -> createHistory(second, 30));

    assertThat(usage.getWarnings()).singleElement().asString().contains("shifted period");
  }

  @Test
  void recordsNothingWhenStoreIsNotAnEmulator() throws InterruptedException {
    runMonitor(UNREACHABLE);

    assertThat(usage.getSums(Group.STORE, 0, Long.MAX_VALUE)).isEmpty();
    assertThat(usage.getWarnings()).isEmpty();
  }

  private void runMonitor(HistorySource... emulators) throws InterruptedException {
    try (var monitor =
        new StoreMonitor(List.of(emulators), ResourceUsage.Group.STORE, period, usage)) {
      monitor.finish();
    }
  }

  /** Returns seven puts for each second from {@code startSecond} until now. */
  private static RequestHistory createHistory(long startSecond, long clockOffsetSeconds) {
    long endSecond = EpochClock.getSecond() + clockOffsetSeconds;
    Map<Long, Counts> seconds = new HashMap<>();
    for (long second = startSecond; second < endSecond; second++) {
      seconds.put(second, new Counts(Map.of("logs", Map.of(RequestType.PUT, 7L)), 0, 0));
    }
    return new RequestHistory(startSecond, endSecond, seconds);
  }
}
