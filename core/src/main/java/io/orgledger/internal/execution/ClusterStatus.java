package io.orgledger.internal.execution;

import io.orgledger.internal.store.FeatureLevel;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * What a command can know about its cluster.
 *
 * @param isRestored returns whether an export was imported into the cluster
 */
public record ClusterStatus(BooleanSupplier isRestored, Supplier<FeatureLevel> featureLevel) {}
