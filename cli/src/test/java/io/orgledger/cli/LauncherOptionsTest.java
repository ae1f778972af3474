package io.orgledger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads the JVM's effective options; with -version it exits before it runs the jar. */
final class LauncherOptionsTest {
  @TempDir Path distribution;

  @ParameterizedTest
  @CsvSource({
    "-XX:ActiveProcessorCount=1, G1NewSizePercent, 5",
    "-XX:ActiveProcessorCount=1, TieredStopAtLevel, 1",
    "-XX:ActiveProcessorCount=1 -XX:TieredStopAtLevel=4, Tier4InvocationThreshold, 40000",
    "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=4, Tier4InvocationThreshold, 5000",
    "-XX:ActiveProcessorCount=2, G1NewSizePercent, 25",
    "-XX:ActiveProcessorCount=2, MaxInlineLevel, 9",
    "-XX:ActiveProcessorCount=2 -XX:MaxInlineLevel=12, MaxInlineLevel, 12",
    "-XX:ActiveProcessorCount=4, MaxInlineLevel, 9"
  })
  void selectsReplicaOptionsByCoreCount(String javaOptions, String option, String expectedValue)
      throws IOException {
    Files.copy(Path.of("../orgledger"), distribution.resolve("orgledger"));
    Path jar = Files.createDirectory(distribution.resolve("lib")).resolve("orgledger.jar");
    new JarOutputStream(Files.newOutputStream(jar), new Manifest()).close();
    ProcessBuilder builder =
        new ProcessBuilder("sh", "./orgledger", "replica")
            .directory(distribution.toFile())
            .redirectErrorStream(true);
    builder
        .environment()
        .put(
            "JAVA_OPTS",
            javaOptions + " -XX:+UnlockExperimentalVMOptions -XX:+PrintFlagsFinal -version");

    assertThat(new String(builder.start().getInputStream().readAllBytes(), UTF_8))
        .containsPattern(" " + option + " += " + expectedValue + " ");
  }
}
