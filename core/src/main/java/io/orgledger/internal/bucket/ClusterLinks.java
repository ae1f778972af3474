package io.orgledger.internal.bucket;

import io.orgledger.api.StoreLocation;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.loop.Callbacks;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.proto.ClusterLink;
import io.orgledger.internal.store.ObjectStore;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;

/** Converts between store locations and the links that clusters store of each other. */
final class ClusterLinks {
  private ClusterLinks() {}

  static ClusterLink createLink(long clusterId, StoreLocation location, String region) {
    ClusterLink.Builder link =
        ClusterLink.newBuilder()
            .setClusterId(clusterId)
            .setRegion(region)
            .setPathStyle(location.isPathStyle());
    for (StoreLocation.Shard shard : location.getShards()) {
      link.addUrls(shard.getUrl());
      if (shard.endpoint() != null) {
        link.addEndpoints(shard.endpoint().toString());
      }
    }
    return link.build();
  }

  /** Returns the location of {@code link}, with the credentials and permissions of {@code own}. */
  static StoreLocation toLocation(ClusterLink link, StoreLocation own) {
    StoreLocation.Builder builder =
        StoreLocation.newBuilder()
            .setClusterId(HexFormat.of().toHexDigits(link.getClusterId()))
            .setPathStyle(link.getPathStyle())
            .setInstanceMetadataEnabled(own.isInstanceMetadataEnabled())
            .setDirectMinioAllowed(own.isDirectMinioAllowed());
    link.getUrlsList().forEach(builder::addUrl);
    link.getEndpointsList().forEach(builder::addEndpoint);
    if (!link.getRegion().isEmpty()) {
      builder.setRegion(link.getRegion());
    }
    if (own.getAzureAccountKey() != null) {
      builder.setAzureAccountKey(own.getAzureAccountKey());
    }
    if (own.getCredentialsProvider() != null) {
      builder.setCredentialsProvider(own.getCredentialsProvider());
    }
    if (own.getTrustedCertificates() != null) {
      builder.setTrustedCertificates(own.getTrustedCertificates());
    }
    return builder.build();
  }

  /** Gets the credentials on another thread, and sends no request to the store. */
  static CompletableFuture<ObjectStore> openFirstShard(
      EventLoop loop, ClusterLink link, StoreLocation localLocation) {
    return CompletableFuture.supplyAsync(
        () -> {
          StoreLocation remote = toLocation(link, localLocation);
          return new ShardOpener(loop, remote)
              .openShard(loop, remote.getShards().get(0), new Metrics(), /* metricPrefix= */ "");
        },
        Callbacks.createPool());
  }
}
