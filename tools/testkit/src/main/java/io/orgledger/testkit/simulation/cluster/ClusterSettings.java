package io.orgledger.testkit.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.key.OwnershipSettings;
import io.orgledger.internal.log.LogSettings;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.peer.MembershipSettings;
import io.orgledger.internal.peer.WeightSettings;
import io.orgledger.internal.stream.StreamSettings;
import java.time.Duration;

/** The settings that all replicas of a simulated cluster share. */
public record ClusterSettings(
    EngineSettings engine,
    Duration listInterval,
    Duration maxViewDelay,
    Duration standby,
    WeightSettings weight) {
  /** The production defaults for a heap of 512 MB. */
  public static final ClusterSettings DEFAULT =
      new ClusterSettings(
          new EngineSettings(
              LogSettings.DEFAULT, OwnershipSettings.forHeap(512 << 20), StateSettings.DEFAULT),
          Duration.ofNanos(MembershipSettings.of("name", "address").listIntervalNanos()),
          Duration.ZERO);

  /** Makes spills, merges, checkpoints and collections happen within a few writes. */
  public static final ClusterSettings TINY =
      new ClusterSettings(
          new EngineSettings(
              new LogSettings(MILLISECONDS.toNanos(10), 0.1, 400, 800, 1000, 0),
              new OwnershipSettings(
                  SECONDS.toNanos(2),
                  1500,
                  1 << 20,
                  1 << 20,
                  4 << 20,
                  /* maxDirectlyReadLogs= */ 6,
                  /* maxHeldKeys= */ Integer.MAX_VALUE,
                  OwnershipSettings.DEFAULT_SCAN_PAUSE_NANOS_PER_KEY,
                  OwnershipSettings.DEFAULT_IDLE_TIMEOUT_NANOS),
              StateSettings.TINY),
          DEFAULT.listInterval,
          Duration.ZERO);

  /** Creates settings without a standby, so that a scripted replica gets its keys at once. */
  public ClusterSettings(EngineSettings engine, Duration listInterval, Duration maxViewDelay) {
    this(engine, listInterval, maxViewDelay, Duration.ZERO);
  }

  public ClusterSettings(
      EngineSettings engine, Duration listInterval, Duration maxViewDelay, Duration standby) {
    this(engine, listInterval, maxViewDelay, standby, WeightSettings.DEFAULT);
  }

  public ClusterSettings withMaxViewDelay(Duration delay) {
    return new ClusterSettings(engine, listInterval, delay, standby, weight);
  }

  public ClusterSettings withWeight(WeightSettings newWeight) {
    return new ClusterSettings(engine, listInterval, maxViewDelay, standby, newWeight);
  }

  /**
   * Returns the settings of a replica that attaches to no stream and writes none, so that roots
   * save all its writes. In production that is the fallback, and a replica of an earlier release.
   */
  public ClusterSettings withoutAttachments() {
    return withStream(engine.log().stream().withoutAttachments());
  }

  public ClusterSettings withStream(StreamSettings stream) {
    return new ClusterSettings(
        new EngineSettings(
            engine.log().withStream(stream),
            engine.ownership(),
            engine.state(),
            engine.memoryBytes(),
            engine.history()),
        listInterval,
        maxViewDelay,
        standby,
        weight);
  }

  public ClusterSettings withIdleTimeout(Duration timeout) {
    return new ClusterSettings(
        new EngineSettings(
            engine.log(),
            engine.ownership().withIdleTimeoutNanos(timeout.toNanos()),
            engine.state(),
            engine.memoryBytes(),
            engine.history()),
        listInterval,
        maxViewDelay,
        standby);
  }

  public ClusterSettings withHistory(HistorySettings history) {
    return new ClusterSettings(
        engine.withHistory(history), listInterval, maxViewDelay, standby, weight);
  }

  public ClusterSettings withDefaultStandby() {
    return new ClusterSettings(
        engine,
        listInterval,
        maxViewDelay,
        Duration.ofNanos(MembershipSettings.DEFAULT_STANDBY_NANOS),
        weight);
  }

  MembershipSettings createMembershipSettings(String name, String address) {
    MembershipSettings defaults = MembershipSettings.of(name, address);
    return new MembershipSettings(
        name,
        address,
        defaults.pingIntervalNanos(),
        defaults.suspicionTimeoutNanos(),
        defaults.sealWaitNanos(),
        listInterval.toNanos(),
        standby.toNanos(),
        maxViewDelay.toNanos(),
        /* holdsFeatureLevel= */ false,
        weight);
  }
}
