package io.orgledger.testkit.cluster;

import io.orgledger.api.StoreLocation.Shard;
import io.orgledger.emulator.admin.AdminClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** The emulator process of one bucket. It keeps its port and data directory across restarts. */
public final class LocalEmulator {
  private final String name;
  private final int cpuListIndex;
  private final URI endpoint;
  private final Path directory;
  private final ProcessSettings settings;
  private final List<String> arguments = new ArrayList<>();
  private final List<ServerProcess> processes = new CopyOnWriteArrayList<>();

  LocalEmulator(
      String name, int cpuListIndex, Shard bucket, Path directory, ProcessSettings settings) {
    this.name = name;
    this.cpuListIndex = cpuListIndex;
    this.directory = directory;
    this.settings = settings;
    endpoint = Objects.requireNonNull(bucket.endpoint());
    arguments.addAll(List.of("store", "--bucket", bucket.bucket()));
    arguments.addAll(List.of("--listen", endpoint.getAuthority()));
    arguments.addAll(List.of("--stats-prefix", bucket.prefix()));
    arguments.addAll(List.of("--data-dir", directory.resolve(name).toString()));
  }

  /** Returns the directories that {@code dataDirectory} has replaced, oldest first, and then it. */
  public static List<Path> listDataDirectories(Path dataDirectory) {
    Stream<Path> replaced =
        Stream.iterate(0, index -> index + 1)
            .map(index -> getReplacedDirectory(dataDirectory, index))
            .takeWhile(Files::exists);
    return Stream.concat(replaced, Stream.of(dataDirectory)).toList();
  }

  public String getName() {
    return name;
  }

  public AdminClient createAdminClient() {
    return new AdminClient(endpoint);
  }

  /** Starts the process, the first time or after {@link #kill}, and waits until it serves. */
  public void start() throws IOException, InterruptedException {
    startProcess();
    waitUntilReady();
  }

  /** Sends SIGKILL and waits for the exit. */
  public void kill() {
    processes.forEach(ServerProcess::kill);
  }

  /** Returns a new, empty directory for {@link #replaceData}. */
  public Path createEmptyData() throws IOException {
    return Files.createTempDirectory(directory, "next-" + name + "-");
  }

  /** Returns a copy of the running emulator's data, as a crash now would leave it. */
  public Path copyData() throws IOException, InterruptedException {
    Path copy = createEmptyData();
    getLatestProcess().pause();
    try (Stream<Path> files = Files.list(directory.resolve(name))) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    } finally {
      getLatestProcess().resume();
    }
    return copy;
  }

  /**
   * Gives the killed emulator the directory {@code data}. The old one stays for its audit trail.
   */
  public void replaceData(Path data) throws IOException {
    Path dataDirectory = directory.resolve(name);
    int replacedCount = listDataDirectories(dataDirectory).size() - 1;
    Files.move(dataDirectory, getReplacedDirectory(dataDirectory, replacedCount));
    Files.move(data, dataDirectory);
  }

  List<ServerProcess> getProcesses() {
    return processes;
  }

  void startProcess() throws IOException {
    Path logDirectory = directory.resolve("logs");
    processes.add(
        new ServerProcess(
            name, cpuListIndex, endpoint, arguments, settings, Map.of(), logDirectory));
  }

  void waitUntilReady() throws IOException, InterruptedException {
    getLatestProcess().waitUntilReady("/_admin/stats");
  }

  private ServerProcess getLatestProcess() {
    return processes.get(processes.size() - 1);
  }

  private static Path getReplacedDirectory(Path dataDirectory, int index) {
    return dataDirectory.resolveSibling(dataDirectory.getFileName() + ".replaced-" + index);
  }
}
