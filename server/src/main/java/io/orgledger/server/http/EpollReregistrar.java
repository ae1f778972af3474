package io.orgledger.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;

/**
 * Registers a half-closed channel again before each read and flush. Netty 4.2.21 removes such a
 * socket from epoll once it stops reading, and then fails with ENOENT if it must wait for it.
 */
final class EpollReregistrar extends ChannelOutboundHandlerAdapter {
  private static final int TCP_ESTABLISHED = 1;

  private final EpollSocketChannel channel;
  private boolean isRegistering;
  private boolean isReadPending;

  private EpollReregistrar(EpollSocketChannel channel) {
    this.channel = channel;
  }

  /** Call it when {@code channel} stops reading. Idempotent. */
  static void addToChannel(Channel channel) {
    if (channel instanceof EpollSocketChannel epollChannel
        && channel.pipeline().get(EpollReregistrar.class) == null) {
      channel.pipeline().addFirst(new EpollReregistrar(epollChannel));
    }
  }

  @Override
  public void read(ChannelHandlerContext context) {
    if (!isHalfClosed()) {
      context.read();
    } else if (!channel.isInputShutdown()) {
      isReadPending = true;
      registerAgain(context);
    }
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (isHalfClosed()) {
      registerAgain(context);
    } else {
      context.flush();
    }
  }

  /** Asks the kernel, since Netty reports a FIN only after all earlier input is read. */
  private boolean isHalfClosed() {
    return channel.isActive() && channel.tcpInfo().state() != TCP_ESTABLISHED;
  }

  private void registerAgain(ChannelHandlerContext context) {
    if (isRegistering) {
      return;
    }
    isRegistering = true;
    context
        .deregister()
        .addListener(
            deregistered -> {
              if (channel.isActive()) {
                channel.eventLoop().register(channel).addListener(registered -> resumeIo(context));
              }
            });
  }

  /** Runs before the next poll, which would remove the socket again. */
  private void resumeIo(ChannelHandlerContext context) {
    isRegistering = false;
    if (isReadPending) {
      isReadPending = false;
      context.read();
    }
    // Also after a read, since a new registration does not wait for a blocked write.
    context.flush();
  }
}
