package io.orgledger.api;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.ChildProcess;
import io.orgledger.harness.ExpectedFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A command allocates more than the heap, in a JVM that has the launcher's reaction to that. */
@Tag("slow")
class CommandAllocationTest {
  static final class AllocatingApplication {
    public static void main(String[] arguments) {
      Command<Long, Long> allocate =
          Command.of(
              "allocate",
              1,
              Codec.LONG,
              Codec.LONG,
              (transaction, byteCount) -> (long) new byte[byteCount.intValue()].length);
      try (var cluster =
          InMemoryCluster.start(Application.newBuilder().addCommand(allocate).build(), 1)) {
        for (long byteCount : new long[] {256 << 20, 1}) {
          var write = cluster.getReplica(0).submit("acme", RequestId.random(), allocate, byteCount);
          System.out.println(byteCount + " " + write.join().status());
        }
      }
    }
  }

  @Test
  @ExpectedFailure(message = "Terminating due to java.lang.OutOfMemoryError")
  void savesNextWriteAfterCommandHasExceededHeap(@TempDir Path directory) throws Exception {
    var builder =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            "-Xmx128m",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            AllocatingApplication.class.getName());
    Path logFile = directory.resolve("log");
    var process = new ChildProcess(builder, logFile);
    try {
      process.getExitCode().get(2, MINUTES);

      assertThat(Files.readString(logFile)).contains("1 SAVED");
    } finally {
      process.sendKill();
    }
  }
}
