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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Waits until the standbys of a cluster have copied its imports. An import has no change record, so
 * a standby's cut can pass it before the copy (safety rule 53).
 */
public final class StandbyImportWait {
  /** Above the interval in which a running replicator publishes its cut. */
  public static final Duration STALL_TIMEOUT = Duration.ofSeconds(15);

  private static final long POLL_MILLIS = 500;

  private final Bucket bucket;
  private final BlockingShard store;
  private final long stallTimeoutNanos;

  private StandbyImportWait(Bucket bucket, BlockingShard store, Duration stallTimeout) {
    this.bucket = bucket;
    this.store = store;
    stallTimeoutNanos = stallTimeout.toNanos();
  }

  /**
   * Blocks until each standby has copied the keys that are imported by now, or has neither copied
   * one nor advanced its cut for {@code stallTimeout}. Returns the descriptions of the latter,
   * whose cuts precede the end of the import.
   */
  public static List<String> waitForCopies(StoreLocation location, Duration stallTimeout) {
    try (var loop = new EventLoop(error -> {}, /* separateIoThreads= */ false)) {
      Bucket bucket = Bucket.openReadOnly(loop, location, new Metrics());
      var wait =
          new StandbyImportWait(
              bucket, new BlockingShard(bucket.getStore(), location.toString()), stallTimeout);
      List<String> stalledStandbys = new ArrayList<>();
      for (StandbyRegistration registration : bucket.getRecord().getStandbysList()) {
        ClusterLink standby = registration.getStandby();
        if (!wait.waitForStandby(standby.getClusterId())) {
          stalledStandbys.add(Standbys.describeLink(standby));
        }
      }
      return stalledStandbys;
    }
  }

  /** Returns false if the standby has stalled. */
  private boolean waitForStandby(long standbyId) {
    String prefix = StandbyNames.getImportPrefix(standbyId);
    Set<String> pendingNames = new HashSet<>(store.listNames(prefix));
    long cutTime = readCutTime(standbyId);
    long progressNanos = System.nanoTime();
    while (!pendingNames.isEmpty()) {
      if (System.nanoTime() - progressNanos > stallTimeoutNanos) {
        return false;
      }
      try {
        MILLISECONDS.sleep(POLL_MILLIS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw Futures.newFailure("interrupted before the standby has copied the imported keys");
      }
      long previousCutTime = cutTime;
      cutTime = readCutTime(standbyId);
      if (pendingNames.retainAll(new HashSet<>(store.listNames(prefix)))
          || cutTime > previousCutTime) {
        progressNanos = System.nanoTime();
      }
    }
    return true;
  }

  /** Returns 0 for a standby that is detached. */
  private long readCutTime(long standbyId) {
    return bucket.reloadRecord().getStandbysList().stream()
        .filter(registration -> registration.getStandby().getClusterId() == standbyId)
        .mapToLong(StandbyRegistration::getCutTime)
        .findFirst()
        .orElse(0);
  }
}
