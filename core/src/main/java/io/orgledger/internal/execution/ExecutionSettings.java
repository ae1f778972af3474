package io.orgledger.internal.execution;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.FeatureLevel;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The limits on application code, and what it can know about the cluster.
 *
 * @param slowCommandNanos one run of at least this length is counted and logged
 * @param maxConcurrentDeliveries outbox attempts that one replica has in flight
 * @param maxOverflowDeliveries further attempts, for as many that get no answer while others do
 */
public record ExecutionSettings(
    long slowCommandNanos,
    int maxConcurrentDeliveries,
    int maxOverflowDeliveries,
    ClusterStatus cluster) {
  public static final ExecutionSettings DEFAULT =
      new ExecutionSettings(MILLISECONDS.toNanos(50), 256, 768);

  public ExecutionSettings(long slowCommandNanos, int maxConcurrentDeliveries) {
    this(slowCommandNanos, maxConcurrentDeliveries, /* maxOverflowDeliveries= */ 0);
  }

  public ExecutionSettings(
      long slowCommandNanos, int maxConcurrentDeliveries, int maxOverflowDeliveries) {
    this(
        slowCommandNanos,
        maxConcurrentDeliveries,
        maxOverflowDeliveries,
        new ClusterStatus(ClusterRecord::getDefaultInstance, () -> FeatureLevel.LATEST));
  }

  /** Returns the settings of each of {@code engineCount} engines that share these limits. */
  public ExecutionSettings divideLimits(int engineCount) {
    return new ExecutionSettings(
        slowCommandNanos,
        maxConcurrentDeliveries / engineCount,
        maxOverflowDeliveries / engineCount,
        cluster);
  }

  public ExecutionSettings withClusterRecord(Supplier<ClusterRecord> supplier) {
    return withClusterRecord(supplier, /* isLossEpochCurrent= */ () -> true);
  }

  public ExecutionSettings withClusterRecord(
      Supplier<ClusterRecord> supplier, BooleanSupplier isLossEpochCurrent) {
    return new ExecutionSettings(
        slowCommandNanos,
        maxConcurrentDeliveries,
        maxOverflowDeliveries,
        new ClusterStatus(supplier, isLossEpochCurrent, cluster.featureLevel(), new CausalFloor()));
  }

  public ExecutionSettings withFeatureLevel(Supplier<FeatureLevel> supplier) {
    return new ExecutionSettings(
        slowCommandNanos,
        maxConcurrentDeliveries,
        maxOverflowDeliveries,
        new ClusterStatus(
            cluster.clusterRecord(),
            cluster.isLossEpochCurrent(),
            supplier,
            cluster.causalFloor()));
  }
}
