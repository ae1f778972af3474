package io.orgledger.testkit.bench;

import io.orgledger.api.Empty;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.StoreReader;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.testkit.load.Debits;
import io.orgledger.testkit.load.ExpectedTotals;
import io.orgledger.testkit.load.KeySpace;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Compares every key's total in the store with the events that were acknowledged. */
public final class TotalsVerifier {
  private static final int CONCURRENCY = 256;
  private static final int MAX_EXAMPLE_COUNT = 10;

  private final List<String> examples = new ArrayList<>();
  private long keyCount;
  private long wrongKeyCount;
  private long uncertainKeyCount;

  /**
   * The outcome.
   *
   * @param uncertainKeys the keys with an event of unknown outcome, whose total may be in a range
   * @param examples describes the first wrong totals
   */
  public record Verification(
      long keys, long wrongKeys, long uncertainKeys, List<String> examples) {}

  private TotalsVerifier() {}

  public static Verification verifyTotals(
      StoreLocation store, List<ExpectedTotals> partitions, Consumer<String> progress)
      throws InterruptedException {
    progress.accept("Verifying every total from the store");
    try (StoreReader reader = StoreReader.open(store, KeyTasks.createAccessSettings(CONCURRENCY))) {
      return verifyTotals((key, meter) -> readTotal(reader, key, meter), partitions, progress);
    }
  }

  /** Returns each key's sum over the meters that start with {@code meterPrefix}, by its offset. */
  public static long[] readTotals(
      StoreLocation store, KeySpace keys, String meterPrefix, Consumer<String> progress)
      throws InterruptedException {
    progress.accept("Reading the initial totals from the store");
    long[] totals = new long[keys.getPartitionSize()];
    try (StoreReader reader = StoreReader.open(store, KeyTasks.createAccessSettings(CONCURRENCY))) {
      KeyTasks.runForEachKey(
          keys,
          CONCURRENCY,
          progress,
          offset ->
              readTotal(reader, KeySpace.getKey(keys.getKeyIndex(offset)), meterPrefix)
                  .thenAccept(total -> totals[offset] = total.longValueExact()));
    }
    return totals;
  }

  /** Reads each total through {@code totalReader}, which receives the key and the meter. */
  static Verification verifyTotals(
      BiFunction<String, String, CompletableFuture<BigDecimal>> totalReader,
      List<ExpectedTotals> partitions,
      Consumer<String> progress)
      throws InterruptedException {
    var verifier = new TotalsVerifier();
    for (ExpectedTotals expected : partitions) {
      KeyTasks.runForEachKey(
          expected.keys(),
          CONCURRENCY,
          progress,
          offset -> {
            String key = KeySpace.getKey(expected.keys().getKeyIndex(offset));
            return totalReader
                .apply(key, expected.meter())
                .thenAccept(total -> verifier.checkTotal(key, total, expected, offset));
          });
    }
    return new Verification(
        verifier.keyCount, verifier.wrongKeyCount, verifier.uncertainKeyCount, verifier.examples);
  }

  private static CompletableFuture<BigDecimal> readTotal(
      StoreReader reader, String key, String meterPrefix) {
    if (Debits.isEntry(meterPrefix)) {
      return Debits.readTotal(reader, key, meterPrefix);
    }
    return reader
        .query(key, Usage.READ, Empty.INSTANCE)
        .thenApply(
            result ->
                result.requireValue().meters().entrySet().stream()
                    .filter(entry -> entry.getKey().startsWith(meterPrefix))
                    .map(entry -> entry.getValue().total())
                    .reduce(BigDecimal.ZERO, BigDecimal::add));
  }

  private synchronized void checkTotal(
      String key, BigDecimal total, ExpectedTotals expected, int offset) {
    long minimum = expected.acknowledged()[offset];
    long maximum = minimum + expected.uncertain()[offset];
    keyCount++;
    uncertainKeyCount += minimum < maximum ? 1 : 0;
    if (total.compareTo(BigDecimal.valueOf(minimum)) < 0
        || total.compareTo(BigDecimal.valueOf(maximum)) > 0) {
      if (wrongKeyCount++ < MAX_EXAMPLE_COUNT) {
        String range = minimum + (minimum < maximum ? " to " + maximum : "");
        examples.add(key + ": expected " + range + ", the store has " + total.toPlainString());
      }
    }
  }
}
