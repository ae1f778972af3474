package io.orgledger.cli;

import static io.orgledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void reportsRoundsAndRequestsOfDeploy() {
    CommandResult result = runCommand("simulate --seed 1 --deploy 2");

    assertThat(result.exitCode()).isZero();
    assertThat(result.out()).contains("0 failed", "rounds per change", "PUT heads");
  }

  @ParameterizedTest
  @CsvSource({
    "--count 0, must be positive",
    "--threads 0, must be positive",
    "--count 2 --trace, needs one seed",
    "--deploy 0, positive number"
  })
  void refusesInvalidFlags(String flags, String message) {
    CommandResult result = runCommand("simulate " + flags);

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.err()).contains(message);
  }
}
