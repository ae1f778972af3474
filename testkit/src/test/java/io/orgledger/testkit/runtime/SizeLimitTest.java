package io.orgledger.testkit.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.emulator.Emulator;
import io.orgledger.emulator.EmulatorOptions;
import io.orgledger.harness.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A proxy in front of the store starts to answer 413 while a replica runs. */
@Timeout(60)
class SizeLimitTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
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

  private static final Command<Empty, Long> PUT_LARGE =
      Command.of(
          "put_large",
          1,
          Codec.EMPTY,
          Codec.LONG,
          (transaction, none) -> PUT.execute(transaction, LARGE_VALUE));

  @TempDir private Path directory;

  @Test
  void rejectsLargeInputWithoutSeal() throws Exception {
    checkRefusal(
        Write.of("org", RequestId.of("large"), PUT, LARGE_VALUE), WriteResult.Status.REJECTED, 0);
  }

  @Test
  void failsOnlyTheWriteThatIsTooLarge() throws Exception {
    checkRefusal(
        Write.of("org", RequestId.of("large"), PUT_LARGE, Empty.INSTANCE),
        WriteResult.Status.UNAVAILABLE,
        1);
  }

  @Test
  @ExpectedFailure(message = "[REJECTED]")
  void rejectsLargeWriteOfSmallInputWithoutSeal() throws Exception {
    checkRefusal(
        Write.of("org", RequestId.of("large"), PUT_LARGE, Empty.INSTANCE),
        WriteResult.Status.REJECTED,
        0);
  }

  @Test
  void savesFittingWriteAfterRefusedProbe() throws Exception {
    checkFittingWrite(
        Write.of("org", RequestId.of("large"), PUT, LARGE_VALUE), WriteResult.Status.SAVED);
  }

  @Test
  void keepsFittingWriteRetryableAfterRefusedCommit() throws Exception {
    checkFittingWrite(
        Write.of("org", RequestId.of("large"), PUT_LARGE, Empty.INSTANCE),
        WriteResult.Status.UNAVAILABLE);
  }

  private void checkFittingWrite(Write<Long> largeWrite, WriteResult.Status expectedStatus)
      throws Exception {
    try (var emulator = Emulator.start(new EmulatorOptions(directory, "ledger").setThreadCount(1));
        var proxy = new StoreProxy(emulator.getEndpoint(), Long.MAX_VALUE, etag -> etag);
        Replica replica = buildReplica(proxy, "a")) {
      replica.start();
      proxy.setMaxBodyBytes(2 << 20);
      assertThat(replica.submit(largeWrite, TIMEOUT).join().errorMessage()).contains("too large");

      assertThat(putValue(replica, "fitting", "x".repeat(1_900_000)).status())
          .isEqualTo(expectedStatus);
    }
  }

  private void checkRefusal(
      Write<Long> largeWrite, WriteResult.Status expectedStatus, long expectedSealCount)
      throws Exception {
    try (var emulator = Emulator.start(new EmulatorOptions(directory, "ledger").setThreadCount(1));
        var proxy = new StoreProxy(emulator.getEndpoint(), Long.MAX_VALUE, etag -> etag);
        Replica replica = buildReplica(proxy, "a")) {
      replica.start();
      assertThat(putValue(replica, "before", "small").requireValue()).isEqualTo(1);
      proxy.setMaxBodyBytes(1 << 20);

      assertThat(replica.submit(largeWrite, TIMEOUT).join().errorMessage()).contains("too large");

      assertThat(putValue(replica, "after", "small").requireValue()).isEqualTo(2);
      assertThat(replica.submit(largeWrite, TIMEOUT).join())
          .extracting(WriteResult::status, WriteResult::errorCode)
          .containsExactly(expectedStatus, ErrorCodes.LIMIT_EXCEEDED);
      assertThat(replica.getMetrics().join().getOrDefault("seals_total{reason=\"unhealthy\"}", 0L))
          .isEqualTo(expectedSealCount);

      // A new process has no write size limit, and the refusal must not have used the request id.
      proxy.setMaxBodyBytes(Long.MAX_VALUE);
      replica.close();
      try (Replica successor = buildReplica(proxy, "b")) {
        successor.start();
        assertThat(successor.submit(largeWrite, TIMEOUT).join().requireValue()).isEqualTo(3);
      }
    }
  }

  private static Replica buildReplica(StoreProxy proxy, String name) throws Exception {
    return JoinTest.newBuilder(proxy.getEndpoint().toString(), name)
        .addCommand(PUT)
        .addCommand(PUT_LARGE)
        .build();
  }

  private static WriteResult<Long> putValue(Replica replica, String id, String value) {
    return replica.submit("org", RequestId.of(id), PUT, value).join();
  }
}
