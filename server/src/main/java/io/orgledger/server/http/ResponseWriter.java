package io.orgledger.server.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.concurrent.EventExecutor;
import io.orgledger.server.http.HttpMemory.BufferReservation;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Sends the answers of one connection, and holds the memory of what the socket has not accepted.
 * Netty copies each write to direct memory, so it gets one segment at a time. Confined to the
 * connection's event loop.
 */
final class ResponseWriter {
  private static final List<byte[]> NO_CONTENT = List.of(new byte[0]);

  /** The connection's side of an answer. */
  interface Listener {
    /** Returns whether the connection accepts another request after this answer. */
    boolean mayKeepAlive();

    void onAnswerStarted(HttpRequest request, int status);

    void onBytesSent(int byteCount);

    void onAnswerSent(boolean keepsAlive);
  }

  private final ChannelHandlerContext context;
  private final BufferReservation reservation;
  private final Listener listener;
  private final Queue<byte[]> segments = new ArrayDeque<>(1);
  private @Nullable DefaultHttpResponse unsentHead;
  private long unsentBytes;
  private boolean writing;
  private boolean ended;
  private boolean keepsAlive;
  private boolean omitsContent;
  private boolean inputEnded;
  private int closeListenerCount;

  ResponseWriter(ChannelHandlerContext context, BufferReservation reservation, Listener listener) {
    this.context = context;
    this.reservation = reservation;
    this.listener = listener;
  }

  /** Runs {@code action} when the connection closes. Returns the task that removes it. */
  Runnable addCloseListener(Runnable action) {
    ChannelFutureListener listener = future -> action.run();
    ChannelFuture closeFuture = context.channel().closeFuture().addListener(listener);
    closeListenerCount++;
    closeIfAbandoned();
    return () -> {
      closeListenerCount--;
      Object unused = closeFuture.removeListener(listener);
    };
  }

  /** The client has disconnected or half-closed, and only a write could show which. */
  void reportEndOfInput() {
    inputEnded = true;
    closeIfAbandoned();
  }

  /** A close listener cancels a long read, whose memory a disconnected client must not keep. */
  private void closeIfAbandoned() {
    if (inputEnded && closeListenerCount > 0) {
      closeConnection();
    }
  }

  EventExecutor getEventLoop() {
    return context.executor();
  }

  boolean isWriting() {
    return writing;
  }

  long getUnsentBytes() {
    return unsentBytes;
  }

  /** Starts the answer to {@code request}. Without a {@code Content-Length}, it is streamed. */
  void beginAnswer(HttpRequest request, int status, HttpHeaders headers) {
    listener.onAnswerStarted(request, status);
    boolean isVersion10 = !request.protocolVersion().isKeepAliveDefault();
    boolean isStreamed = !headers.contains(HttpHeaderNames.CONTENT_LENGTH);
    keepsAlive =
        HttpUtil.isKeepAlive(request) && !(isStreamed && isVersion10) && listener.mayKeepAlive();
    if (!keepsAlive) {
      headers.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    } else if (isVersion10) {
      headers.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
    }
    if (isStreamed && !isVersion10) {
      headers.set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
    }
    omitsContent = request.method().equals(HttpMethod.HEAD);
    unsentHead =
        new DefaultHttpResponse(
            isVersion10 ? HttpVersion.HTTP_1_0 : HttpVersion.HTTP_1_1,
            status == 200 ? HttpResponseStatus.OK : HttpResponseStatus.valueOf(status),
            headers);
  }

  /**
   * Sends {@code content}, which has at least one segment.
   *
   * @param isReserved whether the caller holds the content's memory, and releases it afterwards.
   *     Otherwise the connection is closed if neither the socket nor the budget accepts the content
   */
  void sendContent(List<byte[]> content, boolean isLast, boolean isReserved) {
    if (!context.channel().isActive()) {
      return;
    }
    for (byte[] segment : omitsContent ? NO_CONTENT : content) {
      segments.add(segment);
      unsentBytes += segment.length;
    }
    ended = isLast;
    if (!writing) {
      writeSegment();
    }
    if (isReserved) {
      reservation.resize(unsentBytes);
    } else if (!reservation.tryResize(unsentBytes)) {
      closeConnection();
    }
  }

  void closeConnection() {
    Object unused = context.close();
  }

  private void writeSegment() {
    writing = true;
    byte[] segment = segments.remove();
    int byteCount = segment.length;
    ChannelFuture write = context.writeAndFlush(toMessage(segment, ended && segments.isEmpty()));
    if (write.isDone()) {
      completeWrite(write, byteCount);
    } else {
      Object unused = write.addListener(result -> completeWrite(write, byteCount));
    }
  }

  private Object toMessage(byte[] segment, boolean isLast) {
    var content = Unpooled.wrappedBuffer(segment);
    DefaultHttpResponse head = unsentHead;
    unsentHead = null;
    if (head != null && isLast) {
      return new DefaultFullHttpResponse(
          head.protocolVersion(),
          head.status(),
          content,
          head.headers(),
          EmptyHttpHeaders.INSTANCE);
    }
    if (head != null) {
      Object unused = context.write(head);
    }
    return isLast ? new DefaultLastHttpContent(content) : new DefaultHttpContent(content);
  }

  private void completeWrite(ChannelFuture write, int byteCount) {
    if (!write.isSuccess()) {
      segments.clear();
      unsentBytes = 0;
      writing = false;
      reservation.release();
      closeConnection();
      return;
    }
    unsentBytes -= byteCount;
    reservation.tryResize(Math.min(unsentBytes, reservation.getByteCount()));
    listener.onBytesSent(byteCount);
    if (!segments.isEmpty()) {
      // Unlike execute, this lets the event loop serve its other connections first.
      Object unused = context.executor().schedule(this::writeSegment, 0, NANOSECONDS);
      return;
    }
    writing = false;
    if (ended) {
      listener.onAnswerSent(keepsAlive);
    }
  }
}
