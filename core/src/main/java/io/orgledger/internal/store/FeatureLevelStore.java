package io.orgledger.internal.store;

import io.orgledger.internal.proto.ClusterRecord;

/** A store with the highest feature level that this process has seen in its cluster. */
public final class FeatureLevelStore extends ForwardingObjectStore {
  private volatile FeatureLevel level;

  public FeatureLevelStore(ObjectStore delegate, FeatureLevel level) {
    super(delegate);
    this.level = level;
  }

  /** Returns the level that {@code record} states. */
  public static FeatureLevel getLevel(ClusterRecord record) {
    return record.getFeatureLevel() == 0
        ? FeatureLevel.LEVEL_2
        : FeatureLevel.of(record.getFeatureLevel());
  }

  @Override
  public FeatureLevel getFeatureLevel() {
    return level;
  }
}
