package io.orgledger.cli;

import static io.orgledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes wait for whatever a survivor does for the first time in its first failover. */
@Tag("slow")
final class FailoverClassLoadingTest {
  private static final Pattern LOAD_LINE = Pattern.compile("\\[(\\d+)ms] (\\S+) source: ");

  /**
   * A replica's first poll of the archive links about 40 lambdas, and can fall into the same
   * second. Without the warm-up, over 250 classes load.
   */
  private static final int MAX_CLASS_COUNT = 60;

  private static final List<String> FAILOVER_CLASSES =
      List.of(
          "io.orgledger.internal.membership.RootFence",
          "io.orgledger.internal.stream.SlotScan",
          "io.orgledger.internal.log.RangeReads$Range");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"writer", "non-writer"})
  void loadsFewClassesAfterKill(String faultTarget) throws IOException {
    Path logDirectory = Files.createDirectory(directory.resolve("classes"));
    Path resultFile = directory.resolve("result.json");

    CommandResult result =
        runCommand(
            "bench --replicas 3 --keys 300 --key-size-scale 0 --rate 300 --distribution uniform"
                + " --warm-up 6 --scenario kill --fault-after 2 --duration 4"
                + (" --fault-target " + faultTarget + " --result-file " + resultFile)
                + (" --data-dir " + directory.resolve("data"))
                + (" --replica-java-option=-Xlog:class+load:file="
                    + logDirectory
                    + "/%p:timemillis"));

    assertThat(result.exitCode()).as(result.toString()).isZero();
    for (int index = 0; index < 3; index++) {
      assertThat(directory.resolve("data/logs/replica-" + index + ".log"))
          .content()
          .contains("the warm-up has ended")
          .doesNotContain("the warm-up failed");
    }
    long killMillis =
        new ObjectMapper()
                .readTree(resultFile.toFile())
                .at("/timeline/faults/0/startNanos")
                .asLong()
            / 1_000_000;
    assertThat(killMillis).isPositive();
    try (Stream<Path> logs = Files.list(logDirectory)) {
      assertThat(logs.toList())
          .hasSize(3)
          .allSatisfy(
              log -> {
                assertThat(listLoadedClasses(log, 0, killMillis))
                    .filteredOn(FAILOVER_CLASSES::contains)
                    .containsAll(FAILOVER_CLASSES);
                assertThat(listLoadedClasses(log, killMillis, killMillis + 1000))
                    .hasSizeLessThanOrEqualTo(MAX_CLASS_COUNT)
                    .noneMatch(name -> name.startsWith("com.google.protobuf.Descriptor"));
              });
    }
  }

  private static List<String> listLoadedClasses(Path log, long startMillis, long endMillis)
      throws IOException {
    List<String> names = new ArrayList<>();
    for (Matcher line = LOAD_LINE.matcher(Files.readString(log)); line.find(); ) {
      long millis = Long.parseLong(line.group(1));
      if (millis >= startMillis && millis < endMillis) {
        names.add(line.group(2));
      }
    }
    return names;
  }
}
