package io.orgledger.internal.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.NameRange;
import io.orgledger.api.Outbox;
import io.orgledger.api.OutboxEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OutboxIdentityTest {
  private static final Outbox<Long, Long> DOLLARS = createOutbox("payments", 1);
  private static final Outbox<Long, Long> CENTS = createOutbox("payments", 2);
  private static final Outbox<Long, Long> RECEIPTS = createOutbox("receipts", 1);

  private final List<String> deliveries = new ArrayList<>();
  private final RunnerFixture fixture = new RunnerFixture(createApplication(DOLLARS, RECEIPTS));

  @Test
  void keepsAMessageUntilTheHolderHasItsVersion() {
    fixture.write(transaction -> transaction.enqueue(CENTS, "new", 2500L));
    fixture.write(transaction -> transaction.enqueue(DOLLARS, "old", 25L));
    fixture.fireDueTimers();
    assertThat(deliveries).containsExactly("payments 1 old 25");
    assertThat(listEntries(9).get(0).lastError())
        .startsWith(ErrorCodes.UNSUPPORTED_COMMAND)
        .endsWith("payments version 2");

    fixture.advance(Duration.ofDays(2));
    fixture.deploy(createApplication(DOLLARS, CENTS), ExecutionSettings.DEFAULT);
    fixture.fireDueTimers();
    assertThat(deliveries).containsExactly("payments 1 old 25", "payments 2 new 2500");
  }

  @Test
  void deliversAndCompletesOneIdInEachOutbox() {
    fixture.write(
        transaction -> {
          assertThat(transaction.enqueue(DOLLARS, "a", 25L)).isTrue();
          assertThat(transaction.enqueue(RECEIPTS, "a", 7L)).isTrue();
          assertThat(transaction.enqueue(CENTS, "a", 2500L)).isFalse();
        });
    fixture.reopenCold();
    fixture.fireDueTimers();

    assertThat(deliveries).containsExactly("payments 1 a 25", "receipts 1 a 7");
    assertThat(fixture.<Long>read(view -> view.getLong("payments"))).isEqualTo(25);
    assertThat(fixture.<Long>read(view -> view.getLong("receipts"))).isEqualTo(7);
    assertThat(listEntries(9)).isEmpty();
    assertThat(fixture.state.getNextDueMillis()).isZero();
  }

  @Test
  void listsCancelsAndRetriesTheEntriesOfOneIdSeparately() {
    fixture.write(
        transaction -> {
          transaction.enqueue(CENTS, "a", 1L);
          transaction.enqueue(RECEIPTS, "a", 2L);
          transaction.enqueue(RECEIPTS, "b", 3L);
        });
    assertThat(listEntries(1))
        .extracting(OutboxEntry::outboxName)
        .containsExactly("payments", "receipts");

    fixture.write(transaction -> transaction.cancelOutboxEntry(RECEIPTS, "a"));
    fixture.fireDueTimers();
    fixture.deploy(createApplication(CENTS), ExecutionSettings.DEFAULT);
    fixture.write(
        transaction -> {
          assertThat(transaction.findOutboxEntry(RECEIPTS, "a")).isNull();
          assertThat(transaction.retryOutboxEntry(RECEIPTS, "a")).isFalse();
          assertThat(transaction.retryOutboxEntry(CENTS, "a")).isTrue();
        });
    fixture.fireDueTimers();
    assertThat(deliveries).containsExactly("receipts 1 b 3", "payments 2 a 1");
  }

  @Test
  void refusesTheSameVersionTwice() {
    assertThatThrownBy(() -> createApplication(CENTS, CENTS))
        .hasMessage("outbox payments version 2 is already registered");
  }

  private static Outbox<Long, Long> createOutbox(String name, int version) {
    return Outbox.of(
        name,
        version,
        Codec.LONG,
        Codec.LONG,
        (transaction, id, message, answer) -> transaction.add(name, answer));
  }

  @SafeVarargs
  private Application.Builder createApplication(Outbox<Long, Long>... outboxes) {
    Application.Builder application = Application.newBuilder();
    for (Outbox<Long, Long> outbox : outboxes) {
      application.addOutbox(
          outbox,
          delivery -> {
            deliveries.add(
                "%s %d %s %d"
                    .formatted(outbox.name(), outbox.version(), delivery.id(), delivery.message()));
            return CompletableFuture.completedFuture(delivery.message());
          });
    }
    return application;
  }

  private List<OutboxEntry> listEntries(int limit) {
    return fixture.read(view -> view.listOutboxEntries(NameRange.ALL, limit));
  }
}
