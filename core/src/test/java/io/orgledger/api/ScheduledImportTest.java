package io.orgledger.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.StoreWriter.ImportStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ScheduledImportTest {
  private static final Outbox<String, Empty> SLOW =
      Outbox.of("slow", Codec.STRING, Codec.EMPTY, (transaction, id, message, answer) -> {});
  private static final Outbox<String, Empty> FAST =
      Outbox.of("fast", Codec.STRING, Codec.EMPTY, (transaction, id, message, answer) -> {});

  @Test
  void recognizesARepeatAtALaterTime() throws InterruptedException {
    try (var cluster = new InMemoryCluster()) {
      assertThat(importWork(cluster, "text", 1)).isEqualTo(ImportStatus.CREATED);
      Thread.sleep(5);

      assertThat(importWork(cluster, "text", 1)).isEqualTo(ImportStatus.ALREADY_IMPORTED);
      assertThat(importWork(cluster, "other", 1)).isEqualTo(ImportStatus.CONFLICT);
      assertThat(importWork(cluster, "text", 2)).isEqualTo(ImportStatus.CONFLICT);
    }
  }

  @Test
  void givesEachRestoredOutboxItsOwnQueue() {
    try (var cluster = new InMemoryCluster()) {
      cluster
          .getStoreWriter()
          .importKey(
              "acme",
              content -> {
                for (int index = 1; index <= 600; index++) {
                  Instant time = content.getTime().minusMillis(1000 - index);
                  content.restoreOutboxEntry(
                      new OutboxEntry(
                          "id" + index,
                          index < 600 ? "slow" : "fast",
                          1,
                          new byte[0],
                          time,
                          0,
                          null,
                          time,
                          ""));
                }
              })
          .join();
      var delivered = new CompletableFuture<Empty>();
      Replica replica =
          cluster.addReplica(
              builder ->
                  builder
                      .addOutbox(SLOW, delivery -> new CompletableFuture<>())
                      .addOutbox(
                          FAST,
                          delivery -> {
                            delivered.complete(Empty.INSTANCE);
                            return delivered;
                          }));

      Pauses.resumeAll(replica);

      assertThat(delivered).succeedsWithin(Duration.ofSeconds(20));
    }
  }

  private static ImportStatus importWork(InMemoryCluster cluster, String message, int delayDays) {
    return cluster
        .getStoreWriter()
        .importKey(
            "acme",
            content -> {
              content.enqueue(SLOW, "id", message);
              content.enqueue(FAST, "id", message.repeat(100));
              content.setTimerAfter(
                  "timer", Duration.ofDays(delayDays), Pauses.RESUME, Empty.INSTANCE);
            })
        .join();
  }
}
