package io.orgledger.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(60)
class PartitionTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int SILENCE_MILLIS = 200;

  @Test
  void blockedConnectionDeliversDataAndCloseOnlyAfterItIsUnblocked() throws Exception {
    var eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    var accepted = new LinkedBlockingQueue<TcpProxy.Connection>();
    int port = FreePorts.findPort();
    try (var server = new ServerSocket(0, 1, LOOPBACK);
        var proxy =
            new TcpProxy(
                eventLoops, port, server.getLocalPort(), /* isToPeer= */ false, accepted::add);
        var client = new Socket(LOOPBACK, port)) {
      TcpProxy.Connection connection = accepted.take();
      assertThat(proxy.getConnections()).containsExactly(connection);
      connection.setBlocked(false).get();
      try (Socket target = server.accept()) {
        target.getOutputStream().write(1);
        assertThat(client.getInputStream().read()).isEqualTo(1);

        connection.setBlocked(true).get();
        client.getOutputStream().write(2);
        client.shutdownOutput();
        target.setSoTimeout(SILENCE_MILLIS);
        assertThatThrownBy(target.getInputStream()::read)
            .isInstanceOf(SocketTimeoutException.class);

        connection.setBlocked(false).get();
        target.setSoTimeout(0);
        assertThat(target.getInputStream().readAllBytes()).containsExactly(2);
      }
    } finally {
      eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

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

  @Test
  void cutsExpectedLinks() {
    assertThat(listCutLinks(Partition.FULL)).isEqualTo("a>b a>c a>store b>a c>a");
    assertThat(listCutLinks(Partition.ONE_WAY)).isEqualTo("a>b a>c");
    assertThat(listCutLinks(Partition.BRIDGE)).isEqualTo("a>b b>a");
    assertThat(listCutLinks(Partition.PEERS)).isEqualTo("a>b a>c b>a c>a");
    assertThat(listCutLinks(Partition.STORE)).isEqualTo("a>store");
  }

  private static String listCutLinks(Partition partition) {
    BiPredicate<String, String> isCut = partition.selectLinks(Set.of("a"), "c");
    StringJoiner links = new StringJoiner(" ");
    for (String source : List.of("a", "b", "c")) {
      for (String destination : List.of("a", "b", "c", ProxyNetwork.STORE)) {
        if (isCut.test(source, destination)) {
          links.add(source + ">" + destination);
        }
      }
    }
    return links.toString();
  }
}
