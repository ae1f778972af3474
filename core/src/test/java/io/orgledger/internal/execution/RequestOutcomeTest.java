package io.orgledger.internal.execution;

import static io.orgledger.internal.execution.RunnerFixture.ADD;
import static io.orgledger.internal.execution.RunnerFixture.KEY;
import static io.orgledger.internal.execution.RunnerFixture.ROUND;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.RejectedException;
import io.orgledger.api.RequestId;
import io.orgledger.api.Transaction;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.api.WriteResult.Status;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the further attempts of a request id get, after each outcome of the first. */
class RequestOutcomeTest {
  private static final RequestId ID = RequestId.of("debit-1");

  private final AtomicBoolean rejecting = new AtomicBoolean(true);

  /** Rejects with its input as code and message. */
  private final Command<String, String> reject =
      Command.of(
          "reject",
          1,
          Codec.STRING,
          Codec.STRING,
          (transaction, code) -> {
            if (rejecting.get()) {
              throw new RejectedException(code, code);
            }
            return code;
          });

  private final RunnerFixture fixture =
      new RunnerFixture(Application.newBuilder().addCommand(ADD).addCommand(reject));

  @Test
  void repeatsRejectionAfterTheStateWouldAllowTheRequest() {
    assertThat(fixture.submit(ID, ADD, -30L)).isEqualTo(createRejection(false));
    assertThat(fixture.submit(RequestId.of("credit"), ADD, 100L).version()).isEqualTo(2);

    assertThat(fixture.submit(ID, ADD, -30L)).isEqualTo(createRejection(true));
    for (int index = 0; index < 50; index++) {
      fixture.write(transaction -> {});
    }
    fixture.reopenCold();
    assertThat(fixture.submit(ID, ADD, -30L)).isEqualTo(createRejection(true));
    assertThat(fixture.submit(ID, ADD, 5L).errorCode()).isEqualTo(ErrorCodes.ID_CONFLICT);
    assertThat(fixture.<Long>read(view -> view.getLong("sum"))).isEqualTo(100);
    assertThat(fixture.state.getVersion()).isEqualTo(52);
  }

  @Test
  void savesRejectionThatTheLibraryRaisesInsideTheCommand() {
    fixture.submit(RequestId.of("fill"), ADD, Long.MAX_VALUE);
    assertThat(fixture.submit(ID, ADD, 1L).errorCode()).isEqualTo(ErrorCodes.LIMIT_EXCEEDED);
    fixture.submit(RequestId.of("empty"), ADD, -Long.MAX_VALUE);

    assertThat(fixture.submit(ID, ADD, 1L).errorCode()).isEqualTo(ErrorCodes.LIMIT_EXCEEDED);
  }

  @Test
  void keepsPendingTimerWhenItSavesRejection() {
    fixture.write(
        transaction -> transaction.setTimer("timer", fixture.getTime().plusSeconds(1), ADD, 7L));
    fixture.submit(ID, ADD, -1L);
    fixture.advance(Duration.ofSeconds(1));

    assertThat(fixture.fireDueTimers()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"id_conflict", "outside_window", "command_failed", "unavailable", "unknown"})
  void savesNothingForCodeThatIsNoDecisionOfTheCommand(String code) {
    assertThat(fixture.submit(ID, reject, code).errorCode()).isEqualTo(code);
    assertThat(fixture.state.getVersion()).isZero();
    rejecting.set(false);

    assertThat(fixture.submit(ID, reject, code).status()).isEqualTo(Status.SAVED);
  }

  @Test
  void boundsStoredRejectionAndRepeatsItExactly() {
    // The limit falls between the two halves of a surrogate pair.
    String text = "x" + "😀".repeat(500_000);

    WriteResult<String> first = fixture.submit(ID, reject, text);

    assertThat(fixture.state.getLogBytes()).isLessThan(6_500);
    assertThat(first.errorMessage()).hasSize(1024);
    assertThat(fixture.submit(ID, reject, text).errorMessage()).isEqualTo(first.errorMessage());
  }

  @Test
  void saysThatAnEarlierAttemptMayBeSavedAfterTheWindow() {
    RequestId id = RequestId.of("debit-1", fixture.getTime());
    fixture.submit(id, ADD, 5L);
    fixture.advance(Duration.ofDays(37));

    WriteResult<Long> retry = fixture.submit(id, ADD, 5L);

    assertThat(retry.errorCode()).isEqualTo(ErrorCodes.OUTSIDE_WINDOW);
    assertThat(retry.errorMessage()).contains("an earlier attempt with its id may be saved");
    assertThat(fixture.state.getVersion()).isEqualTo(1);
  }

  @Test
  void answersResendAsFirstSubmissionAndRetryAsDuplicate() {
    assertThat(submit(ID, 5, 1).status()).isEqualTo(Status.SAVED);

    assertThat(submit(ID, 5, 1)).isEqualTo(new WriteResult<>(Status.SAVED, ROUND, 1, 5L, "", ""));
    assertThat(submit(ID, 5, 2).status()).isEqualTo(Status.DUPLICATE);
    assertThat(submit(ID, 5, 2).status()).isEqualTo(Status.DUPLICATE);
    assertThat(fixture.state.getVersion()).isEqualTo(1);
  }

  @Test
  void marksOnlyRetryOfRejectionAsReplayed() {
    submit(ID, -30, 1);

    assertThat(submit(ID, -30, 1)).isEqualTo(createRejection(false));
    assertThat(submit(ID, -30, 2)).isEqualTo(createRejection(true));
  }

  @Test
  void keepsEachOutcomeAfterAnErasure() {
    RequestId creditId = RequestId.of("credit");
    submit(ID, -30, 1);
    submit(creditId, 100, 2);
    fixture.write(Transaction::clear);
    fixture.submit(RequestId.of("later credit"), ADD, 100L);

    assertThat(submit(ID, -30, 3).status()).isEqualTo(Status.REJECTED);
    assertThat(submit(creditId, 100, 2).status()).isEqualTo(Status.SAVED);
    assertThat(submit(creditId, 100, 2).errorCode()).isEqualTo(ErrorCodes.ERASED);
    assertThat(submit(creditId, 100, 4).status()).isEqualTo(Status.DUPLICATE);
  }

  private WriteResult<Long> submit(RequestId id, long amount, long submissionId) {
    return Messages.decodeWriteResult(
        fixture.run(Messages.encodeSubmission(Write.of(KEY, id, ADD, amount), submissionId)),
        Codec.LONG);
  }

  private static WriteResult<Long> createRejection(boolean replayed) {
    return new WriteResult<>(
        Status.REJECTED, ROUND, 1, null, "overdrawn", "sum would be -30", replayed);
  }
}
