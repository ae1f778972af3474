package io.orgledger.internal.loop;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;

/** Operations on Netty channels that Vert.x does not offer. */
public final class Channels {
  private Channels() {}

  /**
   * Closes {@code channel} and discards its unsent bytes. Vert.x closes only after a flush, which
   * never ends if the other side does not read.
   */
  public static void abortChannel(Channel channel) {
    // The first context skips the handlers that would wait for a flush or a TLS close_notify.
    ChannelHandlerContext firstContext = channel.pipeline().firstContext();
    if (firstContext != null) {
      firstContext.close();
    }
  }

  public static void abortChannel(ChannelHandlerContext context) {
    abortChannel(context.channel());
  }
}
