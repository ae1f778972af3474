package io.orgledger.server.http;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.function.BooleanSupplier;

/**
 * Closes one connection only between requests: after an answer with {@code Connection: close}, on
 * {@link Event#CLOSE_WHEN_IDLE}, or at the idle timeout. Confined to the connection's event loop.
 */
final class KeepAliveHandler extends ChannelDuplexHandler {
  enum Event {
    CLOSE_WHEN_IDLE
  }

  private final BooleanSupplier mayKeepAlive;

  /** Above 1 if the client pipelines its requests. */
  private int unansweredCount;

  private int unsentAnswerCount;
  private boolean readingRequest;
  private boolean closing;

  KeepAliveHandler(BooleanSupplier mayKeepAlive) {
    this.mayKeepAlive = mayKeepAlive;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpRequest) {
      unansweredCount++;
    }
    readingRequest = !(message instanceof LastHttpContent);
    context.fireChannelRead(message);
    closeIfIdle(context);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (message instanceof HttpResponse response) {
      if (response.status().codeClass() == HttpStatusClass.INFORMATIONAL) {
        context.write(message, promise);
        return;
      }
      if (unansweredCount == 1 && !mayKeepAlive.getAsBoolean()) {
        response.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        closing = true;
      }
    }
    if (!(message instanceof LastHttpContent)) {
      context.write(message, promise);
      return;
    }
    unansweredCount--;
    unsentAnswerCount++;
    context
        .write(message, promise.unvoid())
        .addListener(
            sent -> {
              unsentAnswerCount--;
              closeIfIdle(context);
            });
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event == Event.CLOSE_WHEN_IDLE) {
      closing = true;
      closeIfIdle(context);
    } else if (!(event instanceof IdleStateEvent && isClientWaiting(context))) {
      context.fireUserEventTriggered(event);
    }
  }

  /** Returns whether the connection is silent because of the server, not the client. */
  private boolean isClientWaiting(ChannelHandlerContext context) {
    return unansweredCount > 0 && !readingRequest && context.channel().isWritable();
  }

  /** Closing with unread input would reset the connection before the client reads its answer. */
  private void closeIfIdle(ChannelHandlerContext context) {
    if (closing && unansweredCount == 0 && unsentAnswerCount == 0 && !readingRequest) {
      context.close();
    }
  }
}
