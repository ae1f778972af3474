package io.orgledger.internal.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.util.ReferenceCountUtil;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.impl.HttpClientConnection;

/**
 * Discards the 1xx responses of an HTTP/1.1 client connection. Vert.x treats all but 100 and 103 as
 * final and pools the connection, whose next request would then get the outstanding final response.
 * Also prevents reuse after a 204 with a body, which would start the next response.
 */
public final class InterimResponseFilter extends ChannelInboundHandlerAdapter {
  private boolean isInterim;
  private boolean isClosed;

  InterimResponseFilter() {}

  /** The connect handler of a Vert.x client. */
  public static void addToConnection(HttpConnection connection) {
    ChannelHandlerContext context = ((HttpClientConnection) connection).channelHandlerContext();
    context.pipeline().addBefore(context.name(), "interim", new InterimResponseFilter());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpResponse response) {
      isInterim = response.status().codeClass() == HttpStatusClass.INFORMATIONAL;
      if (hasForbiddenBody(response)) {
        response.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
      }
      // After 101 or a decoding error, Netty decodes no further response.
      if (response.status().equals(HttpResponseStatus.SWITCHING_PROTOCOLS)
          || (isInterim && response.decoderResult().isFailure())) {
        isClosed = true;
        var unused = context.close();
      }
    }
    if (isInterim || isClosed) {
      ReferenceCountUtil.release(message);
    } else {
      context.fireChannelRead(message);
    }
  }

  private static boolean hasForbiddenBody(HttpResponse response) {
    return response.status().equals(HttpResponseStatus.NO_CONTENT)
        && !response.headers().get(HttpHeaderNames.CONTENT_LENGTH, "0").equals("0");
  }
}
