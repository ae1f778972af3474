package io.orgledger.server.http;

import io.netty.handler.codec.http.HttpRequest;
import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.tracing.OpenTelemetryTracer;
import io.vertx.core.http.impl.HttpUtils;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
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

  boolean isOverloaded() {
    return router.isOverloaded();
  }

  /** Runs the handler of a request whose body has arrived, unless it was refused. */
  void runHandler(Exchange exchange, AdmissionQueue queue) {
    if (!exchange.isBuffering()) {
      return;
    }
    exchange.getBody().finishUpload();
    boolean isQueued = exchange.getRoute().isQueued();
    if (!replicaStart.isDone()) {
      Object unused =
          replicaStart.thenRunAsync(() -> runHandler(exchange, queue), exchange.getEventLoop());
    } else if (exchange.getBody().isCompressed()) {
      runOnWorker(
          exchange,
          () -> {
            try {
              exchange.getBody().decompressContent();
              exchange.continueOnEventLoop(() -> runHandler(exchange, queue));
            } catch (Throwable e) {
              exchange.sendError(e);
            }
          },
          () -> {});
    } else if (isQueued && queue.isBlocked()) {
      queue.addRequest(new QueuedExchange(exchange));
    } else if (isSmall(exchange)) {
      runSmallHandler(exchange);
    } else {
      runOnWorker(
          exchange,
          () -> {
            // An overload can begin while the request waits for the worker.
            if (isQueued && isOverloaded()) {
              exchange.continueOnEventLoop(() -> queue.addRequest(new QueuedExchange(exchange)));
            } else {
              exchange.runHandler();
            }
          },
          () -> {});
    }
  }

  private final class QueuedExchange implements AdmissionQueue.Request {
    private final Exchange exchange;

    QueuedExchange(Exchange exchange) {
      this.exchange = exchange;
    }

    @Override
    public int getBodyBytes() {
      return exchange.getBody().getLength();
    }

    @Override
    public long getTimeoutNanos() {
      return exchange.getTimeout().toNanos();
    }

    @Override
    public void start(long waitNanos, Runnable onHandled) {
      exchange.shortenTimeout(waitNanos);
      if (isSmall(exchange)) {
        runSmallHandler(exchange);
        onHandled.run();
      } else {
        Executor eventLoop = exchange.getEventLoop();
        runOnWorker(exchange, exchange::runHandler, () -> eventLoop.execute(onHandled));
      }
    }

    @Override
    public void refuse() {
      exchange.sendError(
          new Problem(
              429, ErrorCodes.UNAVAILABLE, "the replica is overloaded; nothing was applied"));
    }
  }

  private static boolean isSmall(Exchange exchange) {
    return exchange.getBody().getLength() <= HttpMemory.MAX_SMALL_BYTES;
  }

  private void runSmallHandler(Exchange exchange) {
    if (!exchange.getRoute().isProbe()) {
      workers.recordSmallRequest();
    }
    exchange.runHandler();
  }

  /** {@code onFinished} runs on the worker, after {@code task} or after its refusal. */
  private void runOnWorker(Exchange exchange, Runnable task, Runnable onFinished) {
    workers.runHandler(
        exchange.getBody().getLength(),
        exchange.getRoute().isBatch(),
        () -> {
          task.run();
          onFinished.run();
        },
        () -> {
          exchange.sendError(HttpMemory.newRefusal());
          onFinished.run();
        });
  }
}
