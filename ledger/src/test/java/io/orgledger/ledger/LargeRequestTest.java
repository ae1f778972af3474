package io.orgledger.ledger;

import static java.time.temporal.ChronoUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Command;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.history.EventFilter;
import io.orgledger.ledger.history.EventListing;
import io.orgledger.ledger.history.RecordedEvent;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.Condition;
import io.orgledger.ledger.proto.EntryOperation;
import io.orgledger.ledger.proto.TransactionRequest;
import io.orgledger.ledger.proto.TransactionResult;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Requests that need many entries or invoices. */
@Tag("slow")
class LargeRequestTest extends PastReadFixture {
  /** Each run of a command but the last one waits for a store round trip. */
  @Test
  void loadsLargeValuesOfConditionsInParallel() {
    var put = TransactionRequest.newBuilder();
    var request =
        TransactionRequest.newBuilder()
            .addOperations(EntryOperation.newBuilder().setName("x").setPutJson("1"));
    for (int index = 0; index < 100; index++) {
      put.addOperationsBuilder().setName("e" + index).setPutJson('"' + "x".repeat(40_000) + '"');
      request.addConditions(Condition.newBuilder().setName("e" + index).setExists(true));
    }
    cluster
        .getStoreWriter()
        .importKey(ORG, transaction -> Transactions.APPLY.execute(transaction, put.build()))
        .join();
    var runCount = new AtomicInteger();
    Command<TransactionRequest, TransactionResult> counted =
        Command.of(
            "counted",
            1,
            Transactions.APPLY.getInputCodec(),
            Transactions.APPLY.getResultCodec(),
            (transaction, input) -> {
              runCount.incrementAndGet();
              return Transactions.APPLY.execute(transaction, input);
            });
    startReplica(builder -> builder.addCommand(counted));

    saveCommand(ORG, counted, request.build());

    assertThat(runCount).hasValueBetween(2, 10);
  }

  /** Below feature level 4, the listing reads the record of each overlapping invoice. */
  @Test
  void listsLateEventOfInvoiceThatOverlapsOverAThousand() {
    cluster.setFeatureLevel(3);
    startReplica();
    CompletableFuture.allOf(
            IntStream.range(0, 1100)
                .mapToObj(index -> createInvoiceRequest("i" + index, day.plus(1, DAYS)).build())
                .map(request -> Write.of(ORG, RequestId.random(), Invoices.CREATE, request))
                .map(
                    write ->
                        cluster
                            .getReplica(0)
                            .submit(write, TIMEOUT)
                            .thenAccept(result -> result.requireValue()))
                .toArray(CompletableFuture<?>[]::new))
        .join();
    saveEvent("late", 1, day);
    createInvoice("last", day.plus(1, DAYS));

    var page =
        EventListing.readPage(history, ORG, new EventFilter(null, null, null), "last", null, 10);

    assertThat(page.join().requireValue().events())
        .extracting(RecordedEvent::id)
        .containsExactly("late");
  }
}
