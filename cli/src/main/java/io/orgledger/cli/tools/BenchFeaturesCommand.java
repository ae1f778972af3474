package io.orgledger.cli.tools;

import io.orgledger.cli.Flags;
import io.orgledger.testkit.bench.Deployment;
import io.orgledger.testkit.features.Feature;
import io.orgledger.testkit.features.FeatureBenchmark;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Starts a cluster and times single calls of each feature. */
@Command(
    name = "features",
    description = "Time reads, large values, listings, invoices and transactions, cold and warm.",
    sortOptions = false,
    abbreviateSynopsis = true,
    footer = {"", "Example:", "  orgledger bench features --only list_entries,transaction"})
final class BenchFeaturesCommand implements Callable<Integer> {
  private static final int MAX_SAMPLE_COUNT = 100;

  @Option(
      names = "--only",
      split = ",",
      paramLabel = "FEATURE",
      description = "${COMPLETION-CANDIDATES}. Default: all.")
  @Nullable List<Feature> features;

  @Option(
      names = "--samples",
      defaultValue = "5",
      paramLabel = "N",
      description = "Organizations per feature, size and interface. Default: ${DEFAULT-VALUE}.")
  int sampleCount;

  @Option(
      names = "--latency",
      defaultValue = "s3-standard",
      paramLabel = "MODEL",
      description = "none, s3-standard or s3-express. Default: ${DEFAULT-VALUE}.")
  String latencyModelName;

  @Mixin ClusterOptions cluster;
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Flags.checkRange(spec, "--samples", 1, MAX_SAMPLE_COUNT);
    try (Deployment deployment = cluster.startStore(latencyModelName)) {
      cluster.startReplicas(deployment);
      new FeatureBenchmark(deployment, sampleCount, spec.commandLine().getOut())
          .run(features == null ? List.of(Feature.values()) : features);
    }
    return ExitCode.OK;
  }
}
