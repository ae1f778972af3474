package io.orgledger.internal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Outbox;
import io.orgledger.api.RejectedException;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LargePayloadTest {
  private static final String PAYLOAD = "x".repeat(250_000);
  private static final Outbox<String, Empty> NOTICES =
      Outbox.of(
          "notices",
          Codec.STRING,
          Codec.EMPTY,
          (transaction, id, message, none) -> transaction.add("bytes", message.length()));
  private static final Command<String, Long> COUNT_BYTES =
      Command.of(
          "count_bytes",
          1,
          Codec.STRING,
          Codec.LONG,
          (transaction, input) -> {
            if (transaction.getLong("enabled") == 0) {
              throw new RejectedException("disabled", "the entry enabled is 0");
            }
            return transaction.add("bytes", input.length());
          });

  private static final Command<String, String> ECHO =
      Command.of("echo", 1, Codec.STRING, Codec.STRING, (transaction, input) -> input);

  private final List<String> messages = new ArrayList<>();
  private final List<CompletableFuture<Empty>> answers = new ArrayList<>();
  private final RunnerFixture fixture =
      new RunnerFixture(
          Application.newBuilder()
              .addCommand(COUNT_BYTES)
              .addCommand(ECHO)
              .addOutbox(
                  NOTICES,
                  delivery -> {
                    messages.add(delivery.message());
                    answers.add(new CompletableFuture<>());
                    return answers.get(answers.size() - 1);
                  }));

  @Test
  void retriesADeliveryWithoutRewritingItsMessage() {
    fixture.write(transaction -> transaction.enqueue(NOTICES, "a", PAYLOAD));
    fixture.reopenCold();

    fixture.fireDueTimers();
    answers.get(0).completeExceptionally(new IOException("refused"));
    advanceAndFire();

    assertThat(messages).containsExactly(PAYLOAD, PAYLOAD);
    assertThat(fixture.state.getLogBytes()).isLessThan(1000);
    assertThat(fixture.read(view -> view.findOutboxEntry("a")).message()).hasSize(250_000);
    answers.get(1).complete(Empty.INSTANCE);
    checkPayloadIsAppliedAndDeleted();
  }

  @Test
  void retriesATimerWithoutRewritingItsInput() {
    fixture.write(tx -> tx.setTimer("a", fixture.getTime(), COUNT_BYTES, PAYLOAD));
    fixture.fireDueTimers();
    fixture.reopenCold();

    advanceAndFire();

    assertThat(fixture.state.getLogBytes()).isBetween(1L, 1000L);
    assertThat(fixture.read(view -> view.findTimer("a")).input()).hasSize(250_000);
    fixture.write(transaction -> transaction.add("enabled", 1));
    checkPayloadIsAppliedAndDeleted();
  }

  @Test
  void startsOnlyTheAttemptsThatFitTheMemoryBudget() {
    int entryCount = 100;
    for (int index = 0; index < entryCount; index++) {
      String id = "e" + index;
      fixture.write(transaction -> transaction.enqueue(NOTICES, id, PAYLOAD));
    }

    fixture.fireDueTimers();

    assertThat(answers).hasSizeBetween(10, 50);
    for (int index = 0; index < entryCount; index++) {
      answers.get(index).complete(Empty.INSTANCE);
      fixture.advance(Duration.ZERO);
      fixture.fireDueTimers();
    }
    assertThat(fixture.<Long>read(view -> view.getLong("bytes"))).isEqualTo(entryCount * 250_000L);
    assertThat(fixture.memory.getReservedBytes()).isZero();
  }

  @Test
  void appliesAWriteWithoutAStoredResultOnce() {
    Write<String> write = Write.of(RunnerFixture.KEY, RequestId.random(), ECHO, PAYLOAD);

    assertThat(submitWrite(write.withoutStoredResult()).value()).isEqualTo(PAYLOAD);
    WriteResult<String> retry = submitWrite(write.withoutStoredResult());

    assertThat(fixture.state.getLogBytes()).isLessThan(1000);
    assertThat(fixture.state.getVersion()).isEqualTo(1);
    assertThat(retry.status()).isEqualTo(WriteResult.Status.DUPLICATE);
    assertThat(retry.errorCode()).isEqualTo(ErrorCodes.RESULT_NOT_STORED);
    assertThat(retry.value()).isNull();
    assertThat(submitWrite(write).errorCode()).isEqualTo(ErrorCodes.ID_CONFLICT);
  }

  private WriteResult<String> submitWrite(Write<String> write) {
    return Messages.decodeWriteResult(fixture.run(Messages.encodeWrite(write)), Codec.STRING);
  }

  private void checkPayloadIsAppliedAndDeleted() {
    advanceAndFire();
    fixture.reopenCold();
    assertThat(fixture.<Long>read(view -> view.getLong("bytes"))).isEqualTo(250_000);
    assertThat(fixture.state.getStateBytes()).isLessThan(1000);
  }

  private void advanceAndFire() {
    fixture.advance(Duration.ofMinutes(1));
    fixture.fireDueTimers();
  }
}
