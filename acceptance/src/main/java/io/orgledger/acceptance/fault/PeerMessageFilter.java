package io.orgledger.acceptance.fault;

import io.orgledger.acceptance.workload.Tasks;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Holds all peer messages to one replica, while its own still arrive. Peers also send over the
 * connections that the replica opened, so every peer proxy shares this filter.
 */
final class PeerMessageFilter implements TcpProxy.OutputFilter {
  /** The challenge and the result, without which the replica could not open a connection. */
  private static final int ACCEPTOR_HANDSHAKE_FRAME_COUNT = 2;

  private record Receiver(long pid, int peerPort) {}

  private volatile @Nullable Receiver heldReceiver;

  /** Holds the messages to the process {@code pid}, which listens on {@code peerPort}. */
  void holdMessages(long pid, int peerPort) {
    heldReceiver = new Receiver(pid, peerPort);
  }

  void releaseMessages() {
    heldReceiver = null;
  }

  @Override
  public OutputStream openTargetOutput(Socket target) throws IOException {
    return new MessageHoldingStream(
        target.getOutputStream(),
        /* exemptFrameCount= */ 0,
        () -> {
          Receiver receiver = heldReceiver;
          return receiver != null && receiver.peerPort() == target.getPort();
        });
  }

  @Override
  public OutputStream openSourceOutput(Socket source) throws IOException {
    // The lookup can take most of a second, so it must not delay the handshake.
    AtomicLong sourcePid = new AtomicLong();
    CompletableFuture<Void> lookup =
        Tasks.startTask(() -> SocketOwner.findPid(source).ifPresent(sourcePid::set));
    return new MessageHoldingStream(
        source.getOutputStream(),
        ACCEPTOR_HANDSHAKE_FRAME_COUNT,
        () -> {
          Receiver receiver = heldReceiver;
          if (receiver == null) {
            return false;
          }
          lookup.join();
          // An unknown source may be the receiver.
          return sourcePid.get() == 0 || sourcePid.get() == receiver.pid();
        });
  }
}
