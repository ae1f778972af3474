package io.orgledger.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class TcpProxyTest {
  @Test
  void replacesHeldRepliesWithAcknowledgementsAndDeliversThemAfterwards() throws Exception {
    var eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    var accepted = new CompletableFuture<TcpProxy.Connection>();
    InetAddress loopback = InetAddress.getLoopbackAddress();
    int port = FreePorts.findPort();
    try (var server = new ServerSocket(0, 1, loopback);
        var unused =
            new TcpProxy(
                eventLoops, port, server.getLocalPort(), /* isToPeer= */ true, accepted::complete);
        var source = new Socket(loopback, port)) {
      accepted.get().setReplyBlocked(true).get();
      accepted.get().setBlocked(false).get();
      try (Socket target = server.accept()) {
        var replies = new DataOutputStream(target.getOutputStream());
        var received = new DataInputStream(source.getInputStream());
        // Three empty frames, each with its number as the checksum. Two are the handshake.
        for (long number = 1; number <= 3; number++) {
          replies.writeLong(number);
        }
        source.getOutputStream().write(9);

        assertThat(target.getInputStream().read()).isEqualTo(9);
        target.shutdownOutput();
        assertThat(received.readLong()).isEqualTo(1);
        assertThat(received.readLong()).isEqualTo(2);
        assertThat(received.readInt()).isEqualTo(-1);

        accepted.get().setReplyBlocked(false).get();
        assertThat(received.readLong()).isEqualTo(3);
      }
    } finally {
      eventLoops.shutdownGracefully();
    }
  }
}
