package io.orgledger.testkit.simulation.swarm;

import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.emulator.admin.LatencyModel.Lognormal;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.key.OwnershipSettings;
import io.orgledger.internal.log.LogSettings;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.stream.StreamSettings;
import io.orgledger.testkit.simulation.ClientPorts;
import io.orgledger.testkit.simulation.Machine;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.ClusterSettings;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;

/** Draws the latencies and limits of a run, most of them small enough to be reached constantly. */
final class SwarmSettings {
  /** A request that is sent later often completes first. */
  private static final LatencyModel LONG_TAIL =
      new LatencyModel(new Lognormal(10, 150), new Lognormal(6, 150), 0, 80);

  /** Most records fit 200 bytes, so only 0 makes a successor read nearly all from the store. */
  private static final List<Integer> MAX_OFFER_SIZES =
      List.of(0, 0, 200, 4 << 20, 4 << 20, 4 << 20);

  private static final int MAX_SAMPLED_KEY_LIMIT = 12;

  private SwarmSettings() {}

  static SimulatedCluster createCluster(SimulatedWorld world, Sampler sampler) {
    return createCluster(world, sampler, UnaryOperator.identity());
  }

  static SimulatedCluster createCluster(
      SimulatedWorld world, Sampler sampler, UnaryOperator<HistorySettings> changeHistory) {
    LatencyModel latency =
        sampler.sampleElement(
            List.of(LatencyModel.S3_STANDARD, LatencyModel.S3_EXPRESS, LONG_TAIL));
    world.getStore().setLatency(latency);
    world.getStore().setShardCount(sampler.sampleElement(List.of(1, 2, 4)));
    world.getStore().setListPageSize(sampler.sampleElement(List.of(2, 5, 1000)));
    world.getStore().setRequestTimeout(sampler.sampleMillis(500, 2000));
    world
        .getNetwork()
        .setLatency(sampler.sampleElement(List.of(new Lognormal(0.3, 2), new Lognormal(3, 40))));
    world.setMaxTaskDelay(Duration.ofMillis(sampler.sampleElement(List.of(0, 1, 10))));
    EngineSettings engine =
        sampler.sampleBoolean(0.1)
            ? ClusterSettings.DEFAULT.engine()
            : new EngineSettings(
                sampleLog(sampler),
                sampleOwnership(
                    sampler, /* mayRefuseKeys= */ !Simulation.runsLedger(world.getSeed())),
                sampleState(sampler),
                /* memoryBytes= */ sampler.sampleMagnitude(6 << 20, 64 << 20));
    ClusterSettings settings =
        new ClusterSettings(
            engine.withHistory(changeHistory.apply(sampleHistory(sampler))),
            sampler.sampleBoolean(0.5)
                ? ClusterSettings.DEFAULT.listInterval()
                : sampler.sampleMillis(1000, 10_000),
            sampler.sampleBoolean(0.7) ? Duration.ZERO : sampler.sampleMillis(100, 5000),
            /* standby= */ sampler.sampleBoolean(0.3)
                ? Duration.ZERO
                : sampler.sampleMillis(200, 4000));
    ClusterSettings withIdleKeys = sampleIdleTimeout(settings, world.getSeed());
    world.traceEvent(() -> withIdleKeys + " " + latency);
    SimulatedCluster cluster = new SimulatedCluster(world, withIdleKeys);
    if (sampler.sampleBoolean(0.25)) {
      cluster.setMachineSampler(() -> Machine.sampleReference(sampler.random()));
    }
    if (sampler.sampleBoolean(0.35)) {
      cluster.startJavaClient(
          ClientPorts.LOAD_BALANCER_ADDRESS, sampler.sampleElement(List.of(0.3, 0.9)));
    }
    return cluster;
  }

  /** In some runs keys become idle between their requests. No other draw depends on this one. */
  private static ClusterSettings sampleIdleTimeout(ClusterSettings settings, long seed) {
    Sampler sampler = new Sampler(new SplittableRandom(seed).split());
    return sampler.sampleBoolean(0.4)
        ? settings.withIdleTimeout(Duration.ofMillis(sampler.sampleMagnitude(20, 3000)))
        : settings;
  }

  /** Draws the stream policy. Some runs have two zones, or replicas that never attach. */
  static void sampleStreams(SimulatedCluster cluster, Sampler sampler) {
    long putIntervalNanos = sampler.sampleMillis(1, 40).toNanos();
    long lateNanos = sampler.sampleMillis(60, 600).toNanos();
    long rootIntervalNanos = sampler.sampleMillis(300, 4000).toNanos();
    int groupWritesPerSecond = sampler.sampleElement(List.of(20, 8000, 8000));
    double attachingShare = sampler.sampleElement(List.of(0.0, 0.6, 1.0, 1.0, 1.0));
    List<String> zones = sampler.sampleBoolean(0.2) ? List.of("east", "west") : List.of("");
    cluster.setReplicaSettings(
        settings -> {
          ClusterSettings sampled =
              sampler.sampleBoolean(attachingShare)
                  ? settings.withStream(
                      new StreamSettings(
                          sampler.sampleElement(zones),
                          putIntervalNanos,
                          lateNanos,
                          rootIntervalNanos,
                          /* minWritesPerSecond= */ 0,
                          groupWritesPerSecond))
                  : settings.withoutAttachments();
          cluster
              .getWorld()
              .traceEvent(() -> "the next replica has " + sampled.engine().log().stream());
          return sampled;
        });
  }

  /** The shorter retentions end a window of merges, and drop runs, within a run. */
  private static HistorySettings sampleHistory(Sampler sampler) {
    if (sampler.sampleBoolean(0.4)) {
      return sampler.sampleBoolean(0.5) ? HistorySettings.DISABLED : HistorySettings.DEFAULT;
    }
    int fileBytes = sampler.sampleMagnitude(300, 20_000);
    return new HistorySettings(
        /* isEnabled= */ true,
        /* retentionMillis= */ sampler.sampleElement(
            List.of(8_000L, 900_000L, HistorySettings.DEFAULT.retentionMillis())),
        /* intervalNanos= */ sampler.sampleMillis(700, 4000).toNanos(),
        /* flushBytes= */ sampler.sampleMagnitude(20_000, 200_000),
        /* maxInlineBytes= */ sampler.sampleMagnitude(300, 16_000),
        /* blockBytes= */ sampler.sampleMagnitude(100, 4000),
        fileBytes,
        /* stepBytes= */ fileBytes * sampler.sampleMagnitude(1, 8),
        /* mergeRunCount= */ sampler.sampleMagnitude(2, 5),
        /* ingestDelayNanos= */ sampler.sampleMillis(2000, 8000).toNanos(),
        /* savesRecordsInHeads= */ false);
  }

  private static LogSettings sampleLog(Sampler sampler) {
    return new LogSettings(
        /* commitIntervalNanos= */ sampler.sampleMillis(1, 100).toNanos(),
        /* hedgeFraction= */ sampler.sampleElement(List.of(0.0, 0.1, 0.6)),
        /* spillBytes= */ sampler.sampleMagnitude(20, 4000),
        /* maxAbsorbedBytes= */ sampler.sampleMagnitude(20, 16_000),
        /* maxRootRecordBytes= */ sampler.sampleMagnitude(50, 16_000),
        /* mergeIntervalNanos= */ sampler.sampleMillis(1, 1000).toNanos());
  }

  private static OwnershipSettings sampleOwnership(Sampler sampler, boolean mayRefuseKeys) {
    return new OwnershipSettings(
        /* checkpointPeriodNanos= */ sampler.sampleMillis(50, 60_000).toNanos(),
        /* checkpointBytes= */ sampler.sampleMagnitude(50, 50_000),
        /* maxLogBytes= */ sampler.sampleMagnitude(200, 1 << 20),
        /* maxMemoryBytes= */ sampler.sampleMagnitude(1000, 1 << 22),

        /* maxOfferBytes= */ sampler.sampleElement(MAX_OFFER_SIZES),
        /* maxDirectlyReadLogs= */ sampler.sampleElement(List.of(0, 1, 6)),
        /* maxHeldKeys= */ mayRefuseKeys && sampler.sampleBoolean(0.2)
            ? sampler.sampleMagnitude(1, MAX_SAMPLED_KEY_LIMIT)
            : Integer.MAX_VALUE,
        OwnershipSettings.DEFAULT_SCAN_PAUSE_NANOS_PER_KEY,
        OwnershipSettings.DEFAULT_IDLE_TIMEOUT_NANOS);
  }

  private static StateSettings sampleState(Sampler sampler) {
    int idBlockCount = sampler.sampleMagnitude(1, 8);
    return new StateSettings(
        /* cacheBytes= */ sampler.sampleMagnitude(100, 1 << 22),
        /* headBufferBytes= */ sampler.sampleMagnitude(10, 4000),
        /* pageBytes= */ sampler.sampleMagnitude(100, 4000),
        idBlockCount,
        /* idPageCount= */ idBlockCount * sampler.sampleMagnitude(2, 16),
        StateSettings.DEFAULT.maxStateBytes(),
        /* collectionPeriod= */ sampler.sampleMagnitude(1, 4));
  }
}
