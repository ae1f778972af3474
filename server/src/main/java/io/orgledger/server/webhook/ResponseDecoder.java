package io.orgledger.server.webhook;

import io.netty.channel.CombinedChannelDuplexHandler;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestEncoder;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.impl.HttpClientConnection;

/**
 * Prevents the reuse of a connection after a chunked 204 or 304, whose chunks would start the next
 * response. Netty removes {@code Transfer-Encoding} from those before any later handler sees them.
 */
final class ResponseDecoder extends HttpResponseDecoder {
  /** Of the status line, and of all headers together. */
  private static final int MAX_HEADER_BYTES = 256 << 10;

  private ResponseDecoder() {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_HEADER_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES));
  }

  /** Replaces the codec of a new {@code connection}, which must send no HEAD or CONNECT request. */
  static void replaceCodec(HttpConnection connection) {
    ((HttpClientConnection) connection)
        .channelHandlerContext()
        .pipeline()
        .replace(
            HttpClientCodec.class,
            "codec",
            new CombinedChannelDuplexHandler<>(new ResponseDecoder(), new HttpRequestEncoder()));
  }

  @Override
  protected boolean isContentAlwaysEmpty(HttpMessage message) {
    boolean isEmpty = super.isContentAlwaysEmpty(message);
    if (isEmpty && message.headers().contains(HttpHeaderNames.TRANSFER_ENCODING)) {
      message.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    }
    return isEmpty;
  }
}
