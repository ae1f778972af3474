package io.orgledger.testkit.cluster;

import io.orgledger.emulator.admin.Zone;
import java.util.List;

/** A simulated availability zone: one zonal bucket, and every third replica by its number. */
public record LocalZone(Zone zone, LocalEmulator bucket) {
  public static final int COUNT = 3;

  /** Returns the name of the emulator of zone {@code index}, and of its data directory. */
  public static String getBucketName(int index) {
    return "zonal-" + index;
  }

  public boolean containsReplica(ServerProcess replica) {
    return zone.containsClient(replica.getName());
  }

  /** Returns the running replicas of {@code cluster} in this zone. */
  public List<ServerProcess> listReplicas(LocalCluster cluster) {
    return cluster.getReplicas().stream().filter(this::containsReplica).toList();
  }
}
