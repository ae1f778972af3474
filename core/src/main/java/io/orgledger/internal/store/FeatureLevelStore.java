package io.orgledger.internal.store;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.ClusterRecord;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * A store with the highest feature level that this process has seen in its cluster. It passes on no
 * frame of a higher version before it has read that level, so a process that has data of a level
 * also writes the frames of that level (safety rule 38).
 */
public final class FeatureLevelStore extends ForwardingObjectStore {
  private final AtomicReference<FeatureLevel> level;

  public FeatureLevelStore(ObjectStore delegate, FeatureLevel level) {
    this(delegate, new AtomicReference<>(level));
  }

  /** Creates a store that keeps the known level in {@code level}. */
  public FeatureLevelStore(ObjectStore delegate, AtomicReference<FeatureLevel> level) {
    super(delegate);
    this.level = level;
  }

  /** Returns the level that {@code record} states. */
  public static FeatureLevel getLevel(ClusterRecord record) {
    return record.getFeatureLevel() == 0
        ? FeatureLevel.LEVEL_2
        : FeatureLevel.of(record.getFeatureLevel());
  }

  /** Returns the {@code cluster} object, which no release below its level can open. */
  public static ByteString encodeRecord(ClusterRecord record) {
    return ObjectFormat.CLUSTER.encode(record, getLevel(record));
  }

  @Override
  public FeatureLevel getFeatureLevel() {
    return requireNonNull(level.get());
  }

  @Override
  public void reportFeatureLevel(FeatureLevel reported) {
    level.updateAndGet(known -> known.isAtLeast(reported) ? known : reported);
  }

  @Override
  public void get(GetRequest request, Consumer<GetResult> callback) {
    if (getFeatureLevel() == FeatureLevel.LATEST || request.offset() != 0) {
      delegate.get(request, callback);
      return;
    }
    delegate.get(
        request,
        result -> {
          if (!(result instanceof Found found)
              || ObjectFormat.getVersion(found.body()) <= getFeatureLevel().getNumber()) {
            callback.accept(result);
          } else if (request.name().equals(ObjectNames.CLUSTER)) {
            adoptLevel(found);
            callback.accept(result);
          } else {
            // The version byte alone is no proof: it may be damaged, and a range has no checksum.
            get(
                GetRequest.of(ObjectNames.CLUSTER),
                cluster -> callback.accept(cluster instanceof Failed ? cluster : result));
          }
        });
  }

  private void adoptLevel(Found cluster) {
    try {
      reportFeatureLevel(
          getLevel(
              ObjectFormat.CLUSTER.decode(
                  ObjectNames.CLUSTER, cluster.body(), ClusterRecord.parser())));
    } catch (CorruptObjectException reportedByItsReaders) {
      // The level stays as it is.
    }
  }
}
