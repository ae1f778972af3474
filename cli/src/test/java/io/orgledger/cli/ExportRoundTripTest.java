package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.ImportTransaction;
import io.orgledger.api.Limits;
import io.orgledger.api.Namespace;
import io.orgledger.api.Outbox;
import io.orgledger.api.Pauses;
import io.orgledger.api.Query;
import io.orgledger.api.RejectedException;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.StoreWriter;
import io.orgledger.api.WriteResult;
import io.orgledger.ledger.Ledger;
import io.orgledger.ledger.Organizations;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.storage.LedgerOperations;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What format 2 adds to a key must behave the same after a restore. */
@Timeout(60)
@Tag("slow")
class ExportRoundTripTest {
  private static final String KEY = "acme";
  private static final Namespace LIBRARY = new Namespace("library");
  private static final Outbox<String, Empty> MAIL =
      Outbox.of("mail", 2, Codec.STRING, Codec.EMPTY, (transaction, id, message, answer) -> {});
  private static final Outbox<String, Empty> FAX =
      Outbox.of("fax", Codec.STRING, Codec.EMPTY, (transaction, id, message, answer) -> {});

  /** Rejects a negative amount. Otherwise returns the sum in the library's namespace. */
  private static final Command<Long, Long> ADD =
      Command.of(
          "add",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, amount) -> {
            if (amount < 0) {
              throw new RejectedException("negative", "amount is " + amount);
            }
            transaction.add("sum", 100);
            return transaction.callInNamespace(LIBRARY, () -> transaction.add("sum", amount));
          });

  private static final Command<Empty, Empty> ENQUEUE_PAUSED =
      Command.of(
          "enqueue",
          1,
          Codec.EMPTY,
          Codec.EMPTY,
          (transaction, none) -> {
            transaction.setPaused(true);
            transaction.enqueue(MAIL, "id", "mail");
            transaction.enqueue(FAX, "id", "fax");
            transaction.runInNamespace(LIBRARY, () -> transaction.enqueue(FAX, "id", "library"));
            return none;
          });

  private static final Command<Empty, Long> READ_ERASURE_COUNT =
      LedgerOperations.newCommand(
          "erasure-count",
          1,
          Codec.EMPTY,
          Codec.LONG,
          (transaction, none) -> transaction.getLong(EntryNames.ERASURE_COUNT));

  private static final String TIMER_ERROR = "e".repeat(450);

  private static final Command<Empty, Empty> FAIL =
      Command.of(
          "fail",
          1,
          Codec.EMPTY,
          Codec.EMPTY,
          (transaction, none) -> {
            throw new RejectedException("failed", TIMER_ERROR);
          });

  private static final Query<Empty, String> READ_TIMER_ERROR =
      Query.of(
          "timer-error",
          1,
          Codec.EMPTY,
          Codec.STRING,
          (view, none) -> view.findTimer("timer").lastError());

  private final List<String> deliveries = new CopyOnWriteArrayList<>();

  @Test
  void restoresRejectionsErasuresNamespacesAndMessageVersions(@TempDir Path directory)
      throws Exception {
    String backup = directory.resolve("backup.jsonl").toString();
    try (var source = new TestDeployment(directory.resolve("source"));
        var target = new TestDeployment(directory.resolve("target"))) {
      try (Replica replica = startReplica(source)) {
        submit(replica, "erased", ADD, 1L).requireValue();
        submit(replica, "erase", Organizations.ERASE, Empty.INSTANCE).requireValue();
        submit(replica, "rejected", ADD, -1L);
        submit(replica, "saved", ADD, 2L).requireValue();
        submit(replica, "enqueue", ENQUEUE_PAUSED, Empty.INSTANCE).requireValue();
        expectJson(0, source.runCommand("export", "--json", backup));
      }
      expectJson(0, target.runCommand("import", "--json", backup));

      try (Replica replica = startReplica(target)) {
        assertThat(submit(replica, "erased", ADD, 1L).errorCode()).isEqualTo("erased");
        WriteResult<Long> rejected = submit(replica, "rejected", ADD, -1L);
        assertThat(rejected.replayed()).isTrue();
        assertThat(rejected.errorMessage()).isEqualTo("amount is -1");
        assertThat(submit(replica, "new", ADD, 3L).requireValue()).isEqualTo(5);
        assertThat(submit(replica, "count", READ_ERASURE_COUNT, Empty.INSTANCE).requireValue())
            .isEqualTo(1);

        assertThat(Pauses.resumeAll(replica)).isEqualTo(1);
        waitUntil(() -> deliveries.size() >= 3);
        assertThat(deliveries).containsExactlyInAnyOrder("id mail", "id fax", "id library");
      }
    }
  }

  @Test
  @Timeout(180)
  void restoresKeyThatFailedTimerTookAboveSizeLimit(@TempDir Path directory) throws Exception {
    String backup = directory.resolve("backup.jsonl").toString();
    try (var source = new TestDeployment(directory.resolve("source"));
        var target = new TestDeployment(directory.resolve("target"))) {
      try (StoreWriter writer = StoreWriter.open(source.getLocation())) {
        assertThatThrownBy(() -> writer.importKey(KEY, state -> fillKey(state, 0)).join())
            .hasMessageContaining("the imported state has");
        writer.importKey(KEY, state -> fillKey(state, 400)).join();
      }
      try (Replica replica = startReplica(source)) {
        submit(replica, "load", READ_ERASURE_COUNT, Empty.INSTANCE).requireValue();
        waitUntil(
            () ->
                replica
                    .query(KEY, READ_TIMER_ERROR, Empty.INSTANCE)
                    .join()
                    .requireValue()
                    .contains(TIMER_ERROR));
      }
      expectJson(0, source.runCommand("export", "--json", backup));

      expectJson(0, target.runCommand("import", "--json", backup));

      try (Replica replica = startReplica(target)) {
        assertThat(replica.query(KEY, READ_TIMER_ERROR, Empty.INSTANCE).join().requireValue())
            .contains(TIMER_ERROR);
        assertThat(Pauses.resumeAll(replica)).isEqualTo(1);
      }
    }
  }

  /** Sets a due timer that fails, and values that leave {@code freeBytes} for it and all names. */
  private static void fillKey(ImportTransaction state, int freeBytes) {
    int valueBytes = 4 << 20;
    for (int index = 0; index < Limits.MAX_STATE_BYTES / valueBytes; index++) {
      state.put(String.valueOf(index), new byte[valueBytes - (index == 0 ? freeBytes : 0)]);
    }
    state.setTimer("timer", state.getTime(), FAIL, Empty.INSTANCE);
    state.setPaused(false);
  }

  private Replica startReplica(TestDeployment deployment) {
    Outbox.Handler<String, Empty> handler =
        delivery -> {
          deliveries.add(delivery.id() + " " + delivery.message());
          return CompletableFuture.completedFuture(Empty.INSTANCE);
        };
    Replica replica =
        Replica.newBuilder()
            .setStore(deployment.getLocation())
            .addApplication(Ledger.newApplication())
            .addCommand(ADD)
            .addCommand(FAIL)
            .addQuery(READ_TIMER_ERROR)
            .addCommand(ENQUEUE_PAUSED)
            .addCommand(READ_ERASURE_COUNT)
            .addOutbox(MAIL, handler)
            .addOutbox(FAX, handler)
            .build();
    replica.start();
    return replica;
  }

  private static <I, R> WriteResult<R> submit(
      Replica replica, String id, Command<I, R> command, I input) {
    return replica.submit(KEY, RequestId.of(id), command, input).join();
  }
}
