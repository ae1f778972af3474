package io.orgledger.internal.execution;

import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.FeatureLevel;
import java.util.function.Supplier;

/**
 * What a command can know about its cluster.
 *
 * @param clusterRecord returns the {@code cluster} object, which says whether an export was
 *     imported
 */
public record ClusterStatus(
    Supplier<ClusterRecord> clusterRecord,
    Supplier<FeatureLevel> featureLevel,
    CausalFloor causalFloor) {
  public ClusterStatus(Supplier<ClusterRecord> clusterRecord, Supplier<FeatureLevel> featureLevel) {
    this(clusterRecord, featureLevel, new CausalFloor());
  }
}
