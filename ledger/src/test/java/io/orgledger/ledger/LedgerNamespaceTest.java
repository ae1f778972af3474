package io.orgledger.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LedgerNamespaceTest {
  /** Any other definition would run on the application's entries. */
  @Test
  void onlyLedgerOperationsDefinesCommandsAndQueries() throws IOException {
    try (Stream<Path> files = Files.walk(Path.of("src/main/java"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (!file.endsWith("LedgerOperations.java")) {
          assertThat(Files.readString(file))
              .as("%s must use LedgerOperations", file)
              .doesNotContainPattern("\\b(Command|Query)\\.(<.*>)?of\\(");
        }
      }
    }
  }
}
