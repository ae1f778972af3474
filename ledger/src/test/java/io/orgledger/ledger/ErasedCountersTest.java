package io.orgledger.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.RequestId;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.storage.LedgerOperations;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An application's {@code clearKey} keeps the same counters as the ledger's own erasure. */
class ErasedCountersTest {
  private static final Command<Empty, Empty> CLEAR_KEY =
      Command.of(
          "clear_key",
          1,
          Codec.EMPTY,
          Codec.EMPTY,
          (transaction, none) -> {
            transaction.clearKey();
            return none;
          });

  private static final Command<Empty, Long> READ_ERASURE_COUNT =
      LedgerOperations.newCommand(
          "read_erasure_count",
          1,
          Codec.EMPTY,
          Codec.LONG,
          (transaction, none) -> transaction.getLong(EntryNames.ERASURE_COUNT));

  @AutoClose
  private final InMemoryCluster cluster =
      InMemoryCluster.start(
          Application.newBuilder()
              .addAll(Ledger.newApplication())
              .addCommand(CLEAR_KEY)
              .addCommand(READ_ERASURE_COUNT)
              .build(),
          1);

  @Test
  void repeatsNoInvoiceNumberOrWebhookId() {
    List<Invoice> invoices = new ArrayList<>();
    for (var erasure : List.of(CLEAR_KEY, Organizations.ERASE, CLEAR_KEY, CLEAR_KEY)) {
      invoices.add(collectInvoice());
      submit(erasure, Empty.INSTANCE);
    }

    assertThat(invoices).extracting(Invoice::getCollectionId).doesNotHaveDuplicates();
    assertThat(invoices).extracting(Invoice::getNumber).containsExactly(1L, 2L, 3L, 4L);
    assertThat(submit(READ_ERASURE_COUNT, Empty.INSTANCE)).isEqualTo(4);
  }

  @Test
  void addsNoCounterToAKeyThatTheLedgerDoesNotUse() {
    submit(CLEAR_KEY, Empty.INSTANCE);
    assertThat(submit(READ_ERASURE_COUNT, Empty.INSTANCE)).isZero();

    submit(Organizations.ERASE, Empty.INSTANCE);
    assertThat(submit(READ_ERASURE_COUNT, Empty.INSTANCE)).isEqualTo(1);
  }

  private Invoice collectInvoice() {
    return submit(
        Invoices.CREATE,
        InvoiceRequest.newBuilder()
            .setId("2027-01")
            .setCurrency("USD")
            .addLines(InvoiceLine.newBuilder().setAmount(700))
            .setCollect(true)
            .build());
  }

  private <I, R> R submit(Command<I, R> command, I input) {
    return cluster
        .getReplica(0)
        .submit("acme", RequestId.random(), command, input)
        .join()
        .requireValue();
  }
}
