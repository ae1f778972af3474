package io.orgledger.testkit.simulation;

import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.internal.proto.ZonalBucket;
import io.orgledger.internal.proto.ZonalSet;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.ObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The zonal buckets of a world, each a store of its own with unsorted listings. The fourth is a
 * spare, which can replace the first.
 */
public final class SimulatedZones {
  public static final ZonalSet FIRST_SET = createSet(0, 1, 2);
  public static final ZonalSet REPLACEMENT_SET = createSet(3, 1, 2);

  private static final int BUCKET_COUNT = 4;
  private static final String NAME_PREFIX = "zonal-";

  private final List<SimulatedStore> buckets = new ArrayList<>();
  private Function<String, @Nullable ZonalSet> setSelector = address -> null;

  SimulatedZones(SimulatedWorld world, long seed) {
    // Apart from the world's source, so that a run without zonal buckets does not depend on them.
    SplittableRandom random = new SplittableRandom(~seed);
    for (int index = 0; index < BUCKET_COUNT; index++) {
      SimulatedStore bucket = new SimulatedStore(world, random.split());
      bucket.setLatency(LatencyModel.S3_EXPRESS);
      bucket.makeZonal(NAME_PREFIX + index);
      buckets.add(bucket);
    }
  }

  private static ZonalSet createSet(int... indexes) {
    ZonalSet.Builder set = ZonalSet.newBuilder();
    for (int index : indexes) {
      set.addBuckets(ZonalBucket.newBuilder().setName(NAME_PREFIX + index));
    }
    return set.build();
  }

  public List<SimulatedStore> getBuckets() {
    return List.copyOf(buckets);
  }

  public SimulatedStore getBucket(int index) {
    return buckets.get(index);
  }

  /** Gives each process that starts later the buckets that {@code selector} has for its address. */
  public void setSelector(Function<String, @Nullable ZonalSet> selector) {
    setSelector = selector;
  }

  ObjectStore createClient(SimulatedStore regional, SimulatedProcess process) {
    ZonalSet givenSet = setSelector.apply(process.getAddress());
    Map<String, ObjectStore> clients = new HashMap<>();
    return new ForwardingObjectStore(regional.createClient(process)) {
      @Override
      public @Nullable ZonalSet getZonalSet() {
        return givenSet;
      }

      @Override
      public ObjectStore openZonalBucket(ZonalSet set, int index) {
        return clients.computeIfAbsent(
            set.getBuckets(index).getName(),
            name ->
                buckets
                    .get(Integer.parseInt(name.substring(NAME_PREFIX.length())))
                    .createClient(process));
      }
    };
  }
}
