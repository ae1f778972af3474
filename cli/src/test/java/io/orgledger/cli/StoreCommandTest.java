package io.orgledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.emulator.admin.AdminClient;
import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.emulator.admin.LatencyModel.Lognormal;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PipedReader;
import java.io.PipedWriter;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class StoreCommandTest {
  @TempDir Path dataDirectory;
  private final StringWriter errorOutput = new StringWriter();

  @Test
  void servesWithTheGivenLatencyAndKey() throws IOException, InterruptedException {
    PipedWriter output = new PipedWriter();
    BufferedReader reader = new BufferedReader(new PipedReader(output));
    String flags = "--listen 127.0.0.1:0 --latency s3-standard --get-latency 2,3.5 --secret-key k";
    Thread command = new Thread(() -> executeStore(flags, new PrintWriter(output, true)));
    command.start();
    try {
      String line = reader.readLine();
      assertThat(line).startsWith("Serving s3://ledger at http://127.0.0.1:");
      AdminClient admin = new AdminClient(URI.create(line.substring(line.indexOf("http"))), "k");
      assertThat(admin.getLatencyModel())
          .isEqualTo(LatencyModel.S3_STANDARD.withGet(new Lognormal(2, 3.5)));
    } finally {
      command.interrupt();
      command.join();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --listen 9000       | --listen must be HOST:PORT, got 9000
          --latency fast      | none, s3-standard or s3-express, got fast
          --put-latency 30    | P50,P99
          --get-latency 30,10 | P50 <= P99
          """)
  void explainsInvalidFlag(String flags, String expectedMessage) {
    assertThat(executeStore(flags, new PrintWriter(new StringWriter()))).isEqualTo(2);
    assertThat(errorOutput.toString()).contains(expectedMessage);
  }

  private int executeStore(String flags, PrintWriter output) {
    List<String> arguments =
        new ArrayList<>(List.of("store", "--bucket", "ledger", "--data-dir=" + dataDirectory));
    arguments.addAll(List.of(flags.split(" ")));
    return Main.execute(arguments, Map.of(), output, new PrintWriter(errorOutput, true));
  }
}
