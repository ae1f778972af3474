package io.orgledger.server.endpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.ledger.Ledger;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceRequest;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class UnstoredWriteTest {
  @AutoClose
  private final InMemoryCluster cluster = InMemoryCluster.start(Ledger.newApplication(), 1);

  @Test
  void readsTheResourceWhenTheFirstAnswerIsLost() {
    assertThat(createInvoiceAndRead("created").requireValue().getNumber()).isEqualTo(1);
  }

  @Test
  void doesNotDenyTheWriteWhenThatReadFails() {
    assertThat(createInvoiceAndRead("absent").status()).isEqualTo(WriteResult.Status.UNKNOWN);
  }

  private WriteResult<Invoice> createInvoiceAndRead(String readId) {
    var resendingReplica =
        (Replica)
            Proxy.newProxyInstance(
                Replica.class.getClassLoader(),
                new Class<?>[] {Replica.class},
                (proxy, method, arguments) -> {
                  ((CompletableFuture<?>) method.invoke(cluster.getReplica(0), arguments)).join();
                  return method.invoke(cluster.getReplica(0), arguments);
                });
    var request = InvoiceRequest.newBuilder().setId("created").setCurrency("USD").build();
    var write = Write.of("acme", RequestId.random(), Invoices.CREATE, request);
    return new UnstoredWrite<>(
            resendingReplica, write, Invoices.GET, readId, Duration.ofSeconds(30))
        .submit()
        .join();
  }
}
