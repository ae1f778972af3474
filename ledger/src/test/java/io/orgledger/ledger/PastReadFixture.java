package io.orgledger.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Change;
import io.orgledger.api.ChangeRange;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.Outbox;
import io.orgledger.api.PastPoint;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.RejectedException;
import io.orgledger.api.Replica;
import io.orgledger.api.ReplicaBuilder;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.entry.Transfers;
import io.orgledger.ledger.history.Restoration;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.CollectionAnswer;
import io.orgledger.ledger.proto.CollectionResult;
import io.orgledger.ledger.proto.EntryOperation;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.TransactionRequest;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.ledger.proto.Webhook;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.ledger.webhook.WebhookHandler;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;

/**
 * A cluster with transfers and a provider that pays every invoice, and one organization's requests.
 */
abstract class PastReadFixture {
  static final String ORG = "acme";
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  final Instant day = Instant.now().truncatedTo(ChronoUnit.DAYS).minus(4, ChronoUnit.DAYS);
  final InMemoryCluster cluster = new InMemoryCluster();
  final HistoryReader history = cluster.getHistoryReader();

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  Replica startReplica(Consumer<ReplicaBuilder> configuration) {
    var provider =
        new WebhookHandler() {
          @Override
          public CompletionStage<CollectionAnswer> collectInvoice(
              Outbox.Delivery<Webhook> delivery) {
            return CompletableFuture.completedStage(
                CollectionAnswer.newBuilder()
                    .setResult(CollectionResult.COLLECTION_RESULT_PAID)
                    .build());
          }

          @Override
          public CompletionStage<Empty> sendJobWebhook(Outbox.Delivery<Webhook> delivery) {
            return CompletableFuture.completedStage(Empty.INSTANCE);
          }
        };
    return cluster.addReplica(
        builder ->
            configuration.accept(
                builder
                    .addApplication(Ledger.newApplication(provider))
                    .addApplication(Transfers.newApplication())));
  }

  Replica startReplica() {
    return startReplica(builder -> {});
  }

  <R> WriteResult<R> submitWrite(Write<R> write) {
    return cluster.getReplica(0).submit(write, TIMEOUT).join();
  }

  /** Returns the version of the write, which must succeed. */
  <I, R> long saveCommand(String org, Command<I, R> command, I input) {
    WriteResult<R> result = submitWrite(Write.of(org, RequestId.random(), command, input));
    result.requireValue();
    return result.version();
  }

  <I, R> QueryResult<R> runQuery(Query<I, R> query, I input) {
    return cluster.getReplica(0).query(ORG, query, input, TIMEOUT).join();
  }

  long saveEvent(String id, long quantity, Instant timestamp) {
    WriteResult<Empty> result =
        submitWrite(Usage.newWrite(ORG, id, UsageEvent.of("api", quantity, timestamp)));
    result.requireValue();
    return result.version();
  }

  long putEntry(String org, String name, String json) {
    return saveCommand(
        org,
        Transactions.APPLY,
        TransactionRequest.newBuilder()
            .addOperations(EntryOperation.newBuilder().setName(name).setPutJson(json))
            .build());
  }

  static InvoiceRequest.Builder createInvoiceRequest(String id, Instant usageBefore) {
    return InvoiceRequest.newBuilder()
        .setId(id)
        .setCurrency("USD")
        .setUsageBeforeMillis(usageBefore.toEpochMilli())
        .addUnitPrices(UnitPrice.newBuilder().setMeter("api").setPrice("1"));
  }

  void createInvoice(String id, Instant usageBefore) {
    saveCommand(ORG, Invoices.CREATE, createInvoiceRequest(id, usageBefore).build());
  }

  Invoice getInvoice(String id) {
    return runQuery(Invoices.GET, id).requireValue();
  }

  long restoreVersion(long version) {
    return Restoration.restoreOrganization(
            history,
            write -> cluster.getReplica(0).submit(write, TIMEOUT),
            ORG,
            PastPoint.ofVersion(version))
        .join()
        .position()
        .version();
  }

  List<Change> listChanges(String org, ChangeRange range) {
    List<Change> changes = new ArrayList<>();
    history.scanChanges(org, range, changes::add).join();
    return changes;
  }

  /** Checks the result of {@code read}, unless it fails with {@code history_unavailable}. */
  static <T> void assertExactOrUnavailable(Supplier<T> read, Consumer<T> assertion) {
    T result;
    try {
      result = read.get();
    } catch (CompletionException e) {
      if (e.getCause() instanceof RejectedException rejection
          && rejection.getCode().equals(ErrorCodes.HISTORY_UNAVAILABLE)) {
        return;
      }
      throw e;
    }
    assertion.accept(result);
  }

  static void waitUntil(BooleanSupplier condition) {
    Instant deadline = Instant.now().plus(TIMEOUT);
    while (!condition.getAsBoolean()) {
      assertThat(Instant.now()).isBefore(deadline);
      LockSupport.parkNanos(5_000_000);
    }
  }
}
