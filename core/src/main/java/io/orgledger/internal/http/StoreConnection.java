package io.orgledger.internal.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.orgledger.internal.loop.Channels;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/1.1 connection, which has at most one request outstanding. Anything that arrives without
 * one closes it, so that no request gets the response to another. Store thread only.
 */
final class StoreConnection extends ChannelInboundHandlerAdapter {
  /** Shorter than S3's idle timeout of 5 s, so that a request does not race the close. */
  private static final long MAX_IDLE_NANOS = SECONDS.toNanos(4);

  private static final Pattern IDLE_TIMEOUT = Pattern.compile("timeout=(\\d{1,9})");

  /** Gets the response to one request. No call follows {@link #onEnd} or {@link #onFailure}. */
  interface Receiver {
    void onResponse(HttpResponse response);

    /** {@code content} is released afterwards. */
    void onContent(ByteBuf content);

    void onEnd();

    void onFailure(Throwable error);
  }

  private final Channel channel;
  private final Consumer<StoreConnection> onIdle;
  private @Nullable Receiver receiver;

  /** Null until the outstanding request's last bytes are passed to the channel. */
  private @Nullable ChannelFuture lastWrite;

  private boolean isReusable = true;
  private boolean hasEndedResponse;
  private long idleTimeoutNanos = MAX_IDLE_NANOS;
  private long expiryNanos;

  /** {@code onIdle} runs after each response that leaves the connection usable. */
  StoreConnection(Channel channel, Consumer<StoreConnection> onIdle) {
    this.channel = channel;
    this.onIdle = onIdle;
  }

  Channel getChannel() {
    return channel;
  }

  /** Returns whether this idle connection may still get a request. */
  boolean isUsable(long nowNanos) {
    return isReusable && channel.isActive() && nowNanos - expiryNanos < 0;
  }

  /** Starts a request, which {@link #endRequest} then sends. */
  void writeHead(String head, Receiver newReceiver) {
    receiver = newReceiver;
    lastWrite = null;
    ByteBuf buffer = channel.alloc().ioBuffer(head.length());
    buffer.writeBytes(head.getBytes(ISO_8859_1));
    var unused = channel.write(buffer, channel.voidPromise());
  }

  /** Adds to the body. A failure also reaches the receiver. */
  ChannelFuture writeContent(ByteBuffer... content) {
    return channel.write(Unpooled.wrappedBuffer(content));
  }

  /** Sends the request, whose body ends with {@code content}. */
  void endRequest(ByteBuffer... content) {
    lastWrite =
        writeContent(content)
            .addListener(
                written -> {
                  if (!written.isSuccess()) {
                    failConnection(written.cause());
                  }
                });
    channel.flush();
  }

  /** Returns whether the kernel has accepted all bytes of the outstanding request. */
  boolean hasSentRequest() {
    return lastWrite != null && lastWrite.isSuccess();
  }

  /** Closes the connection after the outstanding response, and not before. */
  void preventReuse() {
    isReusable = false;
  }

  /** Closes the connection at once, and discards its unsent bytes. */
  void abort() {
    isReusable = false;
    Channels.abortChannel(channel);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    expiryNanos = System.nanoTime() + idleTimeoutNanos;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      if (receiver == null || !(message instanceof HttpObject part)) {
        failConnection(new IOException("the store has sent bytes that belong to no response"));
      } else if (part.decoderResult().isFailure()) {
        failConnection(part.decoderResult().cause());
      } else {
        receivePart(receiver, part);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private void receivePart(Receiver current, HttpObject part) {
    if (part instanceof HttpResponse response) {
      isReusable &= HttpUtil.isKeepAlive(response);
      updateIdleTimeout(response.headers().get("Keep-Alive"));
      current.onResponse(response);
    }
    if (part instanceof HttpContent content) {
      current.onContent(content.content());
    }
    if (part instanceof LastHttpContent) {
      receiver = null;
      hasEndedResponse = true;
      current.onEnd();
    }
  }

  private void updateIdleTimeout(@Nullable String keepAliveHeader) {
    Matcher timeout = keepAliveHeader == null ? null : IDLE_TIMEOUT.matcher(keepAliveHeader);
    if (timeout != null && timeout.find()) {
      idleTimeoutNanos =
          Math.min(MAX_IDLE_NANOS, SECONDS.toNanos(Long.parseLong(timeout.group(1))));
    }
  }

  /** The connection is reused only now, once all bytes that came with the response are decoded. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (!hasEndedResponse) {
      return;
    }
    hasEndedResponse = false;
    expiryNanos = System.nanoTime() + idleTimeoutNanos;
    if (!hasSentRequest()) {
      abort();
    } else if (isReusable && channel.isActive()) {
      onIdle.accept(this);
    } else {
      var unused = channel.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (receiver != null) {
      failConnection(new IOException("Connection was closed"));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    failConnection(error);
  }

  private void failConnection(Throwable error) {
    Receiver current = receiver;
    receiver = null;
    abort();
    if (current != null) {
      current.onFailure(error);
    }
  }
}
