package io.orgledger.testkit.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.RejectedException;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.api.WriteResult.Status;
import io.orgledger.client.OrgledgerClient;
import io.orgledger.emulator.Emulator;
import io.orgledger.emulator.EmulatorOptions;
import io.orgledger.emulator.admin.AdminClient;
import io.orgledger.emulator.admin.FaultRule;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the Java client reports for its own resends, and for a renamed command. */
@Timeout(60)
@Tag("slow")
class ClientOutcomeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** A takeover reads and puts the head, which then exceeds the 3 s of a first attempt. */
  private static final Duration STORE_DELAY = Duration.ofMillis(1_800);

  private static final Command<Long, Long> ADD = createCommand("add").withAlias("increase");

  private Emulator emulator;
  private Replica replica;
  private OrgledgerClient client;

  @BeforeEach
  void startAll(@TempDir Path directory) throws IOException {
    emulator = Emulator.start(new EmulatorOptions(directory, "ledger").setThreadCount(1));
    replica =
        Replica.newBuilder()
            .setStore(
                StoreLocation.newBuilder()
                    .addUrl("s3://ledger/test")
                    .addEndpoint(emulator.getEndpoint().toString())
                    .build())
            .addCommand(ADD)
            .addCommand(createCommand("correct").withAlias("adjust").asAdminOnly())
            .build();
    replica.start();
    client = OrgledgerClient.newBuilder().addSeed(replica.getAddress()).build();
  }

  @AfterEach
  void closeAll() throws IOException {
    client.close();
    replica.close();
    emulator.close();
  }

  @Test
  void reportsTheOutcomeOfItsFirstSubmissionAfterAnAttemptHasTimedOut() throws IOException {
    new AdminClient(emulator.getEndpoint())
        .addFault(FaultRule.ofDelay(STORE_DELAY).withNamePattern("heads/"));
    Write<Long> credit = Write.of("acme", RequestId.of("credit"), ADD, 5L);
    Write<Long> debit = Write.of("acme", RequestId.of("debit"), ADD, -9L);

    var pendingDebit = client.submit(debit, TIMEOUT);
    WriteResult<Long> saved = client.submit(credit, TIMEOUT).join();

    assertThat(saved.status()).isEqualTo(Status.SAVED);
    assertThat(pendingDebit.join().errorCode()).isEqualTo("overdrawn");
    assertThat(pendingDebit.join().replayed()).isFalse();
    assertThat(client.submit(credit, TIMEOUT).join().status()).isEqualTo(Status.DUPLICATE);
    assertThat(client.submit(debit, TIMEOUT).join().replayed()).isTrue();
  }

  @Test
  void servesAliasWithThePermissionOfItsCommand() {
    RequestId id = RequestId.of("credit");

    assertThat(client.submit("acme", id, createCommand("adjust"), 5L).join().errorCode())
        .isEqualTo("forbidden");
    assertThat(client.submit("acme", id, createCommand("increase"), 5L).join().status())
        .isEqualTo(Status.SAVED);
    assertThat(client.submit("acme", id, ADD, 5L).join().status()).isEqualTo(Status.DUPLICATE);
  }

  private static Command<Long, Long> createCommand(String name) {
    return Command.of(
        name,
        1,
        Codec.LONG,
        Codec.LONG,
        (transaction, amount) -> {
          long total = transaction.add("total", amount);
          if (total < 0) {
            throw new RejectedException("overdrawn", "total would be " + total);
          }
          return total;
        });
  }
}
