package io.orgledger.testkit.load;

import io.netty.channel.EventLoop;
import java.net.URI;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the load through the HTTP API.
 *
 * @param replicaUrls polled by the workers; must return the same list object until it changes
 * @param maxConnectionCount per worker; further requests wait for a connection
 */
public record HttpSettings(
    Supplier<List<URI>> replicaUrls, int maxConnectionCount, @Nullable String apiToken)
    implements Transport.Factory {
  @Override
  public Transport create(
      EventLoop eventLoop, String meter, BiConsumer<Operation, Answer> onAnswer) {
    return new HttpTransport(this, eventLoop, meter, onAnswer);
  }
}
