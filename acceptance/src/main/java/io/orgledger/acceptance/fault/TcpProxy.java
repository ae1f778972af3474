package io.orgledger.acceptance.fault;

import io.orgledger.acceptance.workload.Tasks;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/**
 * A loopback link that can be cut. A cut is silent, and the bytes that were sent during it arrive
 * afterwards, also if their sender has given up or died. That is how a stale put lands late.
 */
final class TcpProxy implements AutoCloseable {
  private static final int BACKLOG = 1024;
  private static final int BUFFER_BYTES = 16 << 10;

  private final ServerSocket listener;
  private final int targetPort;
  private final OutputFilter filter;
  private boolean isCut;

  /** Supplies the streams that write to the two ends of a connection. */
  interface OutputFilter {
    OutputFilter NONE = new OutputFilter() {};

    default OutputStream openTargetOutput(Socket target) throws IOException {
      return target.getOutputStream();
    }

    default OutputStream openSourceOutput(Socket source) throws IOException {
      return source.getOutputStream();
    }
  }

  TcpProxy(int targetPort, OutputFilter filter) throws IOException {
    this.filter = filter;
    this.targetPort = targetPort;
    listener = new ServerSocket(0, BACKLOG, InetAddress.getLoopbackAddress());
    Tasks.startTask(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  int getTargetPort() {
    return targetPort;
  }

  synchronized void setCut(boolean newIsCut) {
    isCut = newIsCut;
    notifyAll();
  }

  private synchronized void waitWhileCut() throws InterruptedException {
    while (isCut) {
      wait();
    }
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket source = listener.accept();
        Tasks.startTask(() -> relayConnection(source));
      }
    } catch (IOException e) {
      // close() has closed the listener.
    }
  }

  private void relayConnection(Socket source) {
    try (source;
        Socket target = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
      source.setTcpNoDelay(true);
      target.setTcpNoDelay(true);
      OutputStream sourceOutput = filter.openSourceOutput(source);
      var responses = Tasks.startTask(() -> copyBytes(target, sourceOutput));
      copyBytes(source, filter.openTargetOutput(target));
      responses.join();
    } catch (IOException e) {
      // The target is down, which the source learns from its closed connection.
    }
  }

  private void copyBytes(Socket source, OutputStream output) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try (output) {
      InputStream input = source.getInputStream();
      while (true) {
        int byteCount = input.read(buffer);
        waitWhileCut();
        if (byteCount < 0) {
          return;
        }
        output.write(buffer, 0, byteCount);
      }
    } catch (IOException e) {
      // One side has closed the connection, and closing the stream closes the other.
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    setCut(false);
  }
}
