package io.orgledger.testkit.simulation.deploy;

import io.orgledger.internal.store.ZonalSets;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.SimulatedZones;
import io.orgledger.testkit.simulation.StoreFault;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** The three zones of a fleet with zonal buckets. New replica names get them in turn. */
final class FleetZones {
  private static final Duration CROSS_ZONE_DELAY = Duration.ofMillis(1);

  private final Map<String, Integer> zonesByName = new HashMap<>();

  FleetZones(SimulatedWorld world) {
    world.getZones().setSelector(address -> SimulatedZones.FIRST_SET);
    for (int index = 0; index < ZonalSets.BUCKET_COUNT; index++) {
      int zone = index;
      SimulatedStore bucket = world.getZones().getBucket(zone);
      bucket.addRule(
          request -> zonesByName.getOrDefault(request.clientAddress(), zone) != zone,
          StoreFault.NONE,
          CROSS_ZONE_DELAY);
    }
  }

  /** Returns the zone of the replica {@code name}, which is also the index of its bucket. */
  int getZone(String name) {
    zonesByName.putIfAbsent(name, zonesByName.size() % ZonalSets.BUCKET_COUNT);
    return zonesByName.getOrDefault(name, 0);
  }
}
