package io.orgledger.internal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.internal.store.FeatureLevel;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of tied jobs, whose ids are in the reverse order of their ranks. */
class TimerRankTest {
  private static final Command<byte[], Empty> FIRE =
      Command.of(
          ScheduledItems.JOB_COMMAND,
          1,
          Codec.BYTES,
          Codec.EMPTY,
          (transaction, rank) -> {
            String order = transaction.get("order", Codec.STRING);
            transaction.put(
                "order",
                Codec.STRING,
                (order == null ? "" : order) + transaction.getFiredTimer().id());
            return Empty.INSTANCE;
          });

  private final RunnerFixture fixture = new RunnerFixture(Application.newBuilder());
  private FeatureLevel level = FeatureLevel.LEVEL_3;

  @BeforeEach
  void setTimers() {
    fixture.deploy(
        Application.newBuilder().addCommand(FIRE),
        ExecutionSettings.DEFAULT.withFeatureLevel(() -> level));
    Instant dueTime = fixture.getTime().minusMillis(1);
    fixture.write(
        transaction -> {
          transaction.setTimer("a", dueTime.plusMillis(1), FIRE, new byte[] {1});
          transaction.setTimer("b", dueTime, FIRE, new byte[] {2});
          transaction.setTimer("c", dueTime, FIRE, new byte[] {1});
          transaction.setTimer("d", dueTime, FIRE, new byte[] {1});
          transaction.setTimer("e", dueTime, FIRE, new byte[0]);
        });
  }

  @Test
  void storesNoRankAtLevel2() {
    level = FeatureLevel.LEVEL_2;

    assertThat(fixture.fireDueTimers()).as("writes").isEqualTo(5);
    assertThat(readOrder()).isEqualTo("ecdba");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 8})
  void keepsOrderAtSuccessorThatStillSeesLevel2(int writeCount) {
    for (int count = 0; count < writeCount; count++) {
      fixture.fireTimer();
    }
    fixture.reopenCold();
    level = FeatureLevel.LEVEL_2;

    assertThat(writeCount + fixture.fireDueTimers())
        .as("five firings and three ranks")
        .isEqualTo(8);
    assertThat(readOrder()).isEqualTo("ecdba");
  }

  @Test
  void removesQueueEntryOfRankedTimerThatIsReplaced() {
    fixture.fireTimer();
    Instant laterTime = fixture.getTime().plusSeconds(60);
    fixture.write(transaction -> transaction.setTimer("b", laterTime, FIRE, new byte[0]));
    fixture.fireDueTimers();

    assertThat(readOrder()).isEqualTo("ecda");
    assertThat(fixture.state.getNextDueMillis()).isEqualTo(laterTime.toEpochMilli());
  }

  private String readOrder() {
    return fixture.read(view -> view.get("order", Codec.STRING));
  }
}
