package io.orgledger.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.internal.embedded.NetworkedEnvironment;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.tcp.ClientAccess;
import org.junit.jupiter.api.Test;

/** No command is taken for another name or version. */
class CommandIdentityTest {
  @Test
  void refusesNamesWithEqualHashCodeUntilBothHaveAnAlias() {
    Command<Long, Long> first = createCommand("Aa", 1);
    Command<Long, Long> second = createCommand("BB", 1);
    assertThatThrownBy(() -> Application.newBuilder().addCommand(first).addCommand(second))
        .hasMessageContainingAll("Aa", "BB", "hashCode");

    Command<Long, Long> credit = first.withAlias("credit");
    Command<Long, Long> debit = second.withAlias("debit");
    Application application = Application.newBuilder().addCommand(credit).addCommand(debit).build();
    try (InMemoryCluster cluster = InMemoryCluster.start(application, 1)) {
      Replica replica = cluster.getReplica(0);
      replica.submit("acme", RequestId.of("old"), first, 1L).join().requireValue();
      replica.submit("acme", RequestId.of("new"), credit, 1L).join().requireValue();

      assertThat(replica.submit("acme", RequestId.of("old"), credit, 1L).join().status())
          .isEqualTo(WriteResult.Status.DUPLICATE);
      assertThat(replica.submit("acme", RequestId.of("new"), debit, 1L).join().errorCode())
          .isEqualTo(ErrorCodes.ID_CONFLICT);
    }
  }

  @Test
  void apiTokenDoesNotCoverVersionThatReplicaLacks() {
    Application application =
        Application.newBuilder().addCommand(createCommand("reset", 1)).build();
    ClientAccess access = NetworkedEnvironment.createClientAccess(application, "api", "admin");

    assertThat(getRequiredLevel(access, 1)).isEqualTo(ClientAccess.Level.API);
    assertThat(getRequiredLevel(access, 2)).isEqualTo(ClientAccess.Level.INTERNAL);
  }

  private static ClientAccess.Level getRequiredLevel(ClientAccess access, int version) {
    return access.requiredLevel.apply(
        Messages.encodeWrite(
            Write.of("acme", RequestId.random(), createCommand("reset", version), 1L)));
  }

  private static Command<Long, Long> createCommand(String name, int version) {
    return Command.of(name, version, Codec.LONG, Codec.LONG, Counters.ADD::execute);
  }
}
