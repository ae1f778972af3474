package io.orgledger.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.orgledger.api.OrgledgerException;
import io.orgledger.api.RejectedException;
import io.orgledger.internal.base.MemoryBudget.Reservation;
import io.orgledger.internal.base.Tracer;
import io.orgledger.json.JsonLimitException;
import io.orgledger.json.JsonWriter;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.server.http.HttpMemory.BufferReservation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request and its answer. One thread uses it at a time: a handler may run on an event loop or a
 * worker, and must not use it after passing it on. It holds its memory until it is answered, even
 * if the client has disconnected, because its work is still queued.
 */
public final class Exchange {
  public static final CharSequence JSON = HttpHeaderValues.APPLICATION_JSON;

  private static final Logger LOGGER = LoggerFactory.getLogger(Exchange.class);
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_TIMEOUT_MILLIS = 120_000;

  /** No header of an answer contains a client's text. */
  private static final HttpHeadersFactory HEADERS_FACTORY =
      DefaultHttpHeadersFactory.headersFactory().withValidation(false);

  private static final Pattern QUOTED_STRING =
      Pattern.compile("\"(?:[^\"\\\\]|\\\\.)*+\"", Pattern.DOTALL);
  private static final Pattern QUOTED_PAIR = Pattern.compile("\\\\(.)", Pattern.DOTALL);
  private static final Pattern NO_ARGUMENTS =
      Pattern.compile("\\uFEFF?\\s*+(\\{\\s*+}|null)?\\s*+");

  private final HttpRequest request;
  private final RequestBody body;
  private final ResponseWriter writer;
  private final AnswerPacer pacer;
  private final HttpMemory memory;
  private final HttpHeaders answerHeaders = HEADERS_FACTORY.newHeaders();
  private final long startNanos = System.nanoTime();
  private Map<String, String> pathParameters = Map.of();
  private Map<String, String> queryParameters = Map.of();
  private String orgPrefix = "";
  private Duration timeout = DEFAULT_TIMEOUT;
  private @Nullable Route route;
  private @Nullable Consumer<Exchange> handler;
  private @Nullable Reservation handlerMemory;
  private Tracer.@Nullable ActiveSpan span;
  private boolean buffering;
  private boolean isHandlerStarted;
  private boolean streaming;
  private boolean finished;

  private @Nullable Runnable finishAction;

  /** {@code headBytes} is the memory of {@code request}. */
  Exchange(
      HttpRequest request,
      int headBytes,
      ResponseWriter writer,
      AnswerPacer pacer,
      HttpMemory memory) {
    this.request = request;
    this.writer = writer;
    this.pacer = pacer;
    this.memory = memory;
    body = new RequestBody(memory.createBufferReservation(), headBytes);
  }

  public String getPathParameter(String name) {
    return Objects.requireNonNull(pathParameters.get(name), name);
  }

  /** Returns why the token does not permit {@code org}, which is from the body, or null. */
  public @Nullable String findOrgRefusal(String org) {
    return org.startsWith(orgPrefix) ? null : AccessControl.describePrefix(orgPrefix);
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

  /**
   * Returns {@code read}, which has a timeout of its own, limited to a given {@code timeout_ms}.
   */
  public <T> CompletableFuture<T> limitRead(CompletableFuture<T> read) {
    if (getQueryParameter(Route.TIMEOUT_PARAMETER) == null) {
      return read;
    }
    CompletableFuture<T> limited = read.copy();
    var problem =
        new Problem(503, "unavailable", "no answer within timeout_ms " + timeout.toMillis());
    var timer =
        getEventLoop()
            .schedule(
                () -> limited.completeExceptionally(problem),
                timeout.toMillis(),
                TimeUnit.MILLISECONDS);
    return limited.whenComplete((value, failure) -> timer.cancel(false));
  }

  /**
   * Runs the idempotent {@code action} once the request is answered, or its connection has closed.
   * A request has at most one.
   */
  public void runOnFinish(Runnable action) {
    runOnEventLoop(
        () -> {
          if (finished) {
            action.run();
            return;
          }
          Runnable removeListener = writer.addCloseListener(action);
          finishAction =
              () -> {
                removeListener.run();
                action.run();
              };
        });
  }

  /** Returns whether the client would rather have the media type {@code type} than JSON. */
  public boolean prefersToJson(String type) {
    return request.headers().contains(HttpHeaderNames.ACCEPT)
        && AcceptHeader.isPreferred(
            request.headers().getAll(HttpHeaderNames.ACCEPT), type, "application/json");
  }

  /** Returns whether the body is other than what clients send for "no arguments". */
  public boolean hasArguments() {
    return body.getLength() > 0
        && !NO_ARGUMENTS.matcher(new String(body.getBytes(), UTF_8)).matches();
  }

  public @Nullable String getHeader(CharSequence name) {
    return request.headers().get(name);
  }

  /**
   * Returns the header {@code name}, whose value is percent-encoded UTF-8, in a quoted string or
   * without one.
   */
  public @Nullable String getDecodedHeader(String name) {
    String value = getHeader(name);
    if (value == null) {
      return null;
    }
    if (QUOTED_STRING.matcher(value).matches()) {
      value = QUOTED_PAIR.matcher(value.substring(1, value.length() - 1)).replaceAll("$1");
    }
    return PercentEncoding.decodePathSegment(name, value);
  }

  /**
   * Returns the body and drops this object's reference, so a waiting request does not retain it.
   */
  public byte[] takeBody() {
    byte[] bytes = body.getBytes();
    body.clearContent();
    return bytes;
  }

  public void putHeader(CharSequence name, CharSequence value) {
    answerHeaders.set(name, value);
  }

  /** Returns the executor that all requests of this event loop share. */
  public ScheduledExecutorService getEventLoop() {
    return writer.getEventLoop();
  }

  /**
   * Reserves the memory of the handler's state and answer until that is sent, or throws a {@link
   * Problem}. Call it at most once.
   */
  public void reserveBytes(long byteCount) {
    handlerMemory = memory.reserveForHandler(byteCount);
  }

  /** Continues the handler with {@code action}, on this request's event loop. */
  public void continueOnEventLoop(Runnable action) {
    runOnEventLoop(() -> runGuarded(action));
  }

  /**
   * Passes the value of {@code stage} to {@code action}, on the thread that completes it. For a
   * replica's result that is a callback thread, so rendering a large one delays no event loop, and
   * the replica counts its memory until {@code action} returns.
   */
  public <T> void awaitResult(CompletionStage<T> stage, Consumer<T> action) {
    stage.whenComplete(
        (value, failure) -> {
          if (failure == null) {
            runGuarded(() -> action.accept(value));
          } else {
            sendError(failure);
          }
        });
  }

  /**
   * Runs {@code sender} once {@code key} has its turn. Its answer counts as {@code weight} small
   * ones, and must be covered by {@link #reserveBytes}. Event loop only.
   */
  public void paceAnswer(String key, int weight, Runnable sender) {
    pacer.sendAnswer(key, weight, () -> runGuarded(sender));
  }

  /** Sends a part of a streamed 200 answer, which {@link #sendResponse} ends. Event loop only. */
  public void sendChunk(CharSequence contentType, byte[] chunk) {
    if (finished) {
      return;
    }
    if (!streaming) {
      streaming = true;
      putHeader(HttpHeaderNames.CONTENT_TYPE, contentType);
      writer.beginAnswer(request, 200, answerHeaders);
    }
    writer.sendContent(List.of(chunk), /* isLast= */ false, handlerMemory != null);
  }

  /** Sends an answer that is small, or that {@link #reserveBytes} has covered. */
  public void sendResponse(int status, CharSequence contentType, byte[] content) {
    runOnEventLoop(() -> endAnswer(status, contentType, List.of(content), handlerMemory != null));
  }

  /** Like {@link #sendResponse}. */
  public void sendJson(int status, JsonWriter json) {
    sendResponse(status, JSON, json.toByteArray());
  }

  /** Sends an object of any size, whose memory is reserved while {@code putMembers} writes it. */
  public void renderJson(int status, Consumer<JsonWriter> putMembers) {
    BufferReservation reservation = memory.createBufferReservation();
    List<byte[]> segments = new ArrayList<>();
    JsonWriter json =
        new JsonWriter(
            segment -> {
              long byteCount = reservation.getByteCount() + segment.length;
              // A write is saved, so its answer goes before the requests that wait in the core.
              if (!(isRead()
                  ? reservation.tryResize(byteCount)
                  : reservation.tryResizeIntoHeadroom(byteCount))) {
                throw newAnswerRefusal();
              }
              segments.add(segment);
            });
    try {
      putMembers.accept(json.beginObject());
      // The last segment is never refused, so neither is a small answer.
      segments.add(json.endObject().toByteArray());
    } catch (RuntimeException e) {
      reservation.release();
      throw e;
    }
    runOnEventLoop(
        () -> {
          reservation.release();
          endAnswer(status, JSON, segments, /* isReserved= */ segments.size() > 1);
        });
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
    if (streaming) {
      // Only an aborted stream can still tell the client that the answer is incomplete.
      finishExchange();
      writer.closeConnection();
      return;
    }
    if (status == 401) {
      putHeader("www-authenticate", "Bearer");
    } else if (status == 429 || status == 503) {
      putHeader(HttpHeaderNames.RETRY_AFTER, "1");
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

  void shortenTimeout(long elapsedNanos) {
    timeout = timeout.minusNanos(elapsedNanos);
  }

  void setPathParameters(Map<String, String> pathParameters) {
    this.pathParameters = pathParameters;
  }

  @Nullable String findPathOrg() {
    return pathParameters.get("org");
  }

  void setOrgPrefix(String orgPrefix) {
    this.orgPrefix = orgPrefix;
  }

  void setSpan(Tracer.ActiveSpan span) {
    this.span = span;
  }

  RequestBody getBody() {
    return body;
  }

  boolean isFinished() {
    return finished;
  }

  /** Checks everything that precedes the body, and answers a public route at once. */
  void acceptRoute(Route matchedRoute, Consumer<Exchange> routeHandler, @Nullable String query) {
    route = matchedRoute;
    handler = routeHandler;
    if (query != null) {
      queryParameters = QueryString.parseParameters(query, matchedRoute.getParameterNames());
      timeout =
          Duration.ofMillis(
              getPositiveParameter(
                  Route.TIMEOUT_PARAMETER, (int) DEFAULT_TIMEOUT.toMillis(), MAX_TIMEOUT_MILLIS));
    }
    if (matchedRoute.access == Access.PUBLIC) {
      // Outside the budget: overload must not fail a probe, nor an anonymous body use the budget.
      routeHandler.accept(this);
      return;
    }
    body.beginBody(
        HttpUtil.getContentLength(request, 0L), getHeader(HttpHeaderNames.CONTENT_ENCODING));
    buffering = true;
  }

  /** Returns whether the body is buffered for a handler that has yet to run. */
  boolean isBuffering() {
    return buffering && !finished;
  }

  /** Buffers a part of the body. After a refusal, the rest is read and discarded. */
  void appendChunk(ByteBuf chunk) {
    try {
      if (isBuffering()) {
        body.appendChunk(chunk);
      }
    } catch (Problem refusal) {
      sendError(refusal);
    }
  }

  Route getRoute() {
    return Objects.requireNonNull(route);
  }

  void runHandler() {
    Route matchedRoute = Objects.requireNonNull(route);
    isHandlerStarted = true;
    try {
      if (!matchedRoute.isBodyAllowed() && hasArguments()) {
        throw new InvalidInputException("the body of this request must be empty or {}");
      }
      Consumer<Exchange> routeHandler = Objects.requireNonNull(handler);
      runInSpan(() -> routeHandler.accept(this));
    } catch (Throwable e) {
      sendError(e);
    }
  }

  /** Releases the request's memory, and suppresses any later answer. Idempotent. */
  void finishExchange() {
    endSpan("no complete answer");
    finished = true;
    if (finishAction != null) {
      finishAction.run();
    }
    body.releaseMemory();
    if (handlerMemory != null) {
      handlerMemory.release();
    }
  }

  private void endAnswer(
      int status, CharSequence contentType, List<byte[]> segments, boolean isReserved) {
    String org = isHandlerStarted && !streaming ? findPathOrg() : null;
    if (org == null) {
      writeAnswer(status, contentType, segments, isReserved);
      return;
    }
    int byteCount = countBytes(segments);
    BufferReservation reservation = memory.createBufferReservation();
    pacer.sendAnswer(
        org,
        1 + byteCount / AnswerPacer.BYTES_PER_ANSWER,
        () -> {
          reservation.release();
          writeAnswer(status, contentType, segments, isReserved);
        });
    if (!finished) {
      // The pacer sends all waiting answers once this makes the memory contended.
      reservation.resize(byteCount);
    }
  }

  private static int countBytes(List<byte[]> segments) {
    int byteCount = 0;
    for (byte[] segment : segments) {
      byteCount += segment.length;
    }
    return byteCount;
  }

  private void writeAnswer(
      int status, CharSequence contentType, List<byte[]> segments, boolean isReserved) {
    if (finished) {
      return;
    }
    if (span != null) {
      span.setAttribute("http.response.status_code", status);
      endSpan(status >= 500 ? "" : null);
    }
    finishExchange();
    if (route != null) {
      route.latency.recordNanos(System.nanoTime() - startNanos);
    }
    if (!streaming) {
      answerHeaders
          .add(HttpHeaderNames.CONTENT_TYPE, contentType)
          .addInt(HttpHeaderNames.CONTENT_LENGTH, countBytes(segments));
      writer.beginAnswer(request, status, answerHeaders);
    }
    writer.sendContent(segments, /* isLast= */ true, isReserved);
  }

  private boolean isRead() {
    return request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD);
  }

  private Problem newAnswerRefusal() {
    return isRead()
        ? HttpMemory.newRefusal()
        : new Problem(
            504,
            "unknown",
            "the write is saved, but the replica has no free memory for its answer;"
                + " retry with the same Idempotency-Key, or read the resource");
  }

  private void runOnEventLoop(Runnable action) {
    if (writer.getEventLoop().inEventLoop()) {
      action.run();
    } else {
      writer.getEventLoop().execute(action);
    }
  }

  private void endSpan(@Nullable String error) {
    if (span != null) {
      span.end(error);
      span = null;
    }
  }

  /** The writes that {@code action} submits continue the request's trace. */
  private void runInSpan(Runnable action) {
    Tracer.ActiveSpan current = span;
    if (current == null) {
      action.run();
    } else {
      current.callAsCurrent(
          () -> {
            action.run();
            return true;
          });
    }
  }

  private void runGuarded(Runnable action) {
    try {
      runInSpan(action);
    } catch (RuntimeException e) {
      sendError(e);
    }
  }
}
