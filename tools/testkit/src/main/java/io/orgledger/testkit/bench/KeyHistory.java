package io.orgledger.testkit.bench;

import io.orgledger.api.ImportTransaction;
import io.orgledger.api.RequestId;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * What earlier traffic has left on each preloaded key.
 *
 * @param requestIdCount ids with timestamps over the last day
 * @param meterCount meters named {@link #METER_PREFIX} and an index
 * @param unbilledDays each meter has unbilled usage in every quarter hour of that many days
 */
public record KeyHistory(int requestIdCount, int meterCount, int unbilledDays) {
  public static final KeyHistory NONE = new KeyHistory(0, 0, 0);
  public static final String METER_PREFIX = "meter-";

  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final Duration QUARTER_HOUR = Duration.ofMinutes(15);
  private static final int MAX_QUANTITY = 1_000;

  void writeHistory(ImportTransaction transaction, SplittableRandom random, Instant now) {
    long nowMillis = now.toEpochMilli();
    for (int index = 0; index < requestIdCount; index++) {
      long timestampMillis = nowMillis - random.nextLong(DAY_MILLIS);
      transaction.addRequestId(new RequestId(random.nextLong(), random.nextInt(), timestampMillis));
    }
    writeUsage(transaction, random, now);
  }

  /** Creates the meters, with their unbilled usage up to {@code now}. */
  public void writeUsage(Transaction transaction, SplittableRandom random, Instant now) {
    Instant start = now.minus(Duration.ofDays(unbilledDays));
    for (int index = 0; index < meterCount; index++) {
      String meter = METER_PREFIX + index;
      List<UsageEvent> events = new ArrayList<>();
      long total = 0;
      for (Instant time = start; time.isBefore(now); time = time.plus(QUARTER_HOUR)) {
        int quantity = 1 + random.nextInt(MAX_QUANTITY);
        events.add(UsageEvent.of(meter, quantity, time));
        total += quantity;
      }
      Usage.importMeter(transaction, meter, BigDecimal.valueOf(total), events);
    }
  }
}
