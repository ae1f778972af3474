package io.orgledger.internal.bucket;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.api.StoreLocation;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.proto.ClusterLink;
import io.orgledger.internal.proto.StandbyRegistration;
import io.orgledger.internal.standby.StandbyNames;
import io.orgledger.internal.store.Standbys;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Waits until the standbys of a cluster have copied its imports. An import has no change record, so
 * a standby's cut can pass it before the copy (safety rule 53).
 */
public final class StandbyImportWait {
  /** Above the lag of a cut plus the interval in which a replicator applies its inbox. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

  private static final long POLL_MILLIS = 500;

  private StandbyImportWait() {}

  /**
   * Blocks until each standby has copied the keys that are imported by now, or has copied none for
   * 30 s. Tells {@code reporter} of each wait, and of each standby that still lacks keys.
   */
  public static void waitForCopies(StoreLocation location, Consumer<String> reporter) {
    try (var loop = new EventLoop(error -> {}, /* separateIoThreads= */ false)) {
      Bucket bucket = Bucket.openReadOnly(loop, location, new Metrics());
      var store = new BlockingShard(bucket.getStore(), location.toString());
      for (StandbyRegistration registration : bucket.getRecord().getStandbysList()) {
        waitForStandby(store, registration.getStandby(), reporter);
      }
    }
  }

  private static void waitForStandby(
      BlockingShard store, ClusterLink standby, Consumer<String> reporter) {
    String prefix = StandbyNames.getImportPrefix(standby.getClusterId());
    Set<String> pendingNames = new HashSet<>(store.listNames(prefix));
    if (!pendingNames.isEmpty()) {
      reporter.accept(
          "the import is saved; waiting until the standby %s has copied %d organizations"
              .formatted(Standbys.describeLink(standby), pendingNames.size()));
    }
    long progressNanos = System.nanoTime();
    while (!pendingNames.isEmpty()) {
      if (System.nanoTime() - progressNanos > STALL_TIMEOUT.toNanos()) {
        reporter.accept(
            "warning: the standby %s has copied nothing for %d s, so 'promote --primary-lost' would lose %d organizations: check 'orgledger replicate', and repeat the import to wait again"
                .formatted(
                    Standbys.describeLink(standby),
                    STALL_TIMEOUT.toSeconds(),
                    pendingNames.size()));
        return;
      }
      try {
        MILLISECONDS.sleep(POLL_MILLIS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw Futures.newFailure("interrupted before the standby has copied the imported keys");
      }
      if (pendingNames.retainAll(new HashSet<>(store.listNames(prefix)))) {
        progressNanos = System.nanoTime();
      }
    }
  }
}
