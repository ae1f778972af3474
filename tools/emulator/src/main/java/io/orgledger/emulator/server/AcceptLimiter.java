package io.orgledger.emulator.server;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;

/**
 * Leaves new connections in the kernel's backlog before the process runs out of file descriptors.
 * The storage would otherwise fail to create its next segment, and refuse writes until a restart.
 * Confined to the listening channel's thread.
 */
final class AcceptLimiter extends ChannelInboundHandlerAdapter {
  /** The share of the free descriptors that connections may take. Each segment needs one too. */
  private static final double CONNECTION_SHARE = 0.875;

  private final long maxConnectionCount = (long) (countFreeDescriptors() * CONNECTION_SHARE);
  private int connectionCount;

  private static long countFreeDescriptors() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? system.getMaxFileDescriptorCount() - system.getOpenFileDescriptorCount()
        : Integer.MAX_VALUE;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    addConnections(context, 1);
    Channel connection = (Channel) message;
    context.fireChannelRead(connection);
    connection
        .closeFuture()
        .addListener(closed -> context.executor().execute(() -> addConnections(context, -1)));
  }

  private void addConnections(ChannelHandlerContext context, int count) {
    connectionCount += count;
    context.channel().config().setAutoRead(connectionCount < maxConnectionCount);
  }
}
