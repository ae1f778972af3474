package io.orgledger.cli;

import static io.orgledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.store.Release;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

final class MainTest {
  static Set<String> getSubcommandNames() {
    return Main.getSubcommands().keySet();
  }

  @ParameterizedTest
  @MethodSource("getSubcommandNames")
  void helpHasExample(String subcommand) {
    CommandResult result = runCommand(subcommand + " --help");

    assertThat(result.exitCode()).isZero();
    assertThat(result.out()).containsPattern("(?s)Examples?:.*orgledger " + subcommand);
  }

  @Test
  void printsTheVersionOfTheMavenProject() throws Exception {
    CommandResult result = CommandResult.runCommand("--version");

    assertThat(result.out()).isEqualToIgnoringNewLines("orgledger " + Release.VERSION);
    assertThat(Files.readString(Path.of("pom.xml"))).contains("<version>" + Release.VERSION + "<");
  }

  @Test
  void readsFlagFromEnvironmentUnlessItIsGiven() {
    Map<String, String> environment = Map.of("ORGLEDGER_HOT_KEY_RATE", "-7");

    assertThat(runCommand(List.of("bench"), environment).err()).contains("--hot-key-rate", "-7");
    assertThat(runCommand(List.of("bench", "--hot-key-rate=-8"), environment).err()).contains("-8");
  }

  @Test
  void keepsBooleanFlagThatIsAlsoInEnvironment() {
    List<String> arguments = List.of("bench", "report", "--stack-trace", "missing.json");

    CommandResult result = runCommand(arguments, Map.of("ORGLEDGER_STACK_TRACE", "true"));

    assertThat(result.err()).contains("\tat ");
  }

  @Test
  void interpolatesNothingInEnvironmentValue() {
    Map<String, String> environment = Map.of("ORGLEDGER_DURATION", "a$$b${c}$${d}$");

    assertThat(runCommand(List.of("bench"), environment).err()).contains("a$$b${c}$${d}$");
  }

  @ParameterizedTest
  @CsvSource({"orgs --api-tokn s3cr3t", "orgs --api-tokn=s3cr3t"})
  void omitsValueOfUnknownFlagFromUsageError(String commandLine) {
    assertThat(runCommand(commandLine).err()).contains("--api-tokn").doesNotContain("s3cr3t");
  }

  @Test
  void failsIfOutputCannotBeWritten() {
    var closedOutput = new PrintWriter(new StringWriter());
    closedOutput.close();
    var errors = new StringWriter();

    assertThat(Main.execute(List.of("--help"), Map.of(), closedOutput, new PrintWriter(errors)))
        .isEqualTo(1);
    assertThat(errors.toString()).contains("standard output");
  }

  @Test
  void reportsFailureInOneLine() {
    CommandResult result = runCommand("bench report missing.json");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.err()).hasLineCount(1).startsWith("orgledger bench report: missing.json");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "bnch | Did you mean",
        "bench --duration soon | such as 90s",
        "bench --batch 1001 | --batch must be 1 to 1000",
        "bench --scenario pause --duration 20s | --duration must exceed 40s",
        "bench --scenario kill --replicas 1 | at least 2 local replicas",
        "bench --partition 1/2 | --partition needs",
        "bench --partition 2/2 | partition index must be 0 to 1",
        "bench --latency fast | s3-standard",
        "bench --saturate 10 --hot-key-rate 5 | --saturate has no rate",
        "bench preload | --store s3://BUCKET/PREFIX is required",
        "bench preload --store ledger | must be s3://BUCKET/PREFIX",
        "cluster --replicas 0 | --replicas must be 1 to",
        "chaos | --data-dir DIR is required",
        "chaos --data-dir run --faults flood | partition-bridge",
        "chaos --data-dir run --replicas 2 | --replicas must be at least 3",
        "chaos --data-dir run --partition 1/2 | --partition needs --replica-url",
        "chaos --data-dir run --stable-every 5s | at least --max-fault-duration",
        "chaos provider --data-dir run --listen 7000 | --listen must be HOST:PORT",
      })
  void reportsUsageErrorBeforeStartingAnything(String commandLine, String expectedMessage) {
    CommandResult result = runCommand(commandLine);

    assertThat(result.exitCode()).as(result.err()).isEqualTo(2);
    assertThat(result.err()).contains(expectedMessage);
  }
}
