package io.orgledger.example;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.orgledger.api.Handoff;
import io.orgledger.api.Replica;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.StoreReader;
import io.orgledger.emulator.Emulator;
import io.orgledger.emulator.EmulatorOptions;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.SpringApplication;
import org.springframework.context.ConfigurableApplicationContext;

/** Runs two instances on real sockets against the S3 emulator. */
class WalletApplicationTest {
  private final HttpClient client = HttpClient.newHttpClient();

  @Test
  void handsOffWalletWhenInstanceShutsDown(@TempDir Path dataDirectory) throws Exception {
    try (Emulator emulator = Emulator.start(new EmulatorOptions(dataDirectory, "wallets"));
        var first = startInstance(emulator, 0)) {
      assertThat(send(newRequest(first, "/actuator/health/readiness"))).startsWith("200");
      assertThat(send(newDeposit(first, "deposit-1", 500))).isEqualTo("200 500");

      try (var second = startInstance(emulator, 0)) {
        // A replica can hand off only to a member that it has heard of.
        await().until(() -> first.getBean(Replica.class).getMembers().join().size() == 2);
        first.close();

        assertThat(send(newDeposit(second, "deposit-1", 500))).isEqualTo("200 500");
        assertThat(send(newDeposit(second, "deposit-1", 600))).startsWith("422");
        assertThat(send(newDeposit(second, "deposit-2", 100))).isEqualTo("200 600");
        assertThat(send(newRequest(second, "/wallets/acme/balance"))).isEqualTo("200 600");
        Replica replica = second.getBean(Replica.class);
        assertThat(replica.getRecentHandoffs().join())
            .extracting(Handoff::cause)
            .containsExactly("released");

        replica.drain(Duration.ofSeconds(1));
        assertThat(send(newRequest(second, "/actuator/health/readiness"))).startsWith("503");
      }
    }
  }

  @Test
  void failsBeforeItJoinsIfWebPortIsOccupied(@TempDir Path dataDirectory) throws Exception {
    try (Emulator emulator = Emulator.start(new EmulatorOptions(dataDirectory, "wallets"));
        var occupied = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> startInstance(emulator, occupied.getLocalPort()))
          .hasRootCauseInstanceOf(BindException.class);

      // A replica would have created the cluster.
      StoreLocation location =
          StoreLocation.newBuilder()
              .addUrl("s3://wallets")
              .addEndpoint(emulator.getEndpoint().toString())
              .build();
      assertThatThrownBy(() -> StoreReader.open(location).close())
          .hasMessageContaining("no cluster exists");
    }
  }

  private static ConfigurableApplicationContext startInstance(Emulator emulator, int port) {
    return SpringApplication.run(
        WalletApplication.class,
        "--server.port=" + port,
        "--wallet.store=s3://wallets",
        "--wallet.endpoint=" + emulator.getEndpoint());
  }

  private static HttpRequest.Builder newRequest(
      ConfigurableApplicationContext instance, String path) {
    String port = instance.getEnvironment().getRequiredProperty("local.server.port");
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path));
  }

  private static HttpRequest.Builder newDeposit(
      ConfigurableApplicationContext instance, String idempotencyKey, long cents) {
    return newRequest(instance, "/wallets/acme/deposits?cents=" + cents)
        .header("Idempotency-Key", idempotencyKey)
        .POST(HttpRequest.BodyPublishers.noBody());
  }

  private String send(HttpRequest.Builder request) throws IOException, InterruptedException {
    var response = client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    return response.statusCode() + " " + response.body();
  }
}
