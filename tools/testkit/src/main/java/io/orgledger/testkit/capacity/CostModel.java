package io.orgledger.testkit.capacity;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.key.OwnershipSettings;
import io.orgledger.testkit.simulation.RequestCause;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.StoreBill;
import java.time.Duration;
import java.util.Map;

/**
 * Measures the steady-state cost of a fleet in two simulations, since one with all keys would take
 * days. The costs of logs and membership depend on the whole fleet, and settle within two minutes.
 * The costs of a key depend on its own writes and moves and on its share of a replica's memory, and
 * take days to settle.
 */
public final class CostModel {
  /** Covers the search that merges the groups of the streams after a start. */
  private static final Duration FLEET_WARM_UP = Duration.ofSeconds(100);

  private static final Duration MIN_FLEET_PERIOD = Duration.ofSeconds(60);

  /** Request ids are recent for up to two days, so their runs have reached their full size. */
  private static final Duration KEY_WARM_UP = Duration.ofDays(2);

  private static final Duration KEY_PERIOD = Duration.ofDays(2);
  private static final int MAX_SAMPLE_KEY_COUNT = 32;

  /** The commits of the sample are not counted, and fewer of them shorten its simulation. */
  private static final long SAMPLE_COMMIT_INTERVAL_NANOS = SECONDS.toNanos(5);

  private final long seed;
  private final Workload workload;
  private final double changesPerHour;
  private final EngineSettings settings;

  /** {@code changesPerHour} counts joins and drains, so a replacement is two changes. */
  public CostModel(long seed, Workload workload, double changesPerHour, EngineSettings settings) {
    this.seed = seed;
    this.workload = workload;
    this.changesPerHour = changesPerHour;
    this.settings = settings;
  }

  /** Returns the dollars per million writes of the causes that are not per key. */
  public Map<RequestCause, Double> measureFleetCosts() {
    SimulatedWorld world = new SimulatedWorld(seed);
    ModelFleet fleet = new ModelFleet(world, workload.replicaCount(), settings);
    ModelLoad load = new ModelLoad(world, fleet, workload);
    load.startLoad();
    StoreBill bill = new StoreBill(world);
    world.runFor(FLEET_WARM_UP);
    bill.startPeriod();
    if (changesPerHour == 0) {
      world.runFor(MIN_FLEET_PERIOD);
    } else {
      Duration interval = Duration.ofNanos((long) (2 * HOURS.toNanos(1) / changesPerHour));
      for (long index = 0; index <= MIN_FLEET_PERIOD.dividedBy(interval); index++) {
        fleet.replaceOldestNode();
        world.runFor(interval);
      }
    }
    Map<RequestCause, Double> costs = bill.getDollarsPerMillionWrites(workload.writesPerSecond());
    load.finishLoad();
    costs.keySet().removeIf(RequestCause::isPerKey);
    return costs;
  }

  /**
   * Returns the dollars per million writes of the causes that are per key. One replica holds a
   * sample of the keys, with a proportional share of the memory limits. Each change of the fleet
   * moves one replica's share of the keys, so the sample's replica is replaced at that rate.
   */
  public Map<RequestCause, Double> measureKeyCosts() {
    int keyCount = Math.min(MAX_SAMPLE_KEY_COUNT, workload.keyCount());
    double keyFraction = (double) keyCount / workload.keyCount();
    Workload sample =
        new Workload(1, keyCount, workload.meterCount(), keyFraction * workload.writesPerSecond());
    SimulatedWorld world = new SimulatedWorld(seed);
    ModelFleet fleet =
        new ModelFleet(world, 1, createSampleSettings(keyFraction * workload.replicaCount()));
    ModelLoad load = new ModelLoad(world, fleet, sample);
    load.startLoad();
    StoreBill bill = new StoreBill(world);
    runWithMoves(world, fleet, KEY_WARM_UP);
    bill.startPeriod();
    runWithMoves(world, fleet, KEY_PERIOD);
    Map<RequestCause, Double> costs = bill.getDollarsPerMillionWrites(sample.writesPerSecond());
    load.finishLoad();
    costs.keySet().removeIf(cause -> !cause.isPerKey());
    return costs;
  }

  private EngineSettings createSampleSettings(double replicaFraction) {
    OwnershipSettings ownership = settings.ownership();
    return new EngineSettings(
        settings
            .log()
            .withCommitIntervalNanos(SAMPLE_COMMIT_INTERVAL_NANOS)
            .withStream(settings.log().stream().withoutAttachments()),
        ownership
            .withMaxLogBytes((long) (replicaFraction * ownership.maxLogBytes()))
            .withMaxMemoryBytes((long) (replicaFraction * ownership.maxMemoryBytes()))
            .withScanPauseNanosPerKey((long) (ownership.scanPauseNanosPerKey() / replicaFraction)),
        settings.state().withCacheBytes((long) (replicaFraction * settings.state().cacheBytes())));
  }

  /** Replaces the replica at random times, but exactly as often as the rate implies. */
  private void runWithMoves(SimulatedWorld world, ModelFleet fleet, Duration period) {
    long moveCount = Math.round(period.toHours() * changesPerHour / workload.replicaCount());
    long endNanos = world.getNanos() + period.toNanos();
    for (long moveNanos :
        world.getRandom().longs(moveCount, world.getNanos(), endNanos).sorted().toArray()) {
      world.runFor(Duration.ofNanos(Math.max(0, moveNanos - world.getNanos())));
      fleet.replaceOldestNode();
      fleet.waitForReplacements();
    }
    world.runFor(Duration.ofNanos(Math.max(0, endNanos - world.getNanos())));
  }
}
