package io.orgledger.testkit.load;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.orgledger.testkit.load.Answer.Status;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A keep-alive connection with at most one request in flight. It connects on the first request. */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private final HttpTarget target;
  private final Bootstrap bootstrap;
  private final HttpCodec codec;
  private final String host;
  private final ByteBuf body = Unpooled.buffer();
  private final BitSet answeredIndexes = new BitSet();
  private @Nullable Channel channel;
  private List<Operation> operations = List.of();
  private long requestNanos;
  private boolean isSent;
  private int statusCode;
  private boolean isKeepAlive;
  private boolean isReplayed;
  private String closeCause = "the connection was closed";

  HttpConnection(HttpTarget target, Bootstrap bootstrap, HttpCodec codec, String host) {
    this.target = target;
    this.bootstrap = bootstrap;
    this.codec = codec;
    this.host = host;
  }

  long getRequestNanos() {
    return requestNanos;
  }

  void send(List<Operation> requestOperations) {
    operations = requestOperations;
    requestNanos = EpochClock.getNanos();
    answeredIndexes.clear();
    if (channel == null) {
      connect();
    } else {
      writeRequest(channel);
    }
  }

  void close() {
    if (channel != null) {
      channel.close();
    }
  }

  private void connect() {
    var initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel newChannel) {
            newChannel.pipeline().addLast(new HttpResponseDecoder(), HttpConnection.this);
          }
        };
    var connectFuture = bootstrap.handler(initializer).connect();
    if (connectFuture.isDone()) {
      // A socket that could not be opened, as at the limit of open files, has no event loop. Netty
      // would run a listener on its global thread, which must not access the worker's state.
      bootstrap.config().group().execute(() -> finishConnect(connectFuture));
    } else {
      channel = connectFuture.channel();
      connectFuture.addListener(unused -> finishConnect(connectFuture));
    }
  }

  private void finishConnect(ChannelFuture connectFuture) {
    target.handleConnectAttemptEnd();
    if (connectFuture.isSuccess()) {
      channel = connectFuture.channel();
      writeRequest(channel);
    } else {
      handleClose(String.valueOf(connectFuture.cause()));
    }
  }

  private void writeRequest(Channel connected) {
    isSent = true;
    if (operations.size() == 1) {
      operations.get(0).sentNanos = EpochClock.getNanos();
    }
    connected.writeAndFlush(
        codec.encodeRequest(connected.alloc(), host, operations), connected.voidPromise());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message)
      throws IOException {
    if (message.decoderResult().isFailure()) {
      throw new IOException("malformed HTTP response", message.decoderResult().cause());
    }
    target.handleResponseData();
    if (message instanceof HttpResponse response) {
      statusCode = response.status().code();
      isKeepAlive = HttpUtil.isKeepAlive(response);
      isReplayed = response.headers().contains("idempotent-replayed");
      target.setWithdrawn(response.headers().contains("x-envoy-immediate-health-check-fail"));
      body.clear();
    }
    if (message instanceof HttpContent content) {
      body.writeBytes(content.content());
      if (statusCode == 200 && HttpCodec.isStreamed(operations)) {
        codec.decodeResultLines(body, this::deliverAnswer);
      }
    }
    if (message instanceof LastHttpContent) {
      finishResponse();
    }
  }

  private void finishResponse() throws IOException {
    if (statusCode != 200) {
      String cause = "HTTP " + statusCode + " " + body.toString(StandardCharsets.UTF_8);
      failRemainingOperations(HttpCodec.getErrorStatus(statusCode), cause);
    } else if (operations.size() == 1) {
      deliverAnswer(codec.decodeSingleAnswer(body, operations.get(0), isReplayed), 0);
    } else {
      failRemainingOperations(Status.UNKNOWN, "the response has no result for this event");
    }
    operations = List.of();
    target.handleResponseEnd(this, statusCode == 200, isKeepAlive);
    if (!isKeepAlive) {
      close();
    }
  }

  private void deliverAnswer(Answer answer, int index) {
    if (!answeredIndexes.get(index)) {
      answeredIndexes.set(index);
      target.handleAnswer(operations.get(index), answer);
    }
  }

  private void failRemainingOperations(Status status, String cause) {
    Answer answer = Answer.ofFailure(status, cause);
    for (int index = 0; index < operations.size(); index++) {
      deliverAnswer(answer, index);
    }
  }

  private void handleClose(String cause) {
    target.handleClose(this);
    failRemainingOperations(isSent ? Status.DISCONNECTED : Status.NOT_SENT, cause);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    handleClose(closeCause);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeCause = cause.toString();
    context.close();
  }
}
