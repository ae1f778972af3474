package io.orgledger.cli.tools;

import static java.util.Objects.requireNonNullElse;

import io.orgledger.cli.Flags;
import io.orgledger.cli.Flags.SecondsConverter;
import io.orgledger.testkit.bench.FaultPlan;
import io.orgledger.testkit.bench.FaultTarget;
import io.orgledger.testkit.bench.LoadRun;
import io.orgledger.testkit.bench.Scenario;
import io.orgledger.testkit.load.Workload;
import io.orgledger.testkit.load.Workload.Burst;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The flags of a benchmark's load, faults and timing, for use as a {@code @Mixin}. */
public final class WorkloadOptions {
  private static final int MAX_RATE = 100_000_000;
  private static final int MAX_OUTSTANDING_COUNT = 500_000;
  private static final int MAX_PROPERTY_BYTES = 8_000;
  private static final int MAX_BURST_FACTOR = 1_000;
  private static final Duration DEFAULT_DURATION = Duration.ofSeconds(30);
  private static final Duration RECOVERY_DURATION = Duration.ofSeconds(10);
  private static final Duration BURST_DURATION = Duration.ofSeconds(1);
  private static final Duration BURST_PERIOD = Duration.ofSeconds(10);

  @Option(
      names = "--rate",
      defaultValue = "1000",
      paramLabel = "N",
      description = "Writes per second, of all partitions together. Default: ${DEFAULT-VALUE}.")
  double rate;

  @Option(
      names = "--saturate",
      paramLabel = "N",
      description = "Keep N writes outstanding in a closed loop, in place of --rate.")
  @Nullable Integer outstandingWriteCount;

  @Mixin public TrafficOptions traffic;

  @Option(
      names = "--hot-key-rate",
      defaultValue = "0",
      paramLabel = "N",
      description = "Further writes per second, all to org-0.")
  double hotKeyRate;

  @Option(
      names = "--burst-factor",
      paramLabel = "FACTOR",
      description =
          "Multiplies --rate for one second in ten, or during an overload. Default: 1, or 4 in the"
              + " scenarios burst and overload.")
  @Nullable Double burstFactor;

  @Option(
      names = "--duplicates",
      defaultValue = "0.01",
      paramLabel = "FRACTION",
      description = "Writes that repeat a recent event. Default: ${DEFAULT-VALUE}.")
  double duplicateFraction;

  @Option(
      names = "--reads",
      defaultValue = "0.01",
      paramLabel = "FRACTION",
      description = "Owner reads per write. Default: ${DEFAULT-VALUE}.")
  double readFraction;

  @Option(
      names = "--listings",
      defaultValue = "0",
      paramLabel = "FRACTION",
      description = "Listings of 100 entries, about 100 KB, per write.")
  double listingFraction;

  @Option(
      names = "--property-bytes",
      defaultValue = "0",
      paramLabel = "N",
      description = "Gives each event a property of N random characters.")
  int propertyBytes;

  @Option(
      names = "--active-keys",
      paramLabel = "N",
      description =
          "Only the first N keys get the load. The others stay cold, and get the additional writes of a burst.")
  @Nullable Integer activeKeyCount;

  @Option(
      names = "--backoff-ms",
      defaultValue = "5",
      paramLabel = "N",
      description =
          "A first retry waits N to 2N ms, which doubles five times. Default: ${DEFAULT-VALUE}.")
  int backoffMillis;

  @Option(
      names = "--cold",
      description = "Do not write to every key first, so that the load finds cold keys.")
  boolean keepsKeysCold;

  @Option(
      names = "--warm-up",
      defaultValue = "10s",
      converter = SecondsConverter.class,
      paramLabel = "TIME",
      description = "Unmeasured load before the measured period. Default: ${DEFAULT-VALUE}.")
  Duration warmUp;

  @Option(
      names = "--duration",
      converter = SecondsConverter.class,
      paramLabel = "TIME",
      description = "The measured period. Default: 30s, or until 10s after the fault.")
  @Nullable Duration duration;

  @Option(
      names = "--scenario",
      defaultValue = "steady",
      paramLabel = "NAME",
      description = "${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  Scenario scenario;

  @Option(
      names = "--fault-after",
      defaultValue = "10s",
      converter = SecondsConverter.class,
      paramLabel = "TIME",
      description = "When the fault starts, in the measured period. Default: ${DEFAULT-VALUE}.")
  Duration faultDelay;

  @Option(
      names = "--fault-duration",
      converter = SecondsConverter.class,
      paramLabel = "TIME",
      description =
          "Of a pause (30s), a partition or overload (10s) or a store outage (1s); in a deploy, the"
              + " interval at which replacements begin (4s).")
  @Nullable Duration faultDuration;

  @Option(
      names = "--faulty-replicas",
      paramLabel = "N",
      description = "Replicas that are killed or cut off. Default: 1, or as the scenario says.")
  @Nullable Integer faultyCount;

  @Option(
      names = "--fault-target",
      defaultValue = "any",
      paramLabel = "KIND",
      description =
          "Which replicas are killed, paused or cut off first: any, writer (of a commit stream) or"
              + " non-writer. Default: ${DEFAULT-VALUE}.")
  FaultTarget faultTarget;

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  LoadRun createLoadRun(int replicaCount) {
    Flags.checkRange(spec, "--faulty-replicas", 1, replicaCount - 1);
    var faults =
        new FaultPlan(
            scenario,
            faultDelay,
            requireNonNullElse(faultDuration, scenario.getDefaultFaultDuration()),
            requireNonNullElse(faultyCount, scenario.getDefaultFaultyCount(replicaCount)),
            faultTarget);
    long faultEndSeconds = faults.getEndOffset().toSeconds();
    long durationSeconds =
        duration == null
            ? Math.max(
                DEFAULT_DURATION.toSeconds(), faultEndSeconds + RECOVERY_DURATION.toSeconds())
            : duration.toSeconds();
    Flags.checkUsage(
        spec,
        durationSeconds > faultEndSeconds,
        "--duration must exceed " + faultEndSeconds + "s in the scenario " + scenario);
    return new LoadRun(
        createWorkload(faults),
        faults,
        warmUp.toSeconds(),
        durationSeconds,
        traffic.createStartTimeSource(),
        !keepsKeysCold);
  }

  private Workload createWorkload(FaultPlan faults) {
    Flags.checkRange(spec, "--rate", 1, MAX_RATE);
    Flags.checkRange(spec, "--hot-key-rate", 0, MAX_RATE);
    Flags.checkRange(spec, "--saturate", 1, MAX_OUTSTANDING_COUNT);
    Flags.checkRange(spec, "--burst-factor", 1, MAX_BURST_FACTOR);
    Flags.checkRange(spec, "--duplicates", 0, 1);
    Flags.checkRange(spec, "--reads", 0, 1);
    Flags.checkRange(spec, "--listings", 0, 1);
    Flags.checkRange(spec, "--backoff-ms", 1, Integer.MAX_VALUE);
    Flags.checkRange(spec, "--property-bytes", 0, MAX_PROPERTY_BYTES);
    Flags.checkRange(spec, "--active-keys", 1, Integer.MAX_VALUE);
    boolean isOverload = scenario == Scenario.OVERLOAD || scenario == Scenario.BURST;
    Flags.checkUsage(
        spec,
        outstandingWriteCount == null || (hotKeyRate == 0 && burstFactor == null && !isOverload),
        "--saturate has no rate, so it excludes --hot-key-rate, --burst-factor and overload");
    Burst burst =
        isOverload
            ? Burst.ofSingle(requireNonNullElse(burstFactor, 4.0), faultDelay, faults.duration())
            : new Burst(
                requireNonNullElse(burstFactor, 1.0), Duration.ZERO, BURST_DURATION, BURST_PERIOD);
    return new Workload(
        outstandingWriteCount == null
            ? new Workload.OpenLoop(rate, burst)
            : new Workload.Saturation(outstandingWriteCount),
        traffic.distribution,
        hotKeyRate,
        duplicateFraction,
        readFraction,
        scenario != Scenario.OVERLOAD,
        traffic.getSeed(),
        new Workload.Mix(
            propertyBytes,
            listingFraction,
            requireNonNullElse(activeKeyCount, Integer.MAX_VALUE),
            Duration.ofMillis(backoffMillis).toNanos()));
  }
}
