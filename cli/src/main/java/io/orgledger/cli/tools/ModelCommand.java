package io.orgledger.cli.tools;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.cli.Flags;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.key.OwnershipSettings;
import io.orgledger.internal.log.LogSettings;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.testkit.capacity.CapacityModel;
import io.orgledger.testkit.capacity.CostModel;
import io.orgledger.testkit.capacity.Workload;
import io.orgledger.testkit.simulation.RequestCause;
import io.orgledger.testkit.simulation.StoreBill;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints the figures of a {@link CapacityModel} or a {@link CostModel}. */
@Command(
    name = "model",
    description = "Predict steady-state latency and store cost in simulated time.",
    sortOptions = false,
    showDefaultValues = true,
    footer = {
      "",
      "Example:",
      "  orgledger model --replicas 1 --keys 5000 --rate 375",
      "  orgledger model --cost --replicas 16 --keys 80000 --rate 15000"
    })
public final class ModelCommand implements Callable<Integer> {
  private static final LogSettings LOG = LogSettings.DEFAULT;
  private static final OwnershipSettings OWNERSHIP = OwnershipSettings.forHeap(512 << 20);
  private static final StateSettings STATE = StateSettings.DEFAULT;

  @Option(names = "--replicas", description = "The number of replicas.")
  int replicaCount = 1;

  @Option(names = "--keys", description = "The number of keys.")
  int keyCount = 5000;

  @Option(names = "--meters", description = "Meters with 30 days of unbilled usage on each key.")
  int meterCount = 0;

  @Option(names = "--rate", description = "Writes per second of the whole fleet.")
  double writesPerSecond = 375;

  @Option(names = "--heap-mb", description = "The heap of each replica.")
  long heapMegabytes = 512;

  @Option(names = "--warm-up-seconds", description = "Simulated time before the measurement.")
  long warmUpSeconds = 7200;

  @Option(names = "--seconds", description = "Simulated time of the measurement.")
  long measuredSeconds = 7200;

  @Option(names = "--kill", description = "Then kill a replica, and measure the recovery.")
  boolean kill;

  @Option(names = "--seed", description = "The seed of the simulation.")
  long seed = 1;

  @Option(names = "--commit-interval-ms", description = "The least time between root puts.")
  long commitIntervalMillis = NANOSECONDS.toMillis(LOG.commitIntervalNanos());

  @Option(names = "--hedge-fraction", description = "The share of root puts that are sent twice.")
  double hedgeFraction = LOG.hedgeFraction();

  @Option(names = "--spill-bytes", description = "The root size that starts a spill.")
  int spillBytes = LOG.spillBytes();

  @Option(names = "--head-buffer-bytes", description = "The largest buffer in a head.")
  int headBufferBytes = STATE.headBufferBytes();

  @Option(names = "--checkpoint-seconds", description = "The mean checkpoint period of a key.")
  long checkpointSeconds = NANOSECONDS.toSeconds(OWNERSHIP.checkpointPeriodNanos());

  @Option(names = "--no-history", description = "Save no change records, for comparison.")
  boolean historyDisabled;

  @ArgGroup(exclusive = false, heading = "The steady-state cost of a fleet of any size:%n")
  @Nullable CostOptions cost;

  @Spec CommandSpec spec;

  enum CostScope {
    ALL,
    FLEET,
    KEYS
  }

  static final class CostOptions {
    @Option(
        names = "--cost",
        required = true,
        arity = "0..1",
        fallbackValue = "all",
        paramLabel = "SCOPE",
        showDefaultValue = Visibility.NEVER,
        description =
            "Print only the cost. fleet: logs and membership, from minutes of the whole fleet."
                + " keys: checkpoints, pages and moves, from days of a sample of the keys."
                + " Default: all. Ignores --warm-up-seconds and --seconds.")
    CostScope scope = CostScope.ALL;

    @Option(names = "--changes-per-hour", description = "Joins plus drains of replicas.")
    double changesPerHour = 0;
  }

  @Override
  public Integer call() {
    Flags.checkRange(spec, "--meters", 0, BenchHistoryOptions.MAX_METER_COUNT);
    Flags.checkRange(spec, "--heap-mb", 64, 1 << 20);
    if (replicaCount < (kill ? 2 : 1)
        || keyCount < 1
        || writesPerSecond <= 0
        || measuredSeconds < 1) {
      throw new IllegalArgumentException(
          "--replicas, --keys, --rate and --seconds must be positive, and --kill needs 2 replicas");
    }
    Workload workload = new Workload(replicaCount, keyCount, meterCount, writesPerSecond);
    Map<String, Double> figures =
        cost == null
            ? new CapacityModel(seed, workload, createSettings())
                .run(Duration.ofSeconds(warmUpSeconds), Duration.ofSeconds(measuredSeconds), kill)
            : measureCosts(cost, workload);
    figures.forEach(
        (name, value) -> spec.commandLine().getOut().printf(Locale.ROOT, "%s %.4f%n", name, value));
    return ExitCode.OK;
  }

  private Map<String, Double> measureCosts(CostOptions options, Workload workload) {
    if (kill || options.changesPerHour < 0) {
      throw new IllegalArgumentException(
          "--cost excludes --kill, and --changes-per-hour must not be negative");
    }
    CostModel model = new CostModel(seed, workload, options.changesPerHour, createSettings());
    Map<RequestCause, Double> costs = new EnumMap<>(RequestCause.class);
    if (options.scope != CostScope.KEYS) {
      costs.putAll(model.measureFleetCosts());
    }
    if (options.scope != CostScope.FLEET) {
      costs.putAll(model.measureKeyCosts());
    }
    return StoreBill.describeCosts(costs);
  }

  private EngineSettings createSettings() {
    long heapBytes = heapMegabytes << 20;
    return new EngineSettings(
        LOG.withCommitIntervalNanos(MILLISECONDS.toNanos(commitIntervalMillis))
            .withHedgeFraction(hedgeFraction)
            .withSpillBytes(spillBytes),
        OwnershipSettings.forHeap(heapBytes)
            .withCheckpointPeriodNanos(SECONDS.toNanos(checkpointSeconds)),
        STATE.withHeadBufferBytes(headBufferBytes).withCacheBytes(heapBytes / 3),
        MemoryBudget.getLimitForHeap(heapBytes),
        historyDisabled ? HistorySettings.DISABLED : HistorySettings.DEFAULT);
  }
}
