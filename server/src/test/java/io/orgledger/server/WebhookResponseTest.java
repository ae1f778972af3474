package io.orgledger.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.api.Outbox.Delivery;
import io.orgledger.ledger.proto.CollectionAnswer;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.Webhook;
import io.orgledger.server.webhook.WebhookSender;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The sender against a receiver that writes raw HTTP responses. */
@Tag("slow")
class WebhookResponseTest {
  private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final List<InetAddress> addresses = new ArrayList<>(List.of(listener.getInetAddress()));
  private long lookupDelayMillis = 1;
  private final WebhookSender sender =
      new WebhookSender(
          URI.create("http://receiver.test:" + listener.getLocalPort() + "/hook"),
          List.of(MockProvider.SECRET),
          (vertx, host) -> vertx.timer(lookupDelayMillis).map(addresses));

  WebhookResponseTest() throws IOException {
    listener.setSoTimeout(30_000);
  }

  @AfterEach
  void closeSockets() throws IOException {
    sender.close();
    listener.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 102, 103, 199})
  void givesEachRequestItsOwnAnswerAfterInterimResponses(int status) throws Exception {
    String interim = "HTTP/1.1 " + status + " Interim\r\n\r\n";
    CompletableFuture<CollectionAnswer> first = sendCollection();
    try (Socket socket = listener.accept()) {
      writeResponse(socket, interim + interim + formatResponse("", "\"amount\":1"));
      assertThat(awaitAmount(first)).isEqualTo(1);

      CompletableFuture<CollectionAnswer> second = sendCollection();
      writeResponse(socket, formatResponse("", "\"amount\":2"));
      assertThat(awaitAmount(second)).isEqualTo(2);
    }
  }

  @Test
  void closesAConnectionThatSwitchesProtocols() {
    assertThatThrownBy(
            () ->
                exchangeOnce("HTTP/1.1 101 Switching\r\n\r\n" + formatResponse("", "\"amount\":1")))
        .hasMessageContaining("did not answer");
  }

  @Test
  void connectsToTheNextAddressIfTheFirstRefuses() throws Exception {
    // A socket that is bound, but does not listen, refuses connections.
    try (var refusingSocket = new Socket()) {
      refusingSocket.bind(new InetSocketAddress("127.0.0.2", listener.getLocalPort()));
      addresses.add(0, refusingSocket.getLocalAddress());
      assertThat(exchangeOnce(formatResponse("", "\"amount\":7"))).isEqualTo(7);
    }
  }

  @Test
  void sendsNothingAfterTheConnectTimeout() throws Exception {
    lookupDelayMillis = 5_100;
    CompletableFuture<CollectionAnswer> answer = sendCollection();
    try (Socket socket = listener.accept()) {
      assertThatThrownBy(() -> awaitAmount(answer)).hasMessageContaining("did not answer: timeout");
      assertThat(socket.getInputStream().available()).isZero();
    }
  }

  @Test
  void acceptsLargeHeaders() throws Exception {
    assertThat(
            exchangeOnce(formatResponse("policy: " + "x".repeat(200_000) + "\r\n", "\"amount\":7")))
        .isEqualTo(7);
  }

  @Test
  void ignoresOtherMembersThatAreLargeDeepOrRepeated() throws Exception {
    String members =
        "\"receipt\":\"%s\",\"tree\":%s%s,\"tree\":1e999999999999,\"amount\":7"
            .formatted("x".repeat(1 << 20), "[".repeat(100), "]".repeat(100));
    assertThat(exchangeOnce(formatResponse("", members))).isEqualTo(7);
  }

  @Test
  void ignoresOtherMembersBeyondDefaultLimitsOfParser() throws Exception {
    String members =
        "\"tree\":%s%s,\"%s\":%s,\"amount\":7"
            .formatted(
                "[".repeat(99_999), "]".repeat(99_999), "x".repeat(50_000), "9".repeat(2_000_000));
    assertThat(exchangeOnce(formatResponse("", members))).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"name\":\"José\"", "\"größe\":1", "\"fees\":[NaN,-Infinity]"})
  void ignoresOtherMembersThatAreNotStrictJson(String member) throws Exception {
    assertThat(exchangeOnce(formatResponse("", member + ",\"amount\":7"))).isEqualTo(7);
  }

  @Test
  void refusesNanAsAmount() {
    assertThatThrownBy(() -> exchangeOnce(formatResponse("", "\"amount\":NaN")))
        .hasMessageContaining("answered 200 without");
  }

  @Test
  void closesConnectionAfterBodyThatStatusForbids() throws Exception {
    CompletableFuture<CollectionAnswer> first = sendCollection();
    try (Socket socket = listener.accept()) {
      writeResponse(socket, "HTTP/1.1 204 No Content\r\ncontent-length: 2\r\n\r\n{}");
      assertThatThrownBy(() -> awaitAmount(first)).hasMessageContaining("answered 204");

      assertThat(exchangeOnce(formatResponse("", "\"amount\":7"))).isEqualTo(7);
    }
  }

  @ParameterizedTest
  @CsvSource({"204, true", "204, false", "304, false"})
  void closesConnectionAfterChunksThatStatusForbids(int status, boolean hasSentChunk)
      throws Exception {
    CompletableFuture<CollectionAnswer> first = sendCollection();
    try (Socket socket = listener.accept()) {
      String head = "HTTP/1.1 " + status + " Empty\r\ntransfer-encoding: chunked\r\n\r\n";
      writeResponse(socket, head + (hasSentChunk ? "0\r\n\r\n" : ""));
      assertThatThrownBy(() -> awaitAmount(first)).hasMessageContaining("answered " + status);

      assertThat(socket.getInputStream().read()).isEqualTo(-1);
      assertThat(exchangeOnce(formatResponse("", "\"amount\":7"))).isEqualTo(7);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"204 No Content\r\n\r\n", "200 OK\r\ntransfer-encoding: chunked\r\n\r\n0\r\n\r\n"})
  void reusesConnectionAfterValidEmptyResponse(String response) throws Exception {
    CompletableFuture<CollectionAnswer> first = sendCollection();
    try (Socket socket = listener.accept()) {
      writeResponse(socket, "HTTP/1.1 " + response);
      assertThatThrownBy(() -> awaitAmount(first)).hasMessageContaining("answered 20");

      CompletableFuture<CollectionAnswer> second = sendCollection();
      writeResponse(socket, formatResponse("", "\"amount\":2"));
      assertThat(awaitAmount(second)).isEqualTo(2);
    }
  }

  @Test
  void namesTheLimitOfAMemberName() {
    String response = formatResponse("", "\"" + "x".repeat(50_001) + "\":1");
    assertThatThrownBy(() -> exchangeOnce(response)).hasMessageContaining("50000");
  }

  @Test
  void namesTheLimitOfNesting() {
    String response = formatResponse("", "\"tree\":" + "[".repeat(100_000) + "]".repeat(100_000));
    assertThatThrownBy(() -> exchangeOnce(response)).hasMessageContaining("100000");
  }

  @Test
  void refusesObjectAsAmountWithoutConvertingItsNumbers() {
    String response = formatResponse("", "\"amount\":{\"value\":" + "9".repeat(100_000) + "}");
    assertThatThrownBy(() -> exchangeOnce(response)).hasMessageContaining("amount must");
  }

  @Test
  void readsUtf16BodyWithEscapedQuote() throws Exception {
    String json = "{\"note\":\"5\\\" " + "客".repeat(120) + "\",\"amount\":7,\"status\":\"paid\"}";
    var body = new String(json.getBytes(UTF_16LE), ISO_8859_1);
    assertThat(
            exchangeOnce("HTTP/1.1 200 OK\r\ncontent-length: " + body.length() + "\r\n\r\n" + body))
        .isEqualTo(7);
  }

  @Test
  void namesTheLimitOfABody() {
    String response = formatResponse("", "\"receipt\":\"" + "x".repeat(10 << 20) + "\"");
    assertThatThrownBy(() -> exchangeOnce(response)).hasMessageContaining("exceeds 10485760 bytes");
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, -600", "3, 0", "4, -600"})
  void alternatesTimestampBetweenClocksThatDisagree(int attempt, long expectedOffsetSeconds)
      throws Exception {
    sender.setClockCorrection(() -> -600_000);
    long startSeconds = Instant.now().getEpochSecond();
    var unused = sendCollection(attempt);

    try (Socket socket = listener.accept()) {
      String request = writeResponse(socket, formatResponse("", "\"amount\":1"));
      long timestamp =
          Long.parseLong(request.replaceAll("(?s).*webhook-timestamp: ([0-9]+).*", "$1"));
      assertThat(timestamp - expectedOffsetSeconds)
          .isBetween(startSeconds, Instant.now().getEpochSecond());
    }
  }

  private long exchangeOnce(String response) throws Exception {
    CompletableFuture<CollectionAnswer> answer = sendCollection();
    try (Socket socket = listener.accept()) {
      writeResponse(socket, response);
      return awaitAmount(answer);
    }
  }

  private CompletableFuture<CollectionAnswer> sendCollection() {
    return sendCollection(1);
  }

  private CompletableFuture<CollectionAnswer> sendCollection(int attempt) {
    Webhook webhook = Webhook.newBuilder().setInvoice(Invoice.newBuilder().setId("a")).build();
    return sender
        .collectInvoice(new Delivery<>("acme", "msg", 1, attempt, webhook))
        .toCompletableFuture();
  }

  private static long awaitAmount(CompletableFuture<CollectionAnswer> answer) throws Exception {
    return answer.get(30, TimeUnit.SECONDS).getAmount();
  }

  private static String formatResponse(String headers, String members) {
    String body = "{" + members + ",\"status\":\"paid\"}";
    return "HTTP/1.1 200 OK\r\n" + headers + "content-length: " + body.length() + "\r\n\r\n" + body;
  }

  /** Waits for the end of a request's JSON body first, and returns that request. */
  private static String writeResponse(Socket socket, String response) throws IOException {
    socket.setSoTimeout(30_000);
    var request = new StringBuilder();
    while (request.indexOf("}}}}") < 0) {
      int character = socket.getInputStream().read();
      assertThat(character).as("the byte after %s", request).isNotNegative();
      request.append((char) character);
    }
    assertThat(request).containsIgnoringCase("host: receiver.test:");
    socket.getOutputStream().write(response.getBytes(ISO_8859_1));
    return request.toString();
  }
}
