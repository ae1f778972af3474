package io.orgledger.testkit.capacity;

import static java.util.Objects.requireNonNull;

import io.orgledger.internal.base.Text;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.placement.View;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.StoreBill;
import io.orgledger.testkit.simulation.StoreRequest.Method;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;

/**
 * Runs a whole {@link Workload} on the {@code s3-standard} store model, without CPU time. Hours of
 * checkpoints and merges take minutes for a few replicas; {@link CostModel} covers large fleets.
 */
public final class CapacityModel {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(5);

  private final SimulatedWorld world;
  private final ModelFleet fleet;
  private final ModelLoad load;
  private final StoreBill bill;
  private final double writesPerSecond;

  public CapacityModel(long seed, Workload workload, EngineSettings settings) {
    writesPerSecond = workload.writesPerSecond();
    world = new SimulatedWorld(seed);
    bill = new StoreBill(world);
    fleet = new ModelFleet(world, workload.replicaCount(), settings);
    load = new ModelLoad(world, fleet, workload);
  }

  /** Returns the figures of {@code measured} by name, then those of a crash if {@code kill}. */
  public Map<String, Double> run(Duration warmUp, Duration measured, boolean kill) {
    load.startLoad();
    world.runFor(warmUp);
    Map<String, Double> figures = new LinkedHashMap<>();
    Counts steady = measureSteadyState(measured, figures);
    if (kill) {
      measureCrash(steady, figures);
    }
    load.finishLoad();
    return figures;
  }

  private Counts measureSteadyState(Duration duration, Map<String, Double> figures) {
    Counts start = getCounts();
    long startCheckpoints = fleet.sumMetric("checkpoints_total");
    bill.startPeriod();
    long startSpills = fleet.sumMetric("log_spills_total");
    Histogram latency = load.recordLatencyMicros(key -> true);
    world.runFor(duration);
    double seconds = (double) duration.toSeconds();
    double replicaCount = fleet.getNodes().size();
    Counts rate = getCounts().subtract(start, 1).divide(seconds);
    figures.put("p50_ms", latency.getValueAtPercentile(50) / 1e3);
    figures.put("p99_ms", latency.getValueAtPercentile(99) / 1e3);
    figures.put("p99.99_ms", latency.getValueAtPercentile(99.99) / 1e3);
    figures.putAll(StoreBill.describeCosts(bill.getDollarsPerMillionWrites(writesPerSecond)));
    figures.put("puts_per_replica_second", rate.puts / replicaCount);
    figures.put("gets_per_replica_second", rate.gets / replicaCount);
    figures.put(
        "checkpoints_per_replica_second",
        (fleet.sumMetric("checkpoints_total") - startCheckpoints) / seconds / replicaCount);
    figures.put(
        "spills_per_replica_second",
        (fleet.sumMetric("log_spills_total") - startSpills) / seconds / replicaCount);
    figures.put("log_mb_per_replica", fleet.sumMetric("log_stored_bytes") / 1e6 / replicaCount);
    figures.put("state_mb_per_replica", fleet.sumMetric("state_memory_bytes") / 1e6 / replicaCount);
    return rate;
  }

  private void measureCrash(Counts steadyRate, Map<String, Double> figures) {
    ModelFleet.Node victim = fleet.getNodes().get(fleet.getNodes().size() - 1);
    View view = victim.engine().getView();
    double movedKeyCount = (double) victim.metrics().getValues().getOrDefault("held_keys", 0L);
    Predicate<String> isVictimKey =
        key ->
            requireNonNull(view.getPlacement().findPreferredOwner(Text.computeHash(key)))
                .name()
                .equals(victim.name());
    Histogram firstSecond = load.recordLatencyMicros(isVictimKey);
    fleet.killLastNode();
    Counts start = getCounts();
    double peakRate = 0;
    int seconds = 0;
    while (fleet.sumMetric("retired_logs_total") == 0) {
      if (++seconds > RECOVERY_TIMEOUT.toSeconds()) {
        throw new IllegalStateException("the log was not retired within " + RECOVERY_TIMEOUT);
      }
      Counts before = getCounts();
      world.runFor(Duration.ofSeconds(1));
      load.recordLatencyMicros(key -> false);
      peakRate = Math.max(peakRate, getCounts().subtract(before, 1).getTotal());
    }
    // The survivors' own commits continue at their steady rate.
    double survivorShare = fleet.getNodes().size() / (fleet.getNodes().size() + 1.0);
    Counts extra = getCounts().subtract(start, 1).subtract(steadyRate, seconds * survivorShare);
    figures.put("crash_first_second_p99_ms", firstSecond.getValueAtPercentile(99) / 1e3);
    figures.put("crash_puts_per_moved_key", extra.puts / movedKeyCount);
    figures.put("crash_gets_per_moved_key", extra.gets / movedKeyCount);
    figures.put("crash_peak_request_rate_ratio", peakRate / steadyRate.getTotal());
    figures.put("crash_seconds_until_retired", (double) seconds);
  }

  private Counts getCounts() {
    return new Counts(
        (double)
            (world.getStore().getRequestCount(Method.PUT)
                + world.getStore().getRequestCount(Method.LIST)),
        (double) world.getStore().getRequestCount(Method.GET));
  }

  /** Request counts or rates by price class. */
  private record Counts(double puts, double gets) {
    Counts subtract(Counts other, double factor) {
      return new Counts(puts - factor * other.puts, gets - factor * other.gets);
    }

    Counts divide(double divisor) {
      return new Counts(puts / divisor, gets / divisor);
    }

    double getTotal() {
      return puts + gets;
    }
  }
}
