package io.orgledger.cli.tools;

import io.orgledger.api.StoreLocation;
import io.orgledger.cli.Flags;
import io.orgledger.cli.Flags.SecondsConverter;
import io.orgledger.testkit.bench.Deployment;
import io.orgledger.testkit.bench.Preloader;
import io.orgledger.testkit.chaos.ChaosRun;
import io.orgledger.testkit.chaos.FaultKind;
import io.orgledger.testkit.chaos.FaultSchedule;
import io.orgledger.testkit.chaos.PaymentProvider;
import io.orgledger.testkit.check.AuditCheck;
import io.orgledger.testkit.cluster.CpuAffinity;
import io.orgledger.testkit.cluster.ProxyNetwork;
import io.orgledger.testkit.history.FaultSpan;
import io.orgledger.testkit.load.Workload;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Records clients' histories under faults, for {@link CheckCommand}. */
@Command(
    name = "chaos",
    description = "Inject faults into a cluster under load, and record what its clients observe.",
    sortOptions = false,
    abbreviateSynopsis = true,
    subcommands = {ChaosProviderCommand.class, ChaosReadStoreCommand.class},
    footer = {
      "",
      "Example:",
      "  orgledger chaos --replicas 5 --duration 5m --data-dir run && orgledger check run"
    })
public final class ChaosCommand implements Callable<Integer> {
  private static final int MIN_REPLICA_COUNT = 3;
  private static final int MAX_RATE = 10_000_000;
  private static final int MAX_OPERATION_RATE = 10_000;
  private static final double DUPLICATE_FRACTION = 0.05;
  private static final double READ_FRACTION = 0.05;

  @Option(
      names = "--duration",
      defaultValue = "2m",
      converter = SecondsConverter.class,
      paramLabel = "TIME",
      description = "The period in which faults start. Default: ${DEFAULT-VALUE}.")
  Duration duration;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description = "${COMPLETION-CANDIDATES}. Default: all, or deploy-crash with --month-end.")
  List<FaultKind> faultKinds = new ArrayList<>();

  @Option(
      names = "--max-fault-duration",
      defaultValue = "15s",
      converter = SecondsConverter.class,
      paramLabel = "TIME",
      description = "Also bounds the gap between faults. Default: ${DEFAULT-VALUE}.")
  Duration maxFaultDuration;

  @Option(
      names = "--pause-duration",
      defaultValue = "30s",
      converter = SecondsConverter.class,
      paramLabel = "TIME",
      description = "From SIGSTOP to SIGCONT. Default: ${DEFAULT-VALUE}.")
  Duration pauseDuration;

  @Option(
      names = "--stable-every",
      defaultValue = "2m",
      converter = SecondsConverter.class,
      paramLabel = "TIME",
      description = "Then faults stop for 10 s, and every key gets a write. Default: 2m.")
  Duration stableInterval;

  @Option(
      names = "--rate",
      defaultValue = "500",
      paramLabel = "N",
      description = "Events per second, of all partitions together. Default: ${DEFAULT-VALUE}.")
  int rate;

  @Mixin TrafficOptions traffic;

  @Option(
      names = "--ledger-rate",
      defaultValue = "20",
      paramLabel = "N",
      description = "This process's invoices, transactions and jobs a second. Default: 20.")
  int ledgerRate;

  @Option(
      names = "--store-read-rate",
      defaultValue = "10",
      paramLabel = "N",
      description = "This process's store reads per second. Default: ${DEFAULT-VALUE}.")
  int storeReadRate;

  @Option(
      names = "--month-end",
      description = "Invoice every key from two overlapping billing runs, over --duration.")
  boolean isMonthEnd;

  @Option(names = "--preload", description = "First fill the keys to their --key-sizes.")
  boolean preloadsKeys;

  @Option(
      names = "--latency",
      defaultValue = "s3-standard",
      paramLabel = "MODEL",
      description = "The local emulator's latency model. Default: ${DEFAULT-VALUE}.")
  String latencyModelName;

  @Option(
      names = "--replica-url",
      split = ",",
      paramLabel = "URL",
      description = "Only record, on these replicas of --store. Faults must end within --duration.")
  List<URI> replicaUrls = new ArrayList<>();

  @Option(
      names = "--webhooks",
      description = "The given replicas post to 'chaos provider', so collect invoices too.")
  boolean usesWebhooks;

  @Mixin KeyOptions keys;
  @Mixin GeneratorOptions generator;
  @Mixin ClusterOptions cluster;
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkFlags();
    if (replicaUrls.isEmpty()) {
      runLocalCluster();
    } else {
      try (Deployment deployment = startStore()) {
        deployment.setGivenReplicas(replicaUrls, generator.apiToken);
        deployment.fetchMembers();
        recordRun(deployment, usesWebhooks, null);
      }
    }
    printProgress("Recorded. To verify: orgledger check " + cluster.getDirectory());
    return 0;
  }

  private void checkFlags() {
    generator.checkFlags();
    Flags.checkRange(spec, "--rate", 1, MAX_RATE);
    Flags.checkRange(spec, "--ledger-rate", 0, MAX_OPERATION_RATE);
    Flags.checkRange(spec, "--store-read-rate", 0, MAX_OPERATION_RATE);
    Flags.checkUsage(spec, cluster.requestedDirectory != null, "--data-dir DIR is required");
    Flags.checkUsage(
        spec,
        !duration.isZero() && !maxFaultDuration.isZero(),
        "--duration and --max-fault-duration must be at least 1s");
    Flags.checkUsage(
        spec,
        stableInterval.compareTo(maxFaultDuration) >= 0,
        "--stable-every must be at least --max-fault-duration");
    Flags.checkUsage(
        spec,
        cluster.zonal.isEnabled || faultKinds.stream().noneMatch(FaultKind::isZonal),
        "a zonal fault needs --zonal");
    Flags.checkReplicaUrls(spec, replicaUrls);
    Flags.checkUsage(
        spec,
        replicaUrls.isEmpty() != cluster.storeOptions.isGiven(),
        "--replica-url and --store need each other");
    int partitionCount = keys.getKeySpace().partitionCount();
    if (replicaUrls.isEmpty()) {
      Flags.checkUsage(
          spec,
          cluster.replicaCount >= MIN_REPLICA_COUNT,
          "--replicas must be at least " + MIN_REPLICA_COUNT + ", got " + cluster.replicaCount);
      Flags.checkUsage(spec, partitionCount == 1, "--partition needs --replica-url");
    } else {
      Flags.checkUsage(spec, faultKinds.isEmpty(), "--faults excludes --replica-url");
      Flags.checkUsage(
          spec,
          partitionCount == 1 || traffic.hasStartTime(),
          "--partition needs --start-at or --start-file");
    }
  }

  private void runLocalCluster() throws IOException, InterruptedException {
    Path directory = cluster.getDirectory();
    try (Stream<Path> files = Files.list(directory)) {
      Flags.checkUsage(
          spec, files.findAny().isEmpty(), "--data-dir " + directory + " is not empty");
    }
    // The order of puts is known only within one emulator.
    if (cluster.shardCount == 1) {
      cluster.addEmulatorFlags(List.of("--audit", "--audit-bodies", AuditCheck.BODY_PATTERN));
    }
    var providerAddress = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var provider = new PaymentProvider(providerAddress, directory);
        var network = new ProxyNetwork();
        Deployment deployment = startStore()) {
      cluster.replicaFlags.add("--webhook-url=http://127.0.0.1:" + provider.getPort() + "/");
      cluster.replicaFlags.add("--webhook-secret=" + PaymentProvider.SECRET);
      printProgress("Starting " + cluster.replicaCount + " replicas");
      cluster.startReplicas(deployment, network);
      List<FaultKind> defaultKinds =
          isMonthEnd
              ? List.of(FaultKind.DEPLOY_CRASH)
              : Stream.of(FaultKind.values())
                  .filter(kind -> cluster.zonal.isEnabled || !kind.isZonal())
                  .toList();
      var faults =
          new FaultSchedule.Settings(
              faultKinds.isEmpty() ? defaultKinds : faultKinds,
              traffic.getSeed(),
              maxFaultDuration,
              pauseDuration,
              stableInterval,
              network,
              directory.resolve(FaultSpan.FILE_NAME));
      recordRun(deployment, /* hasProvider= */ true, faults);
    }
  }

  private Deployment startStore() throws IOException, InterruptedException {
    Deployment deployment = cluster.startStore(latencyModelName);
    if (preloadsKeys) {
      StoreLocation location = deployment.getStore().location();
      Preloader.preloadKeys(location, keys.getKeySpace(), keys.getSizes(), this::printProgress);
    }
    return deployment;
  }

  private void recordRun(
      Deployment deployment, boolean hasProvider, FaultSchedule.@Nullable Settings faults)
      throws IOException, InterruptedException {
    if (generator.cpuList != null) {
      CpuAffinity.pinCurrentProcess(generator.cpuList);
    }
    var workload =
        new Workload(
            new Workload.OpenLoop(rate, Workload.Burst.NONE),
            traffic.distribution,
            /* hotKeyRate= */ 0,
            DUPLICATE_FRACTION,
            READ_FRACTION,
            // A refused event that is never resent must be absent from the totals.
            /* retriesRefusals= */ false,
            traffic.getSeed());
    new ChaosRun(
            workload,
            generator.createSettings(keys.getKeySpace(), keyIndex -> null),
            traffic.createStartTimeSource(),
            duration,
            ledgerRate,
            storeReadRate,
            isMonthEnd,
            hasProvider,
            faults)
        .execute(
            deployment,
            generator.createTransports(deployment),
            cluster.getDirectory(),
            this::printProgress);
  }

  private void printProgress(String line) {
    spec.commandLine().getErr().println(line);
  }
}
