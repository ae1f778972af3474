package io.orgledger.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class ClientTransportTest {
  @Test
  void sharesConnectionsBetweenWorkersInLargeFleet() throws IOException {
    var settings =
        new LoadSettings(new KeySpace(1, 0, 1), "meter", 4, 1, Duration.ZERO, keyIndex -> null);
    try (var server = new ServerSocket(0, 16, InetAddress.getLoopbackAddress())) {
      List<String> seeds = Collections.nCopies(65, "127.0.0.1:" + server.getLocalPort());
      Transport.Factory transports = ClientTransport.createFactory(seeds, null);
      try (var generator = new LoadGenerator(settings, transports, AttemptListener.NONE);
          Socket connection = server.accept()) {
        server.setSoTimeout(500);

        assertThat(generator.getSettings().threadCount()).isGreaterThan(1);
        assertThat(connection.isConnected()).isTrue();
        assertThatThrownBy(server::accept).isInstanceOf(SocketTimeoutException.class);
      }
    }
  }
}
