package io.orgledger.cli;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.api.Empty;
import io.orgledger.api.KeyPartition;
import io.orgledger.api.Query;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.StoreReader;
import io.orgledger.backup.BackupListener;
import io.orgledger.backup.DeliveryObserver;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.bucket.DeliveryBarrierLease;
import io.orgledger.internal.bucket.MemberAddresses;
import io.orgledger.internal.direct.DeliveryDigest;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.FeatureLevelStore;
import io.orgledger.internal.store.Standbys;
import io.orgledger.internal.tcp.PeerKeys;
import io.orgledger.ledger.value.InvalidInputException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Suspends a cluster's internal outboxes from the first digest until it is closed. */
final class ExportBarrier implements DeliveryObserver, AutoCloseable {
  /** Each replica reads the {@code cluster} object, and saves the writes that it has started. */
  private static final long PROPAGATION_NANOS = PeerKeys.POLL_INTERVAL_NANOS + SECONDS.toNanos(2);

  private final StoreLocation location;
  private final StoreReader reader;
  private final KeyPartition partition;
  private final BackupListener listener;

  /** Chosen at the first digest, so that a later rise of the feature level hides no delivery. */
  private @Nullable Query<Empty, Long> versionQuery;

  private @Nullable DeliveryBarrierLease lease;

  ExportBarrier(
      StoreLocation location, StoreReader reader, KeyPartition partition, BackupListener listener) {
    this.partition = partition;
    this.location = location;
    this.reader = reader;
    this.listener = listener;
  }

  @Override
  public long readDigest(boolean requiresAllKeys) throws IOException, InterruptedException {
    ClusterRecord cluster = Bucket.readRecord(location);
    // A transfer between the runs of two partitions would change no digest during either.
    if (cluster.getHasInternalOutboxes() && !partition.equals(KeyPartition.ALL)) {
      throw new IOException(
          "the cluster has internal outboxes, so separate partitions are not a consistent cut, and a"
              + " restore could lose or double a transfer; export without --partition, or add"
              + " --independent-keys if no outbox writes to a key or no replica runs until all"
              + " partitions have ended");
    }
    if (cluster.getHasInternalOutboxes() && Standbys.isStandby(cluster)) {
      throw new IOException(
          "the keys of a standby are at different times, so they are not a consistent cut, and a"
              + " restore could lose or double a transfer; export the primary, or add"
              + " --independent-keys if no outbox writes to a key");
    }
    if (versionQuery == null) {
      boolean hasLevel3 =
          FeatureLevelStore.getLevel(cluster).isAtLeast(FeatureLevel.LEVEL_3)
              && !cluster.getUpgradePending();
      versionQuery = hasLevel3 ? DeliveryDigest.DELIVERY_VERSION : DeliveryDigest.KEY_VERSION;
      if (cluster.getHasInternalOutboxes()
          && !MemberAddresses.listAddresses(location).addresses().isEmpty()) {
        suspendDeliveries(hasLevel3);
      }
    }
    if (!cluster.getHasInternalOutboxes()) {
      return DeliveryDigest.EMPTY.hashSum();
    }
    DeliveryDigest digest = DeliveryDigest.readDigest(reader, versionQuery).join();
    if (requiresAllKeys && digest.unreadableKey() != null) {
      throw new IOException(
          "cannot verify that the export is a consistent cut: org %s is unreadable; continue with --resume"
              .formatted(InvalidInputException.quoteText(digest.unreadableKey())));
    }
    return digest.hashSum();
  }

  @Override
  public void close() {
    if (lease != null) {
      lease.close();
    }
  }

  private void suspendDeliveries(boolean hasLevel3) throws InterruptedException {
    if (!hasLevel3) {
      listener.onProblem(
          "below feature level 3, any write during the export counts as an outbox delivery");
      return;
    }
    listener.onProblem("suspending the application's outboxes until the export ends");
    lease = DeliveryBarrierLease.open(location, listener::onProblem);
    NANOSECONDS.sleep(PROPAGATION_NANOS);
  }
}
