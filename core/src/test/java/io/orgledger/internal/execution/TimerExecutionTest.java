package io.orgledger.internal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.NameRange;
import io.orgledger.api.Timer;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.proto.QuarantineEntry;
import io.orgledger.internal.proto.Response;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class TimerExecutionTest {
  /** Appends its input to the entry "trace", and throws afterwards while "broken" is set. */
  private static final Command<String, Empty> APPEND =
      Command.of(
          "append",
          1,
          Codec.STRING,
          Codec.EMPTY,
          (transaction, text) -> {
            String trace = Objects.requireNonNullElse(transaction.get("trace", Codec.STRING), "");
            transaction.put("trace", Codec.STRING, trace + text);
            if (transaction.get("broken " + text) != null) {
              throw new IllegalStateException("broken");
            }
            return Empty.INSTANCE;
          });

  private static final Command<Empty, Empty> HOURLY =
      Command.of(
          "hourly",
          1,
          Codec.EMPTY,
          Codec.EMPTY,
          (transaction, input) -> {
            Timer timer = transaction.getFiredTimer();
            transaction.add("runs", 1);
            transaction.setTimer(
                timer.id(), timer.dueTime().plusSeconds(3600), TimerExecutionTest.HOURLY, input);
            return input;
          });

  private final RunnerFixture fixture =
      new RunnerFixture(Application.newBuilder().addCommand(APPEND).addCommand(HOURLY));
  private final Instant start = fixture.getTime();

  @Test
  void reportsQueueEntryWithoutTimerAndChangesNothing() {
    for (String suffix : List.of("0000000000000001absent", "not-a-time")) {
      RunnerFixture damaged = new RunnerFixture(Application.newBuilder());
      Mutation queueEntry = new Mutation(StoredNames.TIMER_QUEUE_PREFIX + suffix, ByteString.EMPTY);
      damaged.state.applyWrite(List.of(queueEntry), List.of(), damaged.getWallMillis(), 1);

      assertThat(damaged.fireTimer().response().getErrorCode()).isEqualTo(ErrorCodes.CORRUPT_STATE);
      assertThat(damaged.state.getVersion()).isEqualTo(1);
    }
  }

  @Test
  void firesEachTimerOnceInOrderOfDueTime() {
    setTimer("a", start.plusSeconds(3));
    setTimer("b", start.plusSeconds(2));
    setTimer("c", Instant.parse("1960-01-01T00:00:00Z"));
    setTimer("d", start.plusSeconds(60));
    fixture.reopenCold();
    fixture.advance(Duration.ofSeconds(3));

    assertThat(fixture.fireDueTimers()).isEqualTo(3);
    assertThat(readTrace()).isEqualTo("cba");
    assertThat(listTimers()).extracting(Timer::id).containsExactly("d");
    assertThat(fixture.fireTimer().response().getStatus())
        .isEqualTo(Response.Status.STATUS_UNAVAILABLE);
  }

  @Test
  void catchesUpMissedRunsWithTheirScheduledTimes() {
    fixture.write(transaction -> transaction.setTimer("job", start, HOURLY, Empty.INSTANCE));
    fixture.advance(Duration.ofMinutes(150));

    assertThat(fixture.fireDueTimers()).isEqualTo(3);
    assertThat(listTimers()).extracting(Timer::dueTime).containsExactly(start.plusSeconds(10_800));
  }

  @Test
  void postponesThrowingTimerWithoutItsChangesOrBlockingOthers() {
    fixture.write(transaction -> transaction.add("broken a", 1));
    setTimer("a", start.minusSeconds(1));
    setTimer("b", start);

    assertThat(fixture.fireDueTimers()).isEqualTo(2);
    fixture.advance(Duration.ofSeconds(1));
    assertThat(fixture.fireDueTimers()).isEqualTo(1);

    assertThat(readTrace()).isEqualTo("b");
    Timer failed = listTimers().get(0);
    assertThat(failed.failureCount()).isEqualTo(2);
    assertThat(failed.lastError()).startsWith(ErrorCodes.COMMAND_FAILED).endsWith("broken");
    assertThat(failed.dueTime()).isEqualTo(start.minusSeconds(1));
    assertThat(failed.nextAttemptTime()).isEqualTo(start.plusSeconds(3));

    fixture.write(
        transaction -> {
          transaction.delete("broken a");
          transaction.retryTimer("a");
        });
    fixture.fireDueTimers();
    assertThat(readTrace()).isEqualTo("ba");
  }

  @Test
  void keepsTimerUntilItsCommandIsRegistered() {
    setTimer("a", start);
    fixture.deploy(Application.newBuilder(), ExecutionSettings.DEFAULT);
    for (int minute = 0; minute < 100; minute++) {
      assertThat(fixture.fireDueTimers()).isEqualTo(1);
      fixture.advance(Duration.ofMinutes(1));
    }
    assertThat(listTimers().get(0).lastError()).startsWith(ErrorCodes.UNSUPPORTED_COMMAND);

    fixture.deploy(Application.newBuilder().addCommand(APPEND), ExecutionSettings.DEFAULT);
    fixture.fireDueTimers();

    assertThat(readTrace()).isEqualTo("a");
  }

  @Test
  void firesQuarantinedTimersInOrderAfterReleaseAndOtherTimersMeanwhile() {
    fixture
        .interceptor
        .quarantine()
        .addLocalEntry(QuarantineEntry.newBuilder().setOperation("append").build());

    setTimer("c", start);
    setTimer("b", start.plusSeconds(8));
    setTimer("a", start.plusSeconds(11));
    fixture.write(
        transaction -> transaction.setTimer("other", start.plusSeconds(9), HOURLY, Empty.INSTANCE));
    fireTimersForSeconds(10);
    long otherRunCount = fixture.read(view -> view.getLong("runs"));
    assertThat(otherRunCount).isEqualTo(1);
    assertThat(listTimers().get(2).lastError()).startsWith(ErrorCodes.QUARANTINED);

    fixture.deploy(Application.newBuilder().addCommand(APPEND), ExecutionSettings.DEFAULT);
    fixture.reopenCold();
    fireTimersForSeconds(30);

    assertThat(readTrace()).isEqualTo("cba");
  }

  @Test
  void reportsProblemWhileTimerWaitsForItsCommand() {
    fixture.metrics.startProblemPolling(fixture);
    setTimer("a", start);
    fixture.deploy(Application.newBuilder(), ExecutionSettings.DEFAULT);
    fireTimersForSeconds(100);
    assertThat(fixture.metrics.getProblems().describeProblems(RunnerFixture.KEY))
        .singleElement()
        .asString()
        .contains("append version 1");

    fixture.write(transaction -> transaction.cancelTimer("a"));
    fireTimersForSeconds(62);
    assertThat(fixture.metrics.getProblems().describeProblems(RunnerFixture.KEY)).isEmpty();
  }

  private void fireTimersForSeconds(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      fixture.fireDueTimers();
      fixture.advance(Duration.ofSeconds(1));
    }
  }

  @Test
  void firesNothingWhilePaused() {
    setTimer("a", start);
    fixture.write(transaction -> transaction.setPaused(true));
    setTimer("b", start);

    assertThat(fixture.state.getNextDueMillis()).isEqualTo(OperationRunner.PAUSED_DUE_MILLIS);
    assertThat(fixture.fireTimer().response().getStatus())
        .isEqualTo(Response.Status.STATUS_UNAVAILABLE);

    fixture.write(transaction -> transaction.setPaused(false));
    fixture.fireDueTimers();
    assertThat(readTrace()).isEqualTo("ab");
  }

  private void setTimer(String id, Instant dueTime) {
    fixture.write(transaction -> transaction.setTimer(id, dueTime, APPEND, id));
  }

  private String readTrace() {
    return fixture.read(view -> view.get("trace", Codec.STRING));
  }

  private List<Timer> listTimers() {
    return fixture.read(view -> view.listTimers(NameRange.ALL, 100));
  }
}
