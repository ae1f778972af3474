package io.orgledger.server;

import io.netty.handler.ssl.SslContext;
import io.orgledger.api.Replica;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.embedded.EmbeddedReplica;
import io.orgledger.internal.embedded.ReplicaCapacity;
import io.orgledger.internal.embedded.ReplicaTracing;
import io.orgledger.internal.tcp.ServerTls;
import io.orgledger.internal.tracing.OpenTelemetryTracer;
import io.orgledger.server.endpoint.Endpoints;
import io.orgledger.server.http.AccessControl;
import io.orgledger.server.http.BodyWorkers;
import io.orgledger.server.http.EventLoops;
import io.orgledger.server.http.HttpListener;
import io.orgledger.server.http.HttpMemory;
import io.orgledger.server.http.RequestDispatcher;
import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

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
  private static final long TOKEN_RELOAD_MILLIS = 1000;

  private final Vertx vertx;
  private final ServerSettings settings;
  private final AccessControl accessControl;
  private final BodyWorkers workers;
  private final HttpListener listener;
  private final AtomicBoolean closed = new AtomicBoolean();
  private final CompletableFuture<Void> replicaStart = new CompletableFuture<>();
  private final CompletableFuture<Void> drainEnd = new CompletableFuture<>();
  private volatile int port;
  private volatile boolean warmingUp;

  private LedgerServer(
      Replica replica,
      ServerSettings settings,
      Endpoints.Kind kind,
      MemoryBudget budget,
      BooleanSupplier isOverloaded,
      @Nullable OpenTelemetryTracer tracer) {
    this.settings = settings;
    accessControl =
        new AccessControl(
            settings.apiToken(),
            settings.adminToken(),
            settings.metricsToken(),
            settings.tokensFile());
    HttpMemory memory = new HttpMemory(budget);
    workers = new BodyWorkers(memory, settings.threadCount());
    RequestDispatcher dispatcher =
        new RequestDispatcher(
            Endpoints.newRouter(
                kind,
                replica,
                memory,
                isOverloaded,
                () -> warmingUp,
                settings.threadCount(),
                drainEnd),
            accessControl,
            memory,
            workers,
            replicaStart,
            tracer);
    vertx = EventLoops.newVertx(settings.threadCount());
    listener = new HttpListener(vertx, dispatcher, replica::isReady, settings.idleTimeout());
    pollReadiness(replica, System.nanoTime() + REPLICA_START_TIMEOUT.toNanos());
    if (settings.tokensFile() != null) {
      Callable<Object> reload = Executors.callable(accessControl::reloadTokens);
      vertx.setPeriodic(TOKEN_RELOAD_MILLIS, unused -> vertx.executeBlocking(reload));
    }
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
   * @throws IllegalArgumentException if the file of tokens is unreadable or invalid
   * @throws IllegalStateException if the address cannot be bound or the TLS files cannot be used
   */
  public static LedgerServer start(Replica replica, ServerSettings settings) {
    return start(replica, settings, Endpoints.Kind.LEDGER);
  }

  static LedgerServer start(Replica replica, ServerSettings settings, Endpoints.Kind kind) {
    ReplicaCapacity capacity = replica.unwrap(ReplicaCapacity.class);
    OpenTelemetryTracer tracer = replica.unwrap(ReplicaTracing.class).findTracer();
    return start(
        replica, settings, kind, capacity.getMemoryBudget(), capacity::isOverloaded, tracer);
  }

  static LedgerServer start(
      Replica replica, ServerSettings settings, MemoryBudget budget, BooleanSupplier isOverloaded) {
    return start(replica, settings, Endpoints.Kind.LEDGER, budget, isOverloaded, null);
  }

  private static LedgerServer start(
      Replica replica,
      ServerSettings settings,
      Endpoints.Kind kind,
      MemoryBudget budget,
      BooleanSupplier isOverloaded,
      @Nullable OpenTelemetryTracer tracer) {
    LedgerServer server = new LedgerServer(replica, settings, kind, budget, isOverloaded, tracer);
    try {
      server.port = server.listener.bindAddress(settings.address(), server.createTlsContext());
    } catch (Exception e) {
      server.close();
      throw new IllegalStateException(
          "cannot serve HTTP on " + settings.address() + ": " + e.getMessage(), e);
    }
    return server;
  }

  /** While this is set, {@code /readyz} answers 503, and other requests are served as usual. */
  public void setWarmingUp(boolean warmingUp) {
    this.warmingUp = warmingUp;
  }

  /**
   * Extends {@link ServerSettings#tokensFile}, if there is one, to the peer port of {@code
   * replica}, which must not have started. Java clients then need a token also on loopback, and may
   * use the file's admin tokens that have no {@code org_prefix}.
   */
  public void shareTokensFile(Replica replica) {
    if (settings.tokensFile() != null) {
      replica.unwrap(EmbeddedReplica.class).setAdminTokenSource(accessControl::getFileAdminTokens);
    }
  }

  /** Returns the base URL, with the port that was bound. */
  public String getUrl() {
    String host = settings.address().getAddress().getHostAddress();
    return (settings.certificateChain() == null ? "http://" : "https://")
        + (host.contains(":") ? "[" + host + "]" : host)
        + ":"
        + port;
  }

  /**
   * Refuses new connections, and blocks until all requests are answered and their connections are
   * closed, or {@code timeout} has passed. Call it between {@link Replica#handOffKeys} and {@link
   * Replica#drain}.
   */
  public void drain(Duration timeout) {
    listener.drainConnections(timeout);
    drainEnd.complete(null);
  }

  /** Drains for up to 3 seconds unless that was done, and releases the port and the threads. */
  @Override
  public void close() {
    if (!closed.getAndSet(true)) {
      if (!drainEnd.isDone()) {
        drain(CLOSE_DRAIN_TIMEOUT);
      }
      listener.drainConnections(FLUSH_TIMEOUT);
      EventLoops.waitFor(vertx.close());
      workers.close();
    }
  }

  private @Nullable SslContext createTlsContext() throws Exception {
    if (settings.certificateChain() == null) {
      return null;
    }
    return ServerTls.createBuilder(
            vertx, settings.certificateChain(), Objects.requireNonNull(settings.privateKey()))
        .build();
  }
}
