package io.orgledger.cli;

import static io.orgledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.emulator.Emulator;
import io.orgledger.emulator.EmulatorOptions;
import io.orgledger.testkit.cluster.ProcessSettings;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
@Tag("slow")
final class ReplicaCommandTest {
  private final HttpClient http = HttpClient.newHttpClient();

  @Test
  void answersRequestsUntilSigtermAndLeavesThemReadableFromTheStore(@TempDir Path directory)
      throws Exception {
    try (var emulator = Emulator.start(new EmulatorOptions(directory, "ledger"))) {
      String store = "--store s3://ledger --endpoint " + emulator.getEndpoint();
      List<String> command = new ArrayList<>(ProcessSettings.getCurrentLauncher());
      command.addAll(List.of(("replica --name a --http 127.0.0.1:0 " + store).split(" ")));
      Process replica =
          new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
      int savedCount = 0;
      try (BufferedReader output = replica.inputReader()) {
        URI events = URI.create(output.readLine().replaceAll(".*(http://[^,]+).*", "$1/v1/events"));
        while (saveEvent(events, "e" + savedCount)) {
          if (++savedCount == 5) {
            replica.toHandle().destroy();
          }
        }
        assertThat(savedCount).isGreaterThanOrEqualTo(5);
        assertThat(replica.waitFor()).isZero();
      } finally {
        replica.destroyForcibly();
      }
      assertThat(runCommand("get " + store + " acmé").out())
          .contains("\"total\":\"" + savedCount + '"');
      assertThat(runCommand("get --entries " + store + " acmé").out()).contains("\"entries\":[]");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "--http 0.0.0.0:0, --api-token is required",
    "--http 8080, HOST:PORT",
    "--history-retention 35, such as 12h or 90d",
    "--history-retention 3m, such as 12h or 90d",
    "--history-retention 36501d, from 0 to 36500 days",
    "--tls-server-name a, --tls-cert",
    "--webhook-url http://127.0.0.1:1, --webhook-secret"
  })
  void refusesUnsafeOrIncompleteFlagsBeforeStarting(String flags, String expectedError) {
    CommandResult result =
        runCommand("replica --name a --store s3://ledger --endpoint http://127.0.0.1:1 " + flags);
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.err()).contains(expectedError);
  }

  /** Returns false once the replica refuses the event, or has closed its port. */
  private boolean saveEvent(URI url, String id) throws InterruptedException {
    String body =
        "{\"events\":[{\"id\":\"%s\",\"org\":\"acmé\",\"meter\":\"m\",\"quantity\":1,\"timestamp\":\"%s\"}]}"
            .formatted(id, Instant.now());
    try {
      HttpRequest request =
          HttpRequest.newBuilder(url).POST(HttpRequest.BodyPublishers.ofString(body)).build();
      return http.send(request, HttpResponse.BodyHandlers.ofString()).body().contains("\"saved\"");
    } catch (IOException closed) {
      return false;
    }
  }
}
