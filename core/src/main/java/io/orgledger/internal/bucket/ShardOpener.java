package io.orgledger.internal.bucket;

import io.orgledger.api.StoreLocation;
import io.orgledger.internal.azure.AzureDialect;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.http.HttpObjectStore;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.s3.S3Credentials;
import io.orgledger.internal.s3.S3Dialects;
import org.jspecify.annotations.Nullable;

/** Creates the clients of a location's shards, which share its credentials. It sends no request. */
final class ShardOpener {
  private final StoreLocation location;

  /** Null for Azure, which needs no AWS settings. */
  private final @Nullable S3Credentials credentials;

  /** Blocks for the credentials, which {@code loop} then renews. */
  ShardOpener(EventLoop loop, StoreLocation location) {
    this.location = location;
    credentials =
        location.getShards().get(0).azureAccount() == null
            ? new S3Credentials(loop.getStoreContext(), location)
            : null;
  }

  /** Returns the region of the requests' signatures; empty for Azure. */
  String getRegion() {
    return credentials == null ? "" : credentials.getRegion();
  }

  HttpObjectStore openShard(
      EventLoop loop, StoreLocation.Shard shard, Metrics metrics, String metricPrefix) {
    return new HttpObjectStore(
        loop,
        credentials == null
            ? new AzureDialect(location, shard, loop::getWallMillis)
            : S3Dialects.createDialect(location, shard, credentials),
        location.getTrustedCertificates(),
        metrics,
        metricPrefix);
  }
}
