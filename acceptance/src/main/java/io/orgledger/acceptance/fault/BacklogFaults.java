package io.orgledger.acceptance.fault;

import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.workload.Tasks;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The faults that build backlogs: of interval objects, of a standby, and of one zonal bucket. */
public final class BacklogFaults {
  private static final int ZONAL_BUCKET_COUNT = 3;

  /** Below the request timeout, so that the bucket stays usable. */
  private static final int ZONAL_DELAY_MILLIS = 1500;

  private final LocalCluster cluster;
  private final List<LocalCluster.Store> zonalStores = new ArrayList<>();
  private final ManagedProcess replicator;

  /** Starts the zonal buckets and the standby's store. It must precede the replicas. */
  public BacklogFaults(LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    List<String> urls = new ArrayList<>();
    for (int index = 0; index < ZONAL_BUCKET_COUNT; index++) {
      String bucket = "zonal-" + index;
      zonalStores.add(cluster.newStore(bucket, bucket, "s3-express"));
      urls.add("s3://" + bucket);
    }
    zonalStores.forEach(cluster::startStore);
    cluster.addReplicaFlags(
        "--zonal-store=" + String.join(",", urls),
        "--zonal-endpoint="
            + zonalStores.stream()
                .map(store -> LocalCluster.formatEndpoint(store.port()))
                .collect(Collectors.joining(",")));
    LocalCluster.Store standby = cluster.newStore("standby-store");
    cluster.startStore(standby);
    replicator = Standby.createReplicator(cluster, cluster.getStore().port(), standby);
  }

  public void startReplicator() {
    replicator.startProcess();
  }

  public void injectFaults() {
    replicator.killProcess();
    cluster.sendFaultRequest(
        "POST",
        Json.newObject(
                "action", "ERROR", "method", "PUT", "name_pattern", "history/./(manifest|[0-9])")
            .toString());
    cluster.sendFaultRequest(
        zonalStores.get(0),
        "POST",
        Json.newObject("action", "DELAY", "delay_millis", ZONAL_DELAY_MILLIS).toString());
  }

  public void removeFaults() {
    cluster.sendFaultRequest("DELETE", "");
    cluster.sendFaultRequest(zonalStores.get(0), "DELETE", "");
    replicator.startProcess();
  }

  /** Returns whether the standby has reached the current time within {@code timeout}. */
  public boolean waitForStandby(Duration timeout) {
    Instant time = Instant.now();
    return Tasks.waitUntil(() -> Standby.hasCutAfter(replicator, time), timeout);
  }
}
