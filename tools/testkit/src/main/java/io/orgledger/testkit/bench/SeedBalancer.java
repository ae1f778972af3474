package io.orgledger.testkit.bench;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A TCP load balancer on loopback in front of the current peer ports. It is the seed of Java
 * clients that outlives every replica, as a service name is in production.
 */
final class SeedBalancer implements AutoCloseable {
  private static final int ACCEPT_BACKLOG = 128;

  private final AddressSource addresses;
  private final ServerSocket server;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(new DefaultThreadFactory("seed-balancer", /* daemon= */ true));

  /** Lists the peer addresses, for each connection. */
  interface AddressSource {
    List<String> fetchAddresses() throws IOException;
  }

  SeedBalancer(AddressSource addresses) throws IOException {
    this.addresses = addresses;
    server = new ServerSocket(0, ACCEPT_BACKLOG, InetAddress.getLoopbackAddress());
    threads.execute(this::acceptConnections);
  }

  String getAddress() {
    return NetUtil.toSocketAddressString(
        server.getInetAddress().getHostAddress(), server.getLocalPort());
  }

  /** Refuses further connections. The open ones end when either side closes them. */
  @Override
  public void close() {
    try {
      server.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = server.accept();
        threads.execute(() -> forwardConnection(client));
      }
    } catch (IOException e) {
      // The balancer is closed.
    }
  }

  private void forwardConnection(Socket client) {
    try (client) {
      List<String> current = addresses.fetchAddresses();
      if (current.isEmpty()) {
        return;
      }
      URI target =
          URI.create("tcp://" + current.get(ThreadLocalRandom.current().nextInt(current.size())));
      Socket replica = new Socket(target.getHost(), target.getPort());
      threads.execute(() -> copyBytes(replica, client));
      copyBytes(client, replica);
    } catch (IOException e) {
      // No replica answers now. The client sees the close, and connects again.
    }
  }

  private static void copyBytes(Socket source, Socket target) {
    try (source;
        target) {
      target.setTcpNoDelay(true);
      source.getInputStream().transferTo(target.getOutputStream());
    } catch (IOException e) {
      // One side has closed, and now both have.
    }
  }
}
