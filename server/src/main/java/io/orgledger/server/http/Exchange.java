package io.orgledger.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.orgledger.api.OrgledgerException;
import io.orgledger.api.RejectedException;
import io.orgledger.json.JsonLimitException;
import io.orgledger.json.JsonWriter;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.server.http.HttpRouter.Access;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request and its answer. Confined to the request's event loop. It holds its share of the
 * {@link RequestBudget} until it is answered, even if the client has disconnected, because its work
 * is still queued.
 */
public final class Exchange {
  public static final int MAX_BODY_BYTES = 10 << 20;
  public static final CharSequence JSON = HttpHeaders.createOptimized("application/json");

  private static final Logger LOGGER = LoggerFactory.getLogger(Exchange.class);
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_TIMEOUT_MILLIS = 120_000;
  private static final int REQUEST_OVERHEAD_BYTES = 1024;

  /** A smaller answer usually fits the socket buffer at once. */
  private static final int MIN_COUNTED_ANSWER_BYTES = 256 << 10;

  private static final byte[] NO_BYTES = {};
  private static final Pattern NO_ARGUMENTS =
      Pattern.compile("\\uFEFF?\\s*+(\\{\\s*+}|null)?\\s*+");

  private final ScheduledExecutorService eventLoop;
  private final HttpServerRequest request;
  private final RequestBudget budget;
  private final EventBudget eventBudget;
  private final long startNanos = System.nanoTime();
  private Map<String, String> pathParameters = Map.of();
  private Map<String, String> queryParameters = Map.of();
  private Duration timeout = DEFAULT_TIMEOUT;
  private @Nullable Route route;
  private @Nullable Buffer body;
  private long reservedBytes;
  private boolean finished;

  Exchange(
      ScheduledExecutorService eventLoop,
      HttpServerRequest request,
      RequestBudget budget,
      EventBudget eventBudget) {
    this.eventBudget = eventBudget;
    this.eventLoop = eventLoop;
    this.request = request;
    this.budget = budget;
  }

  public String getPathParameter(String name) {
    return Objects.requireNonNull(pathParameters.get(name), name);
  }

  public @Nullable String getQueryParameter(String name) {
    return queryParameters.get(name);
  }

  /** Returns the query parameter {@code name}, an integer from 1 to {@code maxValue}. */
  public int getPositiveParameter(String name, int defaultValue, int maxValue) {
    String text = getQueryParameter(name);
    if (text == null || text.isEmpty()) {
      return defaultValue;
    }
    boolean isInteger = text.length() <= 9 && text.chars().allMatch(Character::isDigit);
    int value = isInteger ? Integer.parseInt(text) : 0;
    if (value < 1 || value > maxValue) {
      throw new InvalidInputException(name, "be an integer from 1 to " + maxValue, text);
    }
    return value;
  }

  /** Returns how long the client waits for the owner. */
  public Duration getTimeout() {
    return timeout;
  }

  /** Returns whether the client would rather have the media type {@code type} than JSON. */
  public boolean prefersToJson(String type) {
    return AcceptHeader.isPreferred(
        request.headers().getAll(HttpHeaders.ACCEPT), type, "application/json");
  }

  /** Returns whether the body is other than what clients send for "no arguments". */
  public boolean hasArguments() {
    return body != null && !NO_ARGUMENTS.matcher(body.toString(UTF_8)).matches();
  }

  public @Nullable String getHeader(CharSequence name) {
    return request.getHeader(name);
  }

  /**
   * Returns the body and drops this object's reference, so a waiting request does not retain it.
   */
  public byte[] takeBody() {
    byte[] bytes = body == null ? NO_BYTES : body.getBytes();
    body = null;
    return bytes;
  }

  public void putHeader(CharSequence name, CharSequence value) {
    request.response().putHeader(name, value);
  }

  public EventBudget getEventBudget() {
    return eventBudget;
  }

  /** Returns the executor that all requests of this event loop share. */
  public ScheduledExecutorService getEventLoop() {
    return eventLoop;
  }

  /** Passes the value of {@code stage} to {@code action} on this request's event loop. */
  public <T> void awaitResult(CompletionStage<T> stage, Consumer<T> action) {
    stage.whenCompleteAsync(
        (value, failure) ->
            runGuarded(
                () -> {
                  if (failure == null) {
                    action.accept(value);
                  } else {
                    sendError(failure);
                  }
                }),
        eventLoop);
  }

  /** Sends a part of a streamed 200 answer, which {@link #sendResponse} ends. */
  public void sendChunk(CharSequence contentType, byte[] chunk) {
    HttpServerResponse response = request.response();
    if (!response.closed() && !finished) {
      if (!response.headWritten()) {
        response.setChunked(true).putHeader(HttpHeaders.CONTENT_TYPE, contentType);
      }
      response.write(Buffer.buffer(chunk));
    }
  }

  public void sendResponse(int status, CharSequence contentType, byte[] content) {
    HttpServerResponse response = request.response();
    // The answer to a write is never refused, and has at most 1 MiB.
    boolean isCounted =
        !finished
            && content.length >= MIN_COUNTED_ANSWER_BYTES
            && request.method().equals(HttpMethod.GET);
    if (isCounted && !budget.tryReserveAnswer(content.length)) {
      sendError(new Problem(429, "unavailable", "too many large answers are being sent"));
      return;
    }
    Future<Void> sent = Future.succeededFuture();
    if (finishExchange() && !response.closed()) {
      if (!response.headWritten()) {
        response.setStatusCode(status).putHeader(HttpHeaders.CONTENT_TYPE, contentType);
      }
      sent = response.end(Buffer.buffer(content));
    }
    if (isCounted) {
      int byteCount = content.length;
      sent.onComplete(result -> budget.releaseBytes(byteCount));
    }
  }

  public void sendJson(int status, JsonWriter json) {
    sendResponse(status, JSON, json.toByteArray());
  }

  /** Starts a problem document, for a caller that adds members. */
  public static JsonWriter beginProblem(Problem problem) {
    return new JsonWriter()
        .beginObject()
        .putText("type", "about:blank")
        .putText("title", HttpResponseStatus.valueOf(problem.getStatus()).reasonPhrase())
        .putNumber("status", problem.getStatus())
        .putText("code", problem.getCode())
        .putText("detail", problem.getDetail());
  }

  /** Sends {@code document}, which {@link #beginProblem} started. */
  public void sendProblem(int status, JsonWriter document) {
    if (request.response().headWritten()) {
      // Only an aborted stream can still tell the client that the answer is incomplete.
      if (finishExchange()) {
        request.connection().close();
      }
      return;
    }
    if (status == 401) {
      putHeader("www-authenticate", "Bearer");
    } else if (status == 429 || status == 503) {
      putHeader(HttpHeaders.RETRY_AFTER, "1");
    }
    sendResponse(status, "application/problem+json", document.endObject().toByteArray());
  }

  void sendError(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    Problem problem;
    if (cause instanceof Problem thrown) {
      problem = thrown;
    } else if (cause instanceof InvalidInputException invalid) {
      problem = new Problem(400, "invalid", String.valueOf(invalid.getMessage()));
    } else if (cause instanceof JsonLimitException excess) {
      problem = new Problem(413, excess.getCode(), String.valueOf(excess.getMessage()));
    } else if (cause instanceof RejectedException rejection) {
      problem = new Problem(422, rejection.getCode(), String.valueOf(rejection.getMessage()));
    } else if (cause instanceof OrgledgerException) {
      problem = new Problem(503, "unavailable", String.valueOf(cause.getMessage()));
    } else {
      LOGGER.error("HTTP request failed", cause);
      problem = new Problem(500, "unknown", "internal error; the replica's log has the cause");
    }
    sendProblem(problem.getStatus(), beginProblem(problem));
  }

  void setPathParameters(Map<String, String> pathParameters) {
    this.pathParameters = pathParameters;
  }

  /**
   * Buffers the body and then runs the handler. After a refusal the rest of the body is read and
   * discarded: closing the connection would reset it before the client has read the answer.
   */
  void readBody(Route matchedRoute) {
    route = matchedRoute;
    parseQuery(matchedRoute);
    if (matchedRoute.access == Access.PUBLIC) {
      // Outside the budget: overload must not fail a probe, nor an anonymous body use the budget.
      matchedRoute.handler.accept(this);
      return;
    }
    String encoding = request.getHeader(HttpHeaders.CONTENT_ENCODING);
    if (encoding != null && !encoding.equalsIgnoreCase("identity")) {
      throw new Problem(415, "invalid", "Content-Encoding is not supported; send plain JSON");
    }
    String declaredLength = request.getHeader(HttpHeaders.CONTENT_LENGTH);
    if (declaredLength != null) {
      checkBodyLength(Long.parseLong(declaredLength));
    }
    reserveBytes(REQUEST_OVERHEAD_BYTES);
    request.exceptionHandler(disconnect -> finishExchange());
    request.handler(this::appendChunk);
    request.endHandler(
        unused -> {
          request.exceptionHandler(null);
          runGuarded(() -> runHandler(matchedRoute));
        });
  }

  private void parseQuery(Route matchedRoute) {
    String query = request.query();
    if (query != null) {
      queryParameters = QueryString.parseParameters(query, matchedRoute.getParameterNames());
      timeout =
          Duration.ofMillis(
              getPositiveParameter(
                  Route.TIMEOUT_PARAMETER, (int) DEFAULT_TIMEOUT.toMillis(), MAX_TIMEOUT_MILLIS));
    }
  }

  private void runHandler(Route matchedRoute) {
    if (!matchedRoute.isBodyAllowed() && hasArguments()) {
      throw new InvalidInputException("the body of this request must be empty or {}");
    }
    matchedRoute.handler.accept(this);
  }

  private void appendChunk(Buffer chunk) {
    if (finished) {
      return;
    }
    try {
      checkBodyLength((body == null ? 0L : body.length()) + chunk.length());
      reserveBytes(chunk.length());
      body = body == null ? chunk : body.appendBuffer(chunk);
    } catch (Problem refusal) {
      sendError(refusal);
    }
  }

  private static void checkBodyLength(long byteCount) {
    if (byteCount > MAX_BODY_BYTES) {
      throw new Problem(413, "limit_exceeded", "the body exceeds " + MAX_BODY_BYTES + " bytes");
    }
  }

  private void reserveBytes(int byteCount) {
    if (!budget.tryReserve(byteCount)) {
      throw new Problem(429, "unavailable", "too many requests in flight; nothing was applied");
    }
    reservedBytes += byteCount;
  }

  private void runGuarded(Runnable action) {
    try {
      if (!finished) {
        action.run();
      }
    } catch (RuntimeException e) {
      sendError(e);
    }
  }

  /** Releases this request's resources. Returns false if that was already done. */
  private boolean finishExchange() {
    if (finished) {
      return false;
    }
    finished = true;
    body = null;
    budget.releaseBytes(reservedBytes);
    if (route != null) {
      route.latency.recordNanos(System.nanoTime() - startNanos);
    }
    return true;
  }
}
