package io.orgledger.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultSpanTest {
  @TempDir Path directory;

  @Test
  void readsBothTimeFormatsFromWindowsFile() throws IOException {
    Path file = directory.resolve("faults.txt");
    Files.writeString(
        file, "\uFEFF# times\r\n\r\n1970-01-01T01:00:10+01:00  20.5\tpower-loss node 3\r\n");
    var expected =
        new FaultSpan(Instant.ofEpochSecond(10), Instant.ofEpochMilli(20_500), "power-loss node 3");
    expected.appendToFile(file);

    assertThat(FaultSpan.readFile(file)).containsExactly(expected, expected);
    assertThat(expected.getKind()).isEqualTo("power-loss");
  }

  @Test
  void namesLineWhoseEndPrecedesItsStart() throws IOException {
    Path file = Files.writeString(directory.resolve("faults.txt"), "1 2 kill\n4 3 kill\n");

    assertThatThrownBy(() -> FaultSpan.readFile(file)).hasMessageContaining("faults.txt:2");
  }
}
