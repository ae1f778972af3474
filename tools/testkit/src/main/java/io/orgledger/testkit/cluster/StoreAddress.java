package io.orgledger.testkit.cluster;

import io.orgledger.api.StoreLocation;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/**
 * A store, as this process and its child processes reach it.
 *
 * @param environment returns the AWS settings that a replica of a given name does not inherit
 */
public record StoreAddress(
    StoreLocation location, Function<String, Map<String, String>> environment) {
  /** Returns the flags with which a child process reaches the store. */
  public List<String> toFlags() {
    List<String> flags = new ArrayList<>();
    addBucketFlags(flags, "--", location.getShards());
    addBucketFlags(flags, "--zonal-", location.getZonalBuckets());
    if (location.getTrustedCertificates() != null) {
      flags.addAll(List.of("--store-ca", location.getTrustedCertificates().toString()));
    }
    boolean isPathStyleByDefault = !getEndpoints().isEmpty();
    if (location.isPathStyle() != isPathStyleByDefault) {
      flags.addAll(List.of("--path-style", Boolean.toString(location.isPathStyle())));
    }
    if (location.isDirectMinioAllowed()) {
      flags.add("--allow-direct-minio");
    }
    return flags;
  }

  /** Returns the endpoints of the regional shards. */
  public List<URI> getEndpoints() {
    return listEndpoints(location.getShards());
  }

  public List<URI> getZonalEndpoints() {
    return listEndpoints(location.getZonalBuckets());
  }

  private static void addBucketFlags(
      List<String> flags, String flagPrefix, List<StoreLocation.Shard> buckets) {
    for (StoreLocation.Shard shard : buckets) {
      flags.addAll(List.of(flagPrefix + "store", shard.getUrl()));
      if (shard.endpoint() != null) {
        flags.addAll(List.of(flagPrefix + "endpoint", shard.endpoint().toString()));
      }
    }
  }

  private static List<URI> listEndpoints(List<StoreLocation.Shard> buckets) {
    return buckets.stream()
        .map(StoreLocation.Shard::endpoint)
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }
}
