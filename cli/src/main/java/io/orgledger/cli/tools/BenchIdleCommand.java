package io.orgledger.cli.tools;

import io.orgledger.cli.Flags;
import io.orgledger.testkit.bench.Deployment;
import io.orgledger.testkit.bench.IdleKeyBenchmark;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Starts a cluster with many idle keys, and measures what they cost. */
@Command(
    name = "idle",
    description =
        "Measure first writes, jobs, a scan, the heap, a drain and a crash among idle keys.",
    sortOptions = false,
    abbreviateSynopsis = true,
    footer = {
      "",
      "Counts and rates are for each replica. Latencies are p50/p99/max. Example:",
      "  orgledger bench idle --replicas 4 --replica-heap 1g --idle-keys 250000"
    })
final class BenchIdleCommand implements Callable<Integer> {
  private static final int MAX_COUNT = 1_000_000;

  @Option(
      names = "--idle-keys",
      defaultValue = "250000",
      paramLabel = "N",
      description = "Imported keys with a monthly job. Default: ${DEFAULT-VALUE}.")
  int idleKeyCount;

  @Option(
      names = "--active-keys",
      defaultValue = "12500",
      paramLabel = "N",
      description = "Keys that share --rate evenly. Default: ${DEFAULT-VALUE}.")
  int activeKeyCount;

  @Option(
      names = "--burst-keys",
      defaultValue = "5000",
      paramLabel = "N",
      description = "Further idle keys, whose jobs are due at once. Default: ${DEFAULT-VALUE}.")
  int burstKeyCount;

  @Option(
      names = "--rate",
      defaultValue = "2500",
      paramLabel = "N",
      description = "Writes per second. Default: ${DEFAULT-VALUE}.")
  int writesPerSecond;

  @Option(
      names = "--idle-timeout",
      defaultValue = "45",
      paramLabel = "SECONDS",
      description =
          "That of the replicas; far above the time between an active key's writes. Default: ${DEFAULT-VALUE}.")
  int idleTimeoutSeconds;

  @Mixin ClusterOptions cluster;
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Flags.checkRange(spec, "--idle-keys", IdleKeyBenchmark.Settings.MIN_IDLE_KEY_COUNT, MAX_COUNT);
    for (String flag : List.of("--active-keys", "--burst-keys", "--rate", "--idle-timeout")) {
      Flags.checkRange(spec, flag, 1, MAX_COUNT);
    }
    Flags.checkUsage(
        spec,
        cluster.replicaCount >= 3 && !cluster.storeOptions.isGiven(),
        "needs at least 3 replicas, and excludes --store");
    cluster.replicaFlags.add("--idle-timeout=" + idleTimeoutSeconds);
    var settings =
        new IdleKeyBenchmark.Settings(
            cluster.replicaCount,
            idleKeyCount,
            activeKeyCount,
            burstKeyCount,
            writesPerSecond,
            Duration.ofSeconds(idleTimeoutSeconds));
    try (Deployment deployment = cluster.startStore("none")) {
      var benchmark = new IdleKeyBenchmark(deployment, settings, spec.commandLine().getOut());
      benchmark.importIdleKeys();
      cluster.startReplicas(deployment);
      return benchmark.run() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }
}
