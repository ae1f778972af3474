package io.orgledger.api;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullHeapTest {
  @Test
  void lowersMemoryLimitsAndThenStopsWhileFullCollectionsContinue(@TempDir Path directory)
      throws Exception {
    Path outputFile = directory.resolve("output");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-XX:+UseG1GC",
                "-XX:ParallelGCThreads=1",
                "-cp",
                System.getProperty("java.class.path"),
                ThrashingApplication.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      assertThat(process.waitFor(90, SECONDS)).as("exit within 90 s").isTrue();
    } finally {
      process.destroyForcibly();
    }

    assertThat(Files.readString(outputFile))
        .containsSubsequence("limits are at most 30%", "fatal error", "full garbage collections");
  }

  /** Retains 70% of its heap, and requests full collections until its replica stops. */
  static final class ThrashingApplication {
    private ThrashingApplication() {}

    public static void main(String[] arguments) throws InterruptedException {
      CompletableFuture<OrgledgerException> fatalError = new CompletableFuture<>();
      byte[][] retainedArrays = new byte[700_000][112];
      try (InMemoryCluster cluster = new InMemoryCluster()) {
        Replica replica =
            cluster.addReplica(builder -> builder.setFatalErrorHandler(fatalError::complete));
        while (replica.getMetrics().join().getOrDefault("memory_limit_percent", 100L) > 30) {
          collectGarbage();
        }
        System.out.println("limits are at most 30%");
        while (!fatalError.isDone()) {
          collectGarbage();
        }
        System.out.println("fatal error: " + fatalError.join().getMessage());
      } finally {
        Reference.reachabilityFence(retainedArrays);
      }
    }

    private static void collectGarbage() throws InterruptedException {
      System.gc();
      // Lets the protocol thread run between two collections.
      Thread.sleep(2);
    }
  }
}
