package io.orgledger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Passes a non-ASCII argument through the launcher, as an unknown subcommand that is echoed. */
@EnabledOnOs(value = OS.LINUX, disabledReason = "on macOS the JVM ignores the locale")
final class LauncherLocaleTest {
  @TempDir Path distribution;

  @BeforeEach
  void createDistribution() throws IOException {
    Files.copy(Path.of("../orgledger"), distribution.resolve("orgledger"));
    Manifest manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.put(Attributes.Name.MAIN_CLASS, Main.class.getName());
    attributes.put(
        Attributes.Name.CLASS_PATH,
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(entry -> Path.of(entry).toUri().toString())
            .collect(Collectors.joining(" ")));
    Path jar = Files.createDirectory(distribution.resolve("lib")).resolve("orgledger.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
  }

  @Test
  void decodesArgumentsAsUtf8InDefaultLocale() throws IOException {
    assertThat(runLauncher("C")).contains("'müller'");
  }

  @Test
  void refusesArgumentThatLocaleCannotDecode() throws IOException {
    assertThat(runLauncher("missing_LOCALE.UTF-8"))
        .contains("argument 1 is not valid in the locale's encoding");
  }

  private String runLauncher(String locale) throws IOException {
    // The shell produces the bytes, since this JVM would encode them in its own locale.
    ProcessBuilder builder =
        new ProcessBuilder("sh", "-c", "sh ./orgledger \"$(printf 'm\\303\\274ller')\"")
            .directory(distribution.toFile())
            .redirectErrorStream(true);
    builder.environment().put("LC_ALL", locale);
    return new String(builder.start().getInputStream().readAllBytes(), UTF_8);
  }
}
