package io.orgledger.internal.azure;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.StoreLocation.Shard;
import io.orgledger.internal.http.HttpReply;
import io.orgledger.internal.http.ObjectRequests;
import io.orgledger.internal.http.OutgoingRequest;
import io.orgledger.internal.http.SigningClock;
import io.orgledger.internal.http.StoreDialect;
import io.orgledger.internal.http.StoreEndpoint;
import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.store.ObjectStore.DeleteResult;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.ObjectStore.ListResult;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.store.ObjectStore.PutResult;
import io.orgledger.internal.store.StoreCapabilities;
import io.vertx.core.Future;
import java.net.URI;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** The API of Azure Blob Storage, with one block blob for each object. */
public final class AzureDialect implements StoreDialect {
  private static final String API_VERSION = "2021-12-02";
  private static final String KEY_VARIABLE = "AZURE_STORAGE_KEY";
  private static final StoreCapabilities CAPABILITIES = new StoreCapabilities(256);

  /** No line of a batch can start with it, since paths are percent-encoded. */
  private static final String BOUNDARY = "batch_orgledger";

  private final Shard shard;
  private final SigningClock signingClock;
  private final SharedKeySigner signer;
  private final StoreEndpoint container;

  public AzureDialect(StoreLocation location, Shard shard, LongSupplier wallMillis) {
    this.shard = shard;
    String account = Objects.requireNonNull(shard.azureAccount());
    signingClock = new SigningClock(wallMillis);
    signer = new SharedKeySigner(account, decodeAccountKey(location), signingClock::getMillis);
    URI endpoint = shard.endpoint();
    boolean isAccountInPath = endpoint != null && location.isPathStyle();
    if (endpoint == null) {
      endpoint = URI.create("https://" + account + ".blob.core.windows.net");
    }
    container =
        StoreEndpoint.of(
            endpoint, "", (isAccountInPath ? "/" + account : "") + "/" + shard.bucket());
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
  public StoreEndpoint getEndpoint() {
    return container;
  }

  @Override
  public Call<GetResult> buildGet(GetRequest request) {
    return ObjectRequests.buildGet(
        request, newBlobRequest(HttpMethod.GET, request.name()), AzureReplies::parseGetError);
  }

  @Override
  public Call<PutResult> buildPut(String name, ByteString body, PutCondition condition) {
    OutgoingRequest request =
        ObjectRequests.setCondition(newBlobRequest(HttpMethod.PUT, name), condition)
            .setHeader("x-ms-blob-type", "BlockBlob");
    return new Call<>(request, body, reply -> AzureReplies.parsePutReply(condition, reply));
  }

  @Override
  public Call<ListResult> buildList(String prefix, @Nullable String continuationToken) {
    // The default page of 5,000 would take five times the memory that callers expect.
    OutgoingRequest request =
        newContainerRequest(HttpMethod.GET, "list").setParameter("maxresults", "1000");
    if (!(shard.prefix() + prefix).isEmpty()) {
      request.setParameter("prefix", shard.prefix() + prefix);
    }
    if (continuationToken != null) {
      request.setParameter("marker", continuationToken);
    }
    return new Call<>(
        request, ByteString.EMPTY, reply -> AzureReplies.parseListReply(shard.prefix(), reply));
  }

  @Override
  public String getPageSizeParameter() {
    return "maxresults";
  }

  /** Builds a Blob Batch, whose parts are signed requests. */
  @Override
  public Call<DeleteResult> buildDelete(List<String> names) {
    StringBuilder body = new StringBuilder();
    for (int index = 0; index < names.size(); index++) {
      OutgoingRequest part =
          signer.signRequest(
              newBlobRequest(HttpMethod.DELETE, names.get(index)), /* bodyBytes= */ 0);
      body.append("--" + BOUNDARY + "\r\nContent-Type: application/http\r\n")
          .append("Content-Transfer-Encoding: binary\r\nContent-ID: " + index + "\r\n\r\n")
          .append("DELETE " + part.getPath() + " HTTP/1.1\r\n");
      part.getHeaders().remove("Host");
      part.getHeaders().forEach((name, value) -> body.append(name + ": " + value + "\r\n"));
      body.append("Content-Length: 0\r\n\r\n");
    }
    return new Call<>(
        newContainerRequest(HttpMethod.POST, "batch")
            .setHeader("Content-Type", "multipart/mixed; boundary=" + BOUNDARY),
        ByteString.copyFromUtf8(body.append("--" + BOUNDARY + "--\r\n").toString()),
        reply -> AzureReplies.parseDeleteReply(names.size(), reply));
  }

  @Override
  public void checkReply(HttpReply reply) {
    signingClock.checkReply(reply);
  }

  @Override
  public Future<OutgoingRequest> signRequest(OutgoingRequest request, int bodyBytes) {
    return Future.succeededFuture(
        signer.signRequest(request.setHeader("x-ms-version", API_VERSION), bodyBytes));
  }

  @Override
  public boolean closesConnection(int status, HttpHeaders headers) {
    return false;
  }

  @Override
  public String toString() {
    return shard.toString();
  }

  private OutgoingRequest newContainerRequest(HttpMethod method, String operation) {
    return container
        .createRequest(method)
        .setParameter("restype", "container")
        .setParameter("comp", operation);
  }

  private OutgoingRequest newBlobRequest(HttpMethod method, String name) {
    return new OutgoingRequest(
        container,
        method,
        container.path() + "/" + SdkHttpUtils.urlEncodeIgnoreSlashes(shard.prefix() + name));
  }
}
