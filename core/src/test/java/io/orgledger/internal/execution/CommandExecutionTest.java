package io.orgledger.internal.execution;

import static io.orgledger.internal.execution.RunnerFixture.ADD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Limits;
import io.orgledger.api.NameRange;
import io.orgledger.api.RequestId;
import io.orgledger.api.Transaction;
import io.orgledger.api.WriteResult;
import io.orgledger.api.WriteResult.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class CommandExecutionTest {
  private final RunnerFixture fixture = new RunnerFixture(Application.newBuilder().addCommand(ADD));

  @Test
  void stopsCommandAtTheFirstValueBeyondTheWriteLimit() {
    RunnerFixture key = new RunnerFixture(Application.newBuilder());
    byte[] value = new byte[1_000_000];
    int[] putCount = {0};

    WriteResult<Empty> result =
        key.tryWrite(
            transaction -> {
              for (; putCount[0] < 200; putCount[0]++) {
                transaction.put("value-" + putCount[0], value);
              }
            });

    assertThat(result.errorCode()).isEqualTo(ErrorCodes.LIMIT_EXCEEDED);
    assertThat(putCount[0]).isEqualTo(16);
    assertThat(key.state.getStateBytes()).isZero();
  }

  @Test
  void returnsFirstResultAndVersionToDuplicate() {
    fixture.submit(RequestId.of("a"), ADD, 5L);
    fixture.submit(RequestId.of("b"), ADD, 1L);
    fixture.reopenCold();

    assertThat(fixture.submit(RequestId.of("a"), ADD, 5L))
        .isEqualTo(new WriteResult<>(Status.DUPLICATE, RunnerFixture.ROUND, 1, 5L, "", ""));
    assertThat(fixture.state.getVersion()).isEqualTo(2);
  }

  @Test
  void rejectsIdWithOtherContent() {
    fixture.submit(RequestId.of("a"), ADD, 5L);

    assertRejected(fixture.submit(RequestId.of("a"), ADD, 6L), ErrorCodes.ID_CONFLICT);
  }

  @Test
  void rejectsTimestampOutsideWindow() {
    RequestId old = RequestId.of("a", fixture.getTime().minus(Duration.ofDays(36)));

    assertRejected(fixture.submit(old, ADD, 5L), ErrorCodes.OUTSIDE_WINDOW);
  }

  @Test
  void changesNothingWhenCommandThrowsError() {
    var result =
        fixture.tryWrite(
            transaction -> {
              transaction.add("sum", 1);
              transaction.setTimer("timer", fixture.getTime(), ADD, 1L);
              throw new StackOverflowError();
            });

    assertRejected(result, ErrorCodes.COMMAND_FAILED);
    assertThat(fixture.state.getVersion()).isZero();
    assertThat(fixture.state.getNextDueMillis()).isZero();
    assertThat(fixture.<Long>read(view -> view.getLong("sum"))).isZero();
    assertThat(fixture.metrics.getValues())
        .containsEntry("failed_commands_total{command=\"script\"}", 1L);
  }

  @Test
  void rerunsCommandThatCatchesPageMiss() {
    fixture.write(transaction -> transaction.put("large", new byte[1000]));
    fixture.reopenCold();
    List<Integer> observedLengths = new ArrayList<>();

    fixture.write(
        transaction -> {
          int length;
          try {
            length = transaction.get("large").length;
          } catch (RuntimeException e) {
            length = -1;
          }
          observedLengths.add(length);
          transaction.put("length", Codec.LONG, (long) length);
        });

    assertThat(observedLengths).startsWith(-1).endsWith(1000);
    assertThat(fixture.<Long>read(view -> view.getLong("length"))).isEqualTo(1000);
    assertThat(fixture.state.getVersion()).isEqualTo(2);
  }

  @Test
  void answersUnavailableForUnknownVersionButRecognizesItsRetry() {
    Command<Long, Long> newer = Command.of("add", 2, Codec.LONG, Codec.LONG, ADD::execute);
    fixture.submit(RequestId.of("a"), ADD, 5L);

    WriteResult<Long> unsupported = fixture.submit(RequestId.of("b"), newer, 5L);

    assertThat(unsupported.status()).isEqualTo(Status.UNAVAILABLE);
    assertThat(unsupported.errorCode()).isEqualTo(ErrorCodes.UNSUPPORTED_COMMAND);
    assertThat(fixture.submit(RequestId.of("a"), newer, 5L).status()).isEqualTo(Status.DUPLICATE);
  }

  @Test
  void rejectsInputThatCodecCannotDecode() {
    Command<String, Long> mismatched =
        Command.of("add", 1, Codec.STRING, Codec.LONG, (transaction, input) -> 0L);

    assertRejected(fixture.submit(RequestId.of("a"), mismatched, "five"), ErrorCodes.INVALID);
  }

  @Test
  void refusesMalformedNames() {
    assertRefused(transaction -> transaction.add("a\ud800", 1), ErrorCodes.INVALID);
    assertRefused(transaction -> transaction.get("\udc00a"), ErrorCodes.INVALID);
    assertRefused(transaction -> transaction.delete(""), ErrorCodes.INVALID);
    assertRefused(transaction -> transaction.cancelTimer("\ud800"), ErrorCodes.INVALID);
    assertRefused(
        transaction -> transaction.scan(NameRange.ofPrefix("\ud800"), 1), ErrorCodes.INVALID);
  }

  @Test
  void enforcesLimitsExactly() {
    String longestName = "é".repeat(Limits.MAX_NAME_BYTES / 2);
    byte[] largestValue = new byte[Limits.MAX_VALUE_BYTES];
    fixture.write(transaction -> transaction.put(longestName, largestValue));
    fixture.write(transaction -> transaction.add("sum", Long.MAX_VALUE));

    assertRefused(transaction -> transaction.add(longestName + "a", 1), ErrorCodes.LIMIT_EXCEEDED);
    assertRefused(transaction -> transaction.add("sum", 1), ErrorCodes.LIMIT_EXCEEDED);
    assertRefused(
        transaction -> transaction.put("a", new byte[Limits.MAX_VALUE_BYTES + 1]),
        ErrorCodes.LIMIT_EXCEEDED);
    assertRefused(
        transaction -> List.of("a", "b").forEach(name -> transaction.put(name, largestValue)),
        ErrorCodes.LIMIT_EXCEEDED);
  }

  @Test
  void namesSlowCommandInMetrics() {
    fixture.write(transaction -> fixture.advance(Duration.ofMillis(49)));
    fixture.write(transaction -> fixture.advance(Duration.ofMillis(50)));

    assertThat(fixture.metrics.getValues())
        .containsEntry("slow_commands_total{command=\"script\"}", 1L)
        .containsEntry("slow_commands_total{command=\"add\"}", 0L);
  }

  @Test
  void isolatesStateFromRetainedTransactionAndArray() {
    List<Transaction> retained = new ArrayList<>();
    byte[] value = {1};
    fixture.write(
        transaction -> {
          transaction.put("a", value);
          retained.add(transaction);
        });
    value[0] = 2;

    assertThatIllegalStateException().isThrownBy(() -> retained.get(0).delete("a"));
    assertThat(fixture.<byte[]>read(view -> view.get("a"))).containsExactly(1);
  }

  private void assertRefused(Consumer<Transaction> function, String expectedCode) {
    long version = fixture.state.getVersion();
    assertRejected(fixture.tryWrite(function), expectedCode);
    assertThat(fixture.state.getVersion()).isEqualTo(version + 1);
    assertThat(fixture.state.encodeDelta(version).getItems()).isEmpty();
  }

  private static void assertRejected(WriteResult<?> result, String expectedCode) {
    assertThat(result.status()).isEqualTo(Status.REJECTED);
    assertThat(result.errorCode()).isEqualTo(expectedCode);
  }
}
