package io.orgledger.internal.base;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueueLimitTest {
  private static final boolean HEAVY = true;
  private static final boolean LIGHT = false;

  /** At this rate the queue serves 10,000 requests within its maximum delay. */
  private static final int DEPARTURES_PER_MILLISECOND = 100;

  private final QueueLimit limit = new QueueLimit(MILLISECONDS.toNanos(100), 0);
  private long nowNanos;

  @Test
  void admitsAnyBacklogDuringAShortDelay() {
    limit.addRequests(100_000, LIGHT);
    serveRequests(400, /* delayMillis= */ 500, /* serviceMillis= */ 0);

    assertThat(limit.admitsRequest(HEAVY, nowNanos)).isTrue();
  }

  @Test
  void refusesOnlyHeavyRequestsWhileTheyAreTheBacklog() {
    limit.addRequests(100_000, HEAVY);
    serveRequests(1000, /* delayMillis= */ 500, /* serviceMillis= */ 0);

    assertThat(limit.admitsRequest(HEAVY, nowNanos)).isFalse();
    assertThat(limit.admitsRequest(LIGHT, nowNanos)).isTrue();
  }

  @Test
  void limitsALastingBacklogByTheDepartureRate() {
    serveRequests(1000, /* delayMillis= */ 500, /* serviceMillis= */ 0);

    limit.addRequests(20_000, LIGHT);
    assertThat(limit.admitsRequest(LIGHT, nowNanos)).isTrue();
    limit.addRequests(2000, LIGHT);
    assertThat(limit.admitsRequest(LIGHT, nowNanos)).isFalse();
  }

  @Test
  void doesNotCountRequestsThatWaitForASlowStore() {
    limit.addRequests(100_000, LIGHT);
    serveRequests(1000, /* delayMillis= */ 40, /* serviceMillis= */ 960);

    assertThat(limit.isCongested(nowNanos)).isTrue();
    assertThat(limit.admitsRequest(HEAVY, nowNanos)).isTrue();
  }

  @Test
  void leavesRoomForTheEarlierServiceTimeDuringAnOverload() {
    serveRequests(1000, /* delayMillis= */ 0, /* serviceMillis= */ 130);
    serveRequests(1000, /* delayMillis= */ 500, /* serviceMillis= */ 900);

    limit.addRequests(20_000, LIGHT);

    assertThat(limit.getLightBacklog()).isBetween(6900, 7100);
  }

  @Test
  void predictsATimeoutOnceTheRateOfABacklogIsMeasured() {
    long timeoutNanos = MILLISECONDS.toNanos(1000);
    limit.addRequests(60_000, LIGHT);
    assertThat(limit.predictsTimeout(timeoutNanos, nowNanos)).isFalse();

    serveRequests(500, /* delayMillis= */ 0, /* serviceMillis= */ 0);

    assertThat(limit.isCongested(nowNanos)).isFalse();
    assertThat(limit.predictsTimeout(timeoutNanos, nowNanos)).isTrue();
    assertThat(limit.predictsTimeout(2 * timeoutNanos, nowNanos)).isFalse();
  }

  @Test
  void predictsNoTimeoutFromTheRateOfAQueueWithoutBacklog() {
    serveRequests(1000, /* delayMillis= */ 0, /* serviceMillis= */ 0);
    limit.addRequests(1_000_000, LIGHT);

    assertThat(limit.predictsTimeout(MILLISECONDS.toNanos(1000), nowNanos)).isFalse();
  }

  @Test
  void admitsABurstAfterAnIdlePeriod() {
    serveRequests(10_000, /* delayMillis= */ 500, /* serviceMillis= */ 0);
    limit.addRequests(100_000, LIGHT);

    assertThat(limit.admitsRequest(LIGHT, nowNanos + MILLISECONDS.toNanos(4000))).isTrue();
  }

  private void serveRequests(int durationMillis, int delayMillis, int serviceMillis) {
    for (int millis = 0; millis < durationMillis; millis++) {
      nowNanos += MILLISECONDS.toNanos(1);
      limit.recordDepartures(
          DEPARTURES_PER_MILLISECOND,
          MILLISECONDS.toNanos(delayMillis),
          MILLISECONDS.toNanos(serviceMillis),
          nowNanos);
    }
  }
}
