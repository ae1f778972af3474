package io.orgledger.cli.tools;

import io.orgledger.cli.Flags;
import io.orgledger.cli.StoreOptions;
import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.testkit.bench.Deployment;
import io.orgledger.testkit.bench.GcSummary;
import io.orgledger.testkit.cluster.LocalCluster;
import io.orgledger.testkit.cluster.LocalStore;
import io.orgledger.testkit.cluster.ProcessSettings;
import io.orgledger.testkit.cluster.StoreAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Stack;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IParameterConsumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The flags of a local cluster, for use as a {@code @Mixin}. Without a store it has emulators. */
public final class ClusterOptions {
  private static final int MAX_PROCESS_COUNT = 1_000;

  @Option(
      names = "--replicas",
      defaultValue = "3",
      paramLabel = "N",
      description = "Replica processes. Default: ${DEFAULT-VALUE}.")
  int replicaCount;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Keeps the store and the logs. Default: a directory that is deleted at exit.")
  @Nullable Path requestedDirectory;

  @Option(
      names = "--shards",
      defaultValue = "1",
      paramLabel = "N",
      description = "Emulator processes. Default: ${DEFAULT-VALUE}.")
  int shardCount;

  @Option(
      names = "--replica-heap",
      defaultValue = "512m",
      paramLabel = "SIZE",
      description = "Each replica's heap. Default: ${DEFAULT-VALUE}.")
  String replicaHeap;

  @Option(
      names = "--replica-flag",
      parameterConsumer = VerbatimConsumer.class,
      paramLabel = "FLAG",
      description = "A further argument of each replica: --replica-flag=--NAME=VALUE. Repeatable.")
  public List<String> replicaFlags = new ArrayList<>();

  @Option(
      names = "--replica-java-option",
      paramLabel = "OPTION",
      description = "A further JVM option of each replica. Repeatable.")
  List<String> replicaJavaOptions = new ArrayList<>();

  @Option(
      names = "--replica-launcher",
      paramLabel = "FILE",
      description = "The orgledger script of another build, which then runs the replicas.")
  @Nullable Path replicaLauncher;

  @Option(
      names = "--store-flag",
      parameterConsumer = VerbatimConsumer.class,
      paramLabel = "FLAG",
      description = "A further argument of each shard: --store-flag=--NAME=VALUE. Repeatable.")
  List<String> storeFlags = new ArrayList<>();

  @Option(
      names = "--replica-cpus",
      split = ":",
      paramLabel = "LIST",
      description = "Pins the replicas: 0-7 for all of them, or 0:1:2 for one CPU list each.")
  List<String> replicaCpuLists = new ArrayList<>();

  @Option(
      names = "--store-cpus",
      split = ":",
      paramLabel = "LIST",
      description = "Pins the emulators likewise.")
  List<String> storeCpuLists = new ArrayList<>();

  @Mixin ZonalOptions zonal;
  @Mixin StoreOptions storeOptions;

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  /** The {@code --timing-log} of all replicas, if any. */
  @Nullable Path timingLogFile;

  private @Nullable Path directory;

  /** Accepts a value that is also a flag of this command, such as {@code --warm-up}. */
  static final class VerbatimConsumer implements IParameterConsumer {
    @Override
    public void consumeParameters(Stack<String> arguments, ArgSpec option, CommandSpec command) {
      Flags.checkUsage(
          command, !arguments.isEmpty(), ((OptionSpec) option).longestName() + " needs a value");
      option.<List<String>>getValue().add(arguments.pop());
    }
  }

  Path getDirectory() throws IOException {
    if (directory == null) {
      directory = DataDirectory.createDirectory(requestedDirectory);
    }
    return directory;
  }

  /** Adds {@code flags} to the regional and the zonal emulators. */
  void addEmulatorFlags(List<String> flags) {
    storeFlags.addAll(flags);
    zonal.furtherFlags.addAll(flags);
  }

  /** Returns a deployment without replicas, on the given store or on new emulator processes. */
  Deployment startStore(String latencyModelName) throws IOException, InterruptedException {
    Flags.checkRange(spec, "--replicas", 1, MAX_PROCESS_COUNT);
    Flags.checkRange(spec, "--shards", 1, MAX_PROCESS_COUNT);
    Flags.parseValue(spec, () -> LatencyModel.forName(latencyModelName));
    if (storeOptions.isGiven()) {
      Flags.checkUsage(spec, !zonal.isEnabled, "--zonal excludes --store; use --zonal-store");
      storeOptions.disableInstanceMetadata();
      var address = new StoreAddress(storeOptions.getLocation(), replicaName -> Map.of());
      return new Deployment(address, System.getenv("AWS_SECRET_ACCESS_KEY"));
    }
    List<String> flags = new ArrayList<>(List.of("--latency", latencyModelName));
    flags.addAll(storeFlags);
    var settings =
        new ProcessSettings(ProcessSettings.getCurrentLauncher(), List.of(), storeCpuLists, flags);
    var store =
        new LocalStore(getDirectory(), shardCount, settings, zonal.createSettings(storeCpuLists));
    store.start();
    return new Deployment(store);
  }

  void startReplicas(Deployment deployment) throws IOException, InterruptedException {
    startReplicas(deployment, LocalCluster.Routing.DIRECT);
  }

  void startReplicas(Deployment deployment, LocalCluster.Routing routing)
      throws IOException, InterruptedException {
    List<String> launcher =
        replicaLauncher == null
            ? ProcessSettings.getCurrentLauncher()
            : List.of(replicaLauncher.toAbsolutePath().toString());
    if (timingLogFile != null) {
      // Unlike the flag, the variable is ignored by a build without that log.
      launcher = new ArrayList<>(launcher);
      launcher.addAll(0, List.of("env", "ORGLEDGER_TIMING_LOG=" + timingLogFile));
    }
    // A fixed size, so that the growth of the heap is not part of a measurement.
    List<String> javaOptions =
        new ArrayList<>(List.of("-Xms" + replicaHeap, "-Xmx" + replicaHeap, GcSummary.LOG_OPTION));
    javaOptions.addAll(replicaJavaOptions);
    var settings = new ProcessSettings(launcher, javaOptions, replicaCpuLists, replicaFlags);
    var cluster = new LocalCluster(getDirectory(), deployment.getStore(), settings, routing);

    deployment.startReplicas(cluster, replicaCount);
  }
}
