package io.orgledger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.util.List;

/**
 * A decoder that can pause between requests. Pipelined requests then wait as bytes: decoded, they
 * would take over ten times the memory. Confined to its connection's event loop.
 */
final class RequestDecoder extends HttpRequestDecoder {
  private static final int MAX_REQUEST_LINE_BYTES = 8192;
  private static final int MAX_HEADER_BYTES = 16_384;

  /** The objects of one decoded header, without its text. */
  static final int HEAP_BYTES_PER_HEADER = 128;

  private static final int MIN_HEADER_BYTES = "a:\r\n".length();

  private boolean paused;
  private boolean requestEnded;
  private int partialMessageBytes;
  private int lastMessageBytes;

  RequestDecoder() {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(RequestBody.MAX_SEGMENT_BYTES));
  }

  /** Returns the answer to a request whose decoding failed with {@code cause}. */
  static Problem toProblem(Throwable cause) {
    if (cause instanceof TooLongHttpLineException) {
      return new Problem(
          414, "limit_exceeded", "the request line exceeds " + MAX_REQUEST_LINE_BYTES + " bytes");
    }
    if (cause instanceof TooLongHttpHeaderException) {
      return new Problem(
          431, "limit_exceeded", "the request headers exceed " + MAX_HEADER_BYTES + " bytes");
    }
    return new Problem(400, "invalid", "the request is not valid HTTP/1.1");
  }

  void setPaused(boolean paused) {
    this.paused = paused;
  }

  boolean isPaused() {
    return paused;
  }

  boolean hasBufferedInput() {
    return partialMessageBytes > 0 || internalBuffer().isReadable();
  }

  /** Returns whether input follows the end of the request that was decoded last. */
  boolean hasPipelinedInput() {
    return requestEnded && hasBufferedInput();
  }

  /** Returns an upper bound of the memory of the input that has not been passed on. */
  long getBufferedBytes() {
    return internalBuffer().capacity()
        + (long) partialMessageBytes * (HEAP_BYTES_PER_HEADER / MIN_HEADER_BYTES);
  }

  /** Returns the encoded length of the message that was passed on last. */
  int getLastMessageBytes() {
    return lastMessageBytes;
  }

  void decodeBufferedInput(ChannelHandlerContext context) {
    try {
      channelRead(context, Unpooled.EMPTY_BUFFER);
      channelReadComplete(context);
    } catch (Exception e) {
      context.fireExceptionCaught(e);
    }
  }

  /** RFC 9112, section 6.3. Netty would read 8 bytes after the headers of a WebSocket draft. */
  @Override
  protected boolean isContentAlwaysEmpty(HttpMessage message) {
    return !HttpUtil.isContentLengthSet(message)
        && !message.headers().contains(HttpHeaderNames.TRANSFER_ENCODING);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages)
      throws Exception {
    if (paused) {
      return;
    }
    int startIndex = input.readerIndex();
    super.decode(context, input, messages);
    partialMessageBytes += input.readerIndex() - startIndex;
    if (!messages.isEmpty()) {
      lastMessageBytes = partialMessageBytes;
      partialMessageBytes = 0;
      Object last = messages.get(messages.size() - 1);
      requestEnded =
          LastHttpContent.EMPTY_LAST_CONTENT.equals(last) || last instanceof DefaultLastHttpContent;
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event instanceof ChannelInputShutdownEvent) {
      // The superclass would discard the pipelined requests.
      context.fireUserEventTriggered(event);
    } else {
      super.userEventTriggered(context, event);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (paused) {
      // The superclass would read on until it has decoded a message.
      context.fireChannelReadComplete();
    } else {
      super.channelReadComplete(context);
    }
  }
}
