package io.orgledger.api;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Argument checks shared by the builders and records of this package. */
final class Arguments {
  /** Keeps sums of durations in nanoseconds from overflowing on the protocol thread. */
  private static final Duration MAX_DURATION = Duration.ofDays(36_500);

  private Arguments() {}

  static Duration checkPositive(String parameter, Duration value) {
    if (value.isNegative() || value.isZero()) {
      throw new IllegalArgumentException(parameter + " must be positive, got " + value);
    }
    return checkNotNegative(parameter, value);
  }

  static Duration checkNotNegative(String parameter, Duration value) {
    if (value.isNegative()) {
      throw new IllegalArgumentException(parameter + " must not be negative, got " + value);
    }
    if (value.compareTo(MAX_DURATION) > 0) {
      throw new IllegalArgumentException(parameter + " must be at most 100 years, got " + value);
    }
    return value;
  }

  static long checkPositive(String parameter, long value) {
    if (value <= 0) {
      throw new IllegalArgumentException(parameter + " must be positive, got " + value);
    }
    return value;
  }

  static void checkReadable(String parameter, @Nullable Path path) {
    if (path != null && !Files.isReadable(path)) {
      throw new IllegalArgumentException(parameter + " must be a readable file, got " + path);
    }
  }
}
