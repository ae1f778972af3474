package io.orgledger.acceptance.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** The source is a child process that echoes all bytes, so the target reads what it received. */
@EnabledOnOs(OS.LINUX)
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PeerMessageFilterTest {
  private static final byte[] FRAME = {0, 0, 0, 1, 7, 1, 2, 3, 4};
  private static final byte[] ACKNOWLEDGEMENT = {-1, -1, -1, -1};

  private final PeerMessageFilter filter = new PeerMessageFilter();
  private final ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final TcpProxy proxy = new TcpProxy(server.getLocalPort(), filter);
  private final Process source =
      new ProcessBuilder("bash", "-c", "exec cat <>/dev/tcp/127.0.0.1/" + proxy.getPort() + " >&0")
          .start();
  private final Socket target = server.accept();
  private final InputStream echoes = target.getInputStream();

  PeerMessageFilterTest() throws IOException {}

  @AfterEach
  void closeResources() throws IOException {
    filter.releaseMessages();
    source.destroy();
    target.close();
    proxy.close();
    server.close();
  }

  @Test
  void holdsMessagesButNoHandshakeOnConnectionThatReceiverOpened() throws IOException {
    filter.holdMessages(source.pid(), /* peerPort= */ 0);

    assertEcho(FRAME);
    assertEcho(FRAME);
    assertEcho(ACKNOWLEDGEMENT);

    assertDeliveryAfterRelease();
  }

  @Test
  void holdsMessagesOnConnectionThatReceiverAccepted() throws IOException {
    filter.holdMessages(ProcessHandle.current().pid(), server.getLocalPort());

    assertEcho(ACKNOWLEDGEMENT);

    assertDeliveryAfterRelease();
  }

  @Test
  void deliversMessagesBetweenOtherReplicas() throws IOException {
    filter.holdMessages(ProcessHandle.current().pid(), /* peerPort= */ 0);

    for (int count = 0; count < 3; count++) {
      assertEcho(FRAME);
    }
  }

  private void assertEcho(byte[] expected) throws IOException {
    target.getOutputStream().write(FRAME);
    assertThat(echoes.readNBytes(expected.length)).isEqualTo(expected);
  }

  private void assertDeliveryAfterRelease() throws IOException {
    filter.releaseMessages();
    assertThat(echoes.readNBytes(FRAME.length)).isEqualTo(FRAME);
  }
}
