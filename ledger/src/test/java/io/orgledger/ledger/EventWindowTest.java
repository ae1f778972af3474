package io.orgledger.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Command;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.RequestId;
import io.orgledger.api.WriteResult;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.proto.EntryOperation;
import io.orgledger.ledger.proto.EventOperation;
import io.orgledger.ledger.proto.TransactionRequest;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The bounds of an event's timestamp, for writes whose request id has no timestamp. */
class EventWindowTest {
  private static final String ORG = "acme";

  private final InMemoryCluster cluster = InMemoryCluster.start(Ledger.newApplication(), 1);
  private final Instant now = Instant.now();

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void rejectsEventOfTransactionBelowTheRequestFloor() {
    Instant floor = now.minus(Duration.ofHours(1));
    cluster
        .getStoreWriter()
        .importKey(
            ORG,
            transaction -> {
              transaction.put("name", new byte[1]);
              transaction.setRequestFloorMillis(floor.toEpochMilli());
            })
        .join();

    assertThat(submitTransaction(floor.minusMillis(1)).errorCode())
        .isEqualTo(ErrorCodes.OUTSIDE_WINDOW);
    assertThat(submitTransaction(floor).isSaved()).isTrue();
  }

  @Test
  void rejectsEventOverAnHourAhead() {
    assertThat(submitEvent(now.plus(Duration.ofHours(3))).errorCode())
        .isEqualTo(ErrorCodes.OUTSIDE_WINDOW);
    assertThat(submitEvent(now.plus(Duration.ofMinutes(59))).isSaved()).isTrue();
  }

  private WriteResult<?> submitEvent(Instant timestamp) {
    return submitWrite(Usage.RECORD, UsageEvent.of("api", 1, timestamp));
  }

  private WriteResult<?> submitTransaction(Instant timestamp) {
    EventOperation.Builder event =
        EventOperation.newBuilder()
            .setMeter("api")
            .setQuantity("1")
            .setTimestampMillis(timestamp.toEpochMilli());
    return submitWrite(
        Transactions.APPLY_WITH_EVENT,
        TransactionRequest.newBuilder()
            .addOperations(EntryOperation.newBuilder().setEvent(event))
            .build());
  }

  private <I, R> WriteResult<R> submitWrite(Command<I, R> command, I input) {
    return cluster.getReplica(0).submit(ORG, RequestId.random(), command, input).join();
  }
}
