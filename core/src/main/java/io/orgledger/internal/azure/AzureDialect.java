package io.orgledger.internal.azure;

import com.google.protobuf.ByteString;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.StoreLocation.Shard;
import io.orgledger.internal.base.HttpOrigin;
import io.orgledger.internal.http.ObjectRequests;
import io.orgledger.internal.http.StoreDialect;
import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.store.ObjectStore.DeleteResult;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.ObjectStore.ListResult;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.store.ObjectStore.PutResult;
import io.orgledger.internal.store.StoreCapabilities;
import io.vertx.core.Future;
import io.vertx.core.MultiMap;
import java.net.URI;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** The API of Azure Blob Storage, with one block blob for each object. */
public final class AzureDialect implements StoreDialect {
  private static final String API_VERSION = "2021-12-02";
  private static final String KEY_VARIABLE = "AZURE_STORAGE_KEY";
  private static final StoreCapabilities CAPABILITIES = new StoreCapabilities(256);

  /** No line of a batch can start with it, since paths are percent-encoded. */
  private static final String BOUNDARY = "batch_orgledger";

  private final Shard shard;
  private final SharedKeySigner signer;
  private final SdkHttpRequest containerRequest;

  public AzureDialect(StoreLocation location, Shard shard, LongSupplier wallMillis) {
    this.shard = shard;
    String account = Objects.requireNonNull(shard.azureAccount());
    signer = new SharedKeySigner(account, decodeAccountKey(location), wallMillis);
    URI endpoint = shard.endpoint();
    boolean isAccountInPath = endpoint != null && location.isPathStyle();
    if (endpoint == null) {
      endpoint = URI.create("https://" + account + ".blob.core.windows.net");
    }
    HttpOrigin server = HttpOrigin.parseUrl(endpoint.toString());
    containerRequest =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.GET)
            .protocol(endpoint.getScheme())
            .host(server.host())
            .port(server.port())
            .encodedPath((isAccountInPath ? "/" + account : "") + "/" + shard.bucket())
            .build();
  }

  private static byte[] decodeAccountKey(StoreLocation location) {
    String key = location.getAzureAccountKey();
    key = key != null ? key : System.getenv(KEY_VARIABLE);
    if (key == null || key.isBlank()) {
      throw Futures.newFailure("no account key for " + location + "; set " + KEY_VARIABLE);
    }
    try {
      return Base64.getDecoder().decode(key.strip());
    } catch (IllegalArgumentException e) {
      throw Futures.newFailure("the account key for " + location + " must be Base64");
    }
  }

  @Override
  public StoreCapabilities getCapabilities() {
    return CAPABILITIES;
  }

  @Override
  public String getHost() {
    return containerRequest.host();
  }

  @Override
  public boolean usesTls() {
    return containerRequest.protocol().equals("https");
  }

  @Override
  public Call<GetResult> buildGet(GetRequest request) {
    return ObjectRequests.buildGet(
        request, newBlobRequest(request.name()), AzureReplies::parseGetError);
  }

  @Override
  public Call<PutResult> buildPut(String name, ByteString body, PutCondition condition) {
    SdkHttpRequest.Builder builder =
        ObjectRequests.setPut(newBlobRequest(name), condition)
            .putHeader("x-ms-blob-type", "BlockBlob");
    return new Call<>(builder.build(), body, reply -> AzureReplies.parsePutReply(condition, reply));
  }

  @Override
  public Call<ListResult> buildList(String prefix, @Nullable String continuationToken) {
    // The default page of 5,000 would take five times the memory that callers expect.
    SdkHttpRequest.Builder builder =
        newContainerRequest("list").putRawQueryParameter("maxresults", "1000");
    if (!(shard.prefix() + prefix).isEmpty()) {
      builder.putRawQueryParameter("prefix", shard.prefix() + prefix);
    }
    if (continuationToken != null) {
      builder.putRawQueryParameter("marker", continuationToken);
    }
    return new Call<>(
        builder.build(),
        ByteString.EMPTY,
        reply -> AzureReplies.parseListReply(shard.prefix(), reply));
  }

  /** Builds a Blob Batch, whose parts are signed requests. */
  @Override
  public Call<DeleteResult> buildDelete(List<String> names) {
    StringBuilder body = new StringBuilder();
    for (int index = 0; index < names.size(); index++) {
      SdkHttpRequest part =
          signer.signRequest(
              newBlobRequest(names.get(index)).method(SdkHttpMethod.DELETE).build(),
              /* bodyBytes= */ 0);
      body.append("--" + BOUNDARY + "\r\nContent-Type: application/http\r\n")
          .append("Content-Transfer-Encoding: binary\r\nContent-ID: " + index + "\r\n\r\n")
          .append("DELETE " + part.encodedPath() + " HTTP/1.1\r\n");
      part.forEachHeader((name, values) -> body.append(name + ": " + values.get(0) + "\r\n"));
      body.append("Content-Length: 0\r\n\r\n");
    }
    return new Call<>(
        newContainerRequest("batch")
            .method(SdkHttpMethod.POST)
            .putHeader("Content-Type", "multipart/mixed; boundary=" + BOUNDARY)
            .build(),
        ByteString.copyFromUtf8(body.append("--" + BOUNDARY + "--\r\n").toString()),
        reply -> AzureReplies.parseDeleteReply(names.size(), reply));
  }

  @Override
  public Future<SdkHttpRequest> signRequest(
      SdkHttpRequest request, ByteString body, boolean isUrgent) {
    return Future.succeededFuture(
        signer.signRequest(
            request.toBuilder().putHeader("x-ms-version", API_VERSION).build(), body.size()));
  }

  @Override
  public boolean closesConnection(int status, MultiMap headers) {
    return false;
  }

  @Override
  public String toString() {
    return shard.toString();
  }

  private SdkHttpRequest.Builder newContainerRequest(String operation) {
    return containerRequest.toBuilder()
        .putRawQueryParameter("restype", "container")
        .putRawQueryParameter("comp", operation);
  }

  private SdkHttpRequest.Builder newBlobRequest(String name) {
    return containerRequest.toBuilder()
        .encodedPath(
            containerRequest.encodedPath()
                + "/"
                + SdkHttpUtils.urlEncodeIgnoreSlashes(shard.prefix() + name));
  }
}
