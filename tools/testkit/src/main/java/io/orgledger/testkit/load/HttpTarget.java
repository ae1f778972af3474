package io.orgledger.testkit.load;

import io.netty.bootstrap.Bootstrap;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One worker's connections to one replica, and that replica's health. Any response shows that the
 * replica runs, so {@code /readyz} is requested only after a failure, a refusal or a silence, and
 * after a response with Envoy's header for a failed health check.
 */
final class HttpTarget {
  private static final long PROBE_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long WITHDRAWN_PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long PROBE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  /** Above the server's default wait of 10 s. */
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** Keeps a burst of connection attempts below the server's accept backlog. */
  private static final int MAX_CONNECTING_COUNT = 64;

  private final URI url;
  private final Bootstrap bootstrap;
  private final HttpCodec codec;
  private final BiConsumer<Operation, Answer> onAnswer;
  private final ArrayDeque<HttpConnection> idleConnections = new ArrayDeque<>();
  private final Set<HttpConnection> busyConnections = new HashSet<>();
  private @Nullable HttpConnection probe;
  private boolean isListed = true;
  private boolean isHealthy = true;
  private boolean hasRefused;
  private boolean isWithdrawn;
  private int connectingCount;
  private long silenceStartNanos;
  private long probeNanos;

  HttpTarget(
      URI url, Bootstrap bootstrap, HttpCodec codec, BiConsumer<Operation, Answer> onAnswer) {
    this.url = url;
    this.bootstrap =
        bootstrap.clone().remoteAddress(new InetSocketAddress(url.getHost(), url.getPort()));
    this.codec = codec;
    this.onAnswer = onAnswer;
  }

  void setListed(boolean isListed) {
    this.isListed = isListed;
  }

  void setWithdrawn(boolean isWithdrawn) {
    this.isWithdrawn = isWithdrawn;
  }

  /** Returns whether the replica serves, but has asked for no requests. */
  boolean isWithdrawn() {
    return isWithdrawn;
  }

  boolean canSend(int maxConnectionCount) {
    return isHealthy
        && (!idleConnections.isEmpty()
            || (busyConnections.size() < maxConnectionCount
                && connectingCount < MAX_CONNECTING_COUNT));
  }

  /** Sends the operations as one request, or a health probe if there are none. */
  void send(List<Operation> operations) {
    if (busyConnections.isEmpty()) {
      silenceStartNanos = EpochClock.getNanos();
    }
    HttpConnection connection = idleConnections.pollLast();
    if (connection == null) {
      connectingCount++;
      connection = new HttpConnection(this, bootstrap, codec, url.getAuthority());
    }
    busyConnections.add(connection);
    if (operations.isEmpty()) {
      probe = connection;
    }
    connection.send(operations);
  }

  void checkHealth(long nowNanos) {
    boolean isSilent =
        !busyConnections.isEmpty() && nowNanos - silenceStartNanos > PROBE_AFTER_NANOS;
    if (probe == null) {
      boolean needsProbe = isSilent || (isListed && (hasRefused || !isHealthy || isWithdrawn));
      long intervalNanos =
          isWithdrawn && !isSilent ? WITHDRAWN_PROBE_INTERVAL_NANOS : PROBE_AFTER_NANOS;
      if (needsProbe && nowNanos - probeNanos > intervalNanos) {
        hasRefused = false;
        probeNanos = nowNanos;
        send(List.of());
      }
    } else if (nowNanos - Math.max(probeNanos, silenceStartNanos) > PROBE_TIMEOUT_NANOS) {
      // The replica is paused or cut off. Closing makes its requests retry on other replicas.
      List.copyOf(busyConnections).forEach(HttpConnection::close);
    }
    busyConnections.stream()
        .filter(connection -> nowNanos - connection.getRequestNanos() > REQUEST_TIMEOUT_NANOS)
        .toList()
        .forEach(HttpConnection::close);
  }

  void handleConnectAttemptEnd() {
    connectingCount--;
  }

  void handleResponseData() {
    silenceStartNanos = EpochClock.getNanos();
  }

  void handleAnswer(Operation operation, Answer answer) {
    hasRefused |= answer.status() == Answer.Status.UNAVAILABLE;
    onAnswer.accept(operation, answer);
  }

  void handleResponseEnd(HttpConnection connection, boolean isOk, boolean isReusable) {
    if (connection == probe) {
      probe = null;
      isHealthy = isOk || isWithdrawn;
    }
    busyConnections.remove(connection);
    if (isReusable) {
      idleConnections.add(connection);
    }
  }

  void handleClose(HttpConnection connection) {
    if (connection == probe) {
      probe = null;
    }
    if (busyConnections.remove(connection)) {
      isHealthy = false;
    } else {
      idleConnections.remove(connection);
    }
  }
}
