package io.orgledger.cli;

import static io.orgledger.cli.FleetRecording.getJson;
import static io.orgledger.cli.FleetRecording.postEvents;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.emulator.admin.AdminClient;
import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.emulator.admin.FaultRule.Action;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.testkit.cluster.LocalCluster;
import io.orgledger.testkit.cluster.LocalStore;
import io.orgledger.testkit.cluster.ProcessSettings;
import io.orgledger.testkit.cluster.ServerProcess;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Runs processes of the last release of format 1 before, during and after an upgrade. */
@Timeout(180)
@EnabledIfSystemProperty(
    named = Format1ProcessTest.DISTRIBUTION_PROPERTY,
    matches = ".+",
    disabledReason = "needs -Dformat1.distribution=DIRECTORY, the distribution of commit c3e1efa")
class Format1ProcessTest {
  static final String DISTRIBUTION_PROPERTY = "format1.distribution";

  private static final String FORMAT_ERROR = "unknown format version 4, expected 1";
  private static final String CLIENT_SOURCE =
      """
      import io.orgledger.client.OrgledgerClient;
      import io.orgledger.ledger.usage.*;
      import java.time.*;

      class Client {
        public static void main(String[] arguments) {
          try (var client = OrgledgerClient.newBuilder().addSeed(arguments[0]).build()) {
            var write = Usage.newWrite("acme", "old", UsageEvent.of("m0", 1, Instant.now()));
            System.out.println(client.submit(write, Duration.ofSeconds(2)).join());
          }
        }
      }
      """;

  private final Path distribution = Path.of(System.getProperty(DISTRIBUTION_PROPERTY));
  private final String oldLauncher = distribution.resolve("orgledger").toString();
  private final RecordingReceiver receiver = new RecordingReceiver();
  private final Instant startTime = Instant.now();
  private final Path directory;
  private final LocalStore store;
  private final LocalCluster oldFleet;
  private final LocalCluster newFleet;

  Format1ProcessTest(@TempDir Path directory) throws IOException, InterruptedException {
    this.directory = directory;
    List<String> launcher = ProcessSettings.getCurrentLauncher();
    store =
        new LocalStore(
            directory,
            2,
            new ProcessSettings(
                launcher, List.of("-XX:TieredStopAtLevel=1"), List.of(), List.of()));
    store.start();
    oldFleet =
        GoldenFleet.createCluster(List.of(oldLauncher), directory.resolve("old"), store, receiver);
    newFleet = GoldenFleet.createCluster(launcher, directory.resolve("new"), store, receiver);
  }

  @AfterEach
  void stopProcesses() {
    oldFleet.close();
    newFleet.close();
    store.close();
    receiver.close();
  }

  @Test
  void upgradesOnlyAStoppedFleetAndThenRefusesEveryOldProcess() throws Exception {
    FleetRecording recording = new FleetWorkload(receiver).run(oldFleet);
    Path importFile = Files.writeString(directory.resolve("orgs.jsonl"), "{\"org\":\"new\"}\n");
    ServerProcess paused = oldFleet.getReplicas().get(0);
    ServerProcess killed = oldFleet.getReplicas().get(1);

    ServerProcess refused = newFleet.startReplica(paused.getName());
    assertThat(runNewCommand("import", importFile.toString()).err()).contains("stop all of them");
    assertThat(waitForExit(refused)).contains("replicas of a release before 0.2.0 are running");
    assertThat(runNewCommand("get", "acme").exitCode()).isZero();
    assertThat(runOldCommand("get", "acme").exitCode()).isZero();
    recording.verifyReads(paused.getUrl());
    assertThat(getJson(paused.getUrl(), "/v1/members").findValuesAsText("generation"))
        .containsOnly("1");

    paused.pause();
    killed.kill();
    newFleet.addReplicas(2);
    URI url = newFleet.getUrls().get(0);
    recording.verifyReads(url);
    paused.resume();
    assertThat(waitForExit(paused)).contains(FORMAT_ERROR);
    assertThat(runOldClient(findJoinedAddress(url))).contains("protocol version 2, expected 1");
    recording.verifyRetries(url);
    recording.verifyReads(url);
    receiver.acceptAll();
    waitUntil(() -> getJson(url, "/v1/deliveries").path("deliveries").isEmpty());
    assertThat(receiver.answeredWebhooks).containsAllEntriesOf(recording.pendingWebhooks());

    newFleet.killReplicas();
    Map<String, ByteString> objects = readBucket();
    List<String[]> commands =
        List.of(
            new String[] {"replica", "--name=old", "--http=127.0.0.1:0", "--warm-up=false"},
            new String[] {"get", "acme"},
            new String[] {"export", directory.resolve("export.jsonl").toString()},
            new String[] {"import", importFile.toString()},
            new String[] {"fsck", "--collect"});
    for (String[] command : commands) {
      CommandResult result = runOldCommand(command);
      assertThat(result.exitCode()).as(command[0]).isEqualTo(1);
      assertThat(result.out()).as(command[0]).contains("object cluster: " + FORMAT_ERROR);
    }
    assertThat(readBucket()).isEqualTo(objects);
    assertThat(runNewCommand("fsck").exitCode()).isZero();
  }

  @Test
  void refusesUpgradeBesideReplicaWithLongCommitInterval() throws Exception {
    List<String> command =
        addStoreFlags(
            oldLauncher,
            "replica",
            "--name=old",
            "--http=127.0.0.1:0",
            "--warm-up=false",
            "--commit-interval-ms=600000");
    Path logFile = directory.resolve("old.log");
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    try {
      waitUntil(() -> Files.readString(logFile).contains("joined"));
      Path importFile = Files.writeString(directory.resolve("orgs.jsonl"), "{\"org\":\"new\"}\n");

      assertThat(runNewCommand("import", importFile.toString()).err())
          .contains("such as old at ", "stop all of them");

      assertThat(ObjectFormat.isFormat1(readBucket().get("cluster"))).isTrue();
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void stopsOldReplicasThatWereRejoiningOrStartingDuringTheUpgrade() throws Exception {
    oldFleet.addReplicas(1);
    ServerProcess rejoining = oldFleet.getReplicas().get(0);
    assertThat(postEvents(rejoining.getUrl(), createEvent("before"))).containsExactly("saved");
    // A process that has read the cluster object, and has no generation or member object yet.
    AdminClient admin = new AdminClient(store.getAddress().getEndpoints().get(0));
    long startFaultId = failGenerationRequests(admin, "starting");
    ServerProcess starting = oldFleet.startReplica("starting");
    // A process whose log is sealed and retired, and that is about to open another.
    long rejoinFaultId = failGenerationRequests(admin, rejoining.getName());
    rejoining.pause();
    ServerProcess recoverer = oldFleet.startReplica("recoverer");
    oldFleet.waitUntilReady(recoverer);
    waitUntil(
        () -> !getJson(recoverer.getUrl(), "/v1/members").toString().matches(".*joined.*joined.*"));
    rejoining.resume();
    waitUntil(() -> admin.getFault(startFaultId).affectedCount() > 0);
    waitUntil(() -> admin.getFault(rejoinFaultId).affectedCount() > 0);
    recoverer.terminate();

    ServerProcess upgraded = newFleet.startReplica("upgraded");
    newFleet.waitUntilReady(upgraded);
    assertThat(postEvents(upgraded.getUrl(), createEvent("before"))).containsExactly("duplicate");
    admin.clearFaults();

    assertThat(waitForExit(rejoining)).contains("is superseded");
    oldFleet.waitUntilReady(starting);
    waitUntil(
        () ->
            postEvents(starting.getUrl(), createEvent("late")).stream()
                .anyMatch(status -> status.equals("saved") || status.equals("duplicate")));
    assertThat(postEvents(upgraded.getUrl(), createEvent("late"))).containsExactly("duplicate");
    // An idle process finds the seal with its next commit.
    try {
      assertThat(postEvents(starting.getUrl(), createEvent("fenced"))).doesNotContain("saved");
    } catch (IOException exited) {
      // The exit can overtake the answer.
    }
    assertThat(getJson(upgraded.getUrl(), "/v1/orgs/fenced/usage").path("meters")).isEmpty();
    assertThat(waitForExit(starting)).contains(FORMAT_ERROR);
    assertThat(getJson(upgraded.getUrl(), "/v1/members").findValuesAsText("generation"))
        .as("the new replica was never fenced")
        .doesNotContain("2");
    assertThat(runNewCommand("fsck").exitCode()).isZero();
  }

  private static long failGenerationRequests(AdminClient admin, String replicaName)
      throws IOException {
    return admin.addFault(
        FaultRule.of(Action.ERROR).withClient(replicaName).withNamePattern("generations/"));
  }

  private String createEvent(String org) {
    return "{'events':[{'id':'e','org':'%s','meter':'m','quantity':1,'timestamp':'%s'}]}"
        .formatted(org, startTime)
        .replace('\'', '"');
  }

  private static String findJoinedAddress(URI url) throws IOException, InterruptedException {
    return getJson(url, "/v1/members")
        .path("members")
        .valueStream()
        .filter(member -> member.path("state").asText().equals("joined"))
        .findFirst()
        .orElseThrow()
        .path("address")
        .asText();
  }

  /** Returns the log of {@code process}. */
  private static String waitForExit(ServerProcess process) throws Exception {
    waitUntil(() -> !process.isAlive());
    return Files.readString(process.getLogFile());
  }

  /** Omits the probes, which a process that fails to start may leave. */
  private Map<String, ByteString> readBucket() {
    Map<String, ByteString> objects = GoldenFleet.readBucket(store.getAddress().location());
    objects.keySet().removeIf(name -> name.startsWith("probes/"));
    return objects;
  }

  private CommandResult runNewCommand(String... arguments) {
    return CommandResult.runCommand(addStoreFlags(arguments), Map.of());
  }

  private CommandResult runOldCommand(String... arguments) throws Exception {
    List<String> command = addStoreFlags(arguments);
    command.add(0, oldLauncher);
    return runProcess(command);
  }

  private String runOldClient(String seed) throws Exception {
    Path source = Files.writeString(directory.resolve("Client.java"), CLIENT_SOURCE);
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    return runProcess(List.of(java, "-cp", distribution + "/lib/*", source.toString(), seed)).out();
  }

  private List<String> addStoreFlags(String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addAll(store.getAddress().toFlags());
    return command;
  }

  private static CommandResult runProcess(List<String> command) throws Exception {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try {
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      return new CommandResult(process.waitFor(), output, "");
    } finally {
      process.destroyForcibly();
    }
  }
}
