package io.orgledger.cli.tools;

import io.orgledger.harness.ChildProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The directory of local processes' data and logs. A temporary one is deleted at exit. */
final class DataDirectory {
  private DataDirectory() {}

  /** Creates {@code requested}, or a temporary directory if that is null. */
  static Path createDirectory(@Nullable Path requested) throws IOException {
    if (requested != null) {
      return Files.createDirectories(requested);
    }
    Path directory = Files.createTempDirectory("orgledger-");
    Runtime.getRuntime().addShutdownHook(new Thread(() -> deleteTree(directory)));
    return directory;
  }

  private static void deleteTree(Path directory) {
    // Shutdown hooks run concurrently, and a running emulator would create new files.
    ChildProcess.killRunningProcesses();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(DataDirectory.class)
          .warn("Cannot delete {}: {}", directory, e.toString());
    }
  }
}
