package io.orgledger.testkit.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.WriteResult;
import io.orgledger.emulator.Emulator;
import io.orgledger.emulator.EmulatorOptions;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A proxy in front of the store starts to answer 413 while a replica runs. */
@Timeout(60)
class SizeLimitTest {
  private static final String LARGE_VALUE = "x".repeat(2_200_000);
  private static final Command<String, Long> PUT =
      Command.of(
          "put",
          1,
          Codec.STRING,
          Codec.LONG,
          (transaction, value) -> {
            transaction.put("value", Codec.STRING, value);
            return transaction.add("count", 1);
          });

  @Test
  void failsOnlyTheWriteThatIsTooLarge(@TempDir Path directory) throws Exception {
    try (var emulator = Emulator.start(new EmulatorOptions(directory, "ledger").setThreadCount(1));
        var proxy = new StoreProxy(emulator.getEndpoint(), Long.MAX_VALUE, etag -> etag);
        Replica replica =
            JoinTest.newBuilder(proxy.getEndpoint().toString(), "a").addCommand(PUT).build()) {
      replica.start();
      assertThat(putValue(replica, "before", "small").requireValue()).isEqualTo(1);
      proxy.setMaxBodyBytes(1 << 20);

      assertThat(putValue(replica, "large", LARGE_VALUE).errorMessage()).contains("too large");

      assertThat(putValue(replica, "after", "small").requireValue()).isEqualTo(2);
      assertThat(putValue(replica, "large", LARGE_VALUE))
          .extracting(WriteResult::status, WriteResult::errorCode)
          .containsExactly(WriteResult.Status.UNAVAILABLE, ErrorCodes.LIMIT_EXCEEDED);
      assertThat(replica.getMetrics().join())
          .containsEntry("seals_total{reason=\"unhealthy\"}", 1L);

      // A new process has no write size limit, and the refusal must not have used the request id.
      proxy.setMaxBodyBytes(Long.MAX_VALUE);
      replica.close();
      try (Replica successor =
          JoinTest.newBuilder(proxy.getEndpoint().toString(), "b").addCommand(PUT).build()) {
        successor.start();
        assertThat(putValue(successor, "large", LARGE_VALUE).requireValue()).isEqualTo(3);
      }
    }
  }

  private static WriteResult<Long> putValue(Replica replica, String id, String value) {
    return replica.submit("org", RequestId.of(id), PUT, value).join();
  }
}
