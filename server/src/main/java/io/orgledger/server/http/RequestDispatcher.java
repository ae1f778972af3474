package io.orgledger.server.http;

import io.netty.handler.codec.http.HttpRequest;
import io.orgledger.internal.tracing.OpenTelemetryTracer;
import io.vertx.core.http.impl.HttpUtils;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Routes and authorizes each request before its body is buffered, and then selects the thread of
 * its handler. Thread-safe.
 */
public final class RequestDispatcher {
  private final HttpRouter router;
  private final AccessControl accessControl;
  private final HttpMemory memory;
  private final BodyWorkers workers;
  private final CompletableFuture<Void> replicaStart;
  private final @Nullable OpenTelemetryTracer tracer;

  /** Requests other than probes wait for {@code replicaStart}, which must not fail. */
  public RequestDispatcher(
      HttpRouter router,
      AccessControl accessControl,
      HttpMemory memory,
      BodyWorkers workers,
      CompletableFuture<Void> replicaStart,
      @Nullable OpenTelemetryTracer tracer) {
    this.tracer = tracer;
    this.router = router;
    this.accessControl = accessControl;
    this.memory = memory;
    this.workers = workers;
    this.replicaStart = replicaStart;
  }

  HttpMemory getMemory() {
    return memory;
  }

  boolean isAuthenticated(HttpRequest request) {
    return accessControl.isAuthenticated(request);
  }

  void countAnswer(HttpRequest request, int status) {
    if (status != 503 || !router.isProbePath(HttpUtils.parsePath(request.uri()))) {
      router.getStatusCounts().incrementCount(status);
    }
  }

  /** Accepts or refuses a request whose headers have arrived. */
  void beginExchange(Exchange exchange, HttpRequest request) {
    try {
      HttpRouter.Binding binding =
          router.findRoute(exchange, request.method().name(), HttpUtils.parsePath(request.uri()));
      exchange.setOrgPrefix(
          accessControl.authorizeRequest(request, binding.route(), exchange.findPathOrg()));
      if (tracer != null && binding.route().access != Access.PUBLIC) {
        exchange.setSpan(tracer.startServerSpan(binding.name(), exchange.getHeader("traceparent")));
      }
      exchange.acceptRoute(binding.route(), binding.handler(), HttpUtils.parseQuery(request.uri()));
    } catch (RuntimeException e) {
      exchange.sendError(e);
    }
  }

  /** Runs the handler of a request whose body has arrived, unless it was refused. */
  void runHandler(Exchange exchange) {
    if (!exchange.isBuffering()) {
      return;
    }
    exchange.getBody().finishUpload();
    int bodyBytes = exchange.getBody().getLength();
    if (!replicaStart.isDone()) {
      Object unused =
          replicaStart.thenRunAsync(() -> runHandler(exchange), exchange.getEventLoop());
    } else if (exchange.getBody().isCompressed()) {
      runOnWorker(
          exchange,
          () -> {
            try {
              exchange.getBody().decompressContent();
              exchange.continueOnEventLoop(() -> runHandler(exchange));
            } catch (Throwable e) {
              exchange.sendError(e);
            }
          });
    } else if (bodyBytes <= HttpMemory.MAX_SMALL_BYTES) {
      if (!exchange.getRoute().isProbe()) {
        workers.recordSmallRequest();
      }
      exchange.runHandler();
    } else {
      runOnWorker(exchange, exchange::runHandler);
    }
  }

  private void runOnWorker(Exchange exchange, Runnable task) {
    workers.runHandler(
        exchange.getBody().getLength(),
        exchange.getRoute().isBatch(),
        task,
        () -> exchange.sendError(HttpMemory.newRefusal()));
  }
}
