package io.orgledger.server;

import io.orgledger.api.Replica;
import io.orgledger.server.endpoint.Endpoints;
import io.orgledger.server.http.AccessControl;
import io.orgledger.server.http.ConnectionLimit;
import io.orgledger.server.http.ConnectionTracker;
import io.orgledger.server.http.EventBudget;
import io.orgledger.server.http.EventLoops;
import io.orgledger.server.http.HttpRouter;
import io.orgledger.server.http.RequestBudget;
import io.orgledger.server.http.RequestDispatcher;
import io.vertx.core.Context;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Serves the HTTP API of one replica, on event loops of its own so that parsing never delays the
 * protocol thread. It may start before the replica does: {@code /readyz} then answers 503, and
 * other requests wait, since a proxy without health checks sends them as soon as the port is open.
 */
public final class LedgerServer implements AutoCloseable {
  private static final Duration CLOSE_DRAIN_TIMEOUT = Duration.ofSeconds(3);

  /** The time to send the answers that a replica gives to its pending requests when it stops. */
  private static final Duration FLUSH_TIMEOUT = Duration.ofMillis(100);

  /** Requests are refused after this time from the server's start, if the replica is not ready. */
  private static final Duration REPLICA_START_TIMEOUT = Duration.ofSeconds(5);

  private static final long READINESS_POLL_MILLIS = 10;

  private final Vertx vertx;
  private final ServerSettings settings;
  private final ConnectionLimit connectionLimit;
  private final List<HttpServer> listeners = new CopyOnWriteArrayList<>();
  private final ConnectionTracker connections;
  private final AtomicBoolean closed = new AtomicBoolean();
  private final CompletableFuture<Void> replicaStart = new CompletableFuture<>();
  private volatile boolean drained;

  private LedgerServer(Replica replica, ServerSettings settings, ConnectionLimit connectionLimit) {
    this.settings = settings;
    this.connectionLimit = connectionLimit;
    connections = new ConnectionTracker(replica::isReady);
    vertx = EventLoops.newVertx(settings.threadCount());
    pollReadiness(replica, System.nanoTime() + REPLICA_START_TIMEOUT.toNanos());
  }

  private void pollReadiness(Replica replica, long deadlineNanos) {
    if (replica.isReady() || System.nanoTime() - deadlineNanos >= 0) {
      replicaStart.complete(null);
    } else {
      vertx.setTimer(READINESS_POLL_MILLIS, unused -> pollReadiness(replica, deadlineNanos));
    }
  }

  /**
   * Starts listening.
   *
   * @throws IllegalStateException if the address cannot be bound or the TLS files cannot be used
   */
  public static LedgerServer start(Replica replica, ServerSettings settings) {
    return start(replica, settings, new ConnectionLimit(Runtime.getRuntime().maxMemory()));
  }

  static LedgerServer start(
      Replica replica, ServerSettings settings, ConnectionLimit connectionLimit) {
    RequestBudget budget = new RequestBudget(settings.maxInFlightBytes());
    HttpRouter router = Endpoints.newRouter(replica, budget);
    LedgerServer server = new LedgerServer(replica, settings, connectionLimit);
    try {
      EventLoops.waitFor(
          server.vertx.deployVerticle(
              () -> (Deployable) context -> server.startListener(context, router, budget),
              new DeploymentOptions().setInstances(settings.threadCount())));
    } catch (CompletionException e) {
      server.close();
      throw new IllegalStateException(
          "cannot serve HTTP on " + settings.address() + ": " + e.getMessage(), e);
    }
    return server;
  }

  /** Returns the base URL, with the port that was bound. */
  public String getUrl() {
    String host = settings.address().getAddress().getHostAddress();
    return (settings.certificateChain() == null ? "http://" : "https://")
        + (host.contains(":") ? "[" + host + "]" : host)
        + ":"
        + listeners.get(0).actualPort();
  }

  /**
   * Refuses new connections, and blocks until all requests are answered and their connections are
   * closed, or {@code timeout} has passed. Call it between {@link Replica#handOffKeys} and {@link
   * Replica#drain}.
   */
  public void drain(Duration timeout) {
    drained = true;
    connections.drainConnections(timeout);
  }

  /** Drains for up to 3 seconds unless that was done, and releases the port and the threads. */
  @Override
  public void close() {
    if (!closed.getAndSet(true)) {
      connections.drainConnections(drained ? FLUSH_TIMEOUT : CLOSE_DRAIN_TIMEOUT);
      EventLoops.waitFor(vertx.close());
    }
  }

  private Future<HttpServer> startListener(
      Context context, HttpRouter router, RequestBudget budget) {
    AccessControl accessControl = new AccessControl(settings.apiToken(), settings.adminToken());
    RequestDispatcher dispatcher =
        new RequestDispatcher(
            context,
            router,
            accessControl,
            budget,
            EventBudget.createForLoop(settings.threadCount()),
            replicaStart);
    int port = settings.address().getPort();
    return vertx
        .createHttpServer(newOptions())
        .connectionHandler(
            connection -> {
              connections.addConnection(connection);
              connectionLimit.admitConnection(connection);
            })
        .requestHandler(dispatcher::dispatchRequest)
        .invalidRequestHandler(dispatcher::refuseMalformedRequest)
        // A negative port makes the event loops share one free port.
        .listen(port == 0 ? -1 : port, settings.address().getAddress().getHostAddress())
        .onSuccess(listeners::add);
  }

  private HttpServerOptions newOptions() {
    HttpServerOptions options =
        new HttpServerOptions()
            .setHttp2ClearTextEnabled(false)
            .setHandle100ContinueAutomatically(true)
            .setPerFrameWebSocketCompressionSupported(false)
            .setPerMessageWebSocketCompressionSupported(false)
            .setStrictThreadMode(true)
            .setMaxInitialLineLength(RequestDispatcher.MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(RequestDispatcher.MAX_HEADER_BYTES)
            .setMaxChunkSize(64 << 10)
            .setIdleTimeout((int) settings.idleTimeout().toSeconds());
    if (settings.certificateChain() != null) {
      options
          .setSsl(true)
          .setKeyCertOptions(
              new PemKeyCertOptions()
                  .setCertPath(settings.certificateChain().toString())
                  .setKeyPath(String.valueOf(settings.privateKey())));
    }
    return options;
  }
}
