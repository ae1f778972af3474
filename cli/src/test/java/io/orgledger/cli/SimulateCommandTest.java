package io.orgledger.cli;

import static io.orgledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Properties;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
final class SimulateCommandTest {
  @Test
  void printsSameDigestWithAndWithoutTrace() {
    CommandResult plain = runCommand("simulate --seed 2");
    CommandResult traced = runCommand("simulate --seed 2 --trace");

    assertThat(plain.exitCode()).isZero();
    assertThat(plain.out()).startsWith("1 seeds from 2: 0 failed");
    assertThat(traced.out())
        .contains("client sends")
        .endsWith(plain.out().substring(plain.out().indexOf("digest")));
  }

  @Test
  void leavesLogLevelOfCallingJvmUnchanged() {
    String propertyName = "org.slf4j.simpleLogger.defaultLogLevel";
    Properties original = (Properties) System.getProperties().clone();
    try {
      System.setProperty(propertyName, "info");
      assertThat(runCommand("simulate --seed 2").exitCode()).isZero();
      assertThat(System.getProperty(propertyName)).isEqualTo("info");
    } finally {
      System.setProperties(original);
    }
  }

  @Test
  void reportsEachPhaseOfDeploy() {
    CommandResult result =
        runCommand(
            "simulate --seed 1 --deploy 3 --style replace --restarts 1 --keys-per-replica 100"
                + " --rate-per-replica 50 --faults crash");

    assertThat(result.exitCode()).isZero();
    assertThat(result.out())
        .containsSubsequence(
            "steady",
            "deploy",
            "bracketed, drain",
            "bracketed, join",
            "crash",
            "first second",
            "no write lost or doubled");
  }

  @ParameterizedTest
  @CsvSource({
    "--count 0, must be positive",
    "--threads 0, must be positive",
    "--count 2 --trace, needs one seed",
    "--deploy 0, at least 2 replicas",
    "--deploy 4 --restarts -1, must not be negative",
    "--deploy 4 --count 2, excludes",
    "--style replace, Missing required"
  })
  void refusesInvalidFlags(String flags, String message) {
    CommandResult result = runCommand("simulate " + flags);

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.err()).contains(message);
  }
}
