package io.orgledger.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.StoreLocation;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.bucket.DeliveryBarrierLease;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeliveryBarrierLeaseTest {
  private final ExecutorService threads = Executors.newCachedThreadPool();
  @TempDir Path directory;

  @AfterEach
  void stopThreads() {
    threads.shutdownNow();
  }

  @Test
  void expiresByTheClockOfTheStore() throws Exception {
    try (var deployment = new TestDeployment(directory);
        var proxy = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      assertThat(deployment.runCommand("init").exitCode()).isZero();
      var unused = threads.submit(() -> acceptClients(proxy, deployment.emulator.getEndpoint()));
      StoreLocation location =
          StoreLocation.newBuilder()
              .addUrl("s3://ledger/test")
              .addEndpoint("http://127.0.0.1:" + proxy.getLocalPort())
              .build();

      DeliveryBarrierLease lease = DeliveryBarrierLease.open(location, Assertions::fail);
      try (lease) {
        assertThat(Bucket.readRecord(location).getDeliveryBarriersMap().values())
            .map(Instant::ofEpochMilli)
            .singleElement()
            .matches(expiry -> expiry.isAfter(Instant.parse("2096-01-01T00:00:00Z")));
      }
    }
  }

  private Void acceptClients(ServerSocket proxy, URI endpoint) throws IOException {
    while (true) {
      Socket client = proxy.accept();
      var store = new Socket(endpoint.getHost(), endpoint.getPort());
      var unusedRequests = threads.submit(() -> forwardBytes(client, store));
      var unusedResponses = threads.submit(() -> forwardBytes(store, client));
    }
  }

  /** Changes the year of each {@code Date} header. */
  private static Void forwardBytes(Socket from, Socket to) throws IOException {
    try (from;
        to) {
      byte[] buffer = new byte[1 << 16];
      for (int length; (length = from.getInputStream().read(buffer)) > 0; ) {
        String text = new String(buffer, 0, length, ISO_8859_1);
        to.getOutputStream()
            .write(
                text.replaceAll("(?i)(\ndate: \\w+, \\d+ \\w+) \\d{4}", "$1 2096")
                    .getBytes(ISO_8859_1));
      }
    }
    return null;
  }
}
