package io.orgledger.harness;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Forwards a loopback port. A blocked connection carries nothing in either direction, not even its
 * close, and delivers what was sent meanwhile once it is unblocked, as TCP does after a partition.
 */
public final class TcpProxy implements AutoCloseable {
  private static final ChannelFutureListener CLOSE_ON_FAILURE =
      ChannelFutureListener.CLOSE_ON_FAILURE;

  private final InetSocketAddress target;
  private final boolean isToPeer;
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private final Channel listener;

  /** {@code onAccept} receives each new connection, which stays blocked until it is unblocked. */
  TcpProxy(
      EventLoopGroup eventLoops,
      int port,
      int targetPort,
      boolean isToPeer,
      Consumer<Connection> onAccept)
      throws IOException {
    this.isToPeer = isToPeer;
    target = new InetSocketAddress(InetAddress.getLoopbackAddress(), targetPort);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel inbound) {
                    var connection = new Connection(inbound);
                    connections.add(connection);
                    inbound.closeFuture().addListener(unused -> connections.remove(connection));
                    onAccept.accept(connection);
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), port)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on port " + port + ": " + binding.cause(), binding.cause());
    }
    listener = binding.channel();
  }

  Set<Connection> getConnections() {
    return connections;
  }

  /** Refuses further connections. The open ones end when either side closes them. */
  @Override
  public void close() {
    listener.close().syncUninterruptibly();
    // The JDK releases the port in the selector's next poll, and a restart binds it at once.
    listener.eventLoop().schedule(() -> {}, 1, TimeUnit.MILLISECONDS).syncUninterruptibly();
  }

  /** An accepted connection and its counterpart to the target, confined to one event loop. */
  final class Connection {
    final int sourcePort;
    final int proxyPort;
    private final Channel inbound;
    private boolean isDialed;
    private @Nullable Channel outbound;
    private boolean isBlocked = true;
    private final FrameFormat format = new FrameFormat();
    private final MessageFilter replyFilter;
    private @Nullable MessageFilter requestFilter;
    private boolean areRequestsHeld;
    private long delayNanos;

    private Connection(Channel inbound) {
      this.inbound = inbound;
      replyFilter = new MessageFilter(inbound, format, /* isFromInitiator= */ false);
      sourcePort = ((InetSocketAddress) inbound.remoteAddress()).getPort();
      proxyPort = ((InetSocketAddress) inbound.localAddress()).getPort();
    }

    /** Delays the data of each direction. Call it only from {@code onAccept}. */
    void setDelay(Duration delay) {
      delayNanos = delay.toNanos();
    }

    /** Callable from any thread. */
    Future<?> setBlocked(boolean blocked) {
      return inbound
          .eventLoop()
          .submit(
              () -> {
                isBlocked = blocked;
                if (!blocked && !isDialed) {
                  connectToTarget();
                }
                updateReading();
              });
    }

    /** Holds the messages of a target that is a peer port. Callable from any thread. */
    Future<?> setReplyBlocked(boolean blocked) {
      return inbound.eventLoop().submit(() -> replyFilter.setHolding(blocked));
    }

    /** Holds the messages to a target that is a peer port. Callable from any thread. */
    Future<?> setRequestBlocked(boolean blocked) {
      return inbound
          .eventLoop()
          .submit(
              () -> {
                areRequestsHeld = blocked;
                if (requestFilter != null) {
                  requestFilter.setHolding(blocked);
                }
              });
    }

    private void connectToTarget() {
      isDialed = true;
      ChannelFuture attempt =
          new Bootstrap()
              .group(inbound.eventLoop())
              .channel(NioSocketChannel.class)
              .option(ChannelOption.AUTO_READ, false)
              .handler(new Relay(inbound))
              .connect(target);
      attempt.addListener(
          unused -> {
            if (attempt.isSuccess()) {
              outbound = attempt.channel();
              if (isToPeer) {
                outbound.pipeline().addFirst(replyFilter);
                requestFilter = new MessageFilter(outbound, format, /* isFromInitiator= */ true);
                requestFilter.setHolding(areRequestsHeld);
                inbound.pipeline().addFirst(requestFilter);
              }
              inbound.pipeline().addLast(new Relay(attempt.channel()));
              updateReading();
            } else {
              inbound.close();
            }
          });
    }

    private void updateReading() {
      if (outbound != null) {
        inbound.config().setAutoRead(!isBlocked && outbound.isWritable());
        outbound.config().setAutoRead(!isBlocked && inbound.isWritable());
      }
    }

    private final class Relay extends ChannelInboundHandlerAdapter {
      private final Channel destination;

      Relay(Channel destination) {
        this.destination = destination;
      }

      @Override
      public void channelRead(ChannelHandlerContext context, Object data) {
        writeAfterDelay(data, CLOSE_ON_FAILURE);
      }

      @Override
      public void channelWritabilityChanged(ChannelHandlerContext context) {
        updateReading();
      }

      @Override
      public void channelInactive(ChannelHandlerContext context) {
        writeAfterDelay(Unpooled.EMPTY_BUFFER, ChannelFutureListener.CLOSE);
      }

      private void writeAfterDelay(Object data, ChannelFutureListener listener) {
        Runnable write = () -> destination.writeAndFlush(data).addListener(listener);
        if (delayNanos == 0) {
          write.run();
        } else {
          destination.eventLoop().schedule(write, delayNanos, TimeUnit.NANOSECONDS);
        }
      }

      @Override
      public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
      }
    }
  }
}
