package io.orgledger.internal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Empty;
import io.orgledger.api.Outbox;
import io.orgledger.api.Transaction;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.FeatureLevel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveryBarrierTest {
  private static final Outbox<String, Empty> TRANSFERS =
      Outbox.of("transfers", Codec.STRING, Codec.EMPTY, DeliveryBarrierTest::countCompletion)
          .withLateCompletion(DeliveryBarrierTest::countCompletion);
  private static final Outbox<String, Empty> MAIL =
      Outbox.of("mail", Codec.STRING, Codec.EMPTY, DeliveryBarrierTest::countCompletion)
          .withExternalReceiver()
          .withLateCompletion(DeliveryBarrierTest::countCompletion)
          .withRetryPolicy(Outbox.RetryPolicy.DEFAULT);

  private final RunnerFixture fixture = new RunnerFixture(Application.newBuilder());
  private final CompletableFuture<Empty> answer = new CompletableFuture<>();
  private final List<String> deliveredIds = new ArrayList<>();
  private ClusterRecord cluster = ClusterRecord.getDefaultInstance();
  private FeatureLevel level = FeatureLevel.LEVEL_3;

  @BeforeEach
  void deployOutboxes() {
    Outbox.Handler<String, Empty> handler =
        delivery -> {
          deliveredIds.add(delivery.id());
          return answer;
        };
    fixture.deploy(
        Application.newBuilder()
            .addCommand(RunnerFixture.ADD)
            .addOutbox(TRANSFERS, handler)
            .addOutbox(MAIL, handler),
        ExecutionSettings.DEFAULT.withClusterRecord(() -> cluster).withFeatureLevel(() -> level));
  }

  @Test
  void runsTimersAndExternalOutboxesButNoTransferUntilTheLeaseExpires() {
    answer.complete(Empty.INSTANCE);
    setBarrier(Duration.ofMinutes(1));
    enqueueMessage(TRANSFERS, "transfer");
    enqueueMessage(MAIL, "mail");
    fixture.write(
        transaction ->
            transaction.setTimerAfter("t", Duration.ofSeconds(1), RunnerFixture.ADD, 5L));
    fixture.advance(Duration.ofSeconds(2));
    fixture.fireDueTimers();

    assertThat(deliveredIds).containsExactly("mail");
    assertThat(fixture.<Long>read(view -> view.getLong("sum"))).isEqualTo(5);
    assertThat(readCompletionCount()).isEqualTo(1);
    assertThat(readDeliveryVersion()).isZero();
    assertThat(fixture.tryFireTimer()).isInstanceOf(OperationRunner.AwaitsRelease.class);

    fixture.advance(Duration.ofMinutes(1));
    fixture.fireDueTimers();
    assertThat(deliveredIds).containsExactly("mail", "transfer");
    assertThat(readCompletionCount()).isEqualTo(2);
    assertThat(readDeliveryVersion()).isEqualTo(fixture.state.getVersion());
  }

  @Test
  void savesAnAnswerOnlyAfterTheBarrier() {
    enqueueMessage(TRANSFERS, "transfer");
    long attemptVersion = fixture.state.getVersion();
    setBarrier(Duration.ofMinutes(1));
    answer.complete(Empty.INSTANCE);
    fixture.advance(Duration.ofSeconds(5));
    assertThat(readCompletionCount()).isZero();
    assertThat(readDeliveryVersion()).isEqualTo(attemptVersion);

    cluster = ClusterRecord.getDefaultInstance();
    fixture.advance(Duration.ofSeconds(5));
    assertThat(readCompletionCount()).isEqualTo(1);
    assertThat(readDeliveryVersion()).isGreaterThan(attemptVersion);
  }

  @Test
  void recordsALateCompletion() {
    enqueueMessage(TRANSFERS, "transfer");
    fixture.write(transaction -> transaction.cancelOutboxEntry(TRANSFERS, "transfer"));
    answer.complete(Empty.INSTANCE);
    fixture.advance(Duration.ofSeconds(1));

    assertThat(readCompletionCount()).isEqualTo(1);
    assertThat(readDeliveryVersion()).isEqualTo(fixture.state.getVersion());
  }

  @Test
  void ignoresALeaseFromAClockThatIsFarAhead() {
    setBarrier(Duration.ofDays(1));
    enqueueMessage(TRANSFERS, "transfer");

    assertThat(deliveredIds).containsExactly("transfer");
  }

  @ParameterizedTest
  @ValueSource(ints = {-10, 10})
  void measuresTheLeaseWithTheClockOfTheStore(int skewMinutes) {
    Duration skew = Duration.ofMinutes(skewMinutes);
    setBarrier(skew.plusMinutes(1));
    fixture.storeClockMillis = fixture.getTime().plus(skew).toEpochMilli();
    enqueueMessage(TRANSFERS, "transfer");
    assertThat(deliveredIds).isEmpty();

    fixture.storeClockMillis += Duration.ofMinutes(1).toMillis();
    fixture.advance(Duration.ofMinutes(1));
    fixture.fireDueTimers();

    assertThat(deliveredIds).containsExactly("transfer");
  }

  @Test
  void keepsTheDeliveryVersionInAnErasure() {
    enqueueMessage(TRANSFERS, "transfer");
    long attemptVersion = fixture.state.getVersion();
    fixture.reopenCold();
    fixture.write(Transaction::clearKey);

    assertThat(readDeliveryVersion()).isEqualTo(attemptVersion);
  }

  @Test
  void storesDeliveryVersionOnHolderThatHasNotLearnedFeatureLevel3() {
    level = FeatureLevel.LEVEL_2;
    answer.complete(Empty.INSTANCE);
    enqueueMessage(TRANSFERS, "transfer");

    assertThat(readCompletionCount()).isEqualTo(1);
    assertThat(readDeliveryVersion()).isEqualTo(fixture.state.getVersion());
  }

  private static void countCompletion(
      Transaction transaction, String id, String message, Empty answer) {
    transaction.add("completions", 1);
  }

  private void setBarrier(Duration lease) {
    cluster =
        ClusterRecord.newBuilder()
            .putDeliveryBarriers(1, fixture.getTime().plus(lease).toEpochMilli())
            .build();
  }

  private void enqueueMessage(Outbox<String, Empty> outbox, String id) {
    fixture.write(transaction -> transaction.enqueue(outbox, id, "text"));
    fixture.fireDueTimers();
  }

  private long readCompletionCount() {
    return fixture.read(view -> view.getLong("completions"));
  }

  private long readDeliveryVersion() {
    return fixture.read(view -> ((StateReader) view).getDeliveryVersion());
  }
}
