package io.orgledger.cli;

import io.orgledger.testkit.load.KeyDistribution;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The flags that the traffic of a benchmark and of a chaos run share, for use as a {@code @Mixin}.
 */
final class TrafficOptions {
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

  private final long randomSeed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  long getSeed() {
    return requestedSeed == null ? randomSeed : requestedSeed;
  }

  @Nullable Instant getStartInstant() {
    return startTime == null ? null : startTime.toInstant();
  }
}
