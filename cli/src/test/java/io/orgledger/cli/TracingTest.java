package io.orgledger.cli;

import static io.opentelemetry.api.common.AttributeKey.longKey;
import static io.opentelemetry.api.common.AttributeKey.stringKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.context.Scope;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.testing.exporter.InMemorySpanExporter;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.export.SimpleSpanProcessor;
import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.MemberInfo;
import io.orgledger.api.Outbox;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.client.OrgledgerClient;
import io.orgledger.ledger.Ledger;
import io.orgledger.ledger.webhook.WebhookHandler;
import io.orgledger.server.LedgerServer;
import io.orgledger.server.ServerSettings;
import io.orgledger.server.webhook.WebhookSender;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class TracingTest {
  private static final InetSocketAddress FREE_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final String TRACE_ID = "4bf92f3577b34da6a3ce929d0e0e4736";
  private static final String PARENT_ID = "00f067aa0ba902b7";
  private static final String HEADER = "00-" + TRACE_ID + "-" + PARENT_ID + "-01";
  private static final String INVOICE =
      "{\"id\":\"i\",\"currency\":\"USD\",\"lines\":[{\"description\":\"Plan\",\"amount\":49}]}";

  private final InMemorySpanExporter exporter = InMemorySpanExporter.create();
  private final OpenTelemetrySdk sdk =
      OpenTelemetrySdk.builder()
          .setTracerProvider(
              SdkTracerProvider.builder()
                  .addSpanProcessor(SimpleSpanProcessor.create(exporter))
                  .build())
          .build();
  private final CompletableFuture<String> handlerSpanId = new CompletableFuture<>();
  private final CompletableFuture<String> completionSpanId = new CompletableFuture<>();
  private final Outbox<String, String> outbox =
      Outbox.of(
          "mail",
          Codec.STRING,
          Codec.STRING,
          (transaction, id, message, answer) -> completionSpanId.complete(getCurrentSpanId()));

  /** Returns the id of its current span. */
  private final Command<String, String> command =
      Command.of(
          "send",
          1,
          Codec.STRING,
          Codec.STRING,
          (transaction, message) -> {
            if (!message.isEmpty()) {
              transaction.enqueue(outbox, "id", message);
            }
            return getCurrentSpanId();
          });

  private final Application application =
      Application.newBuilder()
          .addCommand(command)
          .addOutbox(
              outbox,
              delivery -> {
                handlerSpanId.complete(getCurrentSpanId());
                return CompletableFuture.completedFuture("sent");
              })
          .build();
  private final InMemoryCluster cluster = new InMemoryCluster();

  @AfterEach
  void closeCluster() {
    cluster.close();
    sdk.close();
  }

  @Test
  void followsWriteThroughForwardCommandAndOutbox() throws Exception {
    Replica entry = startEntryOfForwardedKey();

    WriteResult<String> result = callInSpan(() -> submitWrite(entry, "hello"));

    SpanData commandSpan = waitForSpan(result.value());
    SpanData write = waitForSpan(commandSpan.getParentSpanId());
    assertThat(commandSpan.getName()).isEqualTo("orgledger.command");
    assertThat(write.getName()).isEqualTo("orgledger.write");
    assertThat(waitForSpan(write.getParentSpanId()).getName()).isEqualTo("caller");
    assertThat(getText(write, "orgledger.replica")).isEqualTo(entry.getName());
    assertThat(getText(write, "orgledger.holder"))
        .isEqualTo(getText(commandSpan, "orgledger.replica"))
        .isNotEqualTo(entry.getName());
    SpanData delivery = waitForSpan(handlerSpanId.join());
    assertThat(delivery.getName()).isEqualTo("orgledger.deliver");
    assertThat(delivery.getParentSpanId()).isEqualTo(write.getSpanId());
    SpanData report = waitForSpan(waitForSpan(completionSpanId.join()).getParentSpanId());
    assertThat(report.getParentSpanId()).isEqualTo(delivery.getSpanId());
  }

  @Test
  void tracesOnlyFirstWritesOfLargeBatch() throws Exception {
    Replica replica =
        cluster.addReplica(builder -> builder.addApplication(application).setOpenTelemetry(sdk));
    List<Write<String>> writes =
        IntStream.range(0, 1000)
            .mapToObj(index -> Write.of("key", RequestId.of("id" + index), command, ""))
            .toList();
    var pending = new CountDownLatch(writes.size());

    callInSpan(
            () -> {
              replica.submitAll(
                  writes,
                  Duration.ofMinutes(1),
                  Runnable::run,
                  (index, result) -> pending.countDown());
              return pending;
            })
        .await();

    assertThat(
            exporter.getFinishedSpanItems().stream()
                .filter(span -> span.getName().equals("orgledger.write"))
                .count())
        .isEqualTo(100);
  }

  @Test
  void showsStageInWhichWriteWaited() throws Exception {
    Command<String, String> slow =
        Command.of(
            "slow",
            1,
            Codec.STRING,
            Codec.STRING,
            (transaction, input) -> {
              long startNanos = System.nanoTime();
              while (System.nanoTime() - startNanos < 5_000_000) {
                Thread.onSpinWait();
              }
              return Span.current().getSpanContext().getSpanId();
            });
    Replica replica = cluster.addReplica(builder -> builder.addCommand(slow).setOpenTelemetry(sdk));
    replica.submit("key", RequestId.of("first"), slow, "").join();

    String commandSpanId =
        callInSpan(() -> replica.submit("key", RequestId.of("second"), slow, "").join()).value();

    SpanData write = waitForSpan(waitForSpan(commandSpanId).getParentSpanId());
    assertThat(exporter.getFinishedSpanItems())
        .filteredOn(span -> span.getName().equals("apply"))
        .singleElement()
        .matches(span -> span.getParentSpanId().equals(write.getSpanId()))
        .matches(span -> span.getEndEpochNanos() - span.getStartEpochNanos() >= 5_000_000);
  }

  @Test
  void recordsNothingForWriteOutsideSpan() throws Exception {
    Replica entry = startEntryOfForwardedKey();

    submitWrite(entry, "hello");
    completionSpanId.join();

    assertThat(exporter.getFinishedSpanItems()).isEmpty();
  }

  @Test
  void neitherSendsNorStoresParentAtFeatureLevel2() throws Exception {
    cluster.setFeatureLevel(2);
    Replica entry = startEntryOfForwardedKey();
    Replica holder = cluster.getReplica(entry.equals(cluster.getReplica(0)) ? 1 : 0);
    String invalidId = getCurrentSpanId();

    assertThat(callInSpan(() -> submitWrite(entry, "")).value()).isEqualTo(invalidId);
    assertThat(callInSpan(() -> submitWrite(holder, "hello")).value()).isNotEqualTo(invalidId);
    assertThat(handlerSpanId.join()).isEqualTo(invalidId);
  }

  @Test
  void continuesTraceOfJavaClient(@TempDir Path directory) throws Exception {
    try (var deployment = new TestDeployment(directory);
        Replica replica =
            Replica.newBuilder()
                .setStore(deployment.getLocation())
                .addApplication(application)
                .setOpenTelemetry(sdk)
                .build()) {
      replica.start();
      try (var client = OrgledgerClient.newBuilder().addSeed(replica.getAddress()).build()) {
        String commandSpanId =
            callInSpan(() -> client.submit("key", RequestId.of("id"), command, "").join()).value();

        SpanData write = waitForSpan(waitForSpan(commandSpanId).getParentSpanId());
        assertThat(waitForSpan(write.getParentSpanId()).getName()).isEqualTo("caller");
      }
    }
  }

  @Test
  void passesTraceparentFromHttpRequestToWebhook() throws Exception {
    var receivedHeader = new CompletableFuture<String>();
    HttpServer receiver = HttpServer.create(FREE_PORT, 0);
    receiver.createContext(
        "/",
        exchange -> {
          receivedHeader.complete(exchange.getRequestHeaders().getFirst("traceparent"));
          exchange.sendResponseHeaders(503, -1);
          exchange.close();
        });
    receiver.start();
    URI url = URI.create("http://127.0.0.1:" + receiver.getAddress().getPort());
    String secret = "whsec_" + Base64.getEncoder().encodeToString(new byte[32]);
    try (var webhooks = new WebhookSender(url, List.of(secret));
        LedgerServer server = startServer(webhooks)) {
      assertThat(sendPost(server, "/v1/orgs/acme/invoices", INVOICE, "none")).isBetween(200, 201);
      int status = sendPost(server, "/v1/orgs/acme/invoices/i/collect", "", HEADER);

      assertThat(receivedHeader.join()).matches("00-" + TRACE_ID + "-[0-9a-f]{16}-0[13]");
      SpanData delivery = waitForSpan(receivedHeader.join().split("-", -1)[2]);
      assertThat(delivery.getStatus().getStatusCode()).isEqualTo(StatusCode.ERROR);
      SpanData request = waitForSpan(waitForSpan(delivery.getParentSpanId()).getParentSpanId());
      assertThat(request.getName()).startsWith("POST /v1/orgs/{org}/invoices/{");
      assertThat(request.getParentSpanId()).isEqualTo(PARENT_ID);
      assertThat(request.getAttributes().get(longKey("http.response.status_code")))
          .isEqualTo(status);
    } finally {
      receiver.stop(0);
    }
  }

  @Test
  void tracesEventUnlessCallerHasNotSampledIt() throws Exception {
    String event =
        "{\"org\":\"acme\",\"id\":\"%s\",\"meter\":\"m\",\"quantity\":1,\"timestamp\":\""
            + Instant.now()
            + "\"}";
    try (LedgerServer server = startServer(WebhookHandler.UNCONFIGURED)) {
      String unsampled = HEADER.replaceAll("01$", "00");
      assertThat(sendPost(server, "/v1/events", event.formatted("a"), unsampled)).isEqualTo(200);
      assertThat(exporter.getFinishedSpanItems()).isEmpty();

      assertThat(sendPost(server, "/v1/events", event.formatted("b"), HEADER)).isEqualTo(200);

      assertThat(exporter.getFinishedSpanItems())
          .allMatch(span -> span.getTraceId().equals(TRACE_ID))
          .extracting(SpanData::getName)
          .contains("POST /v1/events", "orgledger.write", "orgledger.command");
    }
  }

  private LedgerServer startServer(WebhookHandler webhooks) {
    Replica replica =
        cluster.addReplica(
            builder ->
                builder.addApplication(Ledger.newApplication(webhooks)).setOpenTelemetry(sdk));
    return LedgerServer.start(replica, new ServerSettings(FREE_PORT, null, null, null, null, 1));
  }

  private static int sendPost(LedgerServer server, String path, String body, String traceparent)
      throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(server.getUrl() + path))
            .version(HttpClient.Version.HTTP_1_1)
            .header("traceparent", traceparent)
            .header("Idempotency-Key", path)
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    return HttpClient.newHttpClient()
        .send(request, HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }

  /** Starts two replicas, and returns the one that does not hold the key. */
  private Replica startEntryOfForwardedKey() throws Exception {
    for (String name : List.of("a", "b")) {
      cluster.addReplica(
          builder -> builder.setName(name).addApplication(application).setOpenTelemetry(sdk));
    }
    for (Replica replica : cluster.getReplicas()) {
      TestDeployment.waitUntil(
          () ->
              replica.getMembers().join().stream()
                      .filter(member -> member.state() == MemberInfo.State.JOINED)
                      .count()
                  == 2);
    }
    submitWrite(cluster.getReplica(0), "");
    String holder = cluster.getReplica(0).getHolder("key").join().value();
    return cluster.getReplica(holder.equals("a") ? 1 : 0);
  }

  private WriteResult<String> submitWrite(Replica replica, String message) {
    WriteResult<String> result = replica.submit("key", RequestId.random(), command, message).join();
    assertThat(result.isSaved()).as(result.toString()).isTrue();
    return result;
  }

  private <T> T callInSpan(Supplier<T> action) {
    Span span = sdk.getTracer("test").spanBuilder("caller").startSpan();
    try (Scope unused = span.makeCurrent()) {
      return action.get();
    } finally {
      span.end();
    }
  }

  private SpanData waitForSpan(String spanId) throws Exception {
    assertThat(spanId).isNotEqualTo(Span.getInvalid().getSpanContext().getSpanId());
    Supplier<List<SpanData>> matches =
        () ->
            exporter.getFinishedSpanItems().stream()
                .filter(span -> span.getSpanId().equals(spanId))
                .toList();
    TestDeployment.waitUntil(() -> !matches.get().isEmpty());
    return matches.get().get(0);
  }

  private static String getCurrentSpanId() {
    return Span.current().getSpanContext().getSpanId();
  }

  private static String getText(SpanData span, String attribute) {
    return span.getAttributes().get(stringKey(attribute));
  }
}
