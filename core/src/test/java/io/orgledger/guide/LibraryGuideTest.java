package io.orgledger.guide;

import static io.orgledger.guide.Billing.BALANCE;
import static io.orgledger.guide.Billing.CHARGE;
import static io.orgledger.guide.Billing.LAST_RECEIPT;
import static io.orgledger.guide.Billing.RENEW;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Empty;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.WriteResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the examples of docs/library.md, and checks that it and the README quote them exactly. */
class LibraryGuideTest {
  private static final Path SOURCE_DIRECTORY = Path.of("src/test/java/io/orgledger/guide");
  private static final Pattern JAVA_BLOCK = Pattern.compile("```java\n(.*?)```", Pattern.DOTALL);

  private final AtomicInteger receiptCount = new AtomicInteger();
  private final Application application =
      Billing.createApplication(
          (idempotencyKey, cents) -> completedFuture("receipt-" + receiptCount.incrementAndGet()));

  @ParameterizedTest
  @ValueSource(strings = {"../docs/library.md", "../README.md"})
  void quotesOnlyCompiledCode(String page) throws IOException {
    String sources =
        removeWhitespace(
            Files.readString(SOURCE_DIRECTORY.resolve("Billing.java"))
                + Files.readString(SOURCE_DIRECTORY.resolve("LibraryGuideTest.java")));
    List<String> blocks =
        JAVA_BLOCK
            .matcher(Files.readString(Path.of(page)))
            .results()
            .map(match -> match.group(1))
            .toList();

    assertThat(blocks).isNotEmpty().allMatch(block -> sources.contains(removeWhitespace(block)));
  }

  @Test
  void chargesOnceAcrossCrash() {
    try (InMemoryCluster cluster = InMemoryCluster.start(application, 3)) {
      RequestId requestId = RequestId.of("order-17");
      cluster.getReplica(0).submit("acme", requestId, CHARGE, 500L).join();
      cluster.kill(cluster.getReplica(0));

      WriteResult<Long> retry =
          cluster.getReplica(0).submit("acme", requestId, CHARGE, 500L).join();
      assertThat(retry.status()).isEqualTo(WriteResult.Status.DUPLICATE);
      assertThat(retry.value()).isEqualTo(-500);
    }
  }

  @Test
  @Timeout(value = 60, unit = SECONDS)
  void renewsAndCollectsEveryThirtyDays() throws InterruptedException {
    try (InMemoryCluster cluster = InMemoryCluster.start(application, 1)) {
      Replica replica = cluster.getReplica(0);
      replica.submit("acme", RequestId.of("subscribe"), RENEW, 900L).join();
      waitUntilLastReceiptIs(replica, "receipt-1");

      cluster.advanceClock(Duration.ofDays(30));
      waitUntilLastReceiptIs(replica, "receipt-2");

      assertThat(replica.query("acme", BALANCE, Empty.INSTANCE).join().value()).isZero();
    }
  }

  @Test
  void importsBalanceWithoutReplica() {
    try (InMemoryCluster cluster = new InMemoryCluster()) {
      assertThat(Billing.importBalance(cluster.getStoreWriter(), cluster.getStoreReader()))
          .isEqualTo(2_500);
    }
  }

  private static void waitUntilLastReceiptIs(Replica replica, String expected)
      throws InterruptedException {
    while (!expected.equals(replica.query("acme", LAST_RECEIPT, Empty.INSTANCE).join().value())) {
      Thread.sleep(10);
    }
  }

  private static String removeWhitespace(String text) {
    return text.replaceAll("\\s+", "");
  }
}
