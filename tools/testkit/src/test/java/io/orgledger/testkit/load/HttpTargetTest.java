package io.orgledger.testkit.load;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.DefaultEventLoop;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class HttpTargetTest {
  @Test
  void answersOnWorkerThreadWhenNoSocketCanBeOpened() throws Exception {
    var eventLoop = new DefaultEventLoop();
    ChannelFactory<Channel> failingFactory =
        () -> {
          throw new ChannelException("Too many open files");
        };
    var answeredOnWorker = new CompletableFuture<Boolean>();
    var target =
        new HttpTarget(
            URI.create("http://127.0.0.1:1"),
            new Bootstrap().group(eventLoop).channelFactory(failingFactory),
            new HttpCodec("meter", null),
            (operation, answer) -> answeredOnWorker.complete(eventLoop.inEventLoop()));
    try {
      eventLoop
          .submit(
              () -> {
                target.send(List.of(new Operation(0, null)));
                // Closes the connection before its failure is handled.
                target.checkHealth(EpochClock.getNanos() + SECONDS.toNanos(60));
              })
          .get();

      assertThat(answeredOnWorker.get(60, SECONDS)).isTrue();
    } finally {
      eventLoop.shutdownGracefully(0, 1, SECONDS).sync();
    }
  }
}
