package io.orgledger.testkit.load;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.orgledger.testkit.load.Answer.Status;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A load balancer that sends each request to the next healthy replica, whatever its keys. */
final class HttpTransport implements Transport {
  private static final long HEALTH_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long QUEUE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final HttpSettings settings;
  private final Bootstrap bootstrap;
  private final HttpCodec codec;
  private final BiConsumer<Operation, Answer> onAnswer;
  private final Map<URI, HttpTarget> targetsByUrl = new HashMap<>();
  private final List<HttpTarget> targets = new ArrayList<>();
  private final ArrayDeque<List<Operation>> waitingRequests = new ArrayDeque<>();
  private List<URI> urls = List.of();
  private int nextTargetIndex;
  private long nextHealthCheckNanos;

  HttpTransport(
      HttpSettings settings,
      EventLoop eventLoop,
      String meter,
      BiConsumer<Operation, Answer> onAnswer) {
    this.settings = settings;
    this.onAnswer = onAnswer;
    codec = new HttpCodec(meter, settings.apiToken());
    bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true);
  }

  @Override
  public void send(List<Operation> operations) {
    waitingRequests.add(operations);
    sendWaitingRequests();
  }

  @Override
  public void poll(long nowNanos) {
    updateTargets();
    if (nowNanos >= nextHealthCheckNanos) {
      nextHealthCheckNanos = nowNanos + HEALTH_CHECK_INTERVAL_NANOS;
      targetsByUrl.values().forEach(target -> target.checkHealth(nowNanos));
    }
    sendWaitingRequests();
    while (!waitingRequests.isEmpty()
        && nowNanos - waitingRequests.element().get(0).attemptNanos > QUEUE_TIMEOUT_NANOS) {
      Answer answer = Answer.ofFailure(Status.NOT_SENT, "no connection to a healthy replica");
      waitingRequests.remove().forEach(operation -> onAnswer.accept(operation, answer));
    }
  }

  private void updateTargets() {
    List<URI> currentUrls = settings.replicaUrls().get();
    if (currentUrls != urls) {
      urls = currentUrls;
      targets.clear();
      for (URI url : urls) {
        targets.add(
            targetsByUrl.computeIfAbsent(
                url, unused -> new HttpTarget(url, bootstrap, codec, onAnswer)));
      }
      // A removed target still answers the requests that it has.
      targetsByUrl.forEach((url, target) -> target.setListed(urls.contains(url)));
    }
  }

  private void sendWaitingRequests() {
    while (!waitingRequests.isEmpty()) {
      HttpTarget target = findTarget();
      if (target == null) {
        return;
      }
      target.send(waitingRequests.remove());
    }
  }

  private @Nullable HttpTarget findTarget() {
    HttpTarget target = findTarget(/* allowsWithdrawn= */ false);
    return target != null ? target : findTarget(/* allowsWithdrawn= */ true);
  }

  private @Nullable HttpTarget findTarget(boolean allowsWithdrawn) {
    for (int count = 0; count < targets.size(); count++) {
      nextTargetIndex = (nextTargetIndex + 1) % targets.size();
      HttpTarget target = targets.get(nextTargetIndex);
      if ((allowsWithdrawn || !target.isWithdrawn())
          && target.canSend(Math.max(1, settings.maxConnectionCount() / targets.size()))) {
        return target;
      }
    }
    return null;
  }
}
