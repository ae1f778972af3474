package io.orgledger.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class TcpProxyTest {
  @Test
  void blocksRepliesAloneAndDeliversThemAfterwards() throws Exception {
    var eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    var accepted = new CompletableFuture<TcpProxy.Connection>();
    InetAddress loopback = InetAddress.getLoopbackAddress();
    int port = FreePorts.findPort();
    try (var server = new ServerSocket(0, 1, loopback);
        var unused = new TcpProxy(eventLoops, port, server.getLocalPort(), accepted::complete);
        var source = new Socket(loopback, port)) {
      accepted.get().setReplyBlocked(true).get();
      accepted.get().setBlocked(false).get();
      try (Socket target = server.accept()) {
        target.getOutputStream().write(1);
        source.getOutputStream().write(2);

        assertThat(target.getInputStream().read()).isEqualTo(2);
        source.setSoTimeout(300);
        assertThatThrownBy(source.getInputStream()::read)
            .isInstanceOf(SocketTimeoutException.class);

        accepted.get().setReplyBlocked(false).get();
        source.setSoTimeout(0);
        assertThat(source.getInputStream().read()).isEqualTo(1);
      }
    } finally {
      eventLoops.shutdownGracefully();
    }
  }
}
