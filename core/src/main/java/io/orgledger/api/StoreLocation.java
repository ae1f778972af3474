package io.orgledger.api;

import io.orgledger.internal.base.HttpOrigin;
import io.orgledger.internal.base.Text;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;

/**
 * Where a cluster keeps its objects, and how to authenticate there. Immutable.
 *
 * <pre>{@code
 * StoreLocation.of("s3://billing/production");
 * StoreLocation.of("azure://account/billing/production");
 * StoreLocation.newBuilder().addUrl("s3://billing").addEndpoint("http://127.0.0.1:9000").build();
 * }</pre>
 *
 * <p>Several URLs or endpoints make a sharded store. The number and order of its shards are fixed
 * when the cluster is created; a later process with another layout is refused.
 *
 * <p>Three optional zonal buckets hold the commit streams, which lowers the latency of writes. See
 * docs/zonal.md.
 */
public final class StoreLocation {
  private static final Pattern URL_PATTERN =
      Pattern.compile(
          "(?:s3://|azure://([a-z0-9]{3,24})/)([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])(?:/+(\\P{Cc}*?))?/*");
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(?i)localhost|\\[::1]|127(\\.[0-9]{1,3}){3}");

  /** S3 limits a name to 1,024 bytes, and those of the longest keys and replicas need the rest. */
  private static final int MAX_PREFIX_BYTES = 255;

  private static final int ZONAL_BUCKET_COUNT = 3;

  private final List<Shard> shards;
  private final List<Shard> zonalBuckets;
  private final @Nullable String clusterId;
  private final @Nullable String region;
  private final @Nullable AwsCredentialsProvider credentialsProvider;
  private final @Nullable String azureAccountKey;
  private final @Nullable Path trustedCertificates;
  private final boolean pathStyle;
  private final boolean instanceMetadataEnabled;
  private final boolean directMinioAllowed;
  private final boolean replacedClusterAllowed;

  /**
   * One bucket prefix.
   *
   * @param prefix empty, or ending in a slash
   * @param endpoint null for Amazon S3 or Azure itself
   * @param azureAccount null for the S3 API; otherwise {@code bucket} is a container
   */
  public record Shard(
      String bucket, String prefix, @Nullable URI endpoint, @Nullable String azureAccount) {
    /** Creates a shard with the S3 API. */
    public Shard(String bucket, String prefix, @Nullable URI endpoint) {
      this(bucket, prefix, endpoint, null);
    }

    /** Returns the URL for {@link Builder#addUrl}. */
    public String getUrl() {
      return (azureAccount == null ? "s3://" : "azure://" + azureAccount + "/")
          + bucket
          + "/"
          + prefix;
    }

    @Override
    public String toString() {
      return getUrl() + (endpoint == null ? "" : " at " + endpoint);
    }
  }

  private StoreLocation(Builder builder, List<Shard> shards, List<Shard> zonalBuckets) {
    this.shards = List.copyOf(shards);
    this.zonalBuckets = List.copyOf(zonalBuckets);
    clusterId = builder.clusterId;
    region = builder.region;
    credentialsProvider = builder.credentialsProvider;
    azureAccountKey = builder.azureAccountKey;
    trustedCertificates = builder.trustedCertificates;
    directMinioAllowed = builder.directMinioAllowed;
    replacedClusterAllowed = builder.replacedClusterAllowed;
    boolean hasEndpoint = !builder.endpoints.isEmpty();
    pathStyle = Objects.requireNonNullElse(builder.pathStyle, hasEndpoint);
    instanceMetadataEnabled =
        Objects.requireNonNullElse(builder.instanceMetadataEnabled, !hasEndpoint);
  }

  /** Returns the location {@code s3://BUCKET/PREFIX} in Amazon S3, with all defaults. */
  public static StoreLocation of(String url) {
    return newBuilder().addUrl(url).build();
  }

  /** Returns a builder without a bucket. */
  public static Builder newBuilder() {
    return new Builder();
  }

  /** Returns the shards, in the order that places objects on them. */
  public List<Shard> getShards() {
    return shards;
  }

  /** Returns the three zonal buckets, or none. */
  public List<Shard> getZonalBuckets() {
    return zonalBuckets;
  }

  /** Returns the id that the cluster must have, or null for any. */
  public @Nullable String getClusterId() {
    return clusterId;
  }

  /** Returns the region, or null for that of the standard AWS settings. */
  public @Nullable String getRegion() {
    return region;
  }

  /** Returns the credentials, or null for those of the standard AWS settings. */
  public @Nullable AwsCredentialsProvider getCredentialsProvider() {
    return credentialsProvider;
  }

  /** Returns the key of an Azure account, or null for {@code AZURE_STORAGE_KEY}. */
  public @Nullable String getAzureAccountKey() {
    return azureAccountKey;
  }

  /** Returns the PEM file of the endpoints' authorities, or null for the JVM's trust store. */
  public @Nullable Path getTrustedCertificates() {
    return trustedCertificates;
  }

  /** Returns whether requests name the bucket in the path, and not in the host. */
  public boolean isPathStyle() {
    return pathStyle;
  }

  /** Returns whether credentials may come from EC2 instance metadata. */
  public boolean isInstanceMetadataEnabled() {
    return instanceMetadataEnabled;
  }

  /** Returns whether puts may go to a MinIO server without a proxy. */
  public boolean isDirectMinioAllowed() {
    return directMinioAllowed;
  }

  /** Returns whether a reader may open a cluster that a promoted standby has replaced. */
  public boolean isReplacedClusterAllowed() {
    return replacedClusterAllowed;
  }

  /** Returns whether every endpoint is {@code localhost} or a loopback address. */
  public boolean isLoopback() {
    return shards.stream()
        .map(Shard::endpoint)
        .allMatch(
            uri ->
                uri != null
                    && LOOPBACK_HOST.matcher(HttpOrigin.parseUrl(uri.toString()).host()).matches());
  }

  @Override
  public String toString() {
    return String.join(", ", shards.stream().map(Shard::toString).toList());
  }

  /** Collects the settings. Invalid values throw {@link IllegalArgumentException}. */
  public static final class Builder {
    private final List<Shard> buckets = new ArrayList<>();
    private final List<URI> endpoints = new ArrayList<>();
    private final List<Shard> zonalBuckets = new ArrayList<>();
    private final List<URI> zonalEndpoints = new ArrayList<>();
    private @Nullable String clusterId;
    private @Nullable String region;
    private @Nullable AwsCredentialsProvider credentialsProvider;
    private @Nullable String azureAccountKey;
    private @Nullable Path trustedCertificates;
    private @Nullable Boolean pathStyle;
    private @Nullable Boolean instanceMetadataEnabled;
    private boolean directMinioAllowed;
    private boolean replacedClusterAllowed;

    private Builder() {}

    /**
     * Adds {@code s3://BUCKET[/PREFIX]} or {@code azure://ACCOUNT/CONTAINER[/PREFIX]}. A single URL
     * serves all endpoints.
     */
    public Builder addUrl(String url) {
      buckets.add(parseUrl(url));
      return this;
    }

    /**
     * Adds one of three zonal buckets, {@code s3://BUCKET[/PREFIX]}, each in another availability
     * zone. A replica with zonal buckets saves its streams' writes in two of them, which cuts the
     * write p99 to about a third. Default: none, because they must be created first, raise the cost
     * of a write, and need two cores for each replica. Add them where latency matters more
     * (journal/decisions/commit/zonal-latency.md).
     */
    public Builder addZonalUrl(String url) {
      zonalBuckets.add(parseUrl(url));
      return this;
    }

    private static Shard parseUrl(String url) {
      Matcher matcher = URL_PATTERN.matcher(url.strip());
      if (!matcher.matches()) {
        throw new IllegalArgumentException(
            "store URL must be s3://BUCKET/PREFIX or azure://ACCOUNT/CONTAINER/PREFIX,"
                + " with a bucket name of 3 to 63 lowercase"
                + " letters, digits, dots and hyphens, got "
                + url);
      }
      String prefix = Objects.requireNonNullElse(matcher.group(3), "");
      if (!prefix.isEmpty()) {
        Text.checkIdentifier("the prefix of a store URL", prefix, MAX_PREFIX_BYTES);
      }
      return new Shard(
          matcher.group(2), prefix.isEmpty() ? "" : prefix + "/", null, matcher.group(1));
    }

    /**
     * Adds an S3-compatible server, {@code http[s]://HOST[:PORT]}. A single endpoint serves all
     * URLs; otherwise URLs and endpoints are paired in order. Default: Amazon S3.
     */
    public Builder addEndpoint(String endpoint) {
      endpoints.add(parseEndpoint(endpoint));
      return this;
    }

    /**
     * Adds the server of a zonal bucket, paired as by {@link #addEndpoint}. Default: Amazon S3, or
     * the store's endpoint if it has exactly one.
     */
    public Builder addZonalEndpoint(String endpoint) {
      zonalEndpoints.add(parseEndpoint(endpoint));
      return this;
    }

    private static URI parseEndpoint(String endpoint) {
      URI uri = URI.create(endpoint.strip().replaceFirst("/$", ""));
      if (endpoint.contains("@")) {
        throw new IllegalArgumentException("endpoint must not contain credentials");
      }
      if (!HttpOrigin.isHttpUrl(uri.toString())
          || !uri.getRawPath().isEmpty()
          || uri.getRawQuery() != null) {
        throw new IllegalArgumentException(
            "endpoint must be http://HOST[:PORT] or https://HOST[:PORT], got " + endpoint);
      }
      return uri;
    }

    /**
     * Requires the location to hold the cluster with this {@linkplain Cluster#id id}. Another
     * cluster is refused, and none is created. Default: any cluster.
     */
    public Builder setClusterId(String clusterId) {
      if (!clusterId.strip().matches("\\p{XDigit}{16}")) {
        throw new IllegalArgumentException(
            "cluster id must be 16 hexadecimal digits, got " + clusterId);
      }
      this.clusterId = clusterId.strip().toLowerCase(Locale.ROOT);
      return this;
    }

    /** Default: the standard AWS settings; with an endpoint and no setting, {@code us-east-1}. */
    public Builder setRegion(String region) {
      if (!region.matches("[A-Za-z0-9_-]+")) {
        throw new IllegalArgumentException(
            "region must be a name such as us-east-1, got " + region);
      }
      this.region = region;
      return this;
    }

    /**
     * Default: the standard AWS chain. The provider is called every few seconds on a worker thread,
     * so it should cache, as those of the AWS SDK do. The caller closes it.
     */
    public Builder setCredentialsProvider(AwsCredentialsProvider credentialsProvider) {
      this.credentialsProvider = credentialsProvider;
      return this;
    }

    /** Sets the Base64 key of an Azure account. Default: the variable {@code AZURE_STORAGE_KEY}. */
    public Builder setAzureAccountKey(String azureAccountKey) {
      this.azureAccountKey = azureAccountKey;
      return this;
    }

    /** Sets a PEM file of authorities for HTTPS endpoints. Default: the JVM's trust store. */
    public Builder setTrustedCertificates(Path trustedCertificates) {
      Arguments.checkReadable("trustedCertificates", trustedCertificates);
      this.trustedCertificates = trustedCertificates;
      return this;
    }

    /** Puts the bucket name in the path and not in the host. Default: true with an endpoint. */
    public Builder setPathStyle(boolean pathStyle) {
      this.pathStyle = pathStyle;
      return this;
    }

    /**
     * Lets the default credential and region chains ask the EC2 instance metadata service. Default:
     * false with an endpoint, true without. A store with its own endpoint rarely takes an
     * instance's role, and off EC2 the request only delays the error; turn it on for an endpoint of
     * Amazon S3 (journal/decisions/operations/default-off-switches.md).
     */
    public Builder setInstanceMetadataEnabled(boolean instanceMetadataEnabled) {
      this.instanceMetadataEnabled = instanceMetadataEnabled;
      return this;
    }

    /**
     * Allows puts to a server that answers with {@code Server: MinIO}, which saves its proxy.
     * Default: false, since an overloaded MinIO can commit a put over later ones after its
     * connection has closed, which loses saved writes. Set it for test data, or behind a proxy that
     * completes such puts but passes that header on. See journal/decisions/store/store-contract.md.
     */
    public Builder setDirectMinioAllowed(boolean directMinioAllowed) {
      this.directMinioAllowed = directMinioAllowed;
      return this;
    }

    /**
     * Lets a reader open a cluster that a promoted standby has replaced. Default: false, since that
     * cluster lacks all later writes and erasures. Set it to recover the writes that a promotion
     * has lost. See journal/decisions/state/verified-promotion.md.
     */
    public Builder setReplacedClusterAllowed(boolean replacedClusterAllowed) {
      this.replacedClusterAllowed = replacedClusterAllowed;
      return this;
    }

    /**
     * Returns the location, or throws if it has no bucket or its settings contradict each other.
     */
    public StoreLocation build() {
      List<Shard> shards = pairEndpoints(buckets, endpoints);
      List<Shard> zonal = buildZonalBuckets();
      String account = shards.get(0).azureAccount();
      if (shards.stream().anyMatch(shard -> !Objects.equals(shard.azureAccount(), account))) {
        throw new IllegalArgumentException(
            "the shards must all be s3:// URLs, or all of one Azure account, got " + shards);
      }
      for (Shard bucket : zonal) {
        if (account != null || bucket.azureAccount() != null) {
          throw new IllegalArgumentException("zonal buckets and their store must be s3:// URLs");
        }
        if (shards.contains(bucket)) {
          throw new IllegalArgumentException("zonal bucket " + bucket + " is also the store");
        }
      }
      return new StoreLocation(this, shards, zonal);
    }

    private List<Shard> buildZonalBuckets() {
      if (zonalBuckets.isEmpty() && zonalEndpoints.isEmpty()) {
        return List.of();
      }
      if (zonalEndpoints.isEmpty() && endpoints.size() > 1) {
        throw new IllegalArgumentException(
            "zonal buckets need their own endpoints if the store has several, got "
                + endpoints.size());
      }
      List<Shard> paired =
          zonalBuckets.isEmpty()
              ? List.of()
              : pairEndpoints(zonalBuckets, zonalEndpoints.isEmpty() ? endpoints : zonalEndpoints);
      if (paired.size() != ZONAL_BUCKET_COUNT) {
        throw new IllegalArgumentException(
            "a quorum needs %d zonal buckets, got %d URLs and %d endpoints"
                .formatted(ZONAL_BUCKET_COUNT, zonalBuckets.size(), zonalEndpoints.size()));
      }
      Set<Shard> distinctBuckets = new HashSet<>();
      for (Shard zonal : paired) {
        if (!distinctBuckets.add(new Shard(zonal.bucket(), /* prefix= */ "", zonal.endpoint()))) {
          throw new IllegalArgumentException(
              "two zonal URLs name the bucket %s, whose loss would lose saved writes"
                  .formatted(zonal.bucket()));
        }
      }
      return paired;
    }

    private static List<Shard> pairEndpoints(List<Shard> buckets, List<URI> endpoints) {
      int urlCount = buckets.size();
      int endpointCount = endpoints.size();
      if (urlCount == 0 || (urlCount > 1 && endpointCount > 1 && urlCount != endpointCount)) {
        throw new IllegalArgumentException(
            "a store needs one URL, or one endpoint, or as many URLs as endpoints, got "
                + urlCount
                + " URLs and "
                + endpointCount
                + " endpoints");
      }
      List<Shard> shards = new ArrayList<>();
      for (int index = 0; index < Math.max(urlCount, endpointCount); index++) {
        Shard bucket = buckets.get(index % urlCount);
        URI endpoint = endpointCount == 0 ? null : endpoints.get(index % endpointCount);
        Shard shard = new Shard(bucket.bucket(), bucket.prefix(), endpoint, bucket.azureAccount());
        if (shards.contains(shard)) {
          throw new IllegalArgumentException("shard " + shard + " is given twice");
        }
        shards.add(shard);
      }
      return shards;
    }
  }
}
