package io.orgledger.server.webhook;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.api.Outbox.Delivery;
import io.orgledger.internal.http.HostAddresses;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.Webhook;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class WebhookSenderTest {
  @Test
  void awaitsCollectionAnswerWithoutLateConnectionPermit() throws Exception {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var sender =
            new WebhookSender(
                URI.create("http://127.0.0.1:" + listener.getLocalPort() + "/"),
                List.of("A".repeat(32)),
                HostAddresses::resolveHost,
                /* answerTimeoutMillis= */ 1,
                /* maxLateConnectionCount= */ 0)) {
      listener.setSoTimeout(30_000);
      Webhook webhook = Webhook.newBuilder().setInvoice(Invoice.newBuilder().setId("i")).build();
      var answer =
          sender.collectInvoice(new Delivery<>("acme", "id", 1, 1, webhook)).toCompletableFuture();
      try (Socket socket = listener.accept()) {
        assertThat(socket.getInputStream().read()).isEqualTo('P');
        assertThatThrownBy(() -> answer.get(500, MILLISECONDS))
            .isInstanceOf(TimeoutException.class);

        String body = "{\"status\":\"paid\",\"amount\":7}";
        String response = "HTTP/1.1 200 OK\r\ncontent-length: " + body.length() + "\r\n\r\n" + body;
        socket.getOutputStream().write(response.getBytes(UTF_8));

        assertThat(answer.get(30, SECONDS).getAmount()).isEqualTo(7);
      }
    }
  }
}
