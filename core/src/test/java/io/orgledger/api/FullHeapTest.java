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
  void lowersMemoryLimitsAndThenStopsOnlyReplicaWithFatalErrorHandler(@TempDir Path directory)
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
        .containsSubsequence("limits are at most 30%", "fatal error", "full garbage collections")
        .contains("ready without handler: true");
  }

  /** Retains 70% of its heap, and requests full collections until a replica has stopped. */
  static final class ThrashingApplication {
    private ThrashingApplication() {}

    public static void main(String[] arguments) throws InterruptedException {
      CompletableFuture<OrgledgerException> fatalError = new CompletableFuture<>();
      byte[][] retainedArrays = new byte[700_000][112];
      try (InMemoryCluster cluster = new InMemoryCluster();
          InMemoryCluster otherCluster = new InMemoryCluster()) {
        Replica replicaWithoutHandler = otherCluster.addReplica(builder -> {});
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
        // The two replicas' windows of 5 s are not aligned.
        long endNanos = System.nanoTime() + SECONDS.toNanos(6);
        while (System.nanoTime() - endNanos < 0) {
          collectGarbage();
        }
        System.out.println("ready without handler: " + replicaWithoutHandler.isReady());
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
