package io.orgledger.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import io.vertx.core.net.impl.VertxHandler;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The open connections of all event loops, which it closes without failing a request. Thread-safe.
 *
 * <p>A client cannot tell whether a request on a reset connection was applied, and proxies do not
 * resend such a POST. So a connection ends with an answer that says so, and a new one is either
 * refused or served (journal/graceful-stop.md).
 */
public final class ConnectionTracker {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionTracker.class);

  /** The time for TCP handshakes that have begun to complete and be accepted. */
  private static final long ACCEPT_MILLIS = 100;

  /** The time in which an idle connection can still send its last request. */
  private static final long LINGER_NANOS = MILLISECONDS.toNanos(1000);

  private static final ChannelOption<Integer> SO_BINDTOIFINDEX =
      new IntegerUnixChannelOption("SO_BINDTOIFINDEX", /* level= */ 1, /* optname= */ 62);

  private final ChannelGroup channels = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
  private final BooleanSupplier isReady;
  private volatile @Nullable Channel listener;
  private volatile boolean draining;

  /** While {@code isReady} is false, every answer closes its connection. */
  public ConnectionTracker(BooleanSupplier isReady) {
    this.isReady = isReady;
  }

  /** Tracks a new connection until it closes. Call it on the connection's event loop. */
  public void addConnection(HttpConnection connection) {
    Channel channel = ((ConnectionBase) connection).channel();
    ChannelPipeline pipeline = channel.pipeline();
    pipeline.addBefore(
        pipeline.context(VertxHandler.class).name(),
        null,
        new KeepAliveHandler(() -> !draining && isReady.getAsBoolean()));
    channels.add(channel);
    listener = channel.parent();
  }

  /** Refuses new connections, and blocks until the others are closed or {@code timeout} is over. */
  public void drainConnections(Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    if (!draining) {
      draining = true;
      closeListener(Math.min(ACCEPT_MILLIS, timeout.toMillis() / 2));
      waitUntilClosed(Math.min(LINGER_NANOS, (deadlineNanos - System.nanoTime()) / 2));
    }
    for (Channel channel : channels) {
      channel.pipeline().fireUserEventTriggered(KeepAliveHandler.Event.CLOSE_WHEN_IDLE);
    }
    waitUntilClosed(deadlineNanos - System.nanoTime());
  }

  /**
   * Closing a listening socket resets the connections in its accept queue. Bound to an interface
   * that does not exist, a Linux socket refuses new connections but keeps that queue.
   */
  private void closeListener(long delayMillis) {
    Channel channel = listener;
    if (channel == null) {
      return;
    }
    try {
      channel.config().setOption(SO_BINDTOIFINDEX, Integer.MAX_VALUE);
    } catch (ChannelException e) {
      LOG.debug("cannot refuse HTTP connections before closing the port: {}", e.toString());
    }
    channel.eventLoop().schedule(() -> channel.close(), delayMillis, MILLISECONDS);
    channel.closeFuture().awaitUninterruptibly();
  }

  private void waitUntilClosed(long timeoutNanos) {
    channels.newCloseFuture().awaitUninterruptibly(Math.max(0, timeoutNanos / 1_000_000));
  }
}
