package io.orgledger.internal.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.api.WriteResult.Status;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommandAliasTest {
  private static final RequestId ID = RequestId.of("order-17");
  private static final Command<Long, Long> CHARGE = createCommand("charge");
  private static final Command<Long, Long> DEBIT = createCommand("debit").withAlias("charge");
  private static final Command<Long, Long> WITHDRAW =
      createCommand("withdraw").withAlias("charge").withAlias("debit");

  private final RunnerFixture fixture = new RunnerFixture(Application.newBuilder());

  @Test
  void recognizesRetryUnderAnyNameAtHolderOfAnyRelease() {
    List<Command<Long, Long>> releases = List.of(CHARGE, DEBIT, WITHDRAW);
    for (Command<Long, Long> first : releases) {
      RequestId id = RequestId.of(first.getName());
      deploy(first);
      assertThat(fixture.submit(id, first, 5L).status()).isEqualTo(Status.SAVED);
      for (Command<Long, Long> holder : releases) {
        deploy(holder);
        for (Command<Long, Long> retry : releases) {
          assertThat(fixture.submit(id, retry, 5L).status()).isEqualTo(Status.DUPLICATE);
          assertThat(fixture.submit(id, retry, 6L).errorCode()).isEqualTo(ErrorCodes.ID_CONFLICT);
        }
      }
    }
  }

  @Test
  void recognizesRetryUnderAnotherNameOfWriteWithoutStoredResult() {
    deploy(DEBIT);
    assertThat(submitUnstored(createCommand("debit"), 5).status()).isEqualTo(Status.SAVED);

    assertThat(submitUnstored(CHARGE, 5).status()).isEqualTo(Status.DUPLICATE);
    assertThat(submitUnstored(CHARGE, 6).errorCode()).isEqualTo(ErrorCodes.ID_CONFLICT);
  }

  @Test
  void recognizesWriteOfCallerThatLacksTheAlias() {
    Command<Long, Long> withoutAlias = createCommand("debit").withRequestHash(cents -> cents / 10);
    deploy(withoutAlias.withAlias("charge"));
    fixture.submit(ID, withoutAlias, 50L);

    Command<Long, Long> former = CHARGE.withRequestHash(cents -> cents / 10);
    assertThat(fixture.submit(ID, former, 51L).status()).isEqualTo(Status.DUPLICATE);
    assertThat(fixture.submit(ID, former, 60L).errorCode()).isEqualTo(ErrorCodes.ID_CONFLICT);
    assertThat(fixture.submit(ID, createCommand("refund"), 50L).errorCode())
        .isEqualTo(ErrorCodes.ID_CONFLICT);
  }

  @Test
  void runsRequestsAndTimersOfTheFormerName() {
    deploy(CHARGE);
    fixture.write(transaction -> transaction.setTimer("timer", fixture.getTime(), CHARGE, 7L));
    deploy(DEBIT);

    fixture.fireDueTimers();

    assertThat(fixture.submit(ID, CHARGE, 5L).requireValue()).isEqualTo(12);
  }

  @Test
  void prefersCommandThatIsRegisteredUnderTheFormerName() {
    Command<Long, Long> former =
        Command.of("charge", 1, Codec.LONG, Codec.LONG, (transaction, cents) -> -1L);
    fixture.deploy(
        Application.newBuilder().addCommand(DEBIT).addCommand(former), ExecutionSettings.DEFAULT);

    assertThat(fixture.submit(ID, former, 5L).requireValue()).isEqualTo(-1);
  }

  @Test
  void refusesAliasThatIsMalformedReservedOrAmbiguous() {
    for (String alias : List.of("a b", "orgledger.outbox.report", "debit", "charge")) {
      assertThatIllegalArgumentException().isThrownBy(() -> DEBIT.withAlias(alias));
    }
    Application.Builder application = Application.newBuilder().addCommand(DEBIT);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> application.addCommand(createCommand("refund").withAlias("charge")))
        .withMessageContaining("alias charge");
    application.addCommand(WITHDRAW);
  }

  private WriteResult<Long> submitUnstored(Command<Long, Long> command, long cents) {
    Write<Long> write = Write.of(RunnerFixture.KEY, ID, command, cents).withoutStoredResult();
    return Messages.decodeWriteResult(fixture.run(Messages.encodeWrite(write)), Codec.LONG);
  }

  private void deploy(Command<Long, Long> command) {
    fixture.deploy(Application.newBuilder().addCommand(command), ExecutionSettings.DEFAULT);
  }

  private static Command<Long, Long> createCommand(String name) {
    return Command.of(
        name, 1, Codec.LONG, Codec.LONG, (transaction, cents) -> transaction.add("sum", cents));
  }
}
