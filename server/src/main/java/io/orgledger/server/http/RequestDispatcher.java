package io.orgledger.server.http;

import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.vertx.core.Context;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.ContextInternal;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;

/** Routes and authorizes the requests of one event loop, before any body is buffered. */
public final class RequestDispatcher {
  public static final int MAX_REQUEST_LINE_BYTES = 8192;
  public static final int MAX_HEADER_BYTES = 16_384;

  private final ScheduledExecutorService eventLoop;
  private final HttpRouter router;
  private final AccessControl accessControl;
  private final RequestBudget budget;
  private final EventBudget eventBudget;
  private final CompletableFuture<Void> replicaStart;

  /** Requests other than probes wait for {@code replicaStart}, which must not fail. */
  public RequestDispatcher(
      Context context,
      HttpRouter router,
      AccessControl accessControl,
      RequestBudget budget,
      EventBudget eventBudget,
      CompletableFuture<Void> replicaStart) {
    eventLoop = ((ContextInternal) context).nettyEventLoop();
    this.router = router;
    this.accessControl = accessControl;
    this.budget = budget;
    this.eventBudget = eventBudget;
    this.replicaStart = replicaStart;
  }

  public void dispatchRequest(HttpServerRequest request) {
    HttpServerResponse response = request.response();
    if (!response.writeQueueFull()) {
      startExchange(request);
      return;
    }
    // Vert.x passes on a pipelined request once the previous answer is queued, not once it is sent.
    request.pause();
    response.drainHandler(
        unused -> {
          response.drainHandler(null);
          resumeRequest(request);
        });
  }

  private void resumeRequest(HttpServerRequest request) {
    if (startExchange(request)) {
      request.resume();
    }
  }

  /** Returns false if the request is paused until the replica has started. */
  private boolean startExchange(HttpServerRequest request) {
    Exchange exchange = new Exchange(eventLoop, request, budget, eventBudget);
    try {
      Route route = router.findRoute(exchange, request.method().name(), request.path());
      accessControl.checkAccess(request, route.access);
      if (replicaStart.isDone() || route.access == HttpRouter.Access.PUBLIC) {
        exchange.readBody(route);
      } else {
        request.pause();
        replicaStart.thenRunAsync(() -> resumeRequest(request), eventLoop);
        return false;
      }
    } catch (RuntimeException e) {
      exchange.sendError(e);
    }
    return true;
  }

  /** Answers a request that is not valid HTTP. Vert.x then closes the connection. */
  public void refuseMalformedRequest(HttpServerRequest request) {
    Throwable cause = request.decoderResult().cause();
    Problem problem;
    if (cause instanceof TooLongHttpLineException) {
      problem =
          new Problem(
              414,
              "limit_exceeded",
              "the request line exceeds " + MAX_REQUEST_LINE_BYTES + " bytes");
    } else if (cause instanceof TooLongHttpHeaderException) {
      problem =
          new Problem(
              431, "limit_exceeded", "the request headers exceed " + MAX_HEADER_BYTES + " bytes");
    } else {
      problem = new Problem(400, "invalid", "the request is not valid HTTP/1.1");
    }
    request.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
    new Exchange(eventLoop, request, budget, eventBudget).sendError(problem);
    request.connection().close();
  }
}
