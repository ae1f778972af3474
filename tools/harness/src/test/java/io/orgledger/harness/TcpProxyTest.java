package io.orgledger.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TcpProxyTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int SILENCE_MILLIS = 200;

  private final MultiThreadIoEventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final CompletableFuture<TcpProxy.Connection> accepted = new CompletableFuture<>();
  private int port;

  @AfterEach
  void stopEventLoops() throws InterruptedException {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
  }

  @Test
  @Timeout(60)
  void blockedConnectionDeliversDataAndCloseOnlyAfterItIsUnblocked() throws Exception {
    try (var server = new ServerSocket(0, 1, LOOPBACK);
        var proxy = startProxy(server, /* isToPeer= */ false);
        var client = new Socket(LOOPBACK, port)) {
      TcpProxy.Connection connection = accepted.get();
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
    }
  }

  @Test
  void replacesHeldRepliesWithAcknowledgementsAndDeliversThemAfterwards() throws Exception {
    try (var server = new ServerSocket(0, 1, LOOPBACK);
        var unused = startProxy(server, /* isToPeer= */ true);
        var source = new Socket(LOOPBACK, port)) {
      accepted.get().setReplyBlocked(true).get();
      accepted.get().setBlocked(false).get();
      try (Socket target = server.accept()) {
        var replies = new DataOutputStream(target.getOutputStream());
        var received = new DataInputStream(source.getInputStream());
        // Three empty frames, each with its number as the checksum. Two are the handshake.
        for (long number = 1; number <= 3; number++) {
          replies.writeLong(number);
        }
        new DataOutputStream(source.getOutputStream()).writeLong(9);

        assertThat(new DataInputStream(target.getInputStream()).readLong()).isEqualTo(9);
        target.shutdownOutput();
        assertThat(received.readLong()).isEqualTo(1);
        assertThat(received.readLong()).isEqualTo(2);
        assertThat(received.readInt()).isEqualTo(-1);

        accepted.get().setReplyBlocked(false).get();
        assertThat(received.readLong()).isEqualTo(3);
      }
    }
  }

  @Test
  void holdsWholeFramesWithMacsIfBothSidesOfferThem() throws Exception {
    try (var server = new ServerSocket(0, 1, LOOPBACK);
        var unused = startProxy(server, /* isToPeer= */ true);
        var source = new Socket(LOOPBACK, port)) {
      accepted.get().setReplyBlocked(true).get();
      accepted.get().setBlocked(false).get();
      try (Socket target = server.accept()) {
        byte[] offer = createFrame("framemac", 4);
        byte[] result = createFrame("result", 4);
        byte[] message = createFrame("message", 16);
        transferFrame(offer, target, source);
        transferFrame(offer, source, target);
        transferFrame(result, target, source);
        transferFrame(message, source, target);

        target.getOutputStream().write(message);
        target.shutdownOutput();
        assertThat(new DataInputStream(source.getInputStream()).readInt()).isEqualTo(-1);
        accepted.get().setReplyBlocked(false).get();
        assertThat(source.getInputStream().readAllBytes()).isEqualTo(message);
      }
    }
  }

  @Test
  void holdsTlsRecordsAfterTheHandshakeAndCarriesTheOtherDirection() throws Exception {
    try (var server = new ServerSocket(0, 1, LOOPBACK);
        var unused = startProxy(server, /* isToPeer= */ true);
        var source = new Socket(LOOPBACK, port)) {
      accepted.get().setReplyBlocked(true).get();
      accepted.get().setBlocked(false).get();
      try (Socket target = server.accept()) {
        byte[] hello = {22, 3, 3, 0, 1, 7};
        byte[] encrypted = {23, 3, 3, 0, 2, 8, 9};
        transferFrame(createFrame("framemac", 4), target, source);
        transferFrame(createFrame("proof", 4), source, target);
        transferFrame(createFrame("result", 4), target, source);
        transferFrame(hello, source, target);
        transferFrame(hello, target, source);
        transferFrame(encrypted, target, source);
        transferFrame(encrypted, source, target);

        target.getOutputStream().write(encrypted);
        assertThat(new DataInputStream(source.getInputStream()).readInt()).isEqualTo(-1);
        transferFrame(encrypted, source, target);
        target.shutdownOutput();
        accepted.get().setReplyBlocked(false).get();
        assertThat(source.getInputStream().readAllBytes()).isEqualTo(encrypted);
      }
    }
  }

  private static byte[] createFrame(String text, int trailerBytes) {
    return ByteBuffer.allocate(Integer.BYTES + text.length() + trailerBytes)
        .putInt(text.length())
        .put(text.getBytes(UTF_8))
        .array();
  }

  private static void transferFrame(byte[] frame, Socket sender, Socket receiver) throws Exception {
    sender.getOutputStream().write(frame);
    assertThat(receiver.getInputStream().readNBytes(frame.length)).isEqualTo(frame);
  }

  private TcpProxy startProxy(ServerSocket server, boolean isToPeer) throws Exception {
    port = FreePorts.findPort();
    return new TcpProxy(eventLoops, port, server.getLocalPort(), isToPeer, accepted::complete);
  }
}
