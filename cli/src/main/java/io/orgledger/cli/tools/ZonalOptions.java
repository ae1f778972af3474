package io.orgledger.cli.tools;

import io.orgledger.cli.Flags;
import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.testkit.cluster.ProcessSettings;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The flags of a local cluster's zonal buckets, for use as a {@code @Mixin}. */
final class ZonalOptions {
  @Option(
      names = "--zonal",
      description = "Commit through three more emulators, as directory buckets in three zones.")
  boolean isEnabled;

  @Option(
      names = "--zonal-latency",
      paramLabel = "MODEL",
      description = "Their latency model, plus 1 ms from another zone. Default: s3-express.")
  @Nullable String latencyModelName;

  @Option(
      names = "--zonal-put-latency",
      paramLabel = "P50,P99",
      description = "Their lognormal PUT latency in ms, in place of the model's.")
  @Nullable String putLatency;

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  /** Further arguments of each zonal emulator. */
  final List<String> furtherFlags = new ArrayList<>();

  /** Returns null without {@code --zonal}. */
  @Nullable ProcessSettings createSettings(List<String> cpuLists) {
    if (!isEnabled) {
      Flags.checkUsage(
          spec,
          latencyModelName == null && putLatency == null,
          "--zonal-latency and --zonal-put-latency need --zonal");
      return null;
    }
    String modelName = latencyModelName == null ? "s3-express" : latencyModelName;
    Flags.parseValue(spec, () -> LatencyModel.forName(modelName));
    List<String> flags = new ArrayList<>(List.of("--latency", modelName));
    String percentiles = putLatency;
    if (percentiles != null) {
      Flags.parseValue(spec, () -> LatencyModel.Lognormal.parse(percentiles));
      flags.addAll(List.of("--put-latency", percentiles));
    }
    flags.addAll(furtherFlags);
    return new ProcessSettings(ProcessSettings.getCurrentLauncher(), List.of(), cpuLists, flags);
  }
}
