package io.orgledger.emulator.server;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Date;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the requests of one connection one at a time, so that responses keep their order. */
final class ConnectionHandler extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionHandler.class);
  private static final int MAX_BODY_BYTES = 256 << 20;
  private static final int MAX_REQUEST_LINE_BYTES = 16 << 10;
  private static final int MAX_PIPELINED_REQUESTS = 128;

  private final Channel channel;
  private final RequestRouter router;
  private final RequestCounters counters;
  private final Authenticator authenticator;
  private final Queue<Exchange> pipelinedExchanges = new ArrayDeque<>(1);
  private final RuntimeSettings settings;
  private @Nullable Future<?> idleTimer;
  private long arrivalNanos;
  private boolean busy;
  private boolean isAdminRequest;

  ConnectionHandler(
      Channel channel,
      RequestRouter router,
      RequestCounters counters,
      RuntimeSettings settings,
      Authenticator authenticator) {
    this.settings = settings;
    this.channel = channel;
    this.router = router;
    this.counters = counters;
    this.authenticator = authenticator;
  }

  void installPipeline() {
    HttpObjectAggregator aggregator =
        new HttpObjectAggregator(MAX_BODY_BYTES, true) {
          @Override
          public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
            if (message instanceof HttpMessage) {
              // The upload of the body is part of the simulated latency.
              arrivalNanos = System.nanoTime();
              cancelIdleTimer();
            }
            super.channelRead(context, message);
          }
        };
    // The default limit would copy a large body again after every 1,024 reads.
    aggregator.setMaxCumulationBufferComponents(1 << 16);
    HttpDecoderConfig config =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setMaxChunkSize(MAX_BODY_BYTES);
    channel.pipeline().addLast(new HttpServerCodec(config), aggregator, this);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Exchange exchange =
        new Exchange(this, context.executor(), (FullHttpRequest) message, arrivalNanos);
    if (!busy) {
      startExchange(exchange);
    } else if (pipelinedExchanges.size() < MAX_PIPELINED_REQUESTS) {
      pipelinedExchanges.add(exchange);
    } else {
      exchange.disconnect();
    }
  }

  private void startExchange(Exchange exchange) {
    busy = true;
    isAdminRequest = exchange.getRequest().uri().startsWith("/" + AdminApi.BUCKET + "/");
    exchange.runStep(() -> router.routeRequest(exchange, authenticator));
  }

  void completeExchange(FullHttpResponse response, boolean keepAlive) {
    if (!isAdminRequest) {
      counters.recordResponse(response.status().code(), response.content().readableBytes());
    }
    response.headers().set(HttpHeaderNames.DATE, Date.from(Instant.now()));
    if (!keepAlive) {
      channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
      return;
    }
    channel.writeAndFlush(response, channel.voidPromise());
    Exchange next = pipelinedExchanges.poll();
    if (next == null) {
      busy = false;
      startIdleTimer();
    } else {
      channel.eventLoop().execute(() -> startExchange(next));
    }
  }

  private void startIdleTimer() {
    long timeoutMillis = settings.limiter.getLimits().idleTimeoutMillis();
    if (timeoutMillis > 0) {
      idleTimer =
          channel.eventLoop().schedule(this::closeConnection, timeoutMillis, TimeUnit.MILLISECONDS);
    }
  }

  private void cancelIdleTimer() {
    if (idleTimer != null) {
      idleTimer.cancel(false);
      idleTimer = null;
    }
  }

  void closeConnection() {
    channel.close();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    pipelinedExchanges.forEach(Exchange::discardRequest);
    pipelinedExchanges.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // Clients are killed and time out as a matter of course; an Error is the emulator's problem.
    if (cause instanceof Error) {
      LOGGER.error("Closing the connection from {}", channel.remoteAddress(), cause);
    } else {
      LOGGER.debug("Closing the connection from {}", channel.remoteAddress(), cause);
    }
    closeConnection();
  }
}
