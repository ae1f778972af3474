package io.orgledger.internal.history;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.StoreClient;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** The longest retention that the interval objects state, as it was at most a minute ago. */
public final class RetentionCache {
  private static final long LIFETIME_NANOS = SECONDS.toNanos(60);

  private final Scheduler scheduler;
  private final StoreClient store;
  private OptionalLong retentionMillis = OptionalLong.empty();
  private long readNanos;

  public RetentionCache(Scheduler scheduler, StoreClient store) {
    this.scheduler = scheduler;
    this.store = store;
  }

  /** Passes on the retention in milliseconds; empty while that of a member is unknown. */
  public void readRetention(Consumer<OptionalLong> callback) {
    if (retentionMillis.isPresent() && scheduler.getNanos() - readNanos < LIFETIME_NANOS) {
      callback.accept(retentionMillis);
      return;
    }
    IntervalListing.load(
        store,
        /* earlier= */ List.of(),
        listing -> {
          retentionMillis = listing.findRetentionMillis();
          readNanos = scheduler.getNanos();
          callback.accept(retentionMillis);
        });
  }
}
