package io.orgledger.emulator.server;

import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.concurrent.EventExecutor;
import io.orgledger.emulator.admin.FaultRule.Action;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request until its response. Its steps run on the connection's event loop, and continue after
 * the client has disconnected, as a request that S3 has received does.
 */
final class Exchange {
  private static final Logger LOGGER = LoggerFactory.getLogger(Exchange.class);

  /** A step that fails the exchange if it throws. */
  interface Step {
    void run() throws IOException;
  }

  private final ConnectionHandler connection;
  private final EventExecutor eventLoop;
  private final FullHttpRequest request;
  private long startNanos;
  private long latencyNanos;
  private @Nullable Action responseFault;

  Exchange(
      ConnectionHandler connection,
      EventExecutor eventLoop,
      FullHttpRequest request,
      long startNanos) {
    this.connection = connection;
    this.eventLoop = eventLoop;
    this.request = request;
    this.startNanos = startNanos;
  }

  FullHttpRequest getRequest() {
    return request;
  }

  /** Sets the simulated time from the arrival of the request to its response. */
  void setLatencyNanos(long latencyNanos) {
    this.latencyNanos = latencyNanos;
  }

  /** Adds {@code delayNanos} to the simulated latency, if the request has any. */
  void delayStart(long delayNanos) {
    startNanos += delayNanos;
  }

  void setResponseFault(Action action) {
    responseFault = action;
  }

  void runStep(Step step) {
    try {
      step.run();
    } catch (S3Exception e) {
      sendResponse(Responses.createErrorResponse(e));
    } catch (IOException | RuntimeException e) {
      LOGGER.error("{} {} failed", request.method(), request.uri(), e);
      sendResponse(
          Responses.createErrorResponse(
              new S3Exception(S3Error.INTERNAL_ERROR, "See the emulator's log")));
    }
  }

  /** Continues on the event loop. Any thread may call this. */
  void submitStep(Step step) {
    eventLoop.execute(() -> runStep(step));
  }

  /** Runs {@code computation} on {@code executor}, and {@code next} on the event loop. */
  <T> void computeOn(Executor executor, Supplier<T> computation, Consumer<T> next) {
    Object unused =
        CompletableFuture.supplyAsync(computation, executor)
            .whenComplete(
                (result, failure) ->
                    submitStep(
                        () -> {
                          if (failure != null) {
                            throw failure.getCause() instanceof S3Exception refusal
                                ? refusal
                                : new IllegalStateException(failure.getCause());
                          }
                          next.accept(result);
                        }));
  }

  /** Continues after {@code delayMillis}, as if the request arrived only then. Thread-safe. */
  void restartAfter(long delayMillis, Step step) {
    eventLoop.schedule(
        () -> {
          startNanos = System.nanoTime();
          runStep(step);
        },
        delayMillis,
        TimeUnit.MILLISECONDS);
  }

  /** Runs {@code step} when {@code leadNanos} of the simulated latency remain. */
  void runBeforeDeadline(long leadNanos, Step step) {
    long delayNanos =
        latencyNanos == 0 ? 0 : startNanos + latencyNanos - leadNanos - System.nanoTime();
    if (delayNanos > 0) {
      eventLoop.schedule(() -> runStep(step), delayNanos, TimeUnit.NANOSECONDS);
    } else {
      runStep(step);
    }
  }

  /** Sends {@code response} at the end of the simulated latency. */
  void sendResponse(FullHttpResponse response) {
    runBeforeDeadline(0, () -> writeResponse(response));
  }

  private void writeResponse(FullHttpResponse response) {
    if (responseFault == Action.DROP_RESPONSE) {
      response.release();
      disconnect();
      return;
    }
    FullHttpResponse actualResponse = response;
    if (responseFault == Action.ERROR_AFTER_APPLY) {
      response.release();
      actualResponse =
          Responses.createErrorResponse(new S3Exception(S3Error.INTERNAL_ERROR, "Injected fault"));
    }
    boolean keepAlive = HttpUtil.isKeepAlive(request) && request.decoderResult().isSuccess();
    HttpUtil.setKeepAlive(actualResponse.headers(), request.protocolVersion(), keepAlive);
    request.release();
    connection.completeExchange(actualResponse, keepAlive);
  }

  void disconnect() {
    request.release();
    connection.closeConnection();
  }

  /** Leaves the client without a response. */
  void discardRequest() {
    request.release();
  }
}
