package io.orgledger.internal.tcp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.loop.Channels;
import io.orgledger.internal.loop.WarningLog;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of a port's connections. At the limit it closes the oldest that has shown no
 * credential, so that idle or stalled ones cannot lock out a new caller. Thread-safe.
 */
public final class ConnectionLimiter {
  /** A TLS engine copies each fragment of a handshake message. */
  private static final int TLS_INPUT_FACTOR = 2;

  /** The JDK's limit of 32 KiB for a handshake message, and one record with its copy. */
  private static final int MAX_TLS_INPUT_BYTES = 64 << 10;

  private final MemoryBudget.Account account;
  private final long limitBytes;
  private final Set<Permit> unauthenticatedPermits = new LinkedHashSet<>();
  private final WarningLog warningLog = new WarningLog(ConnectionLimiter.class);

  public ConnectionLimiter(MemoryBudget.Account account, long limitBytes) {
    this.account = account;
    this.limitBytes = limitBytes;
  }

  /**
   * Counts {@code heapBytes} for {@code channel} until it closes, which is at once if authenticated
   * connections use the whole limit. Runs on the channel's event loop, after its TLS handler is
   * added.
   */
  public Permit addConnection(Channel channel, int heapBytes) {
    Permit permit = new Permit(channel);
    if (channel.pipeline().get(SslHandler.class) != null) {
      permit.countTlsInput();
    }
    synchronized (this) {
      unauthenticatedPermits.add(permit);
      permit.reservation.resize(heapBytes);
    }
    channel.closeFuture().addListener(closed -> permit.release());
    closeExcessConnections();
    return permit;
  }

  private void closeExcessConnections() {
    for (Permit permit; (permit = releaseExcessPermit()) != null; ) {
      Channels.abortChannel(permit.channel);
    }
  }

  private synchronized @Nullable Permit releaseExcessPermit() {
    if (account.getHeldBytes() <= limitBytes || unauthenticatedPermits.isEmpty()) {
      return null;
    }
    warningLog.logWarning(
        "closed an unauthenticated connection, because {} have reached their limit of {} bytes; use fewer or raise -Xmx",
        account.getName(),
        limitBytes);
    Permit oldest = unauthenticatedPermits.iterator().next();
    oldest.release();
    return oldest;
  }

  /** The memory of one connection. Until authentication it includes the TLS input. */
  public final class Permit extends ChannelInboundHandlerAdapter {
    private final Channel channel;
    private final MemoryBudget.Reservation reservation = account.createReservation();

    // Event loop of the channel.
    private boolean authenticated;
    private int tlsInputBytes;

    private Permit(Channel channel) {
      this.channel = channel;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      int byteCount = ((ByteBuf) message).readableBytes();
      context.fireChannelRead(message);
      if (!authenticated && tlsInputBytes < MAX_TLS_INPUT_BYTES) {
        setTlsInputBytes(
            Math.min(MAX_TLS_INPUT_BYTES, tlsInputBytes + TLS_INPUT_FACTOR * byteCount));
        closeExcessConnections();
      }
    }

    /** Counts the input from now on, also if TLS starts later. Event loop of the channel. */
    void countTlsInput() {
      if (channel.pipeline().context(this) == null) {
        channel.pipeline().addFirst(this);
      }
    }

    /** Exempts the connection from being closed for a newer one. Event loop of the channel. */
    public void markAuthenticated() {
      authenticated = true;
      synchronized (ConnectionLimiter.this) {
        setTlsInputBytes(0);
        unauthenticatedPermits.remove(this);
      }
    }

    public boolean isAuthenticated() {
      return authenticated;
    }

    /** Counts {@code byteCount} more, unless they are unavailable or the permit is released. */
    public boolean tryAddBytes(int byteCount) {
      boolean added;
      synchronized (ConnectionLimiter.this) {
        added =
            reservation.getByteCount() > 0
                && reservation.tryResize(reservation.getByteCount() + byteCount);
      }
      closeExcessConnections();
      return added;
    }

    void release() {
      synchronized (ConnectionLimiter.this) {
        unauthenticatedPermits.remove(this);
        reservation.release();
      }
    }

    private void setTlsInputBytes(int byteCount) {
      synchronized (ConnectionLimiter.this) {
        if (unauthenticatedPermits.contains(this)) {
          reservation.resize(reservation.getByteCount() + byteCount - tlsInputBytes);
          tlsInputBytes = byteCount;
        }
      }
    }
  }
}
