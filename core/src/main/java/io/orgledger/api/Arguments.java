package io.orgledger.api;

import java.time.Duration;

/** Argument checks shared by the builders and records of this package. */
final class Arguments {
  private Arguments() {}

  static Duration checkPositive(String parameter, Duration value) {
    if (value.isNegative() || value.isZero()) {
      throw new IllegalArgumentException(parameter + " must be positive, got " + value);
    }
    return value;
  }

  static Duration checkNotNegative(String parameter, Duration value) {
    if (value.isNegative()) {
      throw new IllegalArgumentException(parameter + " must not be negative, got " + value);
    }
    return value;
  }

  static long checkPositive(String parameter, long value) {
    if (value <= 0) {
      throw new IllegalArgumentException(parameter + " must be positive, got " + value);
    }
    return value;
  }
}
