package io.orgledger.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The source is a child process that echoes all bytes, so the target reads what it received. */
@EnabledOnOs(OS.LINUX)
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LinkProxiesTest {
  private static final byte[] FRAME = {0, 0, 0, 1, 7, 1, 2, 3, 4};
  private static final byte[] ACKNOWLEDGEMENT = {-1, -1, -1, -1};
  private static final int SILENCE_MILLIS = 200;

  private final LinkProxies links = new LinkProxies();
  private ServerSocket server;
  private Process source;
  private Socket target;
  private InputStream echoes;

  @BeforeEach
  void connectSourceToTarget() throws IOException {
    server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    int port = FreePorts.findPort();
    links.openPeerProxy("target", port, server.getLocalPort());
    source =
        new ProcessBuilder("bash", "-c", "exec cat <>/dev/tcp/127.0.0.1/" + port + " >&0").start();
    links.setProcess("source", source.toHandle());
    target = server.accept();
    echoes = target.getInputStream();
  }

  @AfterEach
  void closeResources() throws IOException {
    source.destroy();
    target.close();
    links.close();
    server.close();
  }

  @Test
  void holdsMessagesButNoHandshakeOnConnectionThatReceiverOpened() throws IOException {
    links.cutLinks((from, to) -> to.equals("source"));

    assertEcho(FRAME);
    assertEcho(FRAME);
    assertEcho(ACKNOWLEDGEMENT);
    assertDeliveryAfterRestore();
  }

  @Test
  void holdsMessagesOnConnectionThatReceiverAccepted() throws IOException {
    links.cutLinks((from, to) -> to.equals("target"));

    target.getOutputStream().write(FRAME);
    target.setSoTimeout(SILENCE_MILLIS);
    assertThatThrownBy(echoes::read).isInstanceOf(SocketTimeoutException.class);
    target.setSoTimeout(0);
    assertDeliveryAfterRestore();
  }

  @Test
  void deliversReceiversOwnMessagesOnConnectionThatItAccepted() throws IOException {
    links.holdMessages((from, to) -> to.equals("target"));

    // The source received the frame, and the acknowledgement stands for its echo.
    target.getOutputStream().write(FRAME);
    assertThat(echoes.readNBytes(ACKNOWLEDGEMENT.length)).isEqualTo(ACKNOWLEDGEMENT);
    assertDeliveryAfterRestore();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversStoreRequestOfSenderThatClosedDuringCut(boolean isReset) throws Exception {
    int port = FreePorts.findPort();
    links.openStoreProxy("source", port, server.getLocalPort());
    links.cutLinks((from, to) -> to.equals(LinkProxies.STORE));
    try (var sender = new Socket(InetAddress.getLoopbackAddress(), port)) {
      sender.setSoLinger(isReset, 0);
      sender.getOutputStream().write(FRAME);
      server.setSoTimeout(SILENCE_MILLIS);
      assertThatThrownBy(server::accept).isInstanceOf(SocketTimeoutException.class);
    }

    links.restoreLinks();
    server.setSoTimeout(0);
    try (Socket store = server.accept()) {
      assertThat(store.getInputStream().readNBytes(FRAME.length)).isEqualTo(FRAME);
    }
  }

  @Test
  void deliversMessagesBetweenOtherReplicas() throws IOException {
    links.cutLinks((from, to) -> to.equals("other"));

    for (int count = 0; count < 3; count++) {
      assertEcho(FRAME);
    }
  }

  private void assertEcho(byte[] expected) throws IOException {
    target.getOutputStream().write(FRAME);
    assertThat(echoes.readNBytes(expected.length)).isEqualTo(expected);
  }

  private void assertDeliveryAfterRestore() throws IOException {
    links.restoreLinks();
    assertThat(echoes.readNBytes(FRAME.length)).isEqualTo(FRAME);
  }
}
