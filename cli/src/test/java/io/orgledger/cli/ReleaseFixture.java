package io.orgledger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.StoreLocation;
import io.orgledger.harness.ChildProcess;
import io.orgledger.testkit.cluster.LocalCluster;
import io.orgledger.testkit.cluster.LocalStore;
import io.orgledger.testkit.cluster.ProcessSettings;
import io.orgledger.testkit.cluster.ServerProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One store, and processes of several releases on it. */
final class ReleaseFixture implements AutoCloseable {
  /**
   * The others are {@code format1}, {@code format2}, {@code previous} and {@code format3}, as in
   * {@code -DNAME.distribution}.
   */
  static final String CURRENT = "current";

  final RecordingReceiver receiver = new RecordingReceiver();
  private final Path directory;
  private final LocalStore store;
  private final Map<String, LocalCluster> fleets = new HashMap<>();
  private final List<ChildProcess> commands = new ArrayList<>();

  ReleaseFixture(Path directory) throws IOException, InterruptedException {
    this.directory = directory;
    store =
        new LocalStore(
            directory,
            1,
            new ProcessSettings(
                getLauncher(CURRENT), List.of("-XX:TieredStopAtLevel=1"), List.of(), List.of()));
    store.start();
  }

  static String getDistribution(String release) {
    return System.getProperty(release + ".distribution");
  }

  private static List<String> getLauncher(String release) {
    return release.equals(CURRENT)
        ? ProcessSettings.getCurrentLauncher()
        : List.of(getDistribution(release) + "/orgledger");
  }

  LocalCluster getFleet(String release) {
    return fleets.computeIfAbsent(
        release,
        unused ->
            GoldenFleet.createCluster(
                getLauncher(release), directory.resolve(release), store, receiver));
  }

  /** Returns a ready replica. */
  ServerProcess startReplica(String release, String name, String... flags) throws Exception {
    ServerProcess replica = getFleet(release).startReplica(name, List.of(flags));
    getFleet(release).waitUntilReady(replica);
    return replica;
  }

  /** The result's {@code out} has both streams. */
  CommandResult runCommand(String release, String... arguments) throws Exception {
    return runProcess(createCommand(release, arguments));
  }

  /** Starts a command that runs until it is killed, at the latest by {@link #close}. */
  ChildProcess startCommand(String release, Path logFile, String... arguments) throws IOException {
    var process =
        new ChildProcess(
            ChildProcess.newBuilder(
                createCommand(release, arguments), store.getAddress().environment().apply("tool")),
            logFile);
    commands.add(process);
    return process;
  }

  private List<String> createCommand(String release, String... arguments) {
    List<String> command = new ArrayList<>(getLauncher(release));
    command.addAll(List.of(arguments));
    command.addAll(store.getAddress().toFlags());
    return command;
  }

  StoreLocation getLocation() {
    return store.getAddress().location();
  }

  StoreLocation.Shard getShard() {
    return store.getAddress().location().getShards().get(0);
  }

  CommandResult runProcess(List<String> command) throws Exception {
    Process process =
        ChildProcess.newBuilder(command, store.getAddress().environment().apply("tool"))
            .redirectErrorStream(true)
            .start();
    try {
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      return new CommandResult(process.waitFor(), output, "");
    } finally {
      process.destroyForcibly();
    }
  }

  /** Returns the output of a command that must succeed. */
  String expectSuccess(String release, String... arguments) throws Exception {
    CommandResult result = runCommand(release, arguments);
    assertThat(result.exitCode()).as(result.out()).isZero();
    return result.out();
  }

  Map<String, ByteString> readBucket() {
    return GoldenFleet.readBucket(store.getAddress().location());
  }

  @Override
  public void close() {
    commands.forEach(ChildProcess::sendKill);
    fleets.values().forEach(LocalCluster::close);
    store.close();
    receiver.close();
  }
}
