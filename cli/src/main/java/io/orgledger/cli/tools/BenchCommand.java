package io.orgledger.cli.tools;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.orgledger.cli.Flags;
import io.orgledger.cli.warmup.WarmUp;
import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.testkit.bench.Deployment;
import io.orgledger.testkit.bench.FaultTarget;
import io.orgledger.testkit.bench.IdleKeyBenchmark;
import io.orgledger.testkit.bench.JobLoad;
import io.orgledger.testkit.bench.KeyGroups;
import io.orgledger.testkit.bench.KeyHistory;
import io.orgledger.testkit.bench.KeyMove;
import io.orgledger.testkit.bench.LoadRun;
import io.orgledger.testkit.bench.MachineLog;
import io.orgledger.testkit.bench.Preloader;
import io.orgledger.testkit.bench.RunResult;
import io.orgledger.testkit.bench.Scenario;
import io.orgledger.testkit.bench.StoreCertificate;
import io.orgledger.testkit.bench.TlsRouting;
import io.orgledger.testkit.bench.TotalsVerifier;
import io.orgledger.testkit.bench.TotalsVerifier.Verification;
import io.orgledger.testkit.cluster.CpuAffinity;
import io.orgledger.testkit.cluster.LocalCluster.Routing;
import io.orgledger.testkit.cluster.ProxyNetwork;
import io.orgledger.testkit.cluster.ServerProcess;
import io.orgledger.testkit.load.AttemptListener;
import io.orgledger.testkit.load.KeyDistribution;
import io.orgledger.testkit.load.KeySpace;
import io.orgledger.testkit.load.LoadGenerator;
import io.orgledger.testkit.load.LoadSettings;
import io.orgledger.testkit.load.Transport;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Preloads, sends load, kills the replicas, verifies the totals and prints the report. */
@Command(
    name = "bench",
    description = "Measure throughput, latency and cost, and verify every total from the store.",
    sortOptions = false,
    abbreviateSynopsis = true,
    subcommands = {
      BenchFeaturesCommand.class,
      BenchIdleCommand.class,
      BenchMovesCommand.class,
      BenchPreloadCommand.class,
      BenchReportCommand.class
    },
    footer = {
      "",
      "Example:",
      "  orgledger bench --replicas 3 --keys 3000 --rate 1000 --scenario rolling-restart"
    })
public final class BenchCommand implements Callable<Integer> {
  private static final int MAX_SHARED_KEY_COUNT = 16;
  private static final String PRELOAD_MARKER = "preloaded.txt";

  @Mixin public WorkloadOptions workload;
  @Mixin public KeyOptions keys;
  @Mixin BenchHistoryOptions history;
  @Mixin GeneratorOptions generator;
  @Mixin public ClusterOptions cluster;
  @Mixin StoreLimitOptions storeLimits;

  @Option(
      names = "--latency",
      paramLabel = "MODEL",
      description =
          "The emulators' model under load: none, s3-standard or s3-express. Default: s3-standard;"
              + " a given store is left as it is.")
  @Nullable String latencyModelName;

  @Option(
      names = "--replica-url",
      split = ",",
      paramLabel = "URL",
      description = "Send the load to these replicas of --store, and start none.")
  List<URI> replicaUrls = new ArrayList<>();

  @Option(
      names = "--job-window",
      converter = Flags.SecondsConverter.class,
      paramLabel = "TIME",
      description =
          "Give every key an invoice job, due evenly over TIME from --jobs-after; 0 for all at once."
              + " It bills the usage of --meters.")
  @Nullable Duration jobWindow;

  @Option(
      names = "--jobs-after",
      converter = Flags.SecondsConverter.class,
      paramLabel = "TIME",
      description = "The first due time, in the measured period. Default: --fault-after.")
  @Nullable Duration jobDelay;

  @Option(
      names = "--debits",
      description = "Send transactions that subtract from an entry with a minimum, not events.")
  boolean sendsDebits;

  @Option(
      names = "--shared-keys",
      defaultValue = "0",
      paramLabel = "N",
      description = "The N hottest Zipf keys get their load from all partitions.")
  int sharedKeyCount;

  @Option(
      names = "--idle-keys",
      paramLabel = "N",
      description = "Also preload N keys with a monthly job, which get no load. Default: 0.")
  int idleKeyCount;

  @Option(names = "--no-preload", description = "Use the keys as they are, existing or not.")
  boolean skipsPreload;

  @Option(
      names = "--preload-only",
      description = "Preload --data-dir, so that runs can start from copies of it.")
  boolean preloadsOnly;

  @Option(
      names = "--result-file",
      paramLabel = "FILE",
      description = "Write the raw results here, and leave the verification to 'bench report'.")
  @Nullable Path resultFile;

  @Mixin ReportOptions report;
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    LoadRun loadRun = workload.createLoadRun(cluster.replicaCount);
    checkFlags();
    String modelName = requireNonNullElse(latencyModelName, "s3-standard");
    LatencyModel latencyModel = Flags.parseValue(spec, () -> LatencyModel.forName(modelName));
    boolean setsLatency = latencyModelName != null || !cluster.storeOptions.isGiven();
    if (preloadsOnly) {
      return preloadDataDirectory();
    }
    if (workload.scenario.needsAuditTrail()) {
      cluster.storeFlags.add("--audit");
    }
    StoreCertificate certificate = null;
    if (storeLimits.s3LimitsEnabled && !cluster.storeOptions.isGiven()) {
      certificate = StoreCertificate.createCertificate(cluster.getDirectory());
      cluster.addEmulatorFlags(certificate.getEmulatorFlags());
    }
    try (ProxyNetwork proxies = workload.scenario.isPartition() ? new ProxyNetwork() : null;
        Deployment deployment = cluster.startStore(modelName)) {
      if (setsLatency && !skipsPreload) {
        deployment.setLatencyModel(LatencyModel.NONE);
      }
      preloadKeys(deployment);
      long[] initialTotals = readInitialTotals(deployment);
      JobLoad jobs =
          jobWindow == null
              ? null
              : new JobLoad(
                  deployment,
                  keys.getKeySpace(),
                  requireNonNullElse(jobDelay, workload.faultDelay),
                  jobWindow,
                  this::printProgress);
      if (jobs != null && history.meterCount > 0) {
        jobs.enableUsage(history.meterCount);
      }
      if (setsLatency) {
        deployment.setLatencyModel(latencyModel);
      }
      Routing routing = requireNonNullElse(proxies, Routing.DIRECT);
      attachReplicas(
          deployment, certificate == null ? routing : new TlsRouting(routing, certificate));
      storeLimits.applyLimits(deployment);
      RunResult run = runLoad(loadRun, deployment, jobs);
      deployment.killReplicas();
      storeLimits.removeLimits(deployment);
      run.expectedTotals().get(0).addInitialTotals(initialTotals);
      if (workload.scenario.needsAuditTrail() && deployment.getLocalStore() != null) {
        for (int index = 0; index < cluster.shardCount; index++) {
          Path storeDirectory = cluster.getDirectory().resolve("store-" + index);
          run.timeline().moves().addAll(KeyMove.readAuditTrail(storeDirectory));
        }
      }
      if (cluster.timingLogFile != null) {
        MachineLog.readTimingLog(cluster.timingLogFile, run);
      }
      if (resultFile != null) {
        run.writeFile(resultFile);
        return report.printReport(run, null, null);
      }
      if (deployment.getLocalStore() != null) {
        deployment.setLatencyModel(LatencyModel.NONE);
      }
      Verification verification =
          TotalsVerifier.verifyTotals(
              deployment.getStore().location(), run.expectedTotals(), this::printProgress);
      return report.printReport(run, verification, jobs == null ? null : jobs.readLateness());
    }
  }

  private void checkFlags() {
    generator.checkFlags();
    keys.getSizes();
    history.getHistory();
    boolean isStoreGiven = cluster.storeOptions.isGiven();
    Flags.checkUsage(spec, replicaUrls.isEmpty() || isStoreGiven, "--replica-url needs --store");
    Flags.checkUsage(
        spec, jobWindow == null || resultFile == null, "--job-window excludes --result-file");
    Flags.checkUsage(
        spec,
        !preloadsOnly || (cluster.requestedDirectory != null && !isStoreGiven && !skipsPreload),
        "--preload-only needs --data-dir, and excludes --store and --no-preload");
    Flags.checkReplicaUrls(spec, replicaUrls);
    Flags.checkRange(spec, "--shared-keys", 0, MAX_SHARED_KEY_COUNT);
    Flags.checkUsage(
        spec,
        sharedKeyCount == 0 || (history.meterCount == 0 && !sendsDebits),
        "--shared-keys excludes --meters and --debits");
    Scenario scenario = workload.scenario;
    int minimumCount = scenario.getMinimumReplicaCount();
    Flags.checkUsage(
        spec,
        workload.faultTarget == FaultTarget.ANY || replicaUrls.isEmpty(),
        "--fault-target excludes --replica-url");
    Flags.checkUsage(
        spec,
        (replicaUrls.isEmpty() ? cluster.replicaCount : 0) >= minimumCount,
        "--scenario " + scenario + " needs at least " + minimumCount + " local replicas");
    Flags.checkUsage(
        spec,
        !isStoreGiven || !(scenario == Scenario.KILL_STORE || scenario.isPartition()),
        "--scenario " + scenario + " excludes --store");
    Flags.checkUsage(
        spec,
        cluster.zonal.isEnabled || !scenario.isZonal(),
        "--scenario " + scenario + " needs --zonal");
    Flags.checkUsage(
        spec,
        !sendsDebits || (generator.batchSize == 1 && history.meterCount == 0),
        "--debits excludes --batch and --meters");
    Flags.checkUsage(
        spec,
        keys.getKeySpace().partitionCount() == 1
            || (!replicaUrls.isEmpty()
                && resultFile != null
                && workload.traffic.requestedSeed != null
                && workload.traffic.hasStartTime()),
        "--partition needs --replica-url, --result-file, --seed, and --start-at or --start-file");
  }

  private int preloadDataDirectory() throws IOException, InterruptedException {
    if (!isPreloaded()) {
      try (Deployment deployment = cluster.startStore("none")) {
        preloadKeys(deployment);
      }
    }
    return ExitCode.OK;
  }

  /** Preloads, unless the data directory records that it has these keys. */
  private void preloadKeys(Deployment deployment) throws IOException, InterruptedException {
    if (skipsPreload) {
      return;
    }
    boolean isLocal = deployment.getLocalStore() != null;
    if (isLocal && isPreloaded()) {
      printProgress("Using the preloaded keys of " + cluster.getDirectory());
      return;
    }
    Preloader.preloadKeys(
        deployment.getStore().location(),
        keys.getKeySpace(),
        keys.getSizes(),
        history.getHistory(),
        this::printProgress);
    if (idleKeyCount > 0) {
      printProgress("Preloading %,d idle keys".formatted(idleKeyCount));
      IdleKeyBenchmark.importIdleKeys(deployment.getStore().location(), idleKeyCount);
    }
    if (isLocal) {
      Files.writeString(cluster.getDirectory().resolve(PRELOAD_MARKER), describePreload());
    }
  }

  private boolean isPreloaded() throws IOException {
    Path marker = cluster.getDirectory().resolve(PRELOAD_MARKER);
    return Files.exists(marker) && Files.readString(marker).equals(describePreload());
  }

  private String describePreload() {
    return keys.getKeySpace()
        + " "
        + keys.getSizes()
        + " "
        + history.getHistory()
        + " "
        + cluster.shardCount
        + (idleKeyCount > 0 ? " " + idleKeyCount : "");
  }

  /** Without {@code --meters} the run has a new meter, whose totals start at zero. */
  private long[] readInitialTotals(Deployment deployment) throws InterruptedException {
    return history.meterCount == 0
        ? new long[getLoadedKeys().getPartitionSize()]
        : TotalsVerifier.readTotals(
            deployment.getStore().location(),
            keys.getKeySpace(),
            KeyHistory.METER_PREFIX,
            this::printProgress);
  }

  private KeySpace getLoadedKeys() {
    KeySpace keySpace = keys.getKeySpace();
    return keySpace.withSharedKeys(
        KeyDistribution.getHottestKeys(
            keySpace.keyCount(), workload.traffic.getSeed(), sharedKeyCount));
  }

  private void attachReplicas(Deployment deployment, Routing routing)
      throws IOException, InterruptedException {
    if (replicaUrls.isEmpty()) {
      printProgress("Starting " + cluster.replicaCount + " replicas");
      cluster.timingLogFile = cluster.getDirectory().resolve("timing.txt").toAbsolutePath();
      Files.deleteIfExists(cluster.timingLogFile);
      cluster.startReplicas(deployment, routing);
      // The first replicas of a fleet are ready before their warm-up has ended.
      for (ServerProcess replica : requireNonNull(deployment.getLocalCluster()).getReplicas()) {
        replica.waitForLog("the end of its warm-up", log -> !WarmUp.isRunning(log));
      }
    } else {
      deployment.setGivenReplicas(replicaUrls, generator.apiToken);
      // Fails now, and with the cause, if the URL or the token is wrong.
      deployment.fetchMembers();
    }
  }

  private RunResult runLoad(LoadRun loadRun, Deployment deployment, @Nullable JobLoad jobs)
      throws IOException, InterruptedException {
    if (generator.cpuList != null) {
      CpuAffinity.pinCurrentProcess(generator.cpuList);
    }
    KeySpace keySpace = getLoadedKeys();
    LoadSettings settings =
        generator.createSettings(
            keySpace,
            KeyGroups.createGroups(
                deployment, loadRun.workload(), keySpace.keyCount(), keys.getSizes()));
    if (history.meterCount > 0) {
      settings = settings.withMeters(KeyHistory.METER_PREFIX, history.meterCount);
    }
    if (sendsDebits) {
      settings = settings.withDebits();
    }
    Transport.Factory transports = generator.createTransports(deployment);
    try (var load =
        new LoadGenerator(settings, transports, jobs == null ? AttemptListener.NONE : jobs)) {
      return loadRun.execute(
          deployment, load, jobs == null ? LoadRun.WarmUpTask.NONE : jobs, this::printProgress);
    }
  }

  private void printProgress(String line) {
    spec.commandLine().getErr().println(line);
  }
}
