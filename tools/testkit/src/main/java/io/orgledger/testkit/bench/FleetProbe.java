package io.orgledger.testkit.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.orgledger.api.StoreLocation;
import io.orgledger.emulator.admin.AdminClient;
import io.orgledger.testkit.cluster.OperationsClient;
import io.orgledger.testkit.cluster.ServerProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Reads the gauges and heaps of local replicas, and the objects and counts of their emulators. */
record FleetProbe(Deployment deployment) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("(?m)^Total +\\d+ +(\\d+)");

  interface Condition {
    boolean isMet() throws IOException;
  }

  /** Returns the time until {@code condition} was met. */
  static Duration waitUntil(Condition condition, Duration timeout, String description)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.isMet()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        throw new IOException(
            "timeout after " + timeout.toSeconds() + " s waiting for " + description);
      }
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  List<ServerProcess> getReplicas() {
    return requireNonNull(deployment.getLocalCluster()).getReplicas();
  }

  long sumHeldKeys() throws IOException {
    String prefix = "orgledger_held_keys ";
    long sum = 0;
    for (ServerProcess replica : getReplicas()) {
      sum +=
          OperationsClient.ANONYMOUS
              .getText(replica.getUrl(), "/metrics")
              .lines()
              .filter(line -> line.startsWith(prefix))
              .mapToLong(line -> Math.round(Double.parseDouble(line.substring(prefix.length()))))
              .sum();
    }
    return sum;
  }

  /**
   * Counts up to {@code limit} objects of the first shard whose names start with {@code prefix}.
   */
  long countObjects(String prefix, int limit) throws IOException {
    StoreLocation.Shard shard = deployment.getStore().location().getShards().get(0);
    String listing =
        OperationsClient.ANONYMOUS.getText(
            requireNonNull(shard.endpoint()),
            "/%s?list-type=2&max-keys=%d&prefix=%s"
                .formatted(shard.bucket(), limit, shard.prefix() + prefix));
    return Pattern.compile("<Key>").matcher(listing).results().count();
  }

  /**
   * Counts the puts from {@code startSecond} on, in the directories that start with {@code prefix}.
   */
  long countPuts(long startSecond, String prefix) throws IOException {
    long count = 0;
    for (AdminClient emulator : deployment.getEmulators()) {
      count +=
          emulator.getHistory(startSecond).seconds().values().stream()
              .flatMap(counts -> counts.requestsByDirectory().entrySet().stream())
              .filter(directory -> directory.getKey().startsWith(prefix))
              .flatMap(directory -> directory.getValue().entrySet().stream())
              .filter(requests -> requests.getKey().name().equals("PUT"))
              .mapToLong(Map.Entry::getValue)
              .sum();
    }
    return count;
  }

  /** Runs a full collection in {@code replica}, and returns the bytes that remain. */
  static long measureLiveHeap(ServerProcess replica) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process process =
        new ProcessBuilder(jcmd, Long.toString(replica.getPid()), "GC.class_histogram")
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    MatchResult total =
        HISTOGRAM_TOTAL
            .matcher(output)
            .results()
            .findFirst()
            .orElseThrow(() -> new IOException("jcmd has failed: " + output));
    return Long.parseLong(total.group(1));
  }
}
