package io.orgledger.cli.tools;

import io.orgledger.testkit.load.KeyDistribution;
import io.orgledger.testkit.load.StartTimeSource;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The flags that the traffic of a benchmark and of a chaos run share, for use as a {@code @Mixin}.
 */
public final class TrafficOptions {
  @Option(
      names = "--distribution",
      defaultValue = "zipf",
      paramLabel = "NAME",
      description = "zipf, uniform, moving or sweep. Default: ${DEFAULT-VALUE}.")
  KeyDistribution distribution;

  @Option(names = "--seed", paramLabel = "N", description = "Default: random.")
  @Nullable Long requestedSeed;

  @Option(
      names = "--start-at",
      paramLabel = "RFC3339",
      description = "When --duration starts. Default: as soon as the load is ready.")
  @Nullable OffsetDateTime startTime;

  @Option(
      names = "--start-file",
      paramLabel = "FILE",
      description =
          "Overrides --start-at with the time in FILE, which is read once the load is ready. Use a named pipe.")
  @Nullable Path startFile;

  private final long randomSeed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  long getSeed() {
    return requestedSeed == null ? randomSeed : requestedSeed;
  }

  boolean hasStartTime() {
    return startTime != null || startFile != null;
  }

  public StartTimeSource createStartTimeSource() {
    if (startFile != null) {
      return StartTimeSource.fromFile(startFile);
    }
    return progress -> startTime == null ? null : startTime.toInstant();
  }
}
