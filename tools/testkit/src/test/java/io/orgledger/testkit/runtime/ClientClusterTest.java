package io.orgledger.testkit.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Query;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.WriteResult;
import io.orgledger.client.OrgledgerClient;
import io.orgledger.emulator.Emulator;
import io.orgledger.emulator.EmulatorOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the Java client against embedded replicas on a sharded store. */
@Timeout(120)
@Tag("slow")
class ClientClusterTest {
  private static final int KEY_COUNT = 50;
  private static final Command<Long, Long> ADD =
      Command.of(
          "add",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, amount) -> transaction.add("total", amount));
  private static final Query<String, Long> READ =
      Query.of("read", 1, Codec.STRING, Codec.LONG, (view, name) -> view.getLong(name));

  @Test
  void savesEachWriteOnceWhileItsOnlySeedIsReplaced(@TempDir Path directory) throws Exception {
    try (Emulator emulator =
            Emulator.start(new EmulatorOptions(directory, "ledger").setThreadCount(1));
        Replica seed = createReplica(emulator, "a");
        Replica survivor = createReplica(emulator, "b");
        Replica replacement = createReplica(emulator, "c")) {
      seed.start();
      survivor.start();
      try (OrgledgerClient client =
          OrgledgerClient.newBuilder().addSeed(seed.getAddress()).setToken("token").build()) {
        long writeCount = 0;
        for (Runnable step : List.<Runnable>of(replacement::start, seed::close, () -> {})) {
          CompletableFuture<Void> stepDone =
              CompletableFuture.runAsync(step, task -> new Thread(task).start());
          do {
            writeEachKey(client, ++writeCount);
          } while (!stepDone.isDone());
          stepDone.join();
        }

        for (int index = 0; index < KEY_COUNT; index++) {
          assertThat(client.query("org-" + index, READ, "total").get().requireValue())
              .isEqualTo(writeCount);
        }
        assertThat(client.submit("org-0", RequestId.of("write-1"), ADD, 1L).get().status())
            .isEqualTo(WriteResult.Status.DUPLICATE);
        assertThat(client.submit("org-0", RequestId.of("write-1"), ADD, 2L).get().errorCode())
            .isEqualTo("id_conflict");
      }
    }
  }

  private static void writeEachKey(OrgledgerClient client, long writeNumber) {
    List<CompletableFuture<WriteResult<Long>>> results =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(
                index ->
                    client.submit("org-" + index, RequestId.of("write-" + writeNumber), ADD, 1L))
            .toList();
    results.forEach(result -> assertThat(result.join().requireValue()).isEqualTo(writeNumber));
  }

  private static Replica createReplica(Emulator emulator, String name) {
    StoreLocation store =
        StoreLocation.newBuilder()
            .addUrl("s3://ledger/first")
            .addUrl("s3://ledger/second")
            .addEndpoint(emulator.getEndpoint().toString())
            .build();
    return Replica.newBuilder()
        .setStore(store)
        .setName(name)
        .setApiToken("token")
        .addCommand(ADD)
        .addQuery(READ)
        .build();
  }
}
