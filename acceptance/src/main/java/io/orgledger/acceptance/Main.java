package io.orgledger.acceptance;

import io.orgledger.acceptance.Flags.UsageException;
import io.orgledger.acceptance.check.Checker;
import io.orgledger.acceptance.fault.BacklogFaults;
import io.orgledger.acceptance.fault.FaultDriver;
import io.orgledger.acceptance.fault.LocalCluster;
import io.orgledger.acceptance.fault.Standby;
import io.orgledger.acceptance.history.History;
import io.orgledger.acceptance.history.Recorder;
import io.orgledger.acceptance.soak.MemorySoakRun;
import io.orgledger.acceptance.soak.SoakReport;
import io.orgledger.acceptance.soak.SoakRun;
import io.orgledger.acceptance.workload.Deployment;
import io.orgledger.acceptance.workload.MockProvider;
import io.orgledger.acceptance.workload.Session;
import io.orgledger.acceptance.workload.Tasks;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;

/** The command line. Exits with 0 if every guarantee held, 1 if not, and 2 for a usage error. */
public final class Main {
  private static final String USAGE =
      """
      Usage: java -jar acceptance.jar MODE --output-dir DIR [FLAG VALUE]...
        local   Starts processes, injects faults, records and checks.
                [--replica-count 4] [--replica-flags 'FLAG FLAG...']
                [--promotion planned|primary-loss, of a standby halfway through the faults]
        remote  Records and checks a running cluster. Faults must end within --seconds.
                --replicas URL,URL... --store s3://BUCKET/PREFIX [--endpoint URL,URL...]
                --provider-listen HOST:PORT
                Reads ORGLEDGER_WEBHOOK_SECRET, ORGLEDGER_API_TOKEN, ORGLEDGER_ADMIN_TOKEN,
                AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION.
        check   Checks the history in DIR again.
        soak    Starts processes, and sends bursts up to the limits of every route.
                [--replica-count 3] [--tenants 2] [--orgs 15000] [--max-p99-ms 300, or 0 for no bound]
        memory  Starts processes, and writes and reads large change records while backlogs grow.
      All but check take [--seconds 60] [--seed 1] [--launcher ./orgledger].
      local and remote take [--writers 24].\
      """;
  private static final String HISTORY_FILE_NAME = "history.jsonl.gz";

  private static final InetSocketAddress LOCAL_PROVIDER_ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private Main() {}

  public static void main(String[] arguments) throws IOException {
    try {
      System.exit(runMode(List.of(arguments)) ? 0 : 1);
    } catch (UsageException e) {
      System.err.println("acceptance: " + e.getMessage() + "\n" + USAGE);
      System.exit(2);
    }
  }

  private static boolean runMode(List<String> arguments) throws IOException {
    if (arguments.isEmpty()) {
      throw new UsageException("MODE is required");
    }
    List<String> rest = arguments.subList(1, arguments.size());
    if (arguments.get(0).equals("soak")) {
      return runSoak(parseRunFlags(rest, "--replica-count", "--tenants", "--orgs", "--max-p99-ms"));
    }
    if (arguments.get(0).equals("memory")) {
      return runMemorySoak(RunSettings.fromFlags(parseRunFlags(rest)));
    }
    Path directory =
        switch (arguments.get(0)) {
          case "local" ->
              recordLocalRun(
                  parseRunFlags(
                      rest, "--writers", "--replica-count", "--replica-flags", "--promotion"));
          case "remote" ->
              recordRemoteRun(
                  parseRunFlags(
                      rest,
                      "--writers",
                      "--replicas",
                      "--store",
                      "--endpoint",
                      "--provider-listen"));
          case "check" ->
              Path.of(new Flags(rest, List.of("--output-dir")).requireText("--output-dir"));
          default -> throw new UsageException("unknown MODE " + arguments.get(0));
        };
    Checker checker = new Checker();
    History.readGroups(directory.resolve(HISTORY_FILE_NAME), checker::checkGroup);
    checker.checkCoverage();
    writeReport(directory, checker.formatReport());
    return checker.getViolations().isEmpty();
  }

  private static Flags parseRunFlags(List<String> arguments, String... modeFlagNames) {
    List<String> names = new ArrayList<>(List.of(modeFlagNames));
    names.addAll(List.of("--output-dir", "--seconds", "--seed", "--launcher"));
    return new Flags(arguments, names);
  }

  private static Path recordLocalRun(Flags flags) throws IOException {
    RunSettings settings = RunSettings.fromFlags(flags);
    int replicaCount = flags.getInteger("--replica-count", 4, 2);
    List<String> replicaFlags =
        Arrays.stream(flags.getText("--replica-flags", "").split(" "))
            .filter(flag -> !flag.isEmpty())
            .toList();
    String promotion = flags.getText("--promotion", "");
    if (!List.of("", "planned", "primary-loss").contains(promotion)) {
      throw new UsageException("--promotion must be planned or primary-loss, got " + promotion);
    }
    String secret = createWebhookSecret();
    try (Recorder recorder = settings.openRecorder();
        MockProvider provider = new MockProvider(LOCAL_PROVIDER_ADDRESS, secret, recorder);
        LocalCluster cluster =
            new LocalCluster(settings.launcher(), replicaFlags, settings.directory(), recorder)) {
      Deployment deployment =
          cluster.startProcesses(replicaCount, /* isForFaults= */ true, provider.getPort(), secret);
      Session session = new Session(deployment, recorder, provider, settings.seed());
      session.startLoad(settings.writerCount());
      FaultDriver faults = new FaultDriver(cluster, session, recorder, settings.seed());
      if (promotion.isEmpty()) {
        faults.injectFaults(settings.duration());
      } else {
        Standby standby = new Standby(cluster, session);
        faults.injectFaults(settings.duration().dividedBy(4));
        standby.restartReplicator();
        faults.injectFaults(settings.duration().dividedBy(4));
        standby.promoteUnderLoad(promotion.equals("primary-loss"));
        faults.injectFaults(settings.duration().dividedBy(2));
      }
      session.stopLoadAndReadOwners();
      cluster.killReplicasAndStore();
      cluster.startStore();
      session.readFinalStore();
    }
    return settings.directory();
  }

  private static boolean runSoak(Flags flags) throws IOException {
    RunSettings settings = RunSettings.fromFlags(flags);
    int replicaCount = flags.getInteger("--replica-count", 3, 2);
    var soakSettings =
        new SoakRun.Settings(
            settings.duration(),
            settings.seed(),
            flags.getInteger("--tenants", 2, 1),
            flags.getInteger("--orgs", 15_000, 1),
            flags.getInteger("--max-p99-ms", 300, 0));
    String secret = createWebhookSecret();
    try (Recorder recorder = settings.openRecorder();
        MockProvider provider = new MockProvider(LOCAL_PROVIDER_ADDRESS, secret, recorder);
        LocalCluster cluster =
            new LocalCluster(
                settings.launcher(), List.of("--transfers"), settings.directory(), recorder);
        SoakRun run =
            new SoakRun(
                cluster,
                cluster.startProcesses(
                    replicaCount, /* isForFaults= */ false, provider.getPort(), secret),
                provider,
                soakSettings)) {
      SoakReport report = run.runLoad();
      writeReport(settings.directory(), report.formatReport());
      return report.getViolations().isEmpty();
    }
  }

  private static boolean runMemorySoak(RunSettings settings) throws IOException {
    String secret = createWebhookSecret();
    try (Recorder recorder = settings.openRecorder();
        MockProvider provider = new MockProvider(LOCAL_PROVIDER_ADDRESS, secret, recorder);
        LocalCluster cluster =
            new LocalCluster(settings.launcher(), List.of(), settings.directory(), recorder);
        MemorySoakRun run =
            new MemorySoakRun(
                cluster,
                new BacklogFaults(cluster),
                cluster.startProcesses(
                    /* replicaCount= */ 2, /* isForFaults= */ false, provider.getPort(), secret),
                settings.seed())) {
      SoakReport report = run.runLoad(settings.duration());
      writeReport(settings.directory(), report.formatReport());
      return report.getViolations().isEmpty();
    }
  }

  private static void writeReport(Path directory, String report) throws IOException {
    Files.writeString(directory.resolve("report.txt"), report);
    System.out.print(report);
  }

  private static String createWebhookSecret() {
    return "whsec_" + Base64.getEncoder().encodeToString(SecureRandom.getSeed(32));
  }

  private static Path recordRemoteRun(Flags flags) throws IOException {
    RunSettings settings = RunSettings.fromFlags(flags);
    Deployment deployment =
        new Deployment(
            Arrays.stream(flags.requireText("--replicas").split(",")).map(URI::create).toList(),
            System.getenv().getOrDefault("ORGLEDGER_API_TOKEN", ""),
            requireReplicaVariable("ORGLEDGER_ADMIN_TOKEN"),
            settings.launcher(),
            flags.requireText("--store"),
            flags.getText("--endpoint", ""),
            Map.of());
    String secret = requireReplicaVariable("ORGLEDGER_WEBHOOK_SECRET");
    InetSocketAddress providerAddress = parseAddress(flags.requireText("--provider-listen"));
    try (Recorder recorder = settings.openRecorder();
        MockProvider provider = new MockProvider(providerAddress, secret, recorder)) {
      Session session = new Session(deployment, recorder, provider, settings.seed());
      session.startLoad(settings.writerCount());
      Tasks.sleepMillis(settings.duration().toMillis());
      session.stopLoadAndReadOwners();
      session.readFinalStore();
    }
    return settings.directory();
  }

  private static String requireReplicaVariable(String name) {
    String value = System.getenv(name);
    if (value == null) {
      throw new UsageException(name + " must be set to the replicas' value");
    }
    return value;
  }

  private static InetSocketAddress parseAddress(String text) {
    if (!text.matches(".+:[0-9]{1,5}")) {
      throw new UsageException("--provider-listen must be HOST:PORT, got " + text);
    }
    int colonIndex = text.lastIndexOf(':');
    return new InetSocketAddress(
        text.substring(0, colonIndex), Integer.parseInt(text.substring(colonIndex + 1)));
  }

  private record RunSettings(
      Path directory, Duration duration, int seed, int writerCount, String launcher) {
    static RunSettings fromFlags(Flags flags) {
      return new RunSettings(
          Path.of(flags.requireText("--output-dir")),
          Duration.ofSeconds(flags.getInteger("--seconds", 60, 1)),
          flags.getInteger("--seed", 1, 0),
          flags.getInteger("--writers", 24, 2),
          flags.getText("--launcher", "./orgledger"));
    }

    Recorder openRecorder() throws IOException {
      Path file = Files.createDirectories(directory).resolve(HISTORY_FILE_NAME);
      if (Files.exists(file)) {
        throw new UsageException("--output-dir " + directory + " has the history of another run");
      }
      return new Recorder(file);
    }
  }
}
