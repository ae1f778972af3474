package io.orgledger.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ReusedIdImportTest {
  @AutoClose private final InMemoryCluster cluster = InMemoryCluster.start(Counters.APPLICATION, 1);

  @Test
  void keepsBothWritesOfAnIdThatWasReusedWithAnotherTimestamp() {
    Instant now = Instant.now();
    List<Write<Long>> writes =
        List.of(
            Write.of("acme", RequestId.of("e", now.minus(Duration.ofDays(3))), Counters.ADD, 1L),
            Write.of("acme", RequestId.of("e", now), Counters.ADD, 2L));
    cluster
        .getStoreWriter()
        .importKey(
            "acme",
            transaction -> {
              transaction.setVersion(2);
              for (int version = 1; version <= 2; version++) {
                Write<Long> write = writes.get(version - 1);
                transaction.restoreRequest(
                    new SavedRequest(
                        write.requestId(), write.requestHash(), version, Codec.LONG.encode(0L)));
              }
            })
        .join();

    for (int version = 1; version <= 2; version++) {
      WriteResult<Long> result =
          cluster.getReplica(0).submit(writes.get(version - 1), Counters.TIMEOUT).join();
      assertThat(result.status()).isEqualTo(WriteResult.Status.DUPLICATE);
      assertThat(result.version()).isEqualTo(version);
    }
  }
}
