package io.orgledger.internal.membership;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.peer.TickClock;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.Ack;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.time.PeerClocks.Reading;
import io.orgledger.internal.time.TimeSource;
import java.util.HashMap;
import java.util.Map;

/** Sends this replica's clock in its acks, and passes its peers' to the {@link TimeSource}. */
final class ClockExchange {
  /** Three ping intervals of a finger. Ticks do not advance during a pause. */
  private static final int MAX_READING_AGE_TICKS = 30;

  private final Scheduler scheduler;
  private final TickClock clock;
  private final ObjectStore store;
  private final TimeSource timeSource;

  /** By address, so that a process has one vote whatever the number of its logs. */
  private final Map<String, TimedReading> readingsByAddress = new HashMap<>();

  private record TimedReading(Reading reading, long tick) {}

  ClockExchange(Scheduler scheduler, TickClock clock, ObjectStore store, TimeSource timeSource) {
    this.scheduler = scheduler;
    this.clock = clock;
    this.store = store;
    this.timeSource = timeSource;
  }

  Ack.Builder addOwnClock(Ack.Builder ack) {
    if (!store.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4)) {
      return ack;
    }
    return ack.setSteadyClockMillis(timeSource.getSteadyHostMillis())
        .setDisputesStoreClock(Math.abs(timeSource.getSkewMillis()) > TimeSource.TOLERANCE_MILLIS);
  }

  void recordPeerClock(Member sender, Ack ack) {
    Reading reading =
        new Reading(
            /* isSteady= */ ack.getSteadyClockMillis() != 0,
            ack.getSteadyClockMillis() - NANOSECONDS.toMillis(scheduler.getNanos()),
            ack.getDisputesStoreClock());
    TimedReading previous =
        readingsByAddress.put(sender.address(), new TimedReading(reading, clock.getTick()));
    if (reading.disputesStore() && (previous == null || !previous.reading().disputesStore())) {
      publishReadings();
    }
  }

  void onTick() {
    readingsByAddress
        .values()
        .removeIf(timed -> clock.getTicksSince(timed.tick()) > MAX_READING_AGE_TICKS);
    publishReadings();
  }

  private void publishReadings() {
    timeSource
        .getPeerClocks()
        .setReadings(readingsByAddress.values().stream().map(TimedReading::reading).toList());
  }
}
