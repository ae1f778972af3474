package io.orgledger.testkit.membership;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The seeds of the scenarios; {@code -Dmembership.seeds=N} runs more of them. */
final class Seeds {
  private Seeds() {}

  /** Runs a test method once per seed. */
  @Retention(RetentionPolicy.RUNTIME)
  @ParameterizedTest
  @MethodSource("io.orgledger.testkit.membership.Seeds#getSeeds")
  @interface SeededTest {}

  static LongStream getSeeds() {
    return LongStream.range(0, Long.getLong("membership.seeds", 4));
  }
}
