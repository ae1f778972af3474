package io.orgledger.emulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(60)
class DescriptorLimitTest {
  private static final int DESCRIPTOR_LIMIT = 500;
  private static final int SEGMENT_BYTES = 64 << 10;

  @Test
  void keepsAcceptingWritesWithMoreConnectionsThanDescriptors(@TempDir Path directory)
      throws Exception {
    List<String> launcher =
        List.of("sh", "-c", "ulimit -n $0 && exec \"$@\"", "" + DESCRIPTOR_LIMIT);
    List<HttpConnection> idleConnections = new ArrayList<>();
    try (EmulatorProcess emulator =
            EmulatorProcess.start(launcher, directory, SEGMENT_BYTES, false, List.of("-Xmx256m"));
        HttpConnection writer = new HttpConnection(emulator.endpoint())) {
      fillSegments(writer);
      while (idleConnections.size() < DESCRIPTOR_LIMIT) {
        idleConnections.add(new HttpConnection(emulator.endpoint()));
      }
      // No event shows that the emulator has stopped accepting.
      Thread.sleep(1_000);

      fillSegments(writer);

      try (HttpConnection lastConnection = idleConnections.remove(DESCRIPTOR_LIMIT - 1)) {
        closeConnections(idleConnections);
        fillSegments(lastConnection);
      }
    } finally {
      closeConnections(idleConnections);
    }
  }

  private static void fillSegments(HttpConnection connection) throws IOException {
    for (int index = 0; index < 3; index++) {
      assertThat(connection.putObject("a" + index, new byte[SEGMENT_BYTES]).status())
          .isEqualTo(200);
    }
  }

  private static void closeConnections(List<HttpConnection> connections) throws IOException {
    for (HttpConnection connection : connections) {
      connection.close();
    }
  }
}
