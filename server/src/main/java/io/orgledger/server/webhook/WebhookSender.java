package io.orgledger.server.webhook;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.orgledger.api.Empty;
import io.orgledger.api.Outbox.Delivery;
import io.orgledger.internal.base.HttpOrigin;
import io.orgledger.internal.http.HostAddresses;
import io.orgledger.internal.http.InterimResponseFilter;
import io.orgledger.internal.tracing.OpenTelemetryTracer;
import io.orgledger.json.InvoiceJson;
import io.orgledger.json.JsonLimitException;
import io.orgledger.json.JsonWriter;
import io.orgledger.ledger.proto.CollectionAnswer;
import io.orgledger.ledger.proto.Webhook;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.webhook.WebhookHandler;
import io.orgledger.server.http.EventLoops;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLException;

/**
 * Posts webhooks to one URL, and follows no redirect. The body is the same in every attempt, since
 * providers refuse an idempotency key with another body; the round and attempt are headers.
 */
public final class WebhookSender implements WebhookHandler, AutoCloseable {
  private static final int CONNECT_TIMEOUT_MILLIS = 5000;

  /** With the connect timeout, below the outbox's attempt timeout of 30 s. */
  private static final int ANSWER_TIMEOUT_MILLIS = 20_000;

  /** The outbox's attempt timeout. Until then, a collection needs no late connection. */
  private static final int ATTEMPT_TIMEOUT_MILLIS = 30_000;

  /**
   * A collection's connection stays open for this much longer, because closing it would not stop
   * the charge, but would lose the answer that says so.
   */
  private static final int LATE_ANSWER_TIMEOUT_MILLIS = 300_000;

  /** One for each attempt that the two outboxes have in flight. */
  private static final int MAX_CONNECTION_COUNT = 2 * 1024;

  /** In addition to {@link #MAX_CONNECTION_COUNT}, so that they never delay a new attempt. */
  private static final int MAX_LATE_CONNECTION_COUNT = 256;

  private static final Duration ADDRESS_LIFETIME = Duration.ofSeconds(5);

  private final URI url;
  private final WebhookSigner signer;
  private final Vertx vertx;
  private final Context context;
  private final HttpClient client;
  private final HostAddresses addresses;
  private final Semaphore lateConnectionPermits;
  private final int answerTimeoutMillis;
  private final AnswerReader answerReader = new AnswerReader();
  private volatile LongSupplier clockCorrectionMillis = () -> 0;

  /** The status, and the body of a 2xx response to a collection. */
  private record Answer(int status, Buffer body) {}

  /** One attempt's request, which began at {@code startNanos}. */
  private record Post(
      String id, RequestOptions options, Buffer body, boolean isCollection, long startNanos) {
    long getElapsedMillis() {
      return NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    boolean isOverdue() {
      return getElapsedMillis() > CONNECT_TIMEOUT_MILLIS;
    }
  }

  /** Validates the settings. Messages omit the URL, which may contain a secret. */
  public WebhookSender(URI url, List<String> secrets) {
    this(url, secrets, HostAddresses::resolveHost);
  }

  /** {@code resolver} returns all addresses of a host name. */
  public WebhookSender(
      URI url,
      List<String> secrets,
      BiFunction<Vertx, String, Future<List<InetAddress>>> resolver) {
    this(url, secrets, resolver, ANSWER_TIMEOUT_MILLIS, MAX_LATE_CONNECTION_COUNT);
  }

  WebhookSender(
      URI url,
      List<String> secrets,
      BiFunction<Vertx, String, Future<List<InetAddress>>> resolver,
      int answerTimeoutMillis,
      int maxLateConnectionCount) {
    this.answerTimeoutMillis = answerTimeoutMillis;
    lateConnectionPermits = new Semaphore(maxLateConnectionCount);
    if (!HttpOrigin.isHttpUrl(url.toString())) {
      throw new IllegalArgumentException(
          "--webhook-url must be http[s]://HOST[:PORT]/PATH, without a user name or password");
    }
    this.url = url;
    signer = new WebhookSigner(secrets);
    vertx = EventLoops.newVertx(1);
    context = vertx.getOrCreateContext();
    client =
        vertx
            .httpClientBuilder()
            .with(new HttpClientOptions())
            .with(
                new PoolOptions().setHttp1MaxSize(MAX_CONNECTION_COUNT + MAX_LATE_CONNECTION_COUNT))
            .withConnectHandler(
                connection -> {
                  ResponseDecoder.replaceCodec(connection);
                  InterimResponseFilter.addToConnection(connection);
                })
            .build();
    String host = new RequestOptions().setAbsoluteURI(url.toASCIIString()).getHost();
    addresses =
        new HostAddresses(
            () -> resolver.apply(vertx, host), System::nanoTime, ADDRESS_LIFETIME.toNanos());
  }

  /** {@code correctionMillis} returns the store's time minus that of the wall clock. */
  public void setClockCorrection(LongSupplier correctionMillis) {
    clockCorrectionMillis = correctionMillis;
  }

  @Override
  public CompletionStage<CollectionAnswer> collectInvoice(Delivery<Webhook> delivery) {
    long startNanos = System.nanoTime();
    JsonWriter body = beginBody("invoice.collect", delivery).beginObject("invoice");
    InvoiceJson.putSummary(body, delivery.message().getInvoice()).endObject();
    return postBody(delivery, body, startNanos)
        .compose(WebhookSender::parseResult)
        .toCompletionStage();
  }

  @Override
  public CompletionStage<Empty> sendJobWebhook(Delivery<Webhook> delivery) {
    long startNanos = System.nanoTime();
    JsonWriter body =
        beginBody("job.run", delivery)
            .putText("job_id", delivery.message().getJobId())
            .putJson("payload", delivery.message().getPayloadJson());
    return postBody(delivery, body, startNanos)
        .compose(
            answer ->
                answer.status() / 100 == 2
                    ? Future.succeededFuture(Empty.INSTANCE)
                    : failAttempt("answered " + answer.status()))
        .toCompletionStage();
  }

  @Override
  public void close() {
    EventLoops.waitFor(vertx.close());
  }

  private static JsonWriter beginBody(String type, Delivery<Webhook> delivery) {
    return new JsonWriter()
        .beginObject()
        .putText("type", type)
        .putTime("timestamp", delivery.message().getTimeMillis())
        .beginObject("data")
        .putText("org", delivery.key());
  }

  private static Future<CollectionAnswer> parseResult(Answer answer) {
    if (answer.status() / 100 != 2) {
      return failAttempt("answered " + answer.status());
    }
    try {
      return Future.succeededFuture(AnswerReader.parseBody(answer.body()));
    } catch (InvalidInputException | JsonLimitException e) {
      return failAttempt(
          "answered "
              + answer.status()
              + " without {\"status\": \"paid\" or \"declined\"}: "
              + e.getMessage());
    }
  }

  private Future<Answer> postBody(Delivery<Webhook> delivery, JsonWriter json, long startNanos) {
    byte[] body = json.endObject().endObject().toByteArray();
    // A receiver refuses a wrong timestamp, and either clock may be the wrong one.
    long correctionMillis = delivery.attempt() % 2 == 0 ? clockCorrectionMillis.getAsLong() : 0;
    long timestampSeconds = Instant.now().plusMillis(correctionMillis).getEpochSecond();
    RequestOptions options =
        new RequestOptions()
            .setMethod(HttpMethod.POST)
            .setAbsoluteURI(url.toASCIIString())
            .setConnectTimeout(CONNECT_TIMEOUT_MILLIS)
            .putHeader("content-type", "application/json")
            .putHeader("user-agent", "orgledger")
            .putHeader("webhook-id", delivery.id())
            .putHeader("webhook-timestamp", Long.toString(timestampSeconds))
            .putHeader(
                "webhook-signature", signer.signMessage(delivery.id(), timestampSeconds, body))
            .putHeader("orgledger-round", Long.toString(delivery.round()))
            .putHeader("orgledger-attempt", Integer.toString(delivery.attempt()));
    OpenTelemetryTracer.putCurrentHeader(options::putHeader);
    Promise<Answer> answer = Promise.promise();
    // On the client's own context, the body handler is set before any of the body arrives.
    var post =
        new Post(
            delivery.id(),
            options,
            Buffer.buffer(body),
            delivery.message().hasInvoice(),
            startNanos);
    context.runOnContext(unused -> connectAndSend(post, 1).onComplete(answer));
    return answer
        .future()
        .recover(failure -> failAttempt("did not answer: " + describeFailure(failure)));
  }

  /** Tries the host's next address after a failed connection, within the one connect timeout. */
  private Future<Answer> connectAndSend(Post post, int connectCount) {
    return addresses
        .startAttempt(post.id())
        .compose(
            attempt ->
                client
                    .request(attempt.setServer(post.options()))
                    .compose(
                        request ->
                            sendRequest(request, post)
                                .andThen(result -> attempt.finish(result.failed())),
                        failure -> {
                          attempt.finish(/* failed= */ true);
                          return connectCount < addresses.getAddressCount() && !post.isOverdue()
                              ? connectAndSend(post, connectCount + 1)
                              : Future.failedFuture(failure);
                        }));
  }

  private Future<Answer> sendRequest(HttpClientRequest request, Post post) {
    Runnable abort = () -> request.reset(0, new TimeoutException());
    // After a pause of the process, this runs before the connect timeout's timer.
    if (post.isOverdue()) {
      request.exceptionHandler(unused -> {});
      abort.run();
      return Future.failedFuture(new TimeoutException());
    }
    Future<Answer> answer =
        request.send(post.body()).compose(response -> readAnswer(response, post.isCollection()));
    setTimeout(
        answer,
        answerTimeoutMillis,
        post.isCollection() ? () -> awaitLateAnswer(post, answer, abort) : abort);
    return answer;
  }

  private void awaitLateAnswer(Post post, Future<Answer> answer, Runnable abort) {
    if (lateConnectionPermits.tryAcquire()) {
      answer.onComplete(unused -> lateConnectionPermits.release());
      setTimeout(answer, LATE_ANSWER_TIMEOUT_MILLIS, abort);
    } else {
      setTimeout(answer, Math.max(1, ATTEMPT_TIMEOUT_MILLIS - post.getElapsedMillis()), abort);
    }
  }

  /** Runs {@code action} after {@code delayMillis}, unless {@code answer} is complete by then. */
  private void setTimeout(Future<Answer> answer, long delayMillis, Runnable action) {
    long timerId = vertx.setTimer(delayMillis, unused -> action.run());
    answer.onComplete(unused -> vertx.cancelTimer(timerId));
  }

  private Future<Answer> readAnswer(HttpClientResponse response, boolean isCollection) {
    Future<Buffer> body =
        isCollection && response.statusCode() / 100 == 2
            ? answerReader.readBody(response)
            : response.end().map(Buffer.buffer());
    return body.map(content -> new Answer(response.statusCode(), content));
  }

  private static String describeFailure(Throwable failure) {
    boolean isTimeout =
        failure instanceof TimeoutException || failure.getCause() instanceof TimeoutException;
    // Vert.x gives every failed TLS handshake the same message.
    Throwable cause =
        failure instanceof SSLException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    return isTimeout ? "timeout" : String.valueOf(cause.getMessage());
  }

  private static <T> Future<T> failAttempt(String reason) {
    return Future.failedFuture(new IOException("the webhook receiver " + reason));
  }
}
