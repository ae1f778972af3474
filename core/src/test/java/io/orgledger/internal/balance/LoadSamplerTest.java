package io.orgledger.internal.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.ManualScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadSamplerTest {
  @ParameterizedTest
  @CsvSource({"0, 1000", "320, 1000", "990, 2000"})
  void endsPeriodsOnWholeSecondsOfWallClock(long startMillis, long firstEndMillis) {
    var scheduler = new ManualScheduler();
    scheduler.runFor(Duration.ofMillis(startMillis));
    List<Long> endMillis = new ArrayList<>();
    var unused =
        new LoadSampler(scheduler, period -> endMillis.add(scheduler.getWallMillis()), () -> {});

    scheduler.runFor(Duration.ofSeconds(4));

    assertThat(endMillis).startsWith(firstEndMillis, firstEndMillis + 1000, firstEndMillis + 2000);
  }
}
