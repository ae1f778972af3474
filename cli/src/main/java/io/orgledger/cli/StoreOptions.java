package io.orgledger.cli;

import io.orgledger.api.StoreLocation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The flags that locate the store, for use as a {@code @Mixin}. */
public final class StoreOptions {
  @Option(
      names = "--store",
      split = ",",
      paramLabel = "s3://BUCKET/PREFIX",
      description = "The store. List several to shard the objects over them.")
  List<String> urls = new ArrayList<>();

  @Option(
      names = "--endpoint",
      split = ",",
      paramLabel = "URL",
      description =
          "The S3 endpoint, if it is not AWS. List several to shard the objects over them; with"
              + " several stores, list one per store.")
  List<String> endpoints = new ArrayList<>();

  @Option(
      names = "--zonal-store",
      split = ",",
      paramLabel = "s3://BUCKET/PREFIX",
      description = "Three zonal buckets, each in another zone, in which replicas save writes.")
  List<String> zonalUrls = new ArrayList<>();

  @Option(
      names = "--zonal-endpoint",
      split = ",",
      paramLabel = "URL",
      description = "The endpoint of all zonal buckets, or one for each. Default: --endpoint.")
  List<String> zonalEndpoints = new ArrayList<>();

  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      description = "Refuse a store that does not hold this cluster, and never create one.")
  @Nullable String clusterId;

  @Option(
      names = "--store-ca",
      paramLabel = "FILE",
      description = "A PEM file of authorities for HTTPS endpoints. Default: the JVM's.")
  @Nullable Path trustedCertificates;

  @Option(
      names = "--path-style",
      arity = "1",
      paramLabel = "BOOLEAN",
      description = "Put the bucket in the path, not the host. Default: true with --endpoint.")
  @Nullable Boolean pathStyle;

  @Option(
      names = "--instance-metadata",
      arity = "1",
      paramLabel = "BOOLEAN",
      description = "Ask EC2 instance metadata for credentials. Default: false with --endpoint.")
  @Nullable Boolean instanceMetadataEnabled;

  // Saves the proxy. Off, because it can lose saved writes; turn it on only for test data
  // (journal/decisions/store/store-contract.md).
  @Option(
      names = "--allow-direct-minio",
      description =
          "Write to a MinIO server without a proxy. Under overload that can lose saved writes.")
  boolean directMinioAllowed;

  // Off, because such a cluster lacks all later writes and erasures; turn it on to recover the
  // writes that a promotion has lost (journal/decisions/state/verified-promotion.md).
  @Option(
      names = "--allow-replaced",
      description = "Read a cluster that a promoted standby has replaced.")
  boolean replacedClusterAllowed;

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  public boolean isGiven() {
    return !urls.isEmpty() || !endpoints.isEmpty();
  }

  /** Returns the location, or reports a usage error if the flags are missing or invalid. */
  public StoreLocation getLocation() {
    Flags.checkUsage(spec, !urls.isEmpty(), "--store s3://BUCKET/PREFIX is required");
    return Flags.parseValue(spec, this::buildLocation);
  }

  /** Changes the default of {@code --instance-metadata}, for commands that are test tools. */
  public void disableInstanceMetadata() {
    instanceMetadataEnabled = Boolean.TRUE.equals(instanceMetadataEnabled);
  }

  /** Returns a location with the same connection settings, and by default the same endpoints. */
  StoreLocation getOtherLocation(
      List<String> otherUrls, List<String> otherEndpoints, @Nullable String region) {
    return Flags.parseValue(
        spec,
        () -> {
          StoreLocation.Builder builder =
              createBuilder(otherUrls, otherEndpoints.isEmpty() ? endpoints : otherEndpoints);
          return (region == null ? builder : builder.setRegion(region)).build();
        });
  }

  private StoreLocation buildLocation() {
    StoreLocation.Builder builder = createBuilder(urls, endpoints);
    zonalUrls.forEach(builder::addZonalUrl);
    zonalEndpoints.forEach(builder::addZonalEndpoint);
    if (clusterId != null) {
      builder.setClusterId(clusterId);
    }
    return builder.build();
  }

  private StoreLocation.Builder createBuilder(List<String> storeUrls, List<String> storeEndpoints) {
    StoreLocation.Builder builder =
        StoreLocation.newBuilder()
            .setDirectMinioAllowed(directMinioAllowed)
            .setReplacedClusterAllowed(replacedClusterAllowed);
    storeUrls.forEach(builder::addUrl);
    storeEndpoints.forEach(builder::addEndpoint);
    if (trustedCertificates != null) {
      builder.setTrustedCertificates(trustedCertificates);
    }
    if (pathStyle != null) {
      builder.setPathStyle(pathStyle);
    }
    if (instanceMetadataEnabled != null) {
      builder.setInstanceMetadataEnabled(instanceMetadataEnabled);
    }
    return builder;
  }
}
