package io.orgledger.internal.s3;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.NetUtil;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.StoreLocation.Shard;
import io.orgledger.internal.base.HttpOrigin;
import io.orgledger.internal.http.HttpReply;
import io.orgledger.internal.http.ObjectRequests;
import io.orgledger.internal.http.OutgoingRequest;
import io.orgledger.internal.http.SigningClock;
import io.orgledger.internal.http.StoreDialect;
import io.orgledger.internal.http.StoreEndpoint;
import io.orgledger.internal.store.ObjectStore.DeleteResult;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.FailureKind;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.ObjectStore.ListResult;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.store.ObjectStore.PutResult;
import io.orgledger.internal.store.StoreCapabilities;
import io.vertx.core.Future;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.regions.PartitionMetadata;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.utils.Md5Utils;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** The API of Amazon S3's general purpose buckets, and of compatible servers. */
final class S3Dialect implements StoreDialect {
  private static final Failed DIRECT_MINIO =
      new Failed(
          FailureKind.PERMANENT,
          "the server is MinIO, which can commit a put over later ones after its connection has"
              + " closed, and so lose saved writes: put it behind a proxy that completes such puts"
              + " and replaces the Server header, or accept that risk with --allow-direct-minio or"
              + " StoreLocation.Builder.setDirectMinioAllowed");

  private final Shard shard;
  private final S3Credentials credentials;
  final SigningClock signingClock = new SigningClock(System::currentTimeMillis);
  private final SigV4Signer signer;
  private final StoreEndpoint endpoint;
  private final String objectPathPrefix;
  private final boolean refusesMinio;

  /** {@code zoneId} is null unless this is the common part of a directory bucket's dialect. */
  S3Dialect(
      StoreLocation location, Shard shard, S3Credentials credentials, @Nullable String zoneId) {
    this.shard = shard;
    this.credentials = credentials;
    signer = new SigV4Signer(credentials.getRegion(), "s3", signingClock::getMillis);
    endpoint = createEndpoint(shard, credentials.getRegion(), zoneId, location.isPathStyle());
    String bucketPath = endpoint.path();
    objectPathPrefix =
        (bucketPath.endsWith("/") ? bucketPath : bucketPath + "/")
            + SdkHttpUtils.urlEncodeIgnoreSlashes(shard.prefix());
    refusesMinio = !location.isDirectMinioAllowed();
  }

  static StoreEndpoint createEndpoint(
      Shard shard, String region, @Nullable String zoneId, boolean pathStyle) {
    URI endpoint = shard.endpoint();
    if (endpoint == null) {
      String domain = PartitionMetadata.of(Region.of(region)).dnsSuffix();
      String service = zoneId == null ? "s3" : "s3express-" + zoneId;
      endpoint = URI.create("https://" + service + "." + region + "." + domain);
    }
    HttpOrigin server = HttpOrigin.parseUrl(endpoint.toString());
    boolean isIpAddress =
        NetUtil.isValidIpV4Address(server.host()) || NetUtil.isValidIpV6Address(server.host());
    boolean allowsPathStyle = zoneId == null || shard.endpoint() != null;
    // A wildcard certificate does not match a bucket name that contains a dot.
    boolean bucketInPath =
        (pathStyle && allowsPathStyle) || isIpAddress || shard.bucket().contains(".");
    return bucketInPath
        ? StoreEndpoint.of(endpoint, "", "/" + shard.bucket())
        : StoreEndpoint.of(endpoint, shard.bucket() + ".", "/");
  }

  @Override
  public StoreCapabilities getCapabilities() {
    return StoreCapabilities.S3;
  }

  @Override
  public StoreEndpoint getEndpoint() {
    return endpoint;
  }

  @Override
  public Call<GetResult> buildGet(GetRequest request) {
    return ObjectRequests.buildGet(
        request, newObjectRequest(HttpMethod.GET, request.name()), S3Replies::parseGetError);
  }

  /** The start-up probe is a writer's first put, so a refused server gets no other. */
  @Override
  public Call<PutResult> buildPut(String name, ByteString body, PutCondition condition) {
    return new Call<>(
        ObjectRequests.setCondition(newObjectRequest(HttpMethod.PUT, name), condition),
        body,
        reply ->
            refusesMinio && isMinio(reply.headers())
                ? DIRECT_MINIO
                : S3Replies.parsePutReply(condition, reply));
  }

  @Override
  public Call<ListResult> buildList(String prefix, @Nullable String continuationToken) {
    OutgoingRequest request =
        endpoint
            .createRequest(HttpMethod.GET)
            .setParameter("list-type", "2")
            .setParameter("prefix", shard.prefix() + prefix);
    if (continuationToken != null) {
      request.setParameter("continuation-token", continuationToken);
    }
    return new Call<>(
        request, ByteString.EMPTY, reply -> S3Replies.parseListReply(shard.prefix(), reply));
  }

  @Override
  public Call<DeleteResult> buildDelete(List<String> names) {
    ByteString body =
        encodeDeleteRequest(names.stream().map(name -> shard.prefix() + name).toList());
    return new Call<>(
        endpoint
            .createRequest(HttpMethod.POST)
            .setParameter("delete", "")
            .setHeader("Content-MD5", Md5Utils.md5AsBase64(body.toByteArray())),
        body,
        S3Replies::parseDeleteReply);
  }

  @Override
  public void checkReply(HttpReply reply) {
    signingClock.checkReply(reply);
  }

  @Override
  public void addPayloadHash(OutgoingRequest request, ByteString body) {
    SigV4Signer.addPayloadHash(request, body);
  }

  @Override
  public Future<OutgoingRequest> signRequest(OutgoingRequest request, int bodyBytes) {
    return Future.succeededFuture(signer.signRequest(request, credentials.getCredentials()));
  }

  /** Other servers keep the connection, which matters since each hedged put has a rejection. */
  @Override
  public boolean closesConnection(int status, HttpHeaders headers) {
    return status == 412 && isMinio(headers);
  }

  @Override
  public String toString() {
    return shard.toString();
  }

  /** Returns the body of a DeleteObjects request whose response lists only failures. */
  private static ByteString encodeDeleteRequest(List<String> keys) {
    StringBuilder xml =
        new StringBuilder(
            "<Delete xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"><Quiet>true</Quiet>");
    for (String key : keys) {
      String escaped = key.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
      xml.append("<Object><Key>").append(escaped).append("</Key></Object>");
    }
    return ByteString.copyFromUtf8(xml.append("</Delete>").toString());
  }

  private static boolean isMinio(HttpHeaders headers) {
    String server = headers.get(HttpHeaderNames.SERVER);
    return server != null && server.startsWith("MinIO");
  }

  private OutgoingRequest newObjectRequest(HttpMethod method, String name) {
    return new OutgoingRequest(
        endpoint, method, objectPathPrefix + SdkHttpUtils.urlEncodeIgnoreSlashes(name));
  }
}
