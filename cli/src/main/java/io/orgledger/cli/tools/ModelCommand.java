package io.orgledger.cli.tools;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.cli.Flags;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.key.OwnershipSettings;
import io.orgledger.internal.log.LogSettings;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.testkit.capacity.CapacityModel;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints the figures of a {@link CapacityModel}. */
@Command(
    name = "model",
    description = "Predict steady-state latency and store cost in simulated time.",
    sortOptions = false,
    showDefaultValues = true,
    footer = {"", "Example:", "  orgledger model --replicas 1 --keys 5000 --rate 375"})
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

  @Spec CommandSpec spec;

  @Override
  public Integer call() {
    Flags.checkRange(spec, "--meters", 0, BenchHistoryOptions.MAX_METER_COUNT);
    if (replicaCount < (kill ? 2 : 1)
        || keyCount < 1
        || writesPerSecond <= 0
        || measuredSeconds < 1) {
      throw new IllegalArgumentException(
          "--replicas, --keys, --rate and --seconds must be positive, and --kill needs 2 replicas");
    }
    new CapacityModel(seed, replicaCount, keyCount, meterCount, writesPerSecond, createSettings())
        .run(Duration.ofSeconds(warmUpSeconds), Duration.ofSeconds(measuredSeconds), kill)
        .forEach(
            (name, value) ->
                spec.commandLine().getOut().printf(Locale.ROOT, "%s %.3f%n", name, value));
    return ExitCode.OK;
  }

  private EngineSettings createSettings() {
    return new EngineSettings(
        LOG.withCommitIntervalNanos(MILLISECONDS.toNanos(commitIntervalMillis))
            .withHedgeFraction(hedgeFraction)
            .withSpillBytes(spillBytes),
        OWNERSHIP.withCheckpointPeriodNanos(SECONDS.toNanos(checkpointSeconds)),
        STATE.withHeadBufferBytes(headBufferBytes));
  }
}
