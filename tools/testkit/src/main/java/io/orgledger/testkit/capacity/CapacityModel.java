package io.orgledger.testkit.capacity;

import static java.util.Objects.requireNonNull;

import io.orgledger.api.RequestId;
import io.orgledger.api.StorePrices;
import io.orgledger.api.Write;
import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.testkit.bench.KeyHistory;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.StoreRequest.Method;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Sends Poisson usage events to uniform keys on the {@code s3-standard} store model. Hours of
 * checkpoints and merges take seconds, so the cost is that of the steady state. CPU time is not
 * modeled. Keys start empty, or with meters that have a month of unbilled usage.
 */
public final class CapacityModel {
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(5);
  private static final int MAX_QUANTITY = 1_000;

  private final SimulatedWorld world;
  private final ModelFleet fleet;
  private final int keyCount;
  private final int meterCount;

  /** The last replica, which a crash kills, has no clients, so none has to resend. */
  private final int ingressCount;

  private final double writesPerSecond;
  private final long[] savedCounts;
  private final long[] highestVersions;
  private Histogram latencyMicros = new Histogram(3);
  private Predicate<String> isMeasuredKey = key -> true;
  private long eventCount;
  private long pagePutCount;
  private boolean sending = true;

  public CapacityModel(
      long seed,
      int replicaCount,
      int keyCount,
      int meterCount,
      double writesPerSecond,
      EngineSettings settings) {
    this.keyCount = keyCount;
    this.meterCount = meterCount;
    ingressCount = Math.max(1, replicaCount - 1);
    this.writesPerSecond = writesPerSecond;
    savedCounts = new long[keyCount];
    highestVersions = new long[keyCount];
    world = new SimulatedWorld(seed);
    world.getStore().setLatency(LatencyModel.S3_STANDARD);
    world
        .getStore()
        .addObserver(
            (request, previous, current) -> pagePutCount += request.isPut("pages/") ? 1 : 0);
    fleet = new ModelFleet(world, replicaCount, settings);
  }

  /** Returns the figures of {@code measured} by name, then those of a crash if {@code kill}. */
  public Map<String, Double> run(Duration warmUp, Duration measured, boolean kill) {
    for (int index = 0; meterCount > 0 && index < keyCount; index++) {
      preloadKey(index);
    }
    scheduleWrite();
    world.runFor(warmUp);
    Map<String, Double> figures = new LinkedHashMap<>();
    Counts steady = measureSteadyState(measured, figures);
    if (kill) {
      measureCrash(steady, figures);
    }
    sending = false;
    world.runFor(WRITE_TIMEOUT);
    for (int index = 0; index < keyCount; index++) {
      if (savedCounts[index] != highestVersions[index]) {
        throw new IllegalStateException(
            "key "
                + index
                + ": "
                + savedCounts[index]
                + " writes, version "
                + highestVersions[index]);
      }
    }
    return figures;
  }

  private void preloadKey(int keyIndex) {
    Request request =
        Messages.encodeWrite(
            Write.of(
                "org-" + keyIndex, RequestId.of("preload"), ModelFleet.PRELOAD, (long) meterCount));
    submitWrite(fleet.getNodes().get(0), keyIndex, request, /* histogram= */ null);
    world.waitUntil(() -> savedCounts[keyIndex] > 0, WRITE_TIMEOUT);
  }

  private Counts measureSteadyState(Duration duration, Map<String, Double> figures) {
    Counts start = getCounts();
    long startCheckpoints = fleet.sumMetric("checkpoints_total");
    long startPagePuts = pagePutCount;
    long startSpills = fleet.sumMetric("log_spills_total");
    Histogram latency = new Histogram(3);
    latencyMicros = latency;
    world.runFor(duration);
    double seconds = (double) duration.toSeconds();
    double replicaCount = fleet.getNodes().size();
    Counts rate = getCounts().subtract(start, 1).divide(seconds);
    figures.put("p50_ms", latency.getValueAtPercentile(50) / 1e3);
    figures.put("p99_ms", latency.getValueAtPercentile(99) / 1e3);
    figures.put("p99.99_ms", latency.getValueAtPercentile(99.99) / 1e3);
    figures.put(
        "dollars_per_million_writes",
        (rate.puts * StorePrices.getDollarsPerMillion("PUT")
                + rate.gets * StorePrices.getDollarsPerMillion("GET"))
            / writesPerSecond);
    figures.put(
        "page_put_dollars_per_million_writes",
        (pagePutCount - startPagePuts)
            / seconds
            * StorePrices.getDollarsPerMillion("PUT")
            / writesPerSecond);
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
    isMeasuredKey =
        key ->
            requireNonNull(view.getPlacement().findPreferredOwner(Text.computeHash(key)))
                .name()
                .equals(victim.name());
    Histogram firstSecond = new Histogram(3);
    latencyMicros = firstSecond;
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
      latencyMicros = new Histogram(3);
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

  private void scheduleWrite() {
    double delaySeconds = world.getRandom().nextExponential() / writesPerSecond;
    world.schedule(
        (long) (delaySeconds * 1e9),
        () -> {
          if (sending) {
            sendWrite();
            scheduleWrite();
          }
        });
  }

  private void sendWrite() {
    int keyIndex = world.getRandom().nextInt(keyCount);
    String key = "org-" + keyIndex;
    ModelFleet.Node node = fleet.getNodes().get(world.getRandom().nextInt(ingressCount));
    Instant now = Instant.ofEpochMilli(node.process().getWallMillis());
    String meter =
        meterCount == 0
            ? "api_calls"
            : KeyHistory.METER_PREFIX + world.getRandom().nextInt(meterCount);
    int quantity = meterCount == 0 ? 1 : 1 + world.getRandom().nextInt(MAX_QUANTITY);
    Request request =
        Messages.encodeWrite(
            Usage.newWrite(key, "event-" + eventCount++, UsageEvent.of(meter, quantity, now)));
    submitWrite(node, keyIndex, request, isMeasuredKey.test(key) ? latencyMicros : null);
  }

  private void submitWrite(
      ModelFleet.Node node, int keyIndex, Request request, @Nullable Histogram histogram) {
    long startNanos = world.getNanos();
    Consumer<Response> callback =
        response -> {
          if (response.getVersion() == 0) {
            throw new IllegalStateException("key " + keyIndex + ": the write failed: " + response);
          }
          savedCounts[keyIndex]++;
          highestVersions[keyIndex] = Math.max(highestVersions[keyIndex], response.getVersion());
          if (histogram != null) {
            histogram.recordValue((world.getNanos() - startNanos) / 1000);
          }
        };
    node.process().execute(() -> node.engine().submit(request, WRITE_TIMEOUT.toNanos(), callback));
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
