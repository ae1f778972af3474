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
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A proxy in front of the store starts to answer 413 while a replica runs. */
@Timeout(60)
@Tag("slow")
class SizeLimitTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int NAME_COUNT = 2000;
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

  private static final Command<Empty, Long> DELETE_LONG_NAMES =
      Command.of(
          "delete_long_names",
          1,
          Codec.EMPTY,
          Codec.LONG,
          (transaction, none) -> {
            for (int index = 0; index < NAME_COUNT; index++) {
              transaction.delete(createLongName(index));
            }
            return transaction.add("count", 1);
          });

  @TempDir private Path directory;

  /** Whether the replica has probed the size of LARGE_VALUE before the proxy gets its limit. */
  private boolean hasStaleProbe;

  private int transientFailureCount;

  @Test
  void rejectsLargeInputWithoutSeal() throws Exception {
    checkRefusal(
        Write.of("org", RequestId.of("large"), PUT, LARGE_VALUE), WriteResult.Status.REJECTED, 0);
  }

  @Test
  void rejectsLargeInputWithoutSealAfterTransientProbeFailures() throws Exception {
    transientFailureCount = 2;
    checkRefusal(
        Write.of("org", RequestId.of("large"), PUT, LARGE_VALUE), WriteResult.Status.REJECTED, 0);
  }

  @Test
  void failsOnlyTheWriteThatIsTooLarge() throws Exception {
    hasStaleProbe = true;
    checkRefusal(
        Write.of("org", RequestId.of("large"), PUT_LARGE, Empty.INSTANCE),
        WriteResult.Status.UNAVAILABLE,
        1);
  }

  @Test
  void rejectsLargeWriteOfSmallInputWithoutSeal() throws Exception {
    checkRefusal(
        Write.of("org", RequestId.of("large"), PUT_LARGE, Empty.INSTANCE),
        WriteResult.Status.REJECTED,
        0);
  }

  @Test
  void rejectsWriteJustBelowTheLimitWithoutSeal() throws Exception {
    checkRefusal(
        Write.of("org", RequestId.of("large"), PUT, "x".repeat((1 << 20) - 50)),
        WriteResult.Status.REJECTED,
        0);
  }

  @Test
  void rejectsDeletionOfLongNamesWithoutSeal() throws Exception {
    checkRefusal(
        Write.of("org", RequestId.of("large"), DELETE_LONG_NAMES, Empty.INSTANCE),
        WriteResult.Status.REJECTED,
        0);
  }

  @Test
  void savesConcurrentWritesThatOnlyTogetherExceedTheLimit() throws Exception {
    try (var emulator = Emulator.start(new EmulatorOptions(directory, "ledger").setThreadCount(1));
        var proxy = new StoreProxy(emulator.getEndpoint(), Long.MAX_VALUE, etag -> etag);
        Replica replica = buildReplica(proxy, "a")) {
      replica.start();
      putValuesConcurrently(replica, "small");
      limitBodySize(replica, proxy, 1 << 20);

      putValuesConcurrently(replica, "x".repeat(500_000));

      assertThat(countSeals(replica)).as("seals after concurrent writes").isZero();
    }
  }

  @Test
  void savesFittingWriteAfterRefusedProbe() throws Exception {
    checkFittingWrite(
        Write.of("org", RequestId.of("large"), PUT, LARGE_VALUE), WriteResult.Status.SAVED);
  }

  @Test
  void keepsFittingWriteRetryableAfterRefusedCommit() throws Exception {
    hasStaleProbe = true;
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
      limitBodySize(replica, proxy, 2 << 20);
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
      limitBodySize(replica, proxy, 1 << 20);

      assertThat(replica.submit(largeWrite, TIMEOUT).join().errorMessage()).contains("too large");

      assertThat(putValue(replica, "after", "small").requireValue()).isEqualTo(2);
      assertThat(replica.submit(largeWrite, TIMEOUT).join())
          .extracting(WriteResult::status, WriteResult::errorCode)
          .containsExactly(expectedStatus, ErrorCodes.LIMIT_EXCEEDED);
      assertThat(countSeals(replica)).isEqualTo(expectedSealCount);

      // A new process has no write size limit, and the refusal must not have used the request id.
      proxy.setMaxBodyBytes(Long.MAX_VALUE);
      replica.close();
      try (Replica successor = buildReplica(proxy, "b")) {
        successor.start();
        assertThat(successor.submit(largeWrite, TIMEOUT).join().requireValue()).isEqualTo(3);
      }
    }
  }

  private void limitBodySize(Replica replica, StoreProxy proxy, long maxBodyBytes)
      throws InterruptedException {
    if (hasStaleProbe) {
      replica.submit("other", RequestId.random(), PUT, LARGE_VALUE).join().requireValue();
      while (replica.getMetrics().join().getOrDefault("checkpoints_total", 0L) == 0) {
        Thread.sleep(10);
      }
    }
    proxy.failOversizedRequests(transientFailureCount);
    proxy.setMaxBodyBytes(maxBodyBytes);
  }

  private static long countSeals(Replica replica) {
    return replica.getMetrics().join().getOrDefault("seals_total{reason=\"unhealthy\"}", 0L);
  }

  private static String createLongName(int index) {
    return index + "n".repeat(1000);
  }

  private static void putValuesConcurrently(Replica replica, String value) {
    IntStream.range(0, 20)
        .mapToObj(index -> replica.submit("org-" + index, RequestId.random(), PUT, value))
        .toList()
        .forEach(CompletableFuture::join);
    // After a refused commit, this write is saved only in the next log.
    replica.submit("org-0", RequestId.random(), PUT, "small").join().requireValue();
  }

  private static Replica buildReplica(StoreProxy proxy, String name) throws Exception {
    return JoinTest.newBuilder(proxy.getEndpoint().toString(), name)
        .addCommand(PUT)
        .addCommand(PUT_LARGE)
        .addCommand(DELETE_LONG_NAMES)
        .build();
  }

  private static WriteResult<Long> putValue(Replica replica, String id, String value) {
    return replica.submit("org", RequestId.of(id), PUT, value).join();
  }
}
