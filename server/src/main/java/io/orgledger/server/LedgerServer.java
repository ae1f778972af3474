package io.orgledger.server;

import io.orgledger.api.Replica;
import io.orgledger.server.endpoint.Endpoints;
import io.orgledger.server.http.AccessControl;
import io.orgledger.server.http.ConnectionLimit;
import io.orgledger.server.http.EventBudget;
import io.orgledger.server.http.EventLoops;
import io.orgledger.server.http.RequestBudget;
import io.orgledger.server.http.RequestDispatcher;
import io.orgledger.server.http.Router;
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
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Serves the HTTP API of one replica, on event loops of its own so that parsing never delays the
 * protocol thread. It may start before the replica does: {@code /readyz} then answers 503.
 */
public final class LedgerServer implements AutoCloseable {
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(3);

  /** Above the longest {@code timeout_ms}, and above the 60 s of common load balancers. */
  private static final int IDLE_TIMEOUT_SECONDS = 180;

  private final Vertx vertx;
  private final ServerSettings settings;
  private final ConnectionLimit connectionLimit;
  private final List<HttpServer> listeners = new CopyOnWriteArrayList<>();

  private LedgerServer(ServerSettings settings, ConnectionLimit connectionLimit) {
    this.settings = settings;
    this.connectionLimit = connectionLimit;
    vertx = EventLoops.newVertx(settings.threadCount());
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
    Router router = Endpoints.newRouter(replica, budget);
    LedgerServer server = new LedgerServer(settings, connectionLimit);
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

  /** Stops accepting connections, lets the requests in flight finish, and releases the threads. */
  @Override
  public void close() {
    EventLoops.waitFor(
        Future.join(listeners.stream().map(server -> server.shutdown(SHUTDOWN_TIMEOUT)).toList()));
    EventLoops.waitFor(vertx.close());
  }

  private Future<HttpServer> startListener(Context context, Router router, RequestBudget budget) {
    AccessControl accessControl = new AccessControl(settings.apiToken(), settings.adminToken());
    RequestDispatcher dispatcher =
        new RequestDispatcher(
            context,
            router,
            accessControl,
            budget,
            EventBudget.createForLoop(settings.threadCount()));
    int port = settings.address().getPort();
    return vertx
        .createHttpServer(newOptions())
        .connectionHandler(connectionLimit::admitConnection)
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
            .setIdleTimeout(IDLE_TIMEOUT_SECONDS);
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
