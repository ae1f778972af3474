package io.orgledger.harness;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/** Finds loopback ports for child processes. */
public final class FreePorts {
  // Below the ephemeral range, so that no outgoing connection takes a port while its process
  // starts or restarts.
  private static final int FIRST_PORT = 10_000;
  private static final int PORT_COUNT = 22_000;

  private static int nextOffset = ThreadLocalRandom.current().nextInt(PORT_COUNT);

  private FreePorts() {}

  public static synchronized int findPort() throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      nextOffset = (nextOffset + 1) % PORT_COUNT;
      try (var socket =
          new ServerSocket(FIRST_PORT + nextOffset, 1, InetAddress.getLoopbackAddress())) {
        return socket.getLocalPort();
      } catch (BindException e) {
        if (attemptCount == PORT_COUNT) {
          throw e;
        }
      }
    }
  }
}
