package io.orgledger.internal.execution;

import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.FeatureLevel;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * What a command can know about its cluster.
 *
 * @param clusterRecord returns the {@code cluster} object, which says whether an export was
 *     imported
 * @param isLossEpochCurrent whether a later call of {@code clusterRecord} has the epoch of every
 *     loss so far
 */
public record ClusterStatus(
    Supplier<ClusterRecord> clusterRecord,
    BooleanSupplier isLossEpochCurrent,
    Supplier<FeatureLevel> featureLevel,
    CausalFloor causalFloor) {
  public ClusterStatus(Supplier<ClusterRecord> clusterRecord, Supplier<FeatureLevel> featureLevel) {
    this(clusterRecord, /* isLossEpochCurrent= */ () -> true, featureLevel, new CausalFloor());
  }
}
