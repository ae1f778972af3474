package io.orgledger.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartialFileTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesFileThatAnotherExportFinishedBeforeLock(
      boolean thirdExportStarted, @TempDir Path directory) throws IOException {
    Path path = directory.resolve("backup.partial");
    Path finished = directory.resolve("backup");
    try (PartialFile second = new PartialFile(path)) {
      try (PartialFile first = new PartialFile(path)) {
        first.lockChannel().write(ByteBuffer.allocate(7));
        first.moveFile(finished);
      }
      if (thirdExportStarted) {
        Files.createFile(path);
      }

      assertThatThrownBy(() -> second.lockChannel().truncate(0))
          .hasMessageContaining("another export");
    }
    assertThat(finished).hasSize(7);
  }
}
