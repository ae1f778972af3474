package io.orgledger.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(60)
class SocketOwnersTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @Test
  @EnabledOnOs(OS.LINUX)
  void findsProcessThatOpenedConnection() throws IOException {
    try (var server = new ServerSocket(0, 1, LOOPBACK);
        var client = new Socket(LOOPBACK, server.getLocalPort())) {
      var owners = new SocketOwners(Map.of("test", ProcessHandle.current().pid()));

      assertThat(owners.findOwner(client.getLocalPort(), client.getPort())).isEqualTo("test");
      assertThat(new SocketOwners(Map.of()).findOwner(client.getLocalPort(), client.getPort()))
          .isNull();
    }
  }
}
