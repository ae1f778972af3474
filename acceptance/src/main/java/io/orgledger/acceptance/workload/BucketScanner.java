package io.orgledger.acceptance.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.acceptance.history.Json;
import io.orgledger.harness.ZstdFrames;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.urlconnection.ProxyConfiguration;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Searches the bytes of every object for markers, with no knowledge of their format. A scan is not
 * atomic, so it can miss a marker that moves, but it reports none that was gone at its start.
 */
final class BucketScanner {
  private static final String MARKER_PREFIX = "marker-";
  private static final Pattern MARKER = Pattern.compile(MARKER_PREFIX + "[0-9a-f-]{36}");
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private record Shard(S3Client client, String bucket, String prefix) {}

  private final List<Shard> shards = new ArrayList<>();

  /** ETags of the objects that were read and have no marker. */
  private final Set<String> unmarkedEtags = ConcurrentHashMap.newKeySet();

  BucketScanner(List<Deployment> deployments) {
    deployments.forEach(this::addShards);
  }

  private void addShards(Deployment deployment) {
    List<String> stores = List.of(deployment.store().split(","));
    List<String> endpoints = List.of(deployment.endpoint().split(","));
    for (int index = 0; index < Math.max(stores.size(), endpoints.size()); index++) {
      URI store = URI.create(stores.get(index % stores.size()));
      shards.add(
          new Shard(
              openClient(deployment, endpoints.get(index % endpoints.size())),
              store.getAuthority(),
              store.getPath().replaceAll("^/|/$", "").replaceFirst(".+", "$0/")));
    }
  }

  static String createMarker() {
    return MARKER_PREFIX + UUID.randomUUID();
  }

  /** Returns the objects that have each marker; empty if the store failed. */
  Optional<Map<String, List<JsonNode>>> scanBucket() {
    Map<String, List<JsonNode>> objectsByMarker = new ConcurrentHashMap<>();
    try {
      for (Shard shard : shards) {
        Tasks.runInParallel(
            shard
                .client()
                .listObjectsV2Paginator(list -> list.bucket(shard.bucket()).prefix(shard.prefix()))
                .contents()
                .stream()
                .filter(object -> !unmarkedEtags.contains(object.eTag()))
                .toList(),
            object -> scanObject(shard, object, objectsByMarker));
      }
      return Optional.of(objectsByMarker);
    } catch (SdkException | CompletionException e) {
      if (e instanceof CompletionException && !(e.getCause() instanceof SdkException)) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private void scanObject(
      Shard shard, S3Object object, Map<String, List<JsonNode>> objectsByMarker) {
    try {
      var content =
          shard.client().getObjectAsBytes(get -> get.bucket(shard.bucket()).key(object.key()));
      Set<String> markers =
          MARKER
              .matcher(new String(ZstdFrames.expandFrames(content.asByteArrayUnsafe()), ISO_8859_1))
              .results()
              .map(MatchResult::group)
              .collect(Collectors.toSet());
      if (markers.isEmpty()) {
        unmarkedEtags.add(content.response().eTag());
      }
      JsonNode description =
          Json.newObject("name", object.key(), "last_modified", object.lastModified().toString());
      for (String marker : markers) {
        objectsByMarker
            .computeIfAbsent(marker, unused -> new CopyOnWriteArrayList<>())
            .add(description);
      }
    } catch (NoSuchKeyException deleted) {
      // The object was deleted after the listing.
    }
  }

  private static S3Client openClient(Deployment deployment, String endpoint) {
    S3ClientBuilder builder =
        S3Client.builder()
            .region(Region.of(deployment.requireVariable("AWS_REGION")))
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    AwsBasicCredentials.create(
                        deployment.requireVariable("AWS_ACCESS_KEY_ID"),
                        deployment.requireVariable("AWS_SECRET_ACCESS_KEY"))))
            .httpClientBuilder(
                UrlConnectionHttpClient.builder()
                    .proxyConfiguration(
                        ProxyConfiguration.builder().useEnvironmentVariablesValues(false).build())
                    .socketTimeout(TIMEOUT));
    if (!endpoint.isEmpty()) {
      builder.endpointOverride(URI.create(endpoint)).forcePathStyle(true);
    }
    return builder.build();
  }
}
