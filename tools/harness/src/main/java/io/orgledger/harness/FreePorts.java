package io.orgledger.harness;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds loopback ports for child processes. Such a port is unbound while its process starts or
 * restarts, so each JVM reserves blocks of ports: it binds the first port of a block until it
 * exits.
 */
public final class FreePorts {
  // Below the ephemeral range, so that no outgoing connection takes a port either.
  private static final int FIRST_PORT = 10_000;
  private static final int BLOCK_COUNT = 440;
  static final int BLOCK_SIZE = 50;

  private static final FreePorts INSTANCE =
      new FreePorts(ThreadLocalRandom.current().nextInt(BLOCK_COUNT));

  /** A socket without a reference would be closed. */
  private final List<ServerSocket> reservations = new ArrayList<>();

  private int blockIndex;
  private int nextPort;
  private int endPort;

  FreePorts(int blockIndex) {
    this.blockIndex = blockIndex;
  }

  public static int findPort() throws IOException {
    return INSTANCE.allocatePort();
  }

  synchronized int allocatePort() throws IOException {
    while (true) {
      if (nextPort == endPort) {
        reserveBlock();
      }
      try (ServerSocket socket = bindPort(nextPort++)) {
        return socket.getLocalPort();
      } catch (BindException e) {
        // Another program uses this port.
      }
    }
  }

  private void reserveBlock() throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      blockIndex = (blockIndex + 1) % BLOCK_COUNT;
      int firstPort = FIRST_PORT + blockIndex * BLOCK_SIZE;
      try {
        reservations.add(bindPort(firstPort));
        nextPort = firstPort + 1;
        endPort = firstPort + BLOCK_SIZE;
        return;
      } catch (BindException e) {
        if (attemptCount == BLOCK_COUNT) {
          throw e;
        }
      }
    }
  }

  private static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
