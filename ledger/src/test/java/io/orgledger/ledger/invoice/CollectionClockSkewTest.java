package io.orgledger.ledger.invoice;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.api.OutboxEntry;
import io.orgledger.api.RejectedException;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.CollectionResult;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.Settlement;
import io.orgledger.ledger.proto.Webhook;
import io.orgledger.ledger.webhook.Deliveries;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Settles a collection on a holder whose time is behind that of the first attempt. */
class CollectionClockSkewTest {
  private static final Instant FIRST_ATTEMPT_TIME = Instant.parse("2027-01-01T00:00:00Z");

  private final Map<String, byte[]> entries = new HashMap<>();
  private final Transaction transaction =
      (Transaction)
          Proxy.newProxyInstance(
              getClass().getClassLoader(), new Class<?>[] {Transaction.class}, this::invokeMethod);
  private Instant time = FIRST_ATTEMPT_TIME;
  private OutboxEntry outboxEntry;

  @Test
  void resendsTheIdAfterASettlementWithinTheSkewBound() {
    String webhookId = collectAndSettle(Duration.ofMinutes(15));

    assertThat(Invoices.COLLECT.execute(transaction, "a").getCollectionId()).isEqualTo(webhookId);
  }

  @Test
  void requiresConfirmationAfterASettlementBeyondTheSkewBound() {
    collectAndSettle(Duration.ofMinutes(17));

    assertThatThrownBy(() -> Invoices.COLLECT.execute(transaction, "a"))
        .isInstanceOf(RejectedException.class)
        .hasMessageContaining("confirm_not_charged");
  }

  /** Returns the webhook id. Only the settlement has the clock error {@code lag}. */
  private String collectAndSettle(Duration lag) {
    Invoices.CREATE.execute(
        transaction,
        InvoiceRequest.newBuilder()
            .setId("a")
            .setCurrency("USD")
            .addLines(InvoiceLine.newBuilder().setAmount(700))
            .build());
    String webhookId = Invoices.COLLECT.execute(transaction, "a").getCollectionId();
    time = FIRST_ATTEMPT_TIME.minus(lag);
    Invoices.SETTLE.execute(
        transaction,
        Settlement.newBuilder()
            .setInvoiceId("a")
            .setResult(CollectionResult.COLLECTION_RESULT_DECLINED)
            .build());
    time = FIRST_ATTEMPT_TIME;
    return webhookId;
  }

  private Object invokeMethod(Object proxy, Method method, Object[] arguments) throws Throwable {
    return switch (method.getName()) {
      case "enqueue" -> {
        byte[] message = Deliveries.WEBHOOK_CODEC.encode((Webhook) arguments[2]);
        outboxEntry =
            new OutboxEntry((String) arguments[1], "webhook", message, time, 1, time, time, "");
        yield true;
      }
      case "findOutboxEntry" -> outboxEntry;
      case "findAttemptDeadline", "findTimer", "getFiredTimer" -> null;
      case "scan", "listTimers" -> List.of();
      case "cancelOutboxEntry", "setFirstAttemptTime" -> true;
      case "getFeatureLevel" -> 3;
      case "getKey" -> "acme";
      case "getTime" -> time;
      case "isPaused", "isRestored" -> false;
      default ->
          method.isDefault()
              ? InvocationHandler.invokeDefault(proxy, method, arguments)
              : accessEntry(method.getName(), arguments);
    };
  }

  private Object accessEntry(String methodName, Object[] arguments) {
    return switch (methodName) {
      case "get" -> entries.get((String) arguments[0]);
      case "put" -> entries.put((String) arguments[0], (byte[]) arguments[1]);
      case "delete" -> entries.remove((String) arguments[0]);
      default -> throw new UnsupportedOperationException(methodName);
    };
  }
}
