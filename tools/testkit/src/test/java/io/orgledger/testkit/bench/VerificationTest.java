package io.orgledger.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.FreePorts;
import io.orgledger.testkit.bench.MockLedger.Defect;
import io.orgledger.testkit.bench.TotalsVerifier.Verification;
import io.orgledger.testkit.load.Answer.Status;
import io.orgledger.testkit.load.Counter;
import io.orgledger.testkit.load.ExpectedTotals;
import io.orgledger.testkit.load.HttpSettings;
import io.orgledger.testkit.load.KeyDistribution;
import io.orgledger.testkit.load.KeySpace;
import io.orgledger.testkit.load.LoadGenerator;
import io.orgledger.testkit.load.LoadSettings;
import io.orgledger.testkit.load.MeasuredPeriod;
import io.orgledger.testkit.load.Measurements;
import io.orgledger.testkit.load.Workload;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the load generator and the verifier against correct and defective servers. */
@Timeout(60)
@Tag("slow")
final class VerificationTest {
  private static final int KEY_COUNT = 200;
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);
  private static final Workload WORKLOAD =
      new Workload(
          new Workload.OpenLoop(500, Workload.Burst.NONE),
          KeyDistribution.ZIPF,
          0,
          0.1,
          0.2,
          true,
          1);

  private final Set<Status> statuses = ConcurrentHashMap.newKeySet();
  private Measurements measurements;

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void passesWhenLostResponsesAreRetried(int batchSize) throws Exception {
    Verification verification = runLoad(Defect.DROPPED_RESPONSES, batchSize, RETRY_TIMEOUT);

    assertThat(verification).isEqualTo(new Verification(KEY_COUNT, 0, 0, List.of()));
    assertThat(statuses).contains(Status.SAVED, Status.DISCONNECTED, Status.DUPLICATE, Status.READ);
    assertThat(measurements.getCount(Counter.FAILED_WRITES)).isZero();
    assertThat(measurements.getCount(Counter.WRONG_ANSWERS)).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"LOST_WRITES", "DOUBLE_WRITES"})
  void reportsWrongTotals(Defect defect) throws Exception {
    Verification verification = runLoad(defect, 1, RETRY_TIMEOUT);

    assertThat(verification.wrongKeys()).isPositive();
    assertThat(verification.examples().get(0))
        .matches("org-\\d+: expected \\d+, the store has \\d+");
  }

  @Test
  void reportsStaleReads() throws Exception {
    runLoad(Defect.STALE_READS, 1, RETRY_TIMEOUT);

    assertThat(measurements.getCount(Counter.WRONG_ANSWERS)).isPositive();
  }

  @Test
  void acceptsEitherOutcomeOfWritesThatStayedUnknown() throws Exception {
    Verification verification = runLoad(Defect.DROPPED_RESPONSES, 1, Duration.ZERO);

    assertThat(measurements.getCount(Counter.FAILED_WRITES)).isPositive();
    assertThat(verification.uncertainKeys()).isPositive();
    assertThat(verification.wrongKeys()).isZero();
  }

  @Test
  void retriesOnAnotherReplicaWhenOneIsSilentAndOneIsDown() throws Exception {
    try (var ledger = new MockLedger(Defect.NONE)) {
      URI closedPort = URI.create("http://127.0.0.1:" + FreePorts.findPort());
      List<URI> urls = List.of(ledger.startSilentReplica(), closedPort, ledger.startReplica());

      Verification verification = runLoad(ledger, urls, 1, RETRY_TIMEOUT);

      assertThat(verification).isEqualTo(new Verification(KEY_COUNT, 0, 0, List.of()));
      assertThat(statuses).contains(Status.DISCONNECTED, Status.NOT_SENT);
      assertThat(measurements.getCount(Counter.FAILED_WRITES)).isZero();
    }
  }

  @Test
  void dividesLoadOfSharedKeyAmongPartitions() throws Exception {
    List<Integer> hottestKeys = KeyDistribution.getHottestKeys(KEY_COUNT, WORKLOAD.seed(), 1);
    List<ExpectedTotals> totals = new ArrayList<>();
    try (var ledger = new MockLedger(Defect.NONE)) {
      List<URI> urls = List.of(ledger.startReplica());
      for (int index = 0; index < 2; index++) {
        var keys = new KeySpace(KEY_COUNT, index, 2).withSharedKeys(hottestKeys);
        var settings = new LoadSettings(keys, "calls" + index, 2, 1, RETRY_TIMEOUT, key -> null);
        var savedCount = new AtomicInteger();
        try (var generator =
            new LoadGenerator(
                settings,
                new HttpSettings(() -> urls, 90, null),
                (operation, answer, answerNanos) ->
                    savedCount.addAndGet(
                        hottestKeys.contains(operation.keyIndex) && answer.status() == Status.SAVED
                            ? 1
                            : 0))) {
          generator.runWorkload(WORKLOAD, MeasuredPeriod.startSoon(3, 0)).join();
          totals.add(generator.getExpectedTotals());
        }
        // The key has 17% of the 1,350 new events, or about 115 for each partition.
        assertThat(savedCount).hasValueBetween(1, 180);
      }

      assertThat(TotalsVerifier.verifyTotals(ledger::readTotal, totals, line -> {}))
          .isEqualTo(new Verification(KEY_COUNT + 1, 0, 0, List.of()));
    }
  }

  private Verification runLoad(Defect defect, int batchSize, Duration retryTimeout)
      throws InterruptedException {
    try (var ledger = new MockLedger(defect)) {
      return runLoad(ledger, List.of(ledger.startReplica()), batchSize, retryTimeout);
    }
  }

  private Verification runLoad(
      MockLedger ledger, List<URI> urls, int batchSize, Duration retryTimeout)
      throws InterruptedException {
    var keys = new KeySpace(KEY_COUNT, 0, 1);
    var settings = new LoadSettings(keys, "calls", 2, batchSize, retryTimeout, keyIndex -> null);
    try (var generator =
        new LoadGenerator(
            settings,
            new HttpSettings(() -> urls, 90, null),
            (operation, answer, answerNanos) -> statuses.add(answer.status()))) {
      generator.writeEveryKey(KEY_COUNT).join();
      generator.runWorkload(WORKLOAD, MeasuredPeriod.startSoon(1, 0)).join();
      measurements = generator.getMeasurements();
      return TotalsVerifier.verifyTotals(
          ledger::readTotal, List.of(generator.getExpectedTotals()), line -> {});
    }
  }
}
