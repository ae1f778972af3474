package io.orgledger.cli.tools;

import com.sun.management.UnixOperatingSystemMXBean;
import io.orgledger.cli.Flags;
import io.orgledger.cli.Flags.SecondsConverter;
import io.orgledger.testkit.bench.Deployment;
import io.orgledger.testkit.load.ClientTransport;
import io.orgledger.testkit.load.HttpSettings;
import io.orgledger.testkit.load.KeySpace;
import io.orgledger.testkit.load.LoadSettings;
import io.orgledger.testkit.load.Series;
import io.orgledger.testkit.load.Transport;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The flags of the load generator's threads and interface, for use as a {@code @Mixin}. */
final class GeneratorOptions {
  private static final int MAX_BATCH_SIZE = 1_000;
  private static final int MAX_THREAD_COUNT = 256;
  private static final int MAX_CONNECTION_COUNT = 1_000_000;

  /** The interface that carries the load. */
  enum Interface {
    HTTP,
    CLIENT
  }

  @Option(
      names = "--interface",
      defaultValue = "http",
      paramLabel = "NAME",
      description = "http, or client for the Java client. Default: ${DEFAULT-VALUE}.")
  Interface loadInterface;

  @Option(
      names = "--batch",
      defaultValue = "1",
      paramLabel = "N",
      description = "Events per request; a batch streams its results. Default: ${DEFAULT-VALUE}.")
  int batchSize;

  @Option(
      names = "--connections",
      defaultValue = "16384",
      paramLabel = "N",
      description = "The most HTTP connections to open. Default: ${DEFAULT-VALUE}.")
  int connectionCount;

  @Option(
      names = "--retry-timeout",
      defaultValue = "60s",
      converter = SecondsConverter.class,
      paramLabel = "TIME",
      description = "How long a write is retried before it has failed. Default: ${DEFAULT-VALUE}.")
  Duration retryTimeout;

  @Option(
      names = "--threads",
      defaultValue = "2",
      paramLabel = "N",
      description = "Generator threads. Default: ${DEFAULT-VALUE}.")
  int threadCount;

  @Option(names = "--generator-cpus", paramLabel = "LIST", description = "Pins this process.")
  @Nullable String cpuList;

  @Option(names = "--api-token", paramLabel = "TOKEN", description = "Of the given replicas.")
  @Nullable String apiToken;

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  void checkFlags() {
    Flags.checkRange(spec, "--batch", 1, MAX_BATCH_SIZE);
    Flags.checkRange(spec, "--threads", 1, MAX_THREAD_COUNT);
    Flags.checkRange(spec, "--connections", threadCount, MAX_CONNECTION_COUNT);
  }

  LoadSettings createSettings(KeySpace keys, IntFunction<@Nullable Series> keyGroups) {
    // Partitions may start in the same millisecond, and each verifies its own meter of a shared
    // key.
    String suffix = keys.sharedKeyIndexes().isEmpty() ? "" : "-" + keys.partitionIndex() + "p";
    String meter = LoadSettings.createMeterName() + suffix;
    return new LoadSettings(keys, meter, threadCount, batchSize, retryTimeout, keyGroups);
  }

  Transport.Factory createTransports(Deployment deployment) throws IOException {
    return switch (loadInterface) {
      case HTTP ->
          new HttpSettings(
              deployment::getReplicaUrls, getConnectionLimit() / threadCount, apiToken);
      case CLIENT -> ClientTransport.createFactory(deployment.fetchSeeds(), apiToken);
    };
  }

  /** Leaves an eighth of the free file descriptors for the monitors, logs and result files. */
  private int getConnectionLimit() {
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
      long freeCount = system.getMaxFileDescriptorCount() - system.getOpenFileDescriptorCount();
      // An unlimited maximum is reported as -1.
      if (freeCount > 0) {
        return (int) Math.min(connectionCount, freeCount - freeCount / 8);
      }
    }
    return connectionCount;
  }
}
