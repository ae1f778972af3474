package io.orgledger.server.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.orgledger.internal.tcp.ConnectionLimiter.Permit;
import io.orgledger.server.http.HttpMemory.BufferReservation;
import java.io.IOException;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one connection, one at a time: the next is decoded when the socket has
 * accepted the previous answer. Unless the client is too slow, it closes only between requests,
 * since unread input would reset the connection before the client has read its answer. Confined to
 * the connection's event loop.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter implements ResponseWriter.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** The objects of a request and its answer, without headers and body. */
  private static final int REQUEST_OVERHEAD_BYTES = 512;

  private final RequestDecoder decoder;
  private final RequestDispatcher dispatcher;
  private final AdmissionQueue queue;
  private final AnswerPacer pacer;
  private final AnswerPacer discardPacer;
  private final BooleanSupplier acceptsRequests;
  private final Permit connectionMemory;
  private final HalfClosedConnections halfClosed;
  private final Runnable closeAction = this::close;
  private final BufferReservation inputMemory;
  private final TransferDeadline deadline = new TransferDeadline();
  private @Nullable ChannelHandlerContext context;
  private @Nullable ResponseWriter writer;

  /** The exchange whose body has not ended. It may have been refused and answered already. */
  private @Nullable Exchange receivingExchange;

  private boolean answering;
  private boolean closing;
  private boolean unreadable;
  private boolean inputEnded;
  private boolean discardPaused;
  private int maxHeadBytes;
  private long idleMillis;

  HttpConnection(
      RequestDecoder decoder,
      RequestDispatcher dispatcher,
      AdmissionQueue queue,
      AnswerPacer pacer,
      AnswerPacer discardPacer,
      BooleanSupplier acceptsRequests,
      Permit connectionMemory,
      HalfClosedConnections halfClosed) {
    this.halfClosed = halfClosed;
    this.decoder = decoder;
    this.dispatcher = dispatcher;
    this.queue = queue;
    this.pacer = pacer;
    this.discardPacer = discardPacer;
    this.acceptsRequests = acceptsRequests;
    this.connectionMemory = connectionMemory;
    inputMemory = dispatcher.getMemory().createBufferReservation();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext addedContext) {
    context = addedContext;
    writer =
        new ResponseWriter(addedContext, dispatcher.getMemory().createBufferReservation(), this);
  }

  // Tests classes, not interfaces: Java 17 caches one interface per class, and threads that test
  // for several contend for that cache line.
  @Override
  public void channelRead(ChannelHandlerContext unusedContext, Object message) {
    if (message instanceof DefaultHttpRequest request) {
      beginRequest(request);
    } else if (message instanceof DefaultHttpContent content) {
      try {
        receiveContent(content, content instanceof DefaultLastHttpContent);
      } finally {
        content.release();
      }
    } else {
      receiveContent(LastHttpContent.EMPTY_LAST_CONTENT, /* isLast= */ true);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext readContext) {
    updateAutoRead();
    if (readContext.channel().isActive() && !inputMemory.tryResize(decoder.getBufferedBytes())) {
      close();
    }
  }

  private void updateAutoRead() {
    boolean isBlocked = discardPaused || (decoder.isPaused() && decoder.hasBufferedInput());
    ChannelConfig config = getContext().channel().config();
    if (config.isAutoRead() == isBlocked) {
      EpollReregistrar.addToChannel(getContext().channel());
      config.setAutoRead(!isBlocked);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext eventContext, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      checkEndOfInput();
    }
    eventContext.fireUserEventTriggered(event);
  }

  /** Closes a half-closed connection once all its complete requests are answered. */
  private void checkEndOfInput() {
    if (!inputEnded || !getContext().channel().isActive()) {
      return;
    }
    if (decoder.isPaused()) {
      EpollReregistrar.addToChannel(getContext().channel());
      halfClosed.addConnection(closeAction);
      getWriter().reportEndOfInput();
    } else {
      close();
    }
  }

  /** Netty omits {@code channelInactive} if a channel closes while it is being deregistered. */
  @Override
  public void handlerRemoved(ChannelHandlerContext unusedContext) {
    halfClosed.removeConnection(closeAction);
    inputMemory.release();

    if (receivingExchange != null) {
      receivingExchange.finishExchange();
      receivingExchange = null;
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext unusedContext, Throwable cause) {
    if (cause instanceof IOException || cause instanceof DecoderException) {
      LOG.debug("closing an HTTP connection: {}", cause.toString());
    } else {
      LOG.error("closing an HTTP connection after an internal error", cause);
    }
    close();
  }

  @Override
  public boolean mayKeepAlive() {
    return !unreadable
        && (decoder.hasPipelinedInput() || (!closing && acceptsRequests.getAsBoolean()));
  }

  @Override
  public void onAnswerStarted(HttpRequest request, int status) {
    dispatcher.countAnswer(request, status);
  }

  @Override
  public void onBytesSent(int byteCount) {
    deadline.recordSentBytes(byteCount);
    idleMillis = 0;
  }

  @Override
  public void onAnswerSent(boolean keepsAlive) {
    answering = false;
    if (receivingExchange != null) {
      closing |= !keepsAlive;
    } else if (keepsAlive) {
      awaitNextRequest();
    } else {
      close();
    }
  }

  /** Closes the connection once it has no request. */
  void closeWhenIdle() {
    closing = true;
    if (!answering && receivingExchange == null && !decoder.hasBufferedInput()) {
      close();
    }
  }

  /** Closes the connection if it is idle or its client is too slow. Called at fixed intervals. */
  void checkTimeouts(long intervalMillis, long idleTimeoutMillis, boolean isMemoryContended) {
    Exchange exchange = receivingExchange;
    if (exchange != null || getWriter().isWriting() || (!answering && decoder.hasBufferedInput())) {
      long heldBytes =
          inputMemory.getByteCount()
              + getWriter().getUnsentBytes()
              + (exchange == null ? 0 : exchange.getBody().getReservedBytes());
      deadline.recordWait(intervalMillis, isMemoryContended ? heldBytes : 0);
    } else if (answering) {
      return;
    }
    idleMillis += intervalMillis;
    if (deadline.isExpired() || idleMillis > idleTimeoutMillis) {
      failRequest(TransferDeadline.newTimeout());
      close();
    }
  }

  private void recordProgress(int byteCount) {
    deadline.recordProgress(byteCount);
    idleMillis = 0;
  }

  private void beginRequest(DefaultHttpRequest request) {
    int headBytes = decoder.getLastMessageBytes();
    int heapBytes =
        REQUEST_OVERHEAD_BYTES
            + 2 * headBytes
            + request.headers().size() * RequestDecoder.HEAP_BYTES_PER_HEADER;
    Exchange exchange =
        new Exchange(request, heapBytes, getWriter(), pacer, dispatcher.getMemory());
    receivingExchange = exchange;
    answering = true;
    idleMillis = 0;
    if (request.decoderResult().isFailure()) {
      failRequest(RequestDecoder.toProblem(request.decoderResult().cause()));
      ReferenceCountUtil.release(request);
      return;
    }
    if (!connectionMemory.isAuthenticated() && dispatcher.isAuthenticated(request)) {
      connectionMemory.markAuthenticated();
    }
    if (headBytes > maxHeadBytes) {
      countLineBuffer(headBytes);
    }
    if (HttpUtil.is100ContinueExpected(request)) {
      Object unused =
          getContext()
              .writeAndFlush(
                  new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    dispatcher.beginExchange(exchange, request);
  }

  /** The decoder keeps a buffer for its longest line until the connection closes. */
  private void countLineBuffer(int headBytes) {
    closing |= !connectionMemory.tryAddBytes(headBytes - maxHeadBytes);
    maxHeadBytes = headBytes;
  }

  private void receiveContent(HttpContent content, boolean isLast) {
    Exchange exchange = receivingExchange;
    if (exchange == null) {
      return;
    }
    if (content.decoderResult().isFailure()) {
      failRequest(RequestDecoder.toProblem(content.decoderResult().cause()));
      return;
    }
    int byteCount = content.content().readableBytes();
    recordProgress(byteCount);
    exchange.appendChunk(content.content());
    if (!isLast) {
      if (!exchange.isBuffering() && !discardPaused) {
        paceDiscard(byteCount);
      }
      return;
    }
    receivingExchange = null;
    deadline.reset();
    decoder.setPaused(true);
    if (answering) {
      dispatcher.runHandler(exchange, queue);
    } else if (closing) {
      close();
    } else {
      awaitNextRequest();
    }
  }

  /**
   * No memory limit bounds the bodies that are read only to be discarded. A thousand of them would
   * take the event loop for half a second in each turn.
   */
  private void paceDiscard(int byteCount) {
    discardPaused = true;
    discardPacer.sendAnswer(
        /* key= */ "",
        1 + byteCount / AnswerPacer.BYTES_PER_ANSWER,
        () -> {
          discardPaused = false;
          updateAutoRead();
        });
    updateAutoRead();
  }

  /** Ends the connection with {@code problem}, because the rest of its input cannot be read. */
  private void failRequest(Problem problem) {
    Exchange exchange = receivingExchange;
    receivingExchange = null;
    unreadable = true;
    decoder.setPaused(true);
    if (exchange != null && !exchange.isFinished()) {
      exchange.sendError(problem);
    } else {
      close();
    }
  }

  private void awaitNextRequest() {
    deadline.reset();
    if (decoder.hasBufferedInput()) {
      // Unlike execute, this lets the event loop serve its other connections first.
      Object unused = getContext().executor().schedule(this::decodeNextRequest, 0, NANOSECONDS);
    } else if (closing) {
      close();
    } else {
      decoder.setPaused(false);
      checkEndOfInput();
    }
  }

  private void decodeNextRequest() {
    if (getContext().channel().isActive()) {
      decoder.setPaused(false);
      decoder.decodeBufferedInput(getContext().pipeline().context(decoder));
      checkEndOfInput();
    }
  }

  private void close() {
    getWriter().closeConnection();
  }

  private ChannelHandlerContext getContext() {
    return Objects.requireNonNull(context);
  }

  private ResponseWriter getWriter() {
    return Objects.requireNonNull(writer);
  }
}
