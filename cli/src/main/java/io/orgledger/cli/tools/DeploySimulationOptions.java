package io.orgledger.cli.tools;

import io.orgledger.cli.Flags;
import io.orgledger.emulator.admin.ServiceLimits;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.placement.LogIds;
import io.orgledger.testkit.simulation.deploy.Deploy;
import io.orgledger.testkit.simulation.deploy.FleetSettings;
import io.orgledger.testkit.simulation.deploy.FleetSimulation;
import io.orgledger.testkit.simulation.deploy.FleetSimulation.Phase;
import io.orgledger.testkit.simulation.deploy.PhaseReport;
import io.orgledger.testkit.simulation.deploy.Traffic;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The options of {@code simulate --deploy}, and the run that they describe. */
final class DeploySimulationOptions {
  private static final int DEFAULT_RESTART_COUNT = 8;

  /** The serial part of a run dominates beyond this. */
  private static final int MAX_THREAD_COUNT = 8;

  private static final Duration STEADY_PERIOD = Duration.ofSeconds(3);

  @Option(
      names = "--deploy",
      required = true,
      paramLabel = "REPLICAS",
      description = "Instead of random faults, measure a deploy of this many one-core replicas.")
  int replicaCount;

  @Option(
      names = "--style",
      paramLabel = "STYLE",
      description =
          "restart: drain, then start under the same name. replace: start under a new name, then"
              + " drain. Default: restart.")
  Deploy.Style style = Deploy.Style.RESTART;

  @Option(
      names = "--restarts",
      paramLabel = "N",
      description =
          "The number of restarts, each of the oldest replica. Default: 8, or one for each replica if there are fewer.")
  @Nullable Integer restartCount;

  @Option(
      names = "--restart-interval",
      paramLabel = "TIME",
      converter = Flags.SecondsConverter.class,
      description = "The time between the starts of two restarts. Default: 6s.")
  Duration restartInterval = Duration.ofSeconds(6);

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description =
          "Failures to inject after the deploy, in order: crash, pause, repeated-pause or third; with --zonal also bucket-lost, bucket-slow or zone.")
  List<FleetSimulation.Fault> faults = new ArrayList<>();

  @Option(
      names = "--keys-per-replica",
      paramLabel = "N",
      description = "The mean number of keys of a replica. Default: 5000.")
  int keysPerReplica = FleetSettings.REFERENCE_KEYS_PER_REPLICA;

  @Option(
      names = "--rate-per-replica",
      paramLabel = "N",
      description = "The mean writes per second of a replica. Default: 375.")
  int writesPerReplicaSecond = FleetSettings.REFERENCE_WRITES_PER_REPLICA_SECOND;

  @Option(
      names = "--entry",
      paramLabel = "ENTRY",
      description =
          "client: the Java client. http: one request per write to any replica. http_to_holder: the same to the key's holder. Default: client.")
  Traffic.Entry entry = Traffic.DEFAULT.entry();

  @Option(
      names = "--distribution",
      paramLabel = "KEYS",
      description =
          "The keys of the writes: uniform, zipf, zipf_sample (with the busiest key of 400 replicas) or one. Default: uniform.")
  Traffic.Keys keys = Traffic.DEFAULT.keys();

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      converter = Flags.SecondsConverter.class,
      description = "Load before the steady phase, in which weights and relays adapt. Default: 0s.")
  Duration warmUpPeriod = Duration.ZERO;

  @Option(
      names = "--view-delay",
      paramLabel = "TIME",
      converter = Flags.SecondsConverter.class,
      description = "Delay each change of each view by up to this long. Default: 0s.")
  Duration maxViewDelay = Duration.ZERO;

  @Option(
      names = "--s3-limits",
      description = "Give the store the request rates of one S3 partition, and stragglers.")
  boolean s3LimitsEnabled;

  @Option(
      names = "--commit-stream",
      hidden = true,
      description = "Has no effect: the commit stream is the default.")
  boolean commitStreamEnabled;

  @Option(
      names = "--roots-only",
      description = "Let no replica attach to a commit stream, for comparison.")
  boolean rootsOnly;

  @Option(names = "--no-history", description = "Save no change records, for comparison.")
  boolean historyDisabled;

  @Option(
      names = "--engines",
      defaultValue = "1",
      paramLabel = "N",
      description = "The engines of each replica, which share its core. Default: ${DEFAULT-VALUE}.")
  int engineCount;

  @Option(
      names = "--zonal",
      description = "Spread the replicas over three zones, each with an s3-express zonal bucket.")
  boolean zonalEnabled;

  @Option(
      names = "--cpu-scale",
      paramLabel = "FACTOR",
      description = "Multiply the CPU costs of the reference machines. Default: 1.")
  double cpuScale = 1;

  @Option(
      names = "--stolen-time",
      paramLabel = "FRACTION",
      description = "The share of time in which a host withholds 30 to 60%% of a core. Default: 0.")
  double stolenTimeFraction;

  private final List<Phase> phases = new ArrayList<>();
  private long startNanos;

  /** Runs the simulation, prints its report, and returns the exit code. */
  int runSimulation(CommandSpec spec, long seed, int threadCount) {
    FleetSettings settings =
        Flags.parseValue(
            spec,
            () ->
                new FleetSettings(
                    replicaCount,
                    keysPerReplica,
                    writesPerReplicaSecond,
                    maxViewDelay,
                    /* commitStreamEnabled= */ !rootsOnly,
                    historyDisabled ? HistorySettings.DISABLED : HistorySettings.DEFAULT,
                    engineCount));
    int restarts =
        restartCount != null ? restartCount : Math.min(DEFAULT_RESTART_COUNT, replicaCount);
    Flags.checkUsage(spec, restarts >= 0, "--restarts must not be negative, got " + restarts);
    Flags.checkRange(spec, "--engines", 1, LogIds.MAX_ENGINE_COUNT);
    Flags.checkUsage(spec, cpuScale > 0, "--cpu-scale must be positive, got " + cpuScale);
    Flags.checkUsage(
        spec,
        stolenTimeFraction >= 0 && stolenTimeFraction < 1,
        "--stolen-time must be at least 0 and below 1, got " + stolenTimeFraction);
    Flags.checkUsage(spec, !zonalEnabled || !rootsOnly, "--zonal excludes --roots-only");
    for (FleetSimulation.Fault fault : faults) {
      Flags.checkUsage(
          spec, zonalEnabled || !fault.isZonal(), "--faults " + fault + " needs --zonal");
    }
    startNanos = System.nanoTime();
    FleetSimulation simulation =
        new FleetSimulation(seed, settings, Math.min(threadCount, MAX_THREAD_COUNT), zonalEnabled);
    simulation.recordMarkersInHeads();
    simulation.setSlowdown(cpuScale);
    simulation.getStore().setLimits(s3LimitsEnabled ? ServiceLimits.S3 : ServiceLimits.NONE);
    simulation.setTraffic(new Traffic(entry, keys));
    if (stolenTimeFraction > 0) {
      simulation.startStolenTime(stolenTimeFraction);
    }
    if (!warmUpPeriod.isZero()) {
      simulation.runSteadyLoad(warmUpPeriod);
    }
    runPhase(spec, "steady load", () -> simulation.runSteadyLoad(STEADY_PERIOD));
    if (restarts > 0) {
      runPhase(spec, "deploy", () -> simulation.runDeploy(style, restarts, restartInterval));
    }
    faults.forEach(fault -> runPhase(spec, "fault " + fault, () -> simulation.runFault(fault)));
    simulation.finish();

    PrintWriter out = spec.commandLine().getOut();
    phases.forEach(phase -> out.print(PhaseReport.formatPhase(phase)));
    out.printf(
        "seed %d, %d replicas: no write lost or doubled, simulated in %d s, digest %016x%n",
        seed, replicaCount, getElapsedSeconds(), simulation.getDigest());
    return phases.stream().allMatch(phase -> phase.writes().getFailedWriteCount() == 0)
        ? ExitCode.OK
        : ExitCode.SOFTWARE;
  }

  private void runPhase(CommandSpec spec, String name, Supplier<Phase> runner) {
    spec.commandLine().getErr().printf("after %d s: starting %s%n", getElapsedSeconds(), name);
    phases.add(runner.get());
  }

  private long getElapsedSeconds() {
    return Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
  }
}
