package io.orgledger.server.http;

import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class KeepAliveHandlerTest {
  private final EmbeddedChannel channel =
      new EmbeddedChannel(
          new KeepAliveHandler(() -> false),
          new ChannelInboundHandlerAdapter() {
            @Override
            public void userEventTriggered(ChannelHandlerContext context, Object event) {
              context.close();
            }
          });

  @Test
  void ignoresTheIdleTimeoutWhileTheClientWaitsForAnAnswer() {
    receiveHead();
    receiveEnd();
    channel.pipeline().fireUserEventTriggered(IdleStateEvent.ALL_IDLE_STATE_EVENT);
    assertThat(channel.isOpen()).isTrue();
  }

  @Test
  void appliesTheIdleTimeoutToAStalledUpload() {
    receiveHead();
    channel.pipeline().fireUserEventTriggered(IdleStateEvent.ALL_IDLE_STATE_EVENT);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void closesOnlyAfterTheLastPipelinedRequest() {
    for (int index = 0; index < 2; index++) {
      receiveHead();
      receiveEnd();
    }
    assertThat(sendAnswer(HttpResponseStatus.OK)).isNull();
    assertThat(channel.isOpen()).isTrue();
    assertThat(sendAnswer(HttpResponseStatus.OK)).isEqualTo("close");
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void readsTheRestOfARefusedRequestBeforeItCloses() {
    receiveHead();
    assertThat(sendAnswer(HttpResponseStatus.CONTINUE)).isNull();
    assertThat(sendAnswer(HttpResponseStatus.TOO_MANY_REQUESTS)).isEqualTo("close");
    assertThat(channel.isOpen()).isTrue();
    receiveEnd();
    assertThat(channel.isOpen()).isFalse();
  }

  private void receiveHead() {
    channel.writeInbound(new DefaultHttpRequest(HTTP_1_1, HttpMethod.POST, "/"));
  }

  private void receiveEnd() {
    channel.writeInbound(LastHttpContent.EMPTY_LAST_CONTENT);
  }

  /** Returns the {@code Connection} header that was sent. */
  private @Nullable String sendAnswer(HttpResponseStatus status) {
    channel.writeOutbound(new DefaultFullHttpResponse(HTTP_1_1, status));
    return channel.<HttpResponse>readOutbound().headers().get("connection");
  }
}
