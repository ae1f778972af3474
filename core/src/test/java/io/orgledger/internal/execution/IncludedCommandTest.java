package io.orgledger.internal.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.RejectedException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IncludedCommandTest {
  private final RunnerFixture fixture = new RunnerFixture(Application.newBuilder());

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void discardsOnlyChangesOfIncludedCommandThatThrows(boolean writesBefore, boolean clearsKey) {
    fixture.write(transaction -> transaction.add("stored", 1));
    Command<Empty, Empty> failing =
        Command.of(
            "failing",
            1,
            Codec.EMPTY,
            Codec.EMPTY,
            (transaction, none) -> {
              RunnerFixture.ADD.execute(transaction, 100L);
              if (clearsKey) {
                transaction.clearKey();
              }
              transaction.delete("stored");
              transaction.setTimer("timer", transaction.getTime(), RunnerFixture.ADD, 1L);
              throw new RejectedException("failed", "after its changes");
            });

    fixture.write(
        transaction -> {
          if (writesBefore) {
            RunnerFixture.ADD.execute(transaction, 10L);
          }
          assertThatThrownBy(() -> failing.execute(transaction, Empty.INSTANCE))
              .hasMessageContaining("after its changes");
          RunnerFixture.ADD.execute(transaction, 5L);
        });

    List<Long> values = fixture.read(view -> List.of(view.getLong("sum"), view.getLong("stored")));
    assertThat(values).containsExactly(writesBefore ? 15L : 5L, 1L);
    assertThat(fixture.state.getNextDueMillis()).isZero();
  }
}
