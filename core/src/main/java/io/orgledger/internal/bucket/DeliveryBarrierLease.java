package io.orgledger.internal.bucket;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.api.StoreLocation;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.loop.EventLoop;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/**
 * One entry of {@code delivery_barriers} in the {@code cluster} object, which is renewed until it
 * is closed. It expires if its process dies, by the store's clock, which the replicas share.
 * Opening and closing block.
 */
public final class DeliveryBarrierLease implements AutoCloseable {
  private static final long LEASE_MILLIS = SECONDS.toMillis(60);
  private static final long RENEWAL_INTERVAL_MILLIS = LEASE_MILLIS / 4;

  private final long id = new SecureRandom().nextLong();
  private final ScheduledExecutorService renewer = Executors.newSingleThreadScheduledExecutor();
  private final StoreLocation location;
  private final Consumer<String> onWarning;
  private boolean isClosed;

  private DeliveryBarrierLease(StoreLocation location, Consumer<String> onWarning) {
    this.location = location;
    this.onWarning = onWarning;
  }

  /** A failed put only goes to {@code onWarning}, since no result depends on the barrier. */
  public static DeliveryBarrierLease open(StoreLocation location, Consumer<String> onWarning) {
    var lease = new DeliveryBarrierLease(location, onWarning);
    lease.updateEntry();
    var unused =
        lease.renewer.scheduleWithFixedDelay(
            lease::updateEntry, RENEWAL_INTERVAL_MILLIS, RENEWAL_INTERVAL_MILLIS, MILLISECONDS);
    return lease;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    renewer.shutdown();
    updateEntry();
  }

  private synchronized void updateEntry() {
    try (EventLoop loop = new EventLoop(error -> {}, /* separateIoThreads= */ false)) {
      Bucket bucket = Bucket.openReadOnly(loop, location, new Metrics());
      long storeMillis = bucket.getStore().getClockMillis();
      long nowMillis = storeMillis != 0 ? storeMillis : System.currentTimeMillis();
      bucket.updateRecord(
          record -> {
            Map.copyOf(record.getDeliveryBarriersMap())
                .forEach(
                    (leaseId, expiryMillis) -> {
                      if (leaseId == id || expiryMillis < nowMillis) {
                        record.removeDeliveryBarriers(leaseId);
                      }
                    });
            if (!isClosed) {
              record.putDeliveryBarriers(id, nowMillis + LEASE_MILLIS);
            }
          });
    } catch (UncheckedIOException e) {
      onWarning.accept("cannot update the delivery barrier: " + e.getMessage());
    }
  }
}
